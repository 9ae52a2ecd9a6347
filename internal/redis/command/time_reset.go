package command

import (
	"bytes"
	"encoding/binary"

	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
)

// A reset revives nothing: a key or a field counts as expired only once a log entry has deleted or hidden it.

var _ kv.TimeResetter = Machine{}

// floorSequenceBits leaves space for the ids that two blocks can generate.
const floorSequenceBits = 15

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
	e.raiseIDFloor(uint64(e.now) + 1)
}

// raiseIDFloor also schedules the deletion of its record for when milliseconds has passed.
func (e *execution) raiseIDFloor(milliseconds uint64) {
	key, previous := []byte{prefixIDFloor}, e.loadIDFloor()
	if milliseconds <= previous {
		return
	}
	if previous != 0 {
		e.deleteRecord(encodeTimerKey(int64(previous)+1, timerGarbage, key))
	}
	e.putRecord(key, binary.AppendUvarint(nil, milliseconds))
	e.addTimer(int64(milliseconds)+1, timerGarbage, key, computePrefixEnd(key))
}

// retireStreamIDs precedes the removal of current from its key. The timestamp may not advance before a stream takes its place.
func (e *execution) retireStreamIDs(current *object) {
	if e.version >= 4 && current.kind == typeStream && decodeStream(*current).last.milliseconds == uint64(e.now) {
		e.raiseIDFloor(uint64(e.now))
	}
}

// loadIDFloor returns the latest timestamp that a deleted stream may have used and that may not have passed, or 0.
func (e *execution) loadIDFloor() uint64 {
	record, _ := e.getRecord([]byte{prefixIDFloor})
	milliseconds, _ := binary.Uvarint(record)
	return milliseconds
}

// raiseFirstID returns the generated id of a new stream's first entry. That exceeds the generated ids of
// any deleted stream, since a reader may resume from one of those.
func (e *execution) raiseFirstID(id streamID) streamID {
	if milliseconds := e.loadIDFloor(); id.milliseconds <= milliseconds {
		return streamID{milliseconds, e.txn.Index() << floorSequenceBits}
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
