package spec

import (
	"time"

	"sunkv/internal/kv"
)

// Limits on clients' input and on replies. The state machine depends on them, so they are part of the stored format.
const (
	// MaxKeyBytes limits a key, the name of a hash field and a member of a set.
	MaxKeyBytes = 1024
	// MaxValueBytes limits any argument, a string and a stream entry.
	MaxValueBytes = MaxRequestBytes
	// MaxArgumentCount limits the arguments of a command.
	MaxArgumentCount = 1 << 16
	// MaxRequestBytes limits the encoded arguments of a command or of a MULTI block.
	MaxRequestBytes = kv.MaxPayloadBytes
	// MaxBlockCommands limits the commands and watched keys of a MULTI block.
	MaxBlockCommands = 10_000
	// MaxReplyBytes limits the data in a reply. Status replies and errors of a block can add about 2 MiB.
	MaxReplyBytes = 8 << 20
	// MaxTokenBytes limits the token of ONCE.
	MaxTokenBytes = 128
	// TokenRetention is the least elapsed time for which a shard remembers a token of ONCE.
	TokenRetention = 10 * time.Minute
	// WatchRetention is the least cluster time for which WATCH tracks a missing key. A later EXEC can abort.
	WatchRetention = 5 * time.Minute

	// maxPatternBytes bounds the cost of matching a pattern.
	maxPatternBytes = 256
	// maxScanCount limits the records that one SCAN or HSCAN visits, whatever its COUNT is.
	maxScanCount = 1000
)
