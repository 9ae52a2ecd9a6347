package pebblestore

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/yield"
	"sunkv/internal/storage"
	"sunkv/internal/storage/wal"
)

const (
	// A log of maxLogMemTableCount times the size of a memtable forces a flush. That bounds the time of a restart.
	maxLogMemTableCount = 4
	segmentsPerMemTable = 8
	// minSegmentBytes keeps seals rare. Each takes up to three syncs, during which no other write is synced.
	minSegmentBytes = 8 << 20
	// minSegmentLimit exceeds the segments that remain after a flush.
	minSegmentLimit = 4
	// maxSpillBatchBytes bounds the time for which a spill delays other commits. An entry counts spillOverheadBytes more.
	maxSpillBatchBytes, spillOverheadBytes = 128 << 10, 256
	// The log is flushed from forcedFlushShare of its limit, and after ReclaimSpace from minReclaimedSegmentCount segments.
	forcedFlushShare         = 0.625
	minReclaimedSegmentCount = 2
	// Within marginSegmentCount segments of the limit, Raft entries are appended at nearLimitBytesPerSecond. A batch waits
	// for at most maxAppendDelay, so that leases do not expire.
	marginSegmentCount      = 4
	nearLimitBytesPerSecond = 4 << 20
	maxAppendDelay          = 500 * time.Millisecond
	spacePollInterval       = 5 * time.Millisecond
	// Within fullSegmentCount segments of the limit, none are appended. That leaves the open segment, and one for a spill.
	fullSegmentCount = 2
)

// checkpoint is the log record that lets a restart notice missing segments and tables.
type checkpoint struct {
	// Segments before FirstSegment may have been removed.
	FirstSegment uint32
	// Flushed is a position that the tables have reached. It is not before FirstSegment.
	Flushed wal.Position
}

// logTrimmer removes the segments whose writes Pebble has flushed. It first spills their remaining entries to Pebble, so
// that neither an idle shard nor a lagging follower keeps a segment.
type logTrimmer struct {
	engine          *pebbleEngine
	maxSegmentCount uint32
	// limitBytes is the disk space that the log may take.
	segmentBytes, limitBytes int64
	// needsSpace is set by ReclaimSpace until the next round.
	needsSpace atomic.Bool
	// forcedFlushSegment is the segment from which the log exceeds maxSegmentCount.
	forcedFlushSegment atomic.Uint32
	backgroundTask

	// mutex is held during a round, and guards checkpoint, the last one that was written.
	mutex      sync.Mutex
	checkpoint checkpoint
}

func (t *logTrimmer) start(onError func(error)) {
	t.forcedFlushSegment.Store(t.engine.log.FirstSegment() + t.maxSegmentCount)
	t.runRounds(0, func(context.Context) {
		// The next flush repeats a round that has failed.
		if err := t.trimFlushedSegments(); err != nil {
			onError(err)
		}
		t.engine.reclaimer.scheduleRound()
	})
}

// recordSegment follows each commit to segment.
func (t *logTrimmer) recordSegment(segment uint32) {
	if t.isOversized() {
		t.engine.fileSystem.committedBytes.Add(t.engine.fileSystem.urgentFlushBytes)
		t.scheduleRound()
	} else if segment >= t.forcedFlushSegment.Load() {
		t.scheduleRound()
	}
}

func (t *logTrimmer) isOversized() bool {
	return float64(t.engine.log.SealedBytes()) >= forcedFlushShare*float64(t.limitBytes)
}

func (t *logTrimmer) isNearLimit() bool {
	return t.engine.log.SealedBytes() >= t.limitBytes-marginSegmentCount*t.segmentBytes
}

// isFull implies isOversized, so the next round flushes.
func (t *logTrimmer) isFull() bool {
	return t.isOversized() && t.engine.log.SealedBytes() >= t.limitBytes-fullSegmentCount*t.segmentBytes
}

// waitForSpace delays a batch of batchBytes while trimming lags. A full log blocks it, as a stalled disk would.
func (t *logTrimmer) waitForSpace(batchBytes int) {
	delay := min(time.Duration(batchBytes)*time.Second/nearLimitBytesPerSecond, maxAppendDelay)
	for ; delay > 0 && t.isNearLimit(); delay -= spacePollInterval {
		time.Sleep(min(delay, spacePollInterval))
	}
	for waited := time.Duration(0); t.isFull(); waited += spacePollInterval {
		if waited%maxAppendDelay == 0 {
			t.scheduleRound()
		}
		time.Sleep(spacePollInterval)
	}
}

// countFlushedBytes returns the size of the log records whose writes the tables hold too. It is 0 if the log has
// grown by a segment since, because the next flush then removes them at no cost.
func (t *logTrimmer) countFlushedBytes() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.checkpoint.Flushed.Segment() < t.engine.log.End().Segment() {
		return 0
	}
	return t.engine.log.EstimateBytesBefore(t.checkpoint.Flushed)
}

func (t *logTrimmer) trimFlushedSegments() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last := t.engine.log.End().Segment()
	// Most entries of the last sealed segment are about to be truncated, so a spill would be wasted.
	if err := t.trimLocked(max(last-1, min(last, t.engine.entries.findFirstSegment()))); err != nil {
		return err
	}
	if t.needsSpace.Swap(false) && t.engine.log.SealedBytes() >= minReclaimedSegmentCount*t.segmentBytes || t.isOversized() {
		return t.flushLocked()
	} else if last >= t.forcedFlushSegment.Load() {
		return t.engine.db.Flush()
	}
	return nil
}

// FlushLog moves all that the write-ahead log of a store holds to its tables, and removes the segments that held it.
func FlushLog(engine storage.Engine) error {
	t := engine.(*pebbleEngine).trimmer
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.flushLocked()
}

func (t *logTrimmer) flushLocked() error {
	e := t.engine
	if err := e.log.Seal(); err != nil {
		return err
	}
	last := e.log.End().Segment()
	// The empty batch takes the flushed position into the new segment.
	if err := e.newBatch(false).Commit(false); err != nil {
		return err
	}
	if err := e.db.Flush(); err != nil {
		return err
	}
	return t.trimLocked(last)
}

// trimLocked removes the flushed segments before limit.
func (t *logTrimmer) trimLocked(limit uint32) error {
	flushed, err := t.engine.readFlushedPosition()
	if err != nil {
		return err
	}
	limit = max(min(limit, flushed.Segment()), t.checkpoint.FirstSegment)
	// A spill appends to the log, so each one follows the removal of the segments before it.
	for segment := t.engine.entries.findFirstSegment(); segment < limit; segment = t.engine.entries.findFirstSegment() {
		if segment > t.checkpoint.FirstSegment {
			if err := t.advanceCheckpoint(checkpoint{segment, flushed}); err != nil {
				return err
			}
		}
		if err := t.engine.spillSegment(segment); err != nil {
			return err
		}
	}
	return t.advanceCheckpoint(checkpoint{limit, flushed})
}

// advanceCheckpoint makes next durable, and removes the segments before it.
func (t *logTrimmer) advanceCheckpoint(next checkpoint) (err error) {
	log := t.engine.log
	if next != t.checkpoint {
		record, _ := binary.Append([]byte{recordCheckpoint}, binary.BigEndian, next) // It fails only for a type without a fixed size.
		_, end, err := log.Append(record)
		if err != nil {
			return err
		}
		t.checkpoint = next
		t.forcedFlushSegment.Store(next.FirstSegment + t.maxSegmentCount)
		t.engine.writeLog(end, true)
	}
	for err == nil && log.FirstSegment() < next.FirstSegment {
		err = log.RemoveFirstSegment()
	}
	return err
}

// loggedEntry is an append with the position of its value.
type loggedEntry struct {
	entryChange
	valueStart wal.Position
}

// spillSegment moves the entries of segment to Pebble. No earlier segment may have any.
func (e *pebbleEngine) spillSegment(segment uint32) error {
	var entries []loggedEntry
	sizeBytes, pacer := 0, yield.Pacer{MinShare: flushShare}
	collect := func(change entryChange, valueStart wal.Position) (err error) {
		if !e.trimmer.isOversized() {
			pacer.Yield()
		}
		e.entries.mutex.RLock()
		isLive := change.deletedCount == 0 && e.entries.shards[change.shardID].contains(change.index, valueStart)
		e.entries.mutex.RUnlock()
		if !isLive {
			return nil
		}
		change.value = slices.Clone(change.value)
		entries = append(entries, loggedEntry{change, valueStart})
		if sizeBytes += len(change.value) + spillOverheadBytes; sizeBytes >= maxSpillBatchBytes {
			err, entries, sizeBytes = e.spillEntries(entries), entries[:0], 0
		}
		return err
	}
	if err := e.log.ScanSegment(segment, visitBatches(func(changes encodedChanges, _ []byte) error { return changes.decode(collect) })); err != nil {
		return err
	}
	return e.spillEntries(entries)
}

// spillEntries commits one batch that takes entries out of the index and stores them under their keys. It skips those
// that have been deleted meanwhile.
func (e *pebbleEngine) spillEntries(entries []loggedEntry) error {
	batch := e.newBatch(false)
	defer batch.Discard()
	e.lockCommits()
	for _, entry := range entries {
		if e.entries.shards[entry.shardID].contains(entry.index, entry.valueStart) {
			batch.Put(storage.AppendEntryKey(nil, entry.shardID, entry.index), entry.value)
			batch.entryChanges = entryChange{shardID: entry.shardID, index: entry.index, deletedCount: 1}.appendTo(batch.entryChanges)
		}
	}
	end, err := e.commitLocked(batch)
	e.commitMutex.Unlock()
	if err == nil {
		e.writeLog(end, false)
	}
	return err
}
