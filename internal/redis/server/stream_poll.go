package server

import (
	"bytes"
	"math"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/spec"
)

// maxPollGap is the time after an empty XREAD BLOCK within which a polling loop repeats it.
const maxPollGap = 50 * time.Millisecond

// streamPoll recognizes the polling loop of Socket.IO's Streams adapter, which repeats one XREAD BLOCK from "$" on a connection of its own
// until its first entry, and would miss those of one round trip to the lease holder each time. For any other connection, "$" means the time of the call.
type streamPoll struct {
	// commandCount counts the connection's commands that run in a shard, and pollCount those that had payload and returned no entry.
	commandCount, pollCount uint64
	// resumedPayload is payload with "$" resolved, or nil if no read has succeeded.
	payload, resumedPayload []byte
	endedAt                 mono.Time
}

// isPollCommand reports whether words, a valid XREAD BLOCK, has the form of the adapter's: one stream, and a COUNT.
func isPollCommand(words [][]byte) bool {
	options, _ := spec.ParseXRead(words[1:])
	return len(options.Keys) == 1 && options.Limit != math.MaxInt64
}

// continuesLoop reports whether the current command has payload, as all earlier ones had.
func (p *streamPoll) continuesLoop(payload []byte) bool {
	return p.commandCount == p.pollCount+1 && (p.pollCount == 0 || bytes.Equal(p.payload, payload))
}

// record takes the current command, which ends without an entry.
func (p *streamPoll) record(now mono.Time, payload, resumedPayload []byte) {
	if p.continuesLoop(payload) && len(payload) <= budget.SmallItemBytes/2 {
		p.pollCount, p.payload, p.resumedPayload, p.endedAt = p.commandCount, payload, resumedPayload, now
	}
}

// findResumedPayload returns the position of the loop that the current command continues at once, or nil.
func (p *streamPoll) findResumedPayload(receiptTime mono.Time, payload []byte) []byte {
	if p.continuesLoop(payload) && receiptTime.Sub(p.endedAt) < maxPollGap {
		return p.resumedPayload
	}
	return nil
}
