package recordstream

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// RankUrgent is the Pull.Rank of a small stream that somebody waits for. Its first fragment is not paced.
const RankUrgent = 0

// Channel is the network and the message kinds of one type of stream.
type Channel struct {
	Network                peer.Network
	PullKind, FragmentKind peer.Kind
}

// Endpoint describes one type of stream that a Sender serves.
type Endpoint struct {
	Channel
	// OpenReader returns the Reader for the Pull.Request of target, or nil if request is invalid.
	OpenReader func(target topology.Node, request []byte) Reader
	// With IsReliable, the Sender keeps each chunk until it has arrived, and repeats lost fragments: see Downloader.
	// Otherwise a receiver continues with a new stream after a loss, which can be from another state.
	IsReliable bool
	// IdleTimeout closes a stream without any pull or progress.
	IdleTimeout    time.Duration
	MaxStreamCount int
}

// Reader produces the chunks of one stream. No two of its methods run at the same time.
type Reader interface {
	// ReadChunk runs on a worker. It returns only storage failures as an error, which stop the node.
	ReadChunk(ReadOptions) (ReadResult, error)
	// FinishRead runs on the event loop before result is sent, and may set its Refusal.
	FinishRead(result *ReadResult)
	// Close runs on the event loop.
	Close()
}

// ReadOptions is the argument of Reader.ReadChunk.
type ReadOptions struct {
	// TargetBytes is the size before compression from which a chunk takes no further record.
	TargetBytes int
	// Rate is the stream's bytes per second.
	Rate float64
	// MaxMemoryBytes is the limit of ReadResult.MemoryBytes.
	MaxMemoryBytes int
	Now            mono.Time
}

// ReadResult is a chunk or a refusal.
type ReadResult struct {
	// Chunk is not empty. The Sender passes it to bufferpool.Release.
	Chunk  []byte
	IsLast bool
	// MemoryBytes is what the Reader keeps until the next chunk.
	MemoryBytes  int
	Refusal      Refusal
	AppliedIndex uint64
}
