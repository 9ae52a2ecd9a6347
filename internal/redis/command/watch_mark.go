package command

import (
	"bytes"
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

// NewWatchMark returns the write that records a cluster client's WATCH in shard at the node nodeID.
func NewWatchMark(shard string, nodeID uint64) kv.Request {
	return kv.Request{Shard: shard, Write: true, Payload: appendNodeID([]byte{encodeHeader(payloadSingle, resp.RESP2), opcodeMarkWatch}, nodeID)}
}

func appendNodeID(encoded []byte, nodeID uint64) []byte {
	return appendChunk(encoded, binary.AppendUvarint(nil, nodeID))
}

// RequireNoWatchMark makes a block that writes fail if its shard has a recent mark, unless its token has a stored reply.
func RequireNoWatchMark(block *kv.Request) {
	block.Payload = appendChunk(block.Payload, []byte{opcodeCheckWatchMark})
}

// RequireNoForeignWatchMark is RequireNoWatchMark, but ignores the marks of the node nodeID.
func RequireNoForeignWatchMark(block *kv.Request, nodeID uint64) {
	block.Payload = appendChunk(block.Payload, appendNodeID([]byte{opcodeCheckWatchMark}, nodeID))
}

// NewWatchMarkProbe returns an empty block, whose result is UnmarkedProbeResult unless shard has a recent mark.
func NewWatchMarkProbe(shard string) kv.Request {
	block := kv.Request{Shard: shard, Write: true, Payload: []byte{encodeHeader(payloadBlock, resp.RESP2)}}
	RequireNoWatchMark(&block)
	return block
}

// UnmarkedProbeResult is the reply to an empty block.
const UnmarkedProbeResult = "*0\r\n"

// watchMarkRecord is a shard's last mark. foreignExpiry is that of the last mark of any node other than node.
type watchMarkRecord struct {
	expiry, foreignExpiry uint64
	node                  []byte
}

func (e *execution) readWatchMark() watchMarkRecord {
	record, _ := e.getRecord([]byte{prefixWatchMark})
	input := decoder{data: record}
	return watchMarkRecord{expiry: input.readUvarint(), foreignExpiry: input.readUvarint(), node: input.readChunk()}
}

// findExpiry returns the expiry of the last mark that is not from ignoredNode. An empty ignoredNode matches no mark.
func (r watchMarkRecord) findExpiry(ignoredNode []byte) uint64 {
	if len(ignoredNode) > 0 && bytes.Equal(ignoredNode, r.node) {
		return r.foreignExpiry
	}
	return r.expiry
}

func runMarkWatch(e *execution, arguments [][]byte) error {
	node := bytes.Join(arguments, nil)
	record := binary.AppendUvarint(nil, uint64(e.now+WatchMarkLifetime.Milliseconds()))
	record = binary.AppendUvarint(record, e.readWatchMark().findExpiry(node))
	e.putRecord([]byte{prefixWatchMark}, appendChunk(record, node))
	return e.replyOK()
}

// requireNoWatchMark replies with an error and returns false if the shard has a recent mark that the encoded command check does not ignore.
func (e *execution) requireNoWatchMark(check []byte) bool {
	arguments := decoder{data: check[1:]}
	expiry := e.readWatchMark().findExpiry(arguments.readChunk())
	if int64(expiry) > e.now {
		e.replyError(errLostWatch)
		return false
	}
	return true
}
