package pebblestore

import (
	"cmp"
	"log/slog"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
)

const (
	// DefaultCacheBytes is the default of Options.CacheBytes.
	DefaultCacheBytes = 512 << 20

	// A memtable takes the inverse of memTableDivisor of Options.CacheBytes, within these limits and that of the log.
	minMemTableBytes, maxMemTableBytes = 4 << 20, 256 << 20
	memTableDivisor                    = 8
	// The level below level 0 holds baseLevelFactor memtables, and at least minBaseLevelBytes.
	baseLevelFactor   = 8
	minBaseLevelBytes = 256 << 20
	// recordCacheDivisor is the inverse of the share of Options.CacheBytes that holds single records.
	recordCacheDivisor = 4
	// overloadSublevelCount is the depth of level 0 from which compaction counts as lagging.
	overloadSublevelCount = 10
	lowestLevel           = 6

	defaultMaxOpenFiles = 1000
	// nonTableFileCount covers the bulk batches and the segments of the log, including those written during a forced flush.
	nonTableFileCount = storage.MaxBulkBatchCount + (maxLogMemTableCount+1)*segmentsPerMemTable
	// Pebble's table cache has a part for each processor, which rounds its capacity up and can exceed that by one.
	excessTablesPerProcessor = 2
)

// Options configure Open. The zero value is valid.
type Options struct {
	// CacheBytes limits the record cache and the block cache, which includes the memtables.
	CacheBytes int64
	// MeasureCollectionPrefix, unless it is nil, returns the length of the prefix that a shard's key shares with the rest of
	// its collection, or 0. All keys with that prefix must give the same length. Scans up to the end of a collection are
	// then cached. Unlike other scans, a descending one can see a part of a concurrent batch.
	MeasureCollectionPrefix func(key []byte) int
	// MaxOpenFiles defaults to 1,000, and holds only from about 180 on. A store of 2 TB has up to 60,000 tables.
	MaxOpenFiles int
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// FileSystem defaults to that of the operating system.
	FileSystem vfs.FS
	// OnFatal receives a failure after which the store cannot continue, such as a failed write to its log. It must not
	// return. The default logs the failure and exits with status 1.
	OnFatal func(error)
	// CheckMigration, unless it is nil, receives a store below storage.FormatVersion, which may be empty. If it fails, so does
	// Open, and the release that wrote the store still opens it.
	CheckMigration func(storage.Reader) error
	// ReclaimDelay is the time from a deletion to the compaction that removes its keys from the files. It defaults to 15 s.
	ReclaimDelay time.Duration
	// QuiescenceDelay is the time with few writes after which a store recompresses all its levels. It defaults to a minute.
	QuiescenceDelay time.Duration
	// LogSegmentBytes is the size of a segment of the write-ahead log. It defaults to an eighth of a memtable, or 8 MiB.
	LogSegmentBytes int64
	// LogLimitBytes, unless it is 0, replaces the limit of the write-ahead log that follows from the size of the disk.
	LogLimitBytes int64
}

func buildPebbleOptions(directory string, options Options) *pebble.Options {
	logger := &pebbleLogger{Logger: cmp.Or(options.Logger, slog.Default()).With("store", directory), onFatal: options.OnFatal}
	logLimitBytes := options.computeLogLimit(directory)
	memTableBytes := min(max(options.CacheBytes/memTableDivisor, minMemTableBytes), maxMemTableBytes, logLimitBytes/maxLogMemTableCount)
	result := &pebble.Options{
		FS:                          cmp.Or(options.FileSystem, newDefaultFileSystem()),
		DisableWAL:                  true,
		Logger:                      logger,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		CacheSize:                   options.CacheBytes - options.CacheBytes/recordCacheDivisor,
		MemTableSize:                uint64(memTableBytes),
		MemTableStopWritesThreshold: 4,
		// Level 0 is compacted from half as many sublevels. Each such compaction rewrites most of the next level.
		L0CompactionThreshold: 6,
		// A write stall expires leases, so this limit is far above the depth at which IsOverloaded slows copying.
		L0StopWritesThreshold:      200,
		LBaseMaxBytes:              max(baseLevelFactor*memTableBytes, minBaseLevelBytes),
		MaxOpenFiles:               max(cmp.Or(options.MaxOpenFiles, defaultMaxOpenFiles)-nonTableFileCount-excessTablesPerProcessor*runtime.GOMAXPROCS(0), 1),
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		MaxManifestFileSize:        maxManifestBytes,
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
	scheduler := newCompactionScheduler()
	result.Experimental.CompactionScheduler = scheduler
	// An ingested table splits the one around it, instead of staying in a higher level.
	result.Experimental.IngestSplit = func() bool { return true }
	// A deleted range is cut out of the tables without rewriting them. Unlike DB.Excise, this waits for older snapshots.
	result.Experimental.EnableDeleteOnlyCompactionExcises = func() bool { return true }
	result.TargetFileSizes[0] = 8 << 20
	result.Experimental.SpanPolicyFunc = newPartitionPolicy(int(memTableBytes/result.TargetFileSizes[0]), scheduler.hold.isLoading.Load)
	for level := range result.Levels {
		result.Levels[level].BlockSize = 8 << 10
		result.Levels[level].IndexBlockSize = 8 << 10 // The index of a large store does not fit the cache.
		result.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
	}
	result.Levels[lowestLevel].FilterPolicy = pebble.NoFilterPolicy // Pebble reads no filter there.
	// Larger blocks compress better and shrink the index, but each uncached read decodes a whole one.
	result.Levels[lowestLevel].BlockSize = 16 << 10
	result.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.UniformDBCompressionSettings(fastProfile) })
	result.EnsureDefaults()
	if logLimitBytes < maxLogLimitBytes {
		// The compactions of a small disk must fit in a part of its reserve.
		result.LBaseMaxBytes = min(result.LBaseMaxBytes, logLimitBytes/2)
		for level, sizeBytes := range result.TargetFileSizes {
			result.TargetFileSizes[level] = min(sizeBytes, logLimitBytes/8)
		}
	}
	return result
}
