package pebblestore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/storage"
	"sunkv/internal/storage/wal"
)

// saltKey holds wal.Options.Salt. It is absent until the store has a log.
var saltKey = append([]byte{storage.PrefixNode}, "wal/salt"...)

// recoverWrites opens the log, and restores the state after its last record.
func (e *pebbleEngine) recoverWrites(options wal.Options, checkMigration func(storage.Reader) error) (err error) {
	if checkMigration == nil {
		checkMigration = func(storage.Reader) error { return nil }
	}
	if err = e.clearIncomingDirectory(); err != nil {
		return err
	}
	version, err := storage.CheckFormat(e)
	if err == nil && version == storage.MinFormatVersion {
		err = checkMigration(e.pebbleReader)
	}
	if err != nil {
		return err
	}
	if options.Salt, err = e.ensureLog(options, version); err != nil {
		return err
	}
	// A program for format 3 took the records of a failed sync for durable after a restart.
	options.RewritesAllRecords = version == 3
	flushed, err := e.openLog(options)
	if err != nil {
		return err
	}
	e.fileSystem.log.Store(e.log)
	if err = e.replayLog(flushed); err != nil {
		return err
	}
	// A finalized version may be only in the log.
	if version, err = storage.CheckFormat(e.pebbleReader); err != nil || version >= storage.FormatVersion {
		return err
	}
	if err = checkMigration(e.pebbleReader); err != nil {
		return err
	}
	return e.raiseFormatVersion(version)
}

// readFlushedPosition returns the position before which the tables hold the writes of all log records.
func (e *pebbleEngine) readFlushedPosition() (position wal.Position, err error) {
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: positionKey, UpperBound: computeSuccessor(positionKey), OnlyReadGuaranteedDurable: true})
	if err != nil {
		return 0, err
	}
	if iterator.First() {
		_, err = binary.Decode(iterator.Value(), binary.BigEndian, &position)
	}
	return position, classifyError(cmp.Or(iterator.Close(), err))
}

// openLog indexes the entries of the log, and returns the flushed position.
//
// It refuses a log and tables of different times, unless they add up to an earlier state of the whole store. That is for
// the rollback detector to find. Tables get older by themselves: Pebble takes a damaged record for the end of its manifest.
func (e *pebbleEngine) openLog(options wal.Options) (flushed wal.Position, err error) {
	if flushed, err = e.readFlushedPosition(); err != nil {
		return 0, err
	}
	last := &e.trimmer.checkpoint
	*last = checkpoint{wal.FirstPosition.Segment(), wal.FirstPosition}
	indexBatch := visitBatches(func(changes encodedChanges, _ []byte) error { return e.entries.applyChanges(changes) })
	visit := func(start wal.Position, payload []byte) error {
		if payload[0] != recordCheckpoint {
			return indexBatch(start, payload)
		}
		_, err := binary.Decode(payload[1:], binary.BigEndian, last)
		return err
	}
	e.log, err = wal.Open(options, visit, func(start, end wal.Position) error {
		switch {
		case flushed < last.Flushed:
			return fmt.Errorf("%w: its tables are older than its write-ahead log", storage.ErrCorruptStore)
		case start.Segment() > last.FirstSegment:
			return fmt.Errorf("%w: segment %d of its write-ahead log is missing", storage.ErrCorruptStore, start.Segment()-1)
		case flushed > end:
			return fmt.Errorf("%w: its write-ahead log is older than its tables", storage.ErrCorruptStore)
		}
		return nil
	})
	return flushed, err
}

// replayLog gives Pebble the writes of the records after flushed.
func (e *pebbleEngine) replayLog(flushed wal.Position) error {
	replay := visitBatches(func(changes encodedChanges, writes []byte) error {
		end := changes.start + wal.Position(len(changes.data)+len(writes))
		if end <= flushed {
			return nil
		}
		batch := e.db.NewBatch()
		defer batch.Close()
		if err := batch.SetRepr(slices.Clone(writes)); err != nil {
			return classifyError(err)
		}
		if err := e.checkIngestion(batch); err != nil {
			return err
		}
		return applyWrites(batch, end)
	})
	for segment := flushed.Segment(); segment <= e.log.End().Segment(); segment++ {
		if err := e.log.ScanSegment(segment, replay); err != nil {
			return err
		}
	}
	return nil
}
