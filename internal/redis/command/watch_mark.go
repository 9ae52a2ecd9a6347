package command

import (
	"bytes"
	"encoding/binary"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
)

// Version 4 logged a mark when a cluster client used WATCH, and refused the blocks that named a recent one. No later version
// logs either. This file gives the unapplied entries of version 4 their effect, and then deletes the mark's record.

const (
	// watchMarkLifetime is how long a mark refuses blocks.
	watchMarkLifetime = 10 * time.Minute
	// watchMarkPurgeInterval is the number of log entries per lookup of an obsolete mark.
	watchMarkPurgeInterval = 32
)

const errLostWatch = spec.Error("UNAVAILABLE request was not applied: the slot map has changed, so a WATCH for this block may be on another connection; repeat both")

// These encode the protocol of a misrouted WATCH in a mark and in a filter.
const (
	markProtocolRESP2 = 1
	markProtocolRESP3 = 2
)

// watchMarkRecord is a shard's last mark. foreignExpiry is that of the last mark of any node other than node.
type watchMarkRecord struct {
	expiry, foreignExpiry uint64
	node                  []byte
	// startTime is that of the first mark since the last expiry. misroutedExpiry is the expiry of the last mark of a WATCH for another
	// node's slot with RESP2, and misroutedRESP3Expiry of the last with RESP3.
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

// findSelectedExpiry returns the expiry of the last mark that filter selects at node, or 0. filter holds the least age of
// any mark, the least age of another node's mark, and optionally the protocol of a misrouted one.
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
	expiry := uint64(e.now + watchMarkLifetime.Milliseconds())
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

// purgeWatchMark precedes each write. No entry that reads the mark can follow one of version 5.
func purgeWatchMark(txn kv.Txn) {
	if txn.Index()%watchMarkPurgeInterval != 0 || txn.Version() < 5 {
		return
	}
	key := []byte{prefixWatchMark}
	if _, found := txn.Get(key); found {
		txn.Delete(key)
	}
}
