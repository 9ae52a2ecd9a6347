// Package pebblestore is the storage.Engine on disk.
package pebblestore

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"sunkv/internal/platform/heaplimit"
	"sunkv/internal/storage"
	"sunkv/internal/storage/wal"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
)

// Open opens or creates the Pebble store in directory.
func Open(directory string, options Options) (storage.Engine, error) {
	options.CacheBytes = cmp.Or(options.CacheBytes, DefaultCacheBytes)
	pebbleOptions, reclaimer := buildPebbleOptions(directory, options), newReclaimer()
	segmentBytes := cmp.Or(options.LogSegmentBytes, max(int64(pebbleOptions.MemTableSize)/segmentsPerMemTable, minSegmentBytes))
	engine := &pebbleEngine{directory: directory, options: pebbleOptions, entries: entryIndex{shards: make(map[uint64]shardEntries)}}
	engine.trimmer = &logTrimmer{
		engine: engine, backgroundTask: newBackgroundTask(), segmentBytes: segmentBytes, limitBytes: cmp.Or(options.LogLimitBytes, options.computeLogLimit(directory)),
		maxSegmentCount: uint32(max(maxLogMemTableCount*int64(pebbleOptions.MemTableSize)/segmentBytes, minSegmentLimit)),
	}
	scheduler := pebbleOptions.Experimental.CompactionScheduler.(*compactionScheduler)
	engine.hold, engine.readPressure = &scheduler.hold, &scheduler.readPressure
	engine.compression = newCompressionPolicy(options.CacheBytes)
	pebbleOptions.Levels[lowestLevel].Compression = engine.compression.selectProfile
	fs := newBufferingFS(pebbleOptions.FS)
	pebbleOptions.FS, fs.checkCompactionSpace = fs, func() error { return engine.checkCompactionSpace(scheduler) }
	pebbleOptions.EventListener.FlushBegin = func(info pebble.FlushInfo) {
		fs.committedBytes.Store(info.InputBytes - min(info.InputBytes, pebbleOptions.MemTableSize))
		reclaimer.unflushedDeletedBytes.Store(0)
	}
	pebbleOptions.AddEventListener(pebble.EventListener{WriteStallBegin: func(pebble.WriteStallBeginInfo) { fs.committedBytes.Add(fs.urgentFlushBytes) }})
	pebbleOptions.EventListener.FlushEnd = func(pebble.FlushInfo) {
		engine.trimmer.scheduleRound()
		engine.hold.scheduleRound()
	}
	pebbleOptions.EventListener.CompactionEnd = func(pebble.CompactionInfo) { reclaimer.scheduleRound() }
	pebbleOptions.EventListener.TableIngested = func(pebble.TableIngestInfo) { reclaimer.scheduleRound() }
	pebbleOptions.EventListener.TableStatsLoaded = func(pebble.TableStatsInfo) { reclaimer.scheduleRound() }
	pebbleOptions.EventListener.ManifestCreated = engine.manifests.observeCreation
	fs.urgentFlushBytes, engine.fileSystem = pebbleOptions.MemTableSize/2, fs
	pebbleOptions.Cache = pebble.NewCache(pebbleOptions.CacheSize)
	defer pebbleOptions.Cache.Unref() // The DB holds its own reference.
	db, err := pebble.Open(directory, pebbleOptions)
	if err != nil {
		return nil, fmt.Errorf("open store %q: %w", directory, classifyError(err))
	}
	engine.pebbleReader, engine.db = pebbleReader{db, reclaimer}, db
	if engine.cache.entries, err = newCacheTable(options.CacheBytes / recordCacheDivisor); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	engine.cache.measureCollectionPrefix = options.MeasureCollectionPrefix
	engine.filters.start(engine, pebbleOptions.EventListener.BackgroundError)
	if err := engine.recoverWrites(wal.Options{FileSystem: fs.FS, Directory: directory, SegmentBytes: segmentBytes}, options.CheckMigration); err != nil {
		return nil, errors.Join(fmt.Errorf("open store %q: %w", directory, err), engine.Close())
	}
	if _, err := engine.surveyTables(); err != nil {
		return nil, errors.Join(fmt.Errorf("open store %q: %w", directory, err), engine.Close())
	}
	engine.hold.start(func() int32 { return db.Metrics().Levels[0].Sublevels }, scheduler.granter.scheduleRound)
	engine.trimmer.start(pebbleOptions.EventListener.BackgroundError)
	reclaimer.recompression.quiescenceDelay = cmp.Or(options.QuiescenceDelay, defaultQuiescenceDelay)
	reclaimer.start(engine, cmp.Or(options.ReclaimDelay, defaultReclaimDelay), pebbleOptions.EventListener.BackgroundError)
	return engine, nil
}

// classifyError marks Pebble's reports of damaged files with ErrCorruptStore.
func classifyError(err error) error {
	if !pebble.IsCorruptionError(err) && !record.IsInvalidRecord(err) {
		return err
	}
	if details := pebble.ExtractDataCorruptionInfo(err); details != nil {
		err = details.Details
	}
	return fmt.Errorf("%w: %w", storage.ErrCorruptStore, err)
}

type pebbleReader struct {
	source    pebble.Reader
	reclaimer *reclaimer
}

// largeValueBytes is the size from which a copy of a value is allocated only below the heap's ceiling.
const largeValueBytes = 1 << 20

func (r pebbleReader) Get(key, buffer []byte) ([]byte, bool, error) {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return buffer, false, nil
	} else if err != nil {
		return buffer, false, fmt.Errorf("read from store: %w", classifyError(err))
	}
	if len(value) >= largeValueBytes {
		heaplimit.CollectAboveCeiling()
	}
	return append(buffer, value...), true, closer.Close()
}

func (r pebbleReader) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) (err error) {
	if string(lower) >= string(upper) {
		return nil
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return fmt.Errorf("scan store: %w", classifyError(err))
	}
	// visit can panic, and an open iterator would keep its tables forever.
	defer func() {
		if err = cmp.Or(iterator.Close(), err); err != nil {
			err = fmt.Errorf("scan store: %w", classifyError(err))
		}
	}()
	start, advance := (*pebble.Iterator).First, (*pebble.Iterator).Next
	if reverse {
		start, advance = (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	var visitedCount uint64
	for isValid := start(iterator); isValid; isValid = advance(iterator) {
		visitedCount++
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	if stepCount := iterator.Stats().InternalStats.PointCount; stepCount > minSkippedCount+skippedCountFactor*visitedCount {
		r.reportSlowScan(iterator, keyRange{lower, upper}, reverse, stepCount-visitedCount)
	}
	return err
}

// reportSlowScan records the part of keys that iterator has passed.
func (r pebbleReader) reportSlowScan(iterator *pebble.Iterator, keys keyRange, reverse bool, skippedCount uint64) {
	if iterator.Valid() && reverse {
		keys.lower = iterator.Key()
	} else if iterator.Valid() {
		keys.upper = computeSuccessor(iterator.Key())
	}
	if r.reclaimer.slowScans.add(keys, skippedCount) {
		r.reclaimer.scheduleRound()
	}
	if skippedCount >= minCompactedSkipCount && r.reclaimer.slowScans.isUrgent(keys) {
		r.reclaimer.endDelay()
	}
}

// pebbleEngine is Pebble with a record cache, and with a write-ahead log in place of Pebble's own. That log holds every
// batch, and is the only place of a Raft log entry until the entry is deleted or its segment is removed.
type pebbleEngine struct {
	storage.ShardLocks

	pebbleReader
	db        *pebble.DB
	directory string
	options   *pebble.Options
	cache     recordCache
	hold      *compactionHold
	filters   shardFilters
	// readPressure belongs to the compactionScheduler, like hold.
	readPressure *readPressure
	compression  *compressionPolicy
	// fileSystem is options.FS.
	fileSystem *bufferingFS

	// commitMutex gives the log, Pebble and entries one order of batches. It is not held during a write to the log.
	commitMutex sync.Mutex
	running     runningCommits
	log         *wal.Log
	entries     entryIndex
	trimmer     *logTrimmer

	// ingestionMutex keeps bulk batches, which hold it for reading, out of a range that is being excised.
	ingestionMutex sync.RWMutex
	// incomingCount numbers the files in incomingDirectory.
	incomingCount atomic.Uint64
	manifests     manifestRotation
	// snapshots is the set of open snapshots, which a stopped service may have left.
	snapshots sync.Map
}

func (e *pebbleEngine) IsOverloaded() bool {
	return e.trimmer.isNearLimit() || e.isCompactingAtDepth(overloadSublevelCount)
}

// isCompactingAtDepth reports whether a compaction runs while level 0 has at least sublevelCount sublevels.
func (e *pebbleEngine) isCompactingAtDepth(sublevelCount int32) bool {
	// Pebble compacts by the overlap at any one key, which can be far below the number of sublevels. If it runs no
	// compaction, waiting changes nothing.
	metrics := e.db.Metrics()
	return metrics.Levels[0].Sublevels-e.hold.countHeldSublevels() >= sublevelCount && metrics.Compact.NumInProgress > 0
}

func (e *pebbleEngine) Get(key, buffer []byte) ([]byte, bool, error) {
	return e.getRecord(key, buffer, false)
}

func (e *pebbleEngine) getRecord(key, buffer []byte, isAdmitted bool) ([]byte, bool, error) {
	if isCacheable(key) {
		return e.cache.get(&e.filters, key, buffer, isAdmitted)
	}
	return e.pebbleReader.Get(key, buffer)
}

func (e *pebbleEngine) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	if collection := e.cache.findCollection(lower); isPrefixEnd(collection, upper) {
		return e.cache.scanPage(e.pebbleReader, collection, lower, upper, reverse, visit)
	}
	return e.pebbleReader.Scan(lower, upper, reverse, visit)
}

func (e *pebbleEngine) Close() error {
	e.filters.stop()
	e.hold.stop()
	e.reclaimer.stop()
	e.trimmer.stop()
	for snapshot := range e.snapshots.Range {
		snapshot.(storage.Snapshot).Close()
	}
	err := errors.Join(e.cache.entries.close(), e.db.Close())
	if e.log != nil {
		err = errors.Join(err, e.log.Close())
	}
	return err
}
