package server

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/tail"
)

// maxPollGap is the time after an empty XREAD BLOCK within which the same command of a shared connection continues it. It is
// shorter than a commit between regions, so the client cannot have completed a write meanwhile.
const maxPollGap = 50 * time.Millisecond

// streamPoll is an XREAD BLOCK that has returned no entry. Socket.IO's Streams adapter repeats it from "$" until its first entry, and
// would miss those of one round trip to the lease holder each time.
type streamPoll struct {
	digest tail.Digest
	// resumedPayloads has one element per shard, which is nil if no read of it has succeeded.
	resumedPayloads [][]byte
	endedAt         mono.Time
}

// record takes the digest of a read that ends without an entry, and its payloads with "$" resolved.
func (p *streamPoll) record(now mono.Time, digest tail.Digest, resumedPayloads [][]byte) {
	byteCount := 0
	for _, payload := range resumedPayloads {
		byteCount += len(payload)
	}
	if byteCount <= budget.SmallItemBytes {
		*p = streamPoll{digest: digest, resumedPayloads: resumedPayloads, endedAt: now}
	}
}

// take returns the resumed payloads if the read with digest repeats the recorded one at once, and otherwise nil.
func (p *streamPoll) take(receiptTime mono.Time, digest tail.Digest) [][]byte {
	last := *p
	*p = streamPoll{}
	if last.digest == digest && receiptTime.Sub(last.endedAt) < maxPollGap {
		return last.resumedPayloads
	}
	return nil
}
