// Package pebblestore is the storage.Engine on disk.
package pebblestore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"sunkv/internal/storage"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// DefaultCacheBytes is the default of Options.CacheBytes.
	DefaultCacheBytes = 512 << 20

	// A memtable takes the inverse of memTableDivisor of Options.CacheBytes, within these limits.
	minMemTableBytes, maxMemTableBytes = 4 << 20, 64 << 20
	memTableDivisor                    = 8
	// recordCacheDivisor is the inverse of the share of Options.CacheBytes that holds single records.
	recordCacheDivisor = 4
	// overloadSublevelCount is the depth of level 0 from which compaction counts as lagging.
	overloadSublevelCount = 10
)

var formatVersionKey = append([]byte{storage.PrefixNode}, "format-version"...)

// Options configure Open. The zero value is valid.
type Options struct {
	// CacheBytes limits the record cache and the block cache, which includes the memtables.
	CacheBytes int64
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// FileSystem defaults to that of the operating system.
	FileSystem vfs.FS
	// OnFatal receives a failure after which the store cannot continue, such as a failed write to its log. It must not
	// return. The default logs the failure and exits with status 1.
	OnFatal func(error)
}

// Open opens or creates the Pebble store in directory.
func Open(directory string, options Options) (storage.Engine, error) {
	options.CacheBytes = cmp.Or(options.CacheBytes, DefaultCacheBytes)
	engine, pebbleOptions := &pebbleEngine{}, buildPebbleOptions(directory, options)
	fs := newBufferingFS(pebbleOptions.FS)
	pebbleOptions.FS = fs
	pebbleOptions.EventListener.FlushBegin = func(info pebble.FlushInfo) { fs.fullMemTableCount.Store(int32(info.Input)) }
	pebbleOptions.EventListener.WALCreated = func(pebble.WALCreateInfo) {
		engine.markers.isDue.Store(true)
		fs.fullMemTableCount.Add(1)
	}
	db, err := pebble.Open(directory, pebbleOptions)
	if err != nil {
		return nil, fmt.Errorf("open store %q: %w", directory, classifyError(err))
	}
	engine.pebbleReader, engine.db = pebbleReader{db}, db
	if engine.cache.entries, err = newCacheTable(options.CacheBytes / recordCacheDivisor); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	buffered := newBufferedEngine(engine, int(pebbleOptions.MemTableSize))
	if err = engine.markers.load(engine); err == nil {
		err = checkFormatVersion(buffered)
	}
	if err == nil {
		err = buffered.replay()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store %q: %w", directory, err), buffered.Close())
	}
	return buffered, nil
}

func checkFormatVersion(engine storage.Engine) error {
	expected := strconv.Itoa(storage.FormatVersion)
	stored, found, err := engine.Get(formatVersionKey, nil)
	switch {
	case err != nil:
		return err
	case !found:
		batch := engine.NewBatch()
		batch.Put(formatVersionKey, []byte(expected))
		return batch.Commit(true)
	case string(stored) != expected:
		return fmt.Errorf("its format version is %q and this program supports only version %s: "+
			"run the sunkv that wrote it, and move the data with a backup", stored, expected)
	}
	return nil
}

func buildPebbleOptions(directory string, options Options) *pebble.Options {
	logger := &pebbleLogger{Logger: cmp.Or(options.Logger, slog.Default()).With("store", directory), onFatal: options.OnFatal}
	result := &pebble.Options{
		FS:                          cmp.Or(options.FileSystem, newDefaultFileSystem()),
		Logger:                      logger,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		CacheSize:                   options.CacheBytes - options.CacheBytes/recordCacheDivisor,
		MemTableSize:                uint64(min(max(options.CacheBytes/memTableDivisor, minMemTableBytes), maxMemTableBytes)),
		MemTableStopWritesThreshold: 4,
		// Level 0 is compacted from half as many sublevels. Each such compaction rewrites most of the next level.
		L0CompactionThreshold: 6,
		// A write stall expires leases, so this limit is far above the depth at which IsOverloaded slows copying.
		L0StopWritesThreshold:      200,
		LBaseMaxBytes:              256 << 20,
		MaxOpenFiles:               4096,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		FlushDelayDeleteRange:      10 * time.Second,
		EventListener: &pebble.EventListener{
			BackgroundError: logger.handleBackgroundError,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				logger.Error("storage file is corrupt", "file", info.Path, "error", info.Details.Error())
			},
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				logger.Warn("storage writes are stalled", "reason", info.Reason)
			},
		},
	}
	result.Experimental.L0CompactionConcurrency = urgentSublevelCount
	result.Experimental.CompactionScheduler = newCompactionScheduler()
	result.TargetFileSizes[0] = 8 << 20
	for level := range result.Levels {
		result.Levels[level].BlockSize = 8 << 10
		result.Levels[level].IndexBlockSize = 128 << 10
		result.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
	}
	result.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	return result
}

type pebbleLogger struct {
	*slog.Logger
	onFatal func(error)
}

func (l *pebbleLogger) Infof(format string, arguments ...any) {
	l.Debug(fmt.Sprintf(format, arguments...))
}

func (l *pebbleLogger) Errorf(format string, arguments ...any) {
	l.Error(fmt.Sprintf(format, arguments...))
}

// handleBackgroundError stops the node after a failure that Pebble would retry for ever, without a pause.
func (l *pebbleLogger) handleBackgroundError(err error) {
	switch err = classifyError(err); {
	case errors.Is(err, storage.ErrCorruptStore):
		l.stop(fmt.Errorf("%w; %s", err, storage.RebuildAdvice))
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT), errors.Is(err, syscall.EROFS), errors.Is(err, syscall.EIO):
		l.Fatalf("%v", err)
	default:
		l.Error("background storage operation failed", "error", err.Error())
	}
}

func (l *pebbleLogger) Fatalf(format string, arguments ...any) {
	l.stop(fmt.Errorf("storage failed, check that the disk is writable and has free space: %s", fmt.Sprintf(format, arguments...)))
}

func (l *pebbleLogger) stop(err error) {
	if l.onFatal != nil {
		l.onFatal(err)
	}
	l.Error("node stopped", "error", err)
	os.Exit(1)
}

type pebbleReader struct{ source pebble.Reader }

func (r pebbleReader) Get(key, buffer []byte) ([]byte, bool, error) {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return buffer, false, nil
	} else if err != nil {
		return buffer, false, fmt.Errorf("read from store: %w", classifyError(err))
	}
	return append(buffer, value...), true, closer.Close()
}

func (r pebbleReader) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	if string(lower) >= string(upper) {
		return nil
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return fmt.Errorf("scan store: %w", classifyError(err))
	}
	start, advance := (*pebble.Iterator).First, (*pebble.Iterator).Next
	if reverse {
		start, advance = (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	for isValid := start(iterator); isValid; isValid = advance(iterator) {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	if err = cmp.Or(iterator.Close(), err); err != nil {
		return fmt.Errorf("scan store: %w", classifyError(err))
	}
	return nil
}

// pebbleEngine is Pebble with its record cache.
type pebbleEngine struct {
	pebbleReader
	db      *pebble.DB
	cache   recordCache
	markers logMarkers
	// snapshots is the set of open snapshots, which a stopped service may have left.
	snapshots sync.Map
}

func (e *bufferedEngine) IsOverloaded() bool {
	// Pebble compacts by the overlap at any one key, which can be far below the number of sublevels. If it runs no
	// compaction, waiting changes nothing.
	metrics := e.base.db.Metrics()
	return metrics.Levels[0].Sublevels >= overloadSublevelCount && metrics.Compact.NumInProgress > 0
}

func (e *pebbleEngine) Get(key, buffer []byte) ([]byte, bool, error) {
	if isCacheable(key) {
		return e.cache.get(e.pebbleReader, key, buffer)
	}
	return e.pebbleReader.Get(key, buffer)
}

func (e *pebbleEngine) NewSnapshot() storage.Snapshot {
	snapshot := &pebbleSnapshot{pebbleReader{e.db.NewSnapshot()}, e}
	e.snapshots.Store(snapshot, nil)
	return snapshot
}

func (e *pebbleEngine) Close() error {
	for snapshot := range e.snapshots.Range {
		snapshot.(storage.Snapshot).Close()
	}
	return errors.Join(e.cache.entries.close(), e.db.Close())
}

type pebbleSnapshot struct {
	pebbleReader
	engine *pebbleEngine
}

func (s *pebbleSnapshot) Close() {
	if _, isOpen := s.engine.snapshots.LoadAndDelete(s); isOpen {
		_ = s.source.Close() // Pebble's storage.Snapshot.Close always returns nil.
	}
}

type pebbleBatch struct {
	engine *pebbleEngine
	batch  *pebble.Batch
	// keepValues puts the written records into the record cache.
	keepValues bool
	// err is the first failure of a write. Commit returns it.
	err error
}

func (e *pebbleEngine) newBatch(keepValues bool) *pebbleBatch {
	return &pebbleBatch{engine: e, batch: e.db.NewBatch(), keepValues: keepValues}
}

func (b *pebbleBatch) Put(key, value []byte) { b.err = cmp.Or(b.err, b.batch.Set(key, value, nil)) }

func (b *pebbleBatch) Delete(key []byte) { b.err = cmp.Or(b.err, b.batch.Delete(key, nil)) }

func (b *pebbleBatch) DeleteRange(lower, upper []byte) {
	b.err = cmp.Or(b.err, b.batch.DeleteRange(lower, upper, nil))
}

func (b *pebbleBatch) SizeBytes() int { return b.batch.Len() }

func (b *pebbleBatch) Commit(sync bool) error {
	defer b.Discard()
	options := pebble.NoSync
	if sync {
		options = pebble.Sync
		if b.batch.Empty() {
			// Pebble skips an empty batch, which would leave earlier batches unsynced.
			b.err = cmp.Or(b.err, b.batch.LogData(nil, nil))
		}
	}
	if b.err == nil {
		b.err = b.engine.cache.commit(b.batch, b.keepValues, func() error { return b.engine.markers.commit(b.engine.db, b.batch, options) })
	}
	if b.err != nil {
		return fmt.Errorf("write to store: %w", b.err)
	}
	return nil
}

func (b *pebbleBatch) Discard() {
	if b.batch != nil {
		// Close fails only for a batch that is already closed.
		_ = b.batch.Close()
		b.batch = nil
	}
}
