package command

import (
	"bytes"
	"encoding/binary"

	"sunkv/internal/kv"
)

// A reset revives nothing: a key or a field counts as expired only once a log entry has deleted or hidden it.

var _ kv.TimeResetter = Machine{}

// floorSequenceBits leaves room for the ids that two blocks can generate.
const floorSequenceBits = 15

const errPurgeIncomplete = Error("ERR cluster time was corrected, and the hash takes this expiry only after its expired fields are purged")

// EncodeTimeReset implements kv.TimeResetter.
func (Machine) EncodeTimeReset(timestampMs int64) []byte {
	return binary.AppendUvarint([]byte{payloadTimeReset | payloadRevised | payloadFormat4}, uint64(timestampMs))
}

// runTimeReset prepares the records for timestamps from the one in body on, which is before e.now.
func (e *execution) runTimeReset(body []byte) {
	input := decoder{data: body}
	firstDue := int64(input.readUvarint()) + 1
	for _, next := range loadTimers(e.reader, e.now+1) {
		if next.kind() == timerGarbage && next.due() > firstDue {
			e.deleteRecord(next.key)
			e.addTimer(firstDue, timerGarbage, next.name(), next.value)
		}
	}
	cursorKey, firstTimerKey := []byte{prefixTimerCursor}, encodeTimerKey(firstDue, 0, nil)
	if cursor, _ := e.getRecord(cursorKey); bytes.Compare(cursor, firstTimerKey) > 0 {
		e.putRecord(cursorKey, firstTimerKey)
	}
	e.putRecord([]byte{prefixIDFloor}, binary.AppendUvarint(nil, max(e.loadIDFloor(), uint64(e.now)+1)))
}

// loadIDFloor returns a timestamp after all that the shard had before a reset, or 0.
func (e *execution) loadIDFloor() uint64 {
	record, _ := e.getRecord([]byte{prefixIDFloor})
	milliseconds, _ := binary.Uvarint(record)
	return milliseconds
}

// raiseFirstID returns the generated id of a new stream's first entry. After a reset, that exceeds the generated ids of
// any deleted stream, since a reader may resume from one of those.
func (e *execution) raiseFirstID(id streamID) streamID {
	if milliseconds := e.loadIDFloor(); id.milliseconds <= milliseconds {
		return streamID{milliseconds, e.txn.Index() << floorSequenceBits}
	}
	return id
}

// checkExpiryVisible returns an error if expiry has not passed, and would hide a field like those that expired before a reset.
func (h *hash) checkExpiryVisible(expiry int64) error {
	if h.e.isFormat4 && h.e.now < expiry && expiry <= h.expiredUpTo {
		return errPurgeIncomplete
	}
	return nil
}
