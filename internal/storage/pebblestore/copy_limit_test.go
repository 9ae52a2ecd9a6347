package pebblestore

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

func TestCopyRateLimitNeedsAllConditionsAndEndsGradually(t *testing.T) {
	const processorCount = 2
	for name, sample := range map[string]struct {
		lookupCount   int64
		pause         time.Duration
		isLevel0Deep  bool
		expectedRates []float64
	}{
		"competition":     {13_000, 700 * time.Millisecond, true, []float64{1e6, 2e6, 4e6, 8e6, 16e6, 32e6, 0}},
		"cached reads":    {100, 700 * time.Millisecond, true, []float64{0}},
		"idle processor":  {13_000, 50 * time.Millisecond, true, []float64{0}},
		"shallow level 0": {13_000, 700 * time.Millisecond, false, []float64{0}},
	} {
		now := time.Now()
		pressure := readPressure{sampleStart: now.Add(-time.Second)}
		pressure.lookupCount.Store(sample.lookupCount)
		pressure.pauseNanos.Store(int64(sample.pause))
		for index, expected := range sample.expectedRates {
			elapsed := time.Duration(index) * copyRateDoublingInterval
			if rate := pressure.computeCopyRateLimit(now.Add(elapsed), processorCount, sample.isLevel0Deep); rate != expected {
				t.Errorf("%s: the limit after %v is %v, expected %v", name, elapsed, rate, expected)
			}
		}
	}
}

func TestCompactionCountsItsPauses(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	scheduler := newCompactionScheduler()
	scheduler.store = &backloggedStore{}
	testwait.Until(t, "a pause on the only processor is counted", func() bool {
		scheduler.newPacer().MeasureCPU(pebble.CompactionGoroutinePrimary)
		return scheduler.readPressure.pauseNanos.Load() > 0
	})
}

// stalledCompactionFS creates no output of a compaction until resumed is closed.
type stalledCompactionFS struct {
	vfs.FS
	resumed chan struct{}
}

func (f stalledCompactionFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		<-f.resumed
	}
	return f.FS.Create(path, category)
}

func TestUncachedReadsLimitCopiesBeforeLevel0StopsThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	fileSystem := stalledCompactionFS{vfs.NewMem(), make(chan struct{})}
	opened, err := Open("store", Options{FileSystem: fileSystem})
	check(t, err)
	defer opened.Close()
	defer close(fileSystem.resumed)
	engine, shardID := opened.(*pebbleEngine), uint64(0)
	for range copyLimitSublevelCount {
		check(t, errors.Join(engine.db.Set([]byte{0xff}, nil, pebble.NoSync), engine.db.Flush()))
	}
	testwait.Until(t, "copies are limited", func() bool {
		for range 2 * minLookupRate {
			shardID++
			_, _, err := engine.Get(storage.AppendShardKey(nil, storage.PrefixData, shardID, nil), nil)
			check(t, err)
		}
		engine.readPressure.sampleStart = time.Now().Add(-time.Second)
		engine.readPressure.pauseNanos.Store(int64(time.Second))
		return engine.ComputeCopyRateLimit() == copyRatePerProcessor
	})
	if engine.IsOverloaded() {
		t.Errorf("the store is overloaded at %d sublevels, expected copies to continue", copyLimitSublevelCount)
	}
}
