package pebblestore

import (
	"cmp"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/storage"
	"sunkv/internal/storage/wal"
)

// maxPointDeletionCount is the number of spilled entries above which one range deletion is cheaper.
const maxPointDeletionCount = 4096

// positionKey holds the end of the last log record that Pebble has. Every batch sets it, so a flush stores it
// atomically with the writes before it, and a restart replays exactly the later ones.
var positionKey = append([]byte{storage.PrefixNode}, "wal/position"...)

func encodePosition(position wal.Position) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(position))
}

// commitLocked appends b to the log without I/O, makes it visible, and returns the end of its record.
func (e *pebbleEngine) commitLocked(b *pebbleBatch) (wal.Position, error) {
	changes, end, err := e.appendLocked(b)
	if err != nil {
		return 0, err
	}
	// A reader finds a spilled entry in Pebble before it leaves the index.
	return end, cmp.Or(applyWrites(b.batch, end), e.entries.applyChanges(changes))
}

func (e *pebbleEngine) appendLocked(b *pebbleBatch) (encodedChanges, wal.Position, error) {
	for _, deletion := range b.entryDeletions {
		limit := min(deletion.index+deletion.deletedCount, e.entries.shards[deletion.shardID].findSpilledLimit())
		b.deleteSpilledEntries(deletion.shardID, deletion.index, limit)
	}
	if err := cmp.Or(b.err, e.filters.addBatch(b.batch)); err != nil {
		return encodedChanges{}, 0, err
	}
	header := binary.AppendUvarint(append(make([]byte, 0, 1+binary.MaxVarintLen64), recordBatch), uint64(len(b.entryChanges)))
	start, end, err := e.log.Append(header, b.entryChanges, b.batch.Repr())
	return encodedChanges{start + wal.Position(len(header)), b.entryChanges}, end, err
}

// applyWrites gives Pebble the writes of the log record that ends at end.
func applyWrites(batch *pebble.Batch, end wal.Position) error {
	return cmp.Or(batch.Set(positionKey, encodePosition(end), nil), batch.Commit(pebble.NoSync))
}

func (b *pebbleBatch) deleteSpilledEntries(shardID, low, high uint64) {
	if high > low+maxPointDeletionCount {
		b.DeleteRange(storage.AppendEntryKey(nil, shardID, low), storage.AppendEntryKey(nil, shardID, high))
		return
	}
	var key []byte
	for index := low; index < high; index++ {
		key = storage.AppendEntryKey(key[:0], shardID, index)
		b.Delete(key)
	}
}

// writeLog follows the commit of the record that ends at end. A failure stops the node.
func (e *pebbleEngine) writeLog(end wal.Position, sync bool) {
	write := e.log.WriteIfDue
	if sync {
		write = e.log.Sync
	}
	if err := write(end); err != nil {
		e.options.Logger.Fatalf("%v", err)
	}
	e.trimmer.recordSegment(end.Segment())
}
