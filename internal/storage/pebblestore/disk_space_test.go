package pebblestore

import (
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

const smallDiskBytes = 1 << 30

// smallDiskFS reports a disk of smallDiskBytes, and records the size of the log before each removal of a file.
type smallDiskFS struct {
	vfs.FS
	directory      string
	availableBytes atomic.Uint64
	peakLogBytes   atomic.Int64
}

func (f *smallDiskFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	availableBytes := f.availableBytes.Load()
	return vfs.DiskUsage{AvailBytes: availableBytes, UsedBytes: smallDiskBytes - availableBytes, TotalBytes: smallDiskBytes}, nil
}

func (f *smallDiskFS) Remove(path string) error {
	if strings.HasSuffix(path, ".wal") {
		f.peakLogBytes.Store(max(f.peakLogBytes.Load(), f.measureLogBytes()))
	}
	return f.FS.Remove(path)
}

func (f *smallDiskFS) measureLogBytes() (sizeBytes int64) {
	_ = filepath.Walk(f.directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && strings.HasSuffix(path, ".wal") {
			sizeBytes += info.Size()
		}
		return nil
	})
	return sizeBytes
}

// openSmallDiskStore has the default cache of a machine with 16 GiB of memory.
func openSmallDiskStore(t *testing.T) (*pebbleEngine, *smallDiskFS) {
	t.Helper()
	fileSystem := &smallDiskFS{FS: vfs.Default, directory: t.TempDir()}
	fileSystem.availableBytes.Store(smallDiskBytes)
	engine, err := Open(fileSystem.directory, Options{FileSystem: fileSystem, CacheBytes: 2 << 30, Logger: slog.New(slog.DiscardHandler)})
	check(t, err)
	t.Cleanup(func() { check(t, engine.Close()) })
	return engine.(*pebbleEngine), fileSystem
}

func TestLogOfASmallDiskIsTrimmedAtAnEighthOfIt(t *testing.T) {
	const limitBytes, valueBytes = smallDiskBytes / 8, 1 << 20
	engine, fileSystem := openSmallDiskStore(t)
	cycleEntries(t, engine, 1, limitBytes/valueBytes, valueBytes)
	testwait.Until(t, "the log is trimmed", func() bool { return fileSystem.measureLogBytes() < limitBytes })
}

func TestSpillGrowsTheLogByOneSegment(t *testing.T) {
	const entryCount, valueBytes = 192, 256 << 10
	engine, fileSystem := openSmallDiskStore(t)
	for index := range entryCount {
		appendEntry(t, engine, 1, index, valueBytes)
	}
	limitBytes := fileSystem.measureLogBytes() + 2*minSegmentBytes
	check(t, FlushLog(engine))
	if peakBytes := fileSystem.peakLogBytes.Load(); peakBytes == 0 || peakBytes > limitBytes {
		t.Errorf("the log had up to %d bytes, expected at most %d", peakBytes, limitBytes)
	}
	expectEntries(t, engine, 1, entryCount, valueBytes)
}

func TestReclaimSpaceTrimsTheLog(t *testing.T) {
	engine, fileSystem := openSmallDiskStore(t)
	cycleEntries(t, engine, 1, 32, 1<<20)
	engine.ReclaimSpace()
	testwait.Until(t, "the log is trimmed", func() bool { return fileSystem.measureLogBytes() < minSegmentBytes })
}

func TestCompactionLeavesTheLastSpaceToTheLog(t *testing.T) {
	const keyCount, valueBytes = 64, 128 << 10
	engine, fileSystem := openSmallDiskStore(t)
	for range 2 {
		fillShard(t, engine, storage.PrefixData, 1, keyCount, valueBytes)
		check(t, engine.db.Flush())
	}
	allKeys := keyRange{[]byte{0}, []byte{math.MaxUint8}}
	fileSystem.availableBytes.Store(minSegmentBytes)
	if err := engine.compactRange(t.Context(), allKeys); err == nil {
		t.Errorf("a compaction ran with %d available bytes", minSegmentBytes)
	}
	put(t, engine, "a", "logged", true)
	fileSystem.availableBytes.Store(smallDiskBytes)
	check(t, engine.compactRange(t.Context(), allKeys))
	if recordCount := len(readPrefixes(t, engine, storage.PrefixData)); recordCount != keyCount {
		t.Errorf("the store has %d records, expected %d", recordCount, keyCount)
	}
}

func TestFreeRangeNeedsNoCompactionAndKeepsEarlierBatches(t *testing.T) {
	const keyCount, valueBytes = 64, 16 << 10
	fileSystem := vfs.NewCrashableMem()
	engine := openTestStore(t, "store", fileSystem)
	defer engine.Close()
	engine.options.Experimental.CompactionScheduler.(*compactionScheduler).pauseCompactions(time.Hour)
	spool := engine.NewBulkBatch()
	for number := range keyCount {
		spool.Put(encodeNumberedKey(storage.PrefixSpool, 1, number), createValue(1, number, valueBytes))
	}
	check(t, spool.Commit())
	lower, upper := []byte{storage.PrefixSpool}, []byte{storage.PrefixSpool + 1}
	batch := engine.NewBatch()
	batch.Put([]byte("a"), []byte("merged"))
	batch.DeleteRange(lower, upper)
	check(t, errors.Join(batch.Commit(false), engine.FreeRange(lower, upper)))
	if sizeBytes := engine.db.Metrics().Total().TablesSize; sizeBytes > valueBytes {
		t.Errorf("the tables have %d bytes, expected at most %d", sizeBytes, valueBytes)
	}
	restarted := openTestStore(t, "store", fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	defer restarted.Close()
	if values := readPrefixes(t, restarted, 'a', storage.PrefixSpool); len(values) != 1 || values["a"] != "merged" {
		t.Errorf("after a crash, the store has %d keys, expected only the merged one", len(values))
	}
}

func TestOutputOfARunningCompactionIsMeasured(t *testing.T) {
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	var measuredBytes atomic.Int64
	engine.fileSystem.checkCompactionSpace = func() error {
		measuredBytes.Store(max(measuredBytes.Load(), MeasureCompactionBytes(engine)))
		return nil
	}
	for range 2 {
		fillShard(t, engine, storage.PrefixData, 1, 100, 32<<10)
		check(t, engine.db.Flush())
	}
	compactStore(t, engine)
	if actual := measuredBytes.Load(); actual < spaceCheckBytes/2 {
		t.Errorf("a compaction that had written %d bytes was measured with %d", spaceCheckBytes, actual)
	}
}
