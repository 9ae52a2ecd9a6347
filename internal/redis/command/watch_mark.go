package command

import (
	"encoding/binary"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
)

// A cluster client whose slot map changes after WATCH sends its block to another node, where nothing is watched. A shard therefore
// records that such clients use WATCH, and then refuses the blocks that may have lost one.

// WatchMarkLifetime is how long a shard refuses those blocks after the request of NewWatchMark.
const WatchMarkLifetime = 10 * time.Minute

const errLostWatch = Error("UNAVAILABLE request was not applied: the slot map has changed, so a WATCH for this block may be on another connection; repeat both")

// NewWatchMark returns the write that records a cluster client's WATCH in shard.
func NewWatchMark(shard string) kv.Request {
	return kv.Request{Shard: shard, Write: true, Payload: []byte{encodeHeader(payloadSingle, resp.RESP2), opcodeMarkWatch}}
}

// RequireNoWatchMark makes a block that writes fail if its shard has a recent mark, unless its token has a stored reply.
func RequireNoWatchMark(block *kv.Request) {
	block.Payload = appendChunk(block.Payload, []byte{opcodeCheckWatchMark})
}

// NewWatchMarkProbe returns an empty block, whose result is UnmarkedProbeResult unless shard has a recent mark.
func NewWatchMarkProbe(shard string) kv.Request {
	block := kv.Request{Shard: shard, Write: true, Payload: []byte{encodeHeader(payloadBlock, resp.RESP2)}}
	RequireNoWatchMark(&block)
	return block
}

// UnmarkedProbeResult is the reply to an empty block.
const UnmarkedProbeResult = "*0\r\n"

func runMarkWatch(e *execution, _ [][]byte) error {
	e.putRecord([]byte{prefixWatchMark}, binary.AppendUvarint(nil, uint64(e.now+WatchMarkLifetime.Milliseconds())))
	return e.replyOK()
}

// requireNoWatchMark replies with an error and returns false if the shard has a recent mark.
func (e *execution) requireNoWatchMark() bool {
	record, _ := e.getRecord([]byte{prefixWatchMark})
	expiry, _ := binary.Uvarint(record)
	if int64(expiry) > e.now {
		e.replyError(errLostWatch)
		return false
	}
	return true
}
