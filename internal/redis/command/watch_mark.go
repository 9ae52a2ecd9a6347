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

// NewBackdatedWatchMark is NewWatchMark for a mark that starts with initialAge: see WatchMarkFilter.
func NewBackdatedWatchMark(shard string, nodeID uint64, initialAge time.Duration) kv.Request {
	mark := NewWatchMark(shard, nodeID)
	mark.Payload = appendChunk(mark.Payload, binary.AppendUvarint(nil, uint64(initialAge.Milliseconds())))
	return mark
}

// NewMisroutedWatchMark is NewWatchMark for a WATCH whose slot belongs to another node than nodeID. protocol is that of its connection.
func NewMisroutedWatchMark(shard string, nodeID uint64, protocol resp.Protocol) kv.Request {
	mark := NewBackdatedWatchMark(shard, nodeID, 0)
	mark.Payload = appendChunk(mark.Payload, []byte{encodeMarkProtocol(protocol)})
	return mark
}

// These encode the protocol of a misrouted WATCH in a mark and in a filter.
const (
	markProtocolRESP2 = 1
	markProtocolRESP3 = 2
)

func encodeMarkProtocol(protocol resp.Protocol) byte {
	if protocol == resp.RESP3 {
		return markProtocolRESP3
	}
	return markProtocolRESP2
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

// WatchMarkFilter selects the marks of a WATCH that can be on another connection. Its zero value selects none.
type WatchMarkFilter struct {
	// MinAge, if positive, selects all marks once the shard has had one without interruption for that long.
	// MinForeignAge does the same for the marks of other nodes.
	MinAge, MinForeignAge time.Duration
	// IncludesMisrouted selects the marks of NewMisroutedWatchMark with Protocol, which all connections of a client share.
	IncludesMisrouted bool
	Protocol          resp.Protocol
}

// RequireNoSelectedWatchMark is RequireNoWatchMark for the marks that filter selects at the node nodeID.
func RequireNoSelectedWatchMark(block *kv.Request, nodeID uint64, filter WatchMarkFilter) {
	encoded := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(filter.MinAge)), uint64(filter.MinForeignAge))
	if filter.IncludesMisrouted {
		encoded = append(encoded, encodeMarkProtocol(filter.Protocol))
	}
	block.Payload = appendChunk(block.Payload, appendChunk(appendNodeID([]byte{opcodeCheckWatchMark}, nodeID), encoded))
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
	// startTime is that of the first mark since the last expiry. misroutedExpiry is the expiry of the last NewMisroutedWatchMark
	// with RESP2, and misroutedRESP3Expiry of the last with RESP3.
	startTime, misroutedExpiry, misroutedRESP3Expiry uint64
}

func (e *execution) readWatchMark() watchMarkRecord {
	record, _ := e.getRecord([]byte{prefixWatchMark})
	input := decoder{data: record}
	return watchMarkRecord{
		expiry: input.readUvarint(), foreignExpiry: input.readUvarint(), node: input.readChunk(),
		startTime: input.readUvarint(), misroutedExpiry: input.readUvarint(), misroutedRESP3Expiry: input.readUvarint(),
	}
}

// findExpiry returns the expiry of the last mark that is not from ignoredNode. An empty ignoredNode matches no mark.
func (r watchMarkRecord) findExpiry(ignoredNode []byte) uint64 {
	if len(ignoredNode) > 0 && bytes.Equal(ignoredNode, r.node) {
		return r.foreignExpiry
	}
	return r.expiry
}

// findSelectedExpiry returns the expiry of the last mark that an encoded WatchMarkFilter of node selects, or 0.
func (r watchMarkRecord) findSelectedExpiry(node, filter []byte, now int64) (expiry uint64) {
	input, age := decoder{data: filter}, now-int64(r.startTime)
	for _, candidate := range [...]uint64{r.expiry, r.findExpiry(node)} {
		// A negative age follows a reset of the shard's time, and is unknown.
		if minAge := time.Duration(input.readUvarint()); minAge > 0 && (age >= minAge.Milliseconds() || age < 0) {
			expiry = max(expiry, candidate)
		}
	}
	switch input.readUvarint() {
	case markProtocolRESP2:
		expiry = max(expiry, r.misroutedExpiry)
	case markProtocolRESP3:
		expiry = max(expiry, r.misroutedRESP3Expiry)
	}
	return expiry
}

func runMarkWatch(e *execution, arguments [][]byte) error {
	node, mark := bytes.Join(arguments[:min(len(arguments), 1)], nil), e.readWatchMark()
	expiry := uint64(e.now + WatchMarkLifetime.Milliseconds())
	if int64(mark.expiry) <= e.now {
		mark.startTime = uint64(e.now)
	}
	if len(arguments) > 1 {
		initialAgeMs, _ := binary.Uvarint(arguments[1])
		mark.startTime = min(mark.startTime, uint64(max(e.now-int64(initialAgeMs), 0)))
	}
	if len(arguments) > 2 && bytes.Equal(arguments[2], []byte{markProtocolRESP3}) {
		mark.misroutedRESP3Expiry = expiry
	} else if len(arguments) > 2 {
		mark.misroutedExpiry = expiry
	}
	record := appendChunk(binary.AppendUvarint(binary.AppendUvarint(nil, expiry), mark.findExpiry(node)), node)
	record = binary.AppendUvarint(binary.AppendUvarint(record, mark.startTime), mark.misroutedExpiry)
	e.putRecord([]byte{prefixWatchMark}, binary.AppendUvarint(record, mark.misroutedRESP3Expiry))
	return e.replyOK()
}

// requireNoWatchMark replies with an error and returns false if the shard has a recent mark that the encoded command check does not ignore.
func (e *execution) requireNoWatchMark(check []byte) bool {
	arguments := decoder{data: check[1:]}
	mark, node := e.readWatchMark(), arguments.readChunk()
	expiry := mark.findExpiry(node)
	if filter := arguments.readChunk(); len(filter) > 0 {
		expiry = mark.findSelectedExpiry(node, filter, e.now)
	}
	if int64(expiry) > e.now {
		e.replyError(errLostWatch)
		return false
	}
	return true
}
