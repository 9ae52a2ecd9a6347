package command

import (
	"bytes"
	"encoding/binary"

	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
)

// A reset revives nothing: a key or a field counts as expired only once a log entry has deleted or hidden it.

var _ kv.TimeResetter = Machine{}

// floorSequenceBits leaves space for the ids that two blocks can generate. Before version 6, the floor has no sequence number.
const floorSequenceBits = 15

// maxRetiredSequence exceeds every generated sequence number. Explicit ones above it would exhaust those of other streams.
const maxRetiredSequence = 1 << 63

const errPurgeIncomplete = spec.Error("ERR cluster time was corrected, and the hash takes this expiry only after its expired fields are purged")

// EncodeTimeReset implements kv.TimeResetter.
func (Machine) EncodeTimeReset(timestampMs int64) []byte {
	return binary.AppendUvarint([]byte{payloadTimeReset | payloadVersionBits}, uint64(timestampMs))
}

// runTimeReset prepares the records for timestamps from the one in body on, which is before e.now.
func (e *execution) runTimeReset(body []byte) {
	input := decoder{data: body}
	firstDue := int64(input.readUvarint()) + 1
	for _, next := range loadTimers(e.reader, e.now+1, maintenanceTimerCount) {
		if next.kind() == timerGarbage && next.due() > firstDue && next.name()[0] != prefixIDFloor {
			e.deleteRecord(next.key)
			e.addTimer(firstDue, timerGarbage, next.name(), next.value)
		}
	}
	cursorKey, firstTimerKey := []byte{prefixTimerCursor}, encodeTimerKey(firstDue, 0, nil)
	if cursor, _ := e.getRecord(cursorKey); bytes.Compare(cursor, firstTimerKey) > 0 {
		e.putRecord(cursorKey, firstTimerKey)
	}
	e.raiseIDFloor(streamID{milliseconds: uint64(e.now) + 1})
}

// raiseIDFloor also schedules the deletion of its record for when floor.milliseconds has passed.
func (e *execution) raiseIDFloor(floor streamID) {
	key, previous := []byte{prefixIDFloor}, e.loadIDFloor()
	if !previous.isBefore(floor) {
		return
	}
	record := binary.AppendUvarint(nil, floor.milliseconds)
	if floor.sequence != 0 {
		record = binary.AppendUvarint(record, floor.sequence)
	}
	if floor.milliseconds == previous.milliseconds {
		e.putRecord(key, record)
		return
	}
	if previous.milliseconds != 0 {
		e.deleteRecord(encodeTimerKey(int64(previous.milliseconds)+1, timerGarbage, key))
	}
	e.putRecord(key, record)
	e.addTimer(int64(floor.milliseconds)+1, timerGarbage, key, computePrefixEnd(key))
}

// retireStreamIDs precedes the removal of current from its key. The timestamp may not advance before a stream takes its place.
func (e *execution) retireStreamIDs(current *object) {
	if e.version < 4 || current.kind != typeStream {
		return
	}
	last, now := decodeStream(*current).last, uint64(e.now)
	switch {
	case e.version < 6 && last.milliseconds == now:
		e.raiseIDFloor(streamID{milliseconds: now})
	// After a reset of the time, new streams start at the floor, which is in the future.
	case e.version >= 6 && (last.milliseconds == now || last.milliseconds > now && last.milliseconds == e.loadIDFloor().milliseconds):
		e.raiseIDFloor(streamID{last.milliseconds, min(last.sequence, maxRetiredSequence) + 1})
	}
}

// loadIDFloor returns the latest timestamp that a deleted stream may have used and that may not have passed, or 0, with a
// sequence number above those that were retired with it.
func (e *execution) loadIDFloor() streamID {
	record, _ := e.getRecord([]byte{prefixIDFloor})
	input := decoder{data: record}
	return streamID{input.readUvarint(), input.readUvarint()}
}

// raiseFirstID returns the generated id of a new stream's first entry. That exceeds the generated ids of
// any deleted stream, since a reader may resume from one of those.
func (e *execution) raiseFirstID(id streamID) streamID {
	if floor := e.loadIDFloor(); id.milliseconds <= floor.milliseconds {
		return streamID{floor.milliseconds, max(e.txn.Index()<<floorSequenceBits, floor.sequence)}
	}
	return id
}

// checkExpiryVisible returns an error if expiry has not passed, and would hide a field like those that expired before a reset.
func (h *hash) checkExpiryVisible(expiry int64) error {
	if h.e.version >= 4 && h.e.now < expiry && expiry <= h.expiredUpTo {
		return errPurgeIncomplete
	}
	return nil
}
