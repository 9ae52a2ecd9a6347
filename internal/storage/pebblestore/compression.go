package pebblestore

import (
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"sunkv/internal/storage"
)

// fastProfile is MinLZ, or Snappy on arm64.
var fastProfile = block.FastestCompression

// denseProfile is zstd at level 1 for the data blocks that it makes a tenth smaller than fastProfile does. It keeps the name of
// a profile of Pebble, whose table statistics report no other. journal/cold-compression.md compares the alternatives.
var denseProfile = func() *block.CompressionProfile {
	profile := *block.BalancedCompression
	profile.AdaptiveReductionCutoffPercent = 10 // The default of 20 excludes Chinese and Japanese text.
	return &profile
}()

const (
	// A store is large from denseWeight times the size of its base level. A table with denseProfile counts denseWeight times, so that
	// compression does not make the store small again.
	denseWeight = 2
	// It is also large from the inverse of largeStoreDivisor of the free disk space, so that a compaction to fastProfile cannot fill the disk.
	largeStoreDivisor = 8
	// Without cgo, a table's zstd writer has an encoder for each processor, which takes up to encoderBytes for large values.
	encoderBytes = 8 << 20
	// recordOverheadBytes is the part of a record's key and value that is not user data: shard prefix, sequence number, index and hash.
	recordOverheadBytes = storage.ShardPrefixBytes + 8 + 7
	// The compression ratio includes ratioPriorBytes of incompressible data, because a few tables predict little.
	ratioPriorBytes = 256 << 20
)

var recordRange = keyRange{[]byte{storage.PrefixData}, []byte{storage.PrefixData + 1}}

// CompressionStats describes the tables of records, as of the store's last round of background work.
type CompressionStats struct {
	// PendingBytes is the size of the tables of the lowest level that await their rewrite with zstd.
	PendingBytes uint64
	// Ratio is the disk space per byte of user data.
	Ratio float64
}

// compressionPolicy selects the profile of the lowest level. It is safe for concurrent use.
type compressionPolicy struct {
	// isLargeStore is false while each compaction of level 0 may rewrite the lowest level, which denseProfile would slow.
	isLargeStore atomic.Bool
	// isRecompressing is set while recompressTables rewrites a range.
	isRecompressing atomic.Bool
	// writerPermits holds a value for each open table of a bulk batch that has denseProfile.
	writerPermits chan struct{}
	stats         atomic.Pointer[CompressionStats]
}

// newCompressionPolicy limits the encoders of all bulk batches to cacheBytes.
func newCompressionPolicy(cacheBytes int64) *compressionPolicy {
	return &compressionPolicy{writerPermits: make(chan struct{}, cacheBytes/int64(encoderBytes*runtime.GOMAXPROCS(0)))}
}

func hasDenseProfile(table pebble.SSTableInfo) bool {
	return table.TableStats.CompressionType != nil && table.TableStats.CompressionType.Name == denseProfile.Name
}

func (p *compressionPolicy) selectProfile() *block.CompressionProfile {
	if p.isLargeStore.Load() || p.isRecompressing.Load() {
		return denseProfile
	}
	return fastProfile
}

// acquireWriterPermit reports whether a bulk batch may write a table with denseProfile. If so, it must call releaseWriterPermit.
func (p *compressionPolicy) acquireWriterPermit() bool {
	if !p.isLargeStore.Load() {
		return false
	}
	select {
	case p.writerPermits <- struct{}{}:
		return true
	default:
		return false
	}
}

func (p *compressionPolicy) releaseWriterPermit() { <-p.writerPermits }

// ReadCompressionStats never blocks. engine must be a result of Open.
func ReadCompressionStats(engine storage.Engine) CompressionStats {
	return *engine.(*pebbleEngine).compression.stats.Load()
}

// surveyTables returns the tables of each level, and updates the compressionPolicy from them.
func (e *pebbleEngine) surveyTables() ([][]pebble.SSTableInfo, error) {
	levels, err := e.db.SSTables()
	if err != nil {
		return nil, err
	}
	var weightedBytes uint64
	diskBytes, userBytes := uint64(ratioPriorBytes), uint64(ratioPriorBytes)
	for _, tables := range levels {
		for _, table := range tables {
			stats := &table.TableStats
			if weightedBytes += table.Size; hasDenseProfile(table) {
				weightedBytes += (denseWeight - 1) * table.Size
			}
			if rawBytes, overheadBytes := stats.RawKeySize+stats.RawValueSize, stats.NumEntries*recordOverheadBytes; rawBytes > overheadBytes && recordRange.overlaps(findTableRange(&table)) {
				diskBytes, userBytes = diskBytes+table.Size, userBytes+rawBytes-overheadBytes
			}
		}
	}
	e.compression.isLargeStore.Store(weightedBytes > min(denseWeight*uint64(e.options.LBaseMaxBytes), e.measureAvailableBytes()/largeStoreDivisor))
	stats := &CompressionStats{Ratio: float64(diskBytes) / float64(userBytes)}
	for _, run := range e.listFastRuns(levels[lowestLevel]) {
		stats.PendingBytes += run.sizeBytes
	}
	e.compression.stats.Store(stats)
	return levels, nil
}
