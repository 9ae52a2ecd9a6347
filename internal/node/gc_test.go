package node

import (
	"flag"
	"math"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"sunkv/internal/testing/testwait"
)

// enterOwnProcess reports whether t is the only test of this process. Otherwise it runs t in such a process, because a
// tuner changes the collector's settings until its process exits.
func enterOwnProcess(t *testing.T) bool {
	pattern := "^" + t.Name() + "$"
	if flag.Lookup("test.run").Value.String() == pattern {
		return true
	}
	if output, err := exec.Command(os.Args[0], "-test.run", pattern).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return false
}

func TestCollectionsResumeAfterIdleTime(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	tuner := &collectorTuner{configuredLimit: math.MaxInt64, idleTimer: time.NewTimer(time.Hour)}
	runtime.GC()
	tuner.adjustPercent()
	// After each collection, the tuner lifts the limit for a moment.
	testwait.Until(t, "a small heap with a high percentage has a memory limit", func() bool { return debug.SetMemoryLimit(-1) != math.MaxInt64 })
	tuner.stopPeriodicCollections()
	// Only the memory limit can start a collection now, and that collection restores the percentage.
	var garbage []byte
	testwait.Until(t, "a collection has restored the percentage", func() bool {
		garbage = make([]byte, 16<<20)
		return sumRuntimeMetrics("/gc/gogc:percent") >= 100
	})
	runtime.KeepAlive(garbage)
}

func TestHeapGrowthFollowsTheAllocationRate(t *testing.T) {
	tuner, now := &collectorTuner{maxGrowthBytes: 512 << 20}, time.Now()
	for _, step := range []struct {
		interval    time.Duration
		expectedMiB int64
	}{{0, 128}, {targetCollectionInterval / 2, 256}, {0, 512}, {2 * targetCollectionInterval, 256}, {time.Hour, 128}} {
		now = now.Add(step.interval)
		tuner.adjustGrowth(now, 1<<30, 0)
		if tuner.growthBytes>>20 != step.expectedMiB {
			t.Errorf("growth after %v = %d MiB, expected %d", step.interval, tuner.growthBytes>>20, step.expectedMiB)
		}
	}
}

func TestOnlySteadyLoadExceedsTheGrowthOfABurst(t *testing.T) {
	now := time.Now()
	tuner := &collectorTuner{growthBytes: 512 << 20, maxGrowthBytes: 1 << 30, collectedAt: now}
	for _, step := range []struct {
		interval                 time.Duration
		bufferedMiB, expectedMiB int64
	}{{time.Second, 0, 512}, {10 * time.Second, 0, 1024}, {10 * time.Second, 100, 512}, {10 * time.Second, 1, 1024}, {time.Second, 0, 512}} {
		now = now.Add(step.interval)
		tuner.adjustGrowth(now, 1<<30, step.bufferedMiB<<20)
		if tuner.growthBytes>>20 != step.expectedMiB {
			t.Errorf("%+v: the growth is %d MiB", step, tuner.growthBytes>>20)
		}
	}
}

func TestHeapGrowthIsLimitedByTheScannedSizeOrTheCache(t *testing.T) {
	for _, test := range []struct{ scannedMiB, cacheMiB, expectedMiB int64 }{{10, 64, 128}, {100, 64, 300}, {100, 1024, 512}, {500, 64, 1024}, {10, 8192, 1024}} {
		now := time.Now()
		tuner := &collectorTuner{cacheBytes: test.cacheMiB << 20, growthBytes: 1 << 30, maxGrowthBytes: 1 << 30, collectedAt: now}
		tuner.adjustGrowth(now.Add(minSteadyInterval), test.scannedMiB<<20, 0)
		if growthMiB := tuner.computeGrowth(test.scannedMiB<<20, 0) >> 20; growthMiB != test.expectedMiB {
			t.Errorf("%+v: the growth is %d MiB", test, growthMiB)
		}
	}
}

func TestClientBuffersCountAgainstHeapGrowth(t *testing.T) {
	tuner := &collectorTuner{growthBytes: 512 << 20}
	for _, test := range []struct{ scannedMiB, bufferedMiB, expectedMiB int64 }{{100, 0, 512}, {100, 200, 312}, {88, 512, 128}, {2000, 512, 2000}} {
		if growthMiB := tuner.computeGrowth(test.scannedMiB<<20, test.bufferedMiB<<20) >> 20; growthMiB != test.expectedMiB {
			t.Errorf("%+v: the growth is %d MiB", test, growthMiB)
		}
	}
}

func TestFirstCollectionOfABurstAllowsNoLargeGrowth(t *testing.T) {
	now := time.Now()
	tuner := &collectorTuner{growthBytes: minHeapGrowthBytes, maxGrowthBytes: 1 << 30, collectedAt: now}
	tuner.adjustGrowth(now.Add(minSteadyInterval), 1<<30, 0)
	if tuner.growthBytes > maxBurstGrowthBytes {
		t.Errorf("the growth is %d bytes, expected at most %d", tuner.growthBytes, maxBurstGrowthBytes)
	}
}

func TestRapidCollectionsDoNotRaiseTheHeapLimit(t *testing.T) {
	tuner := &collectorTuner{growthBytes: minHeapGrowthBytes}
	for _, rootMiB := range []int64{300, 500, 900} {
		if limitMiB := tuner.computeRapidLimit(time.Second, rootMiB<<20, 200<<20) >> 20; limitMiB != 556 {
			t.Errorf("the limit is %d MiB after a collection of %d MiB, expected 556", limitMiB, rootMiB)
		}
	}
	var limitBytes int64
	for range rapidSampleCount {
		limitBytes = tuner.computeRapidLimit(time.Second, 1<<30, 0)
	}
	if limitBytes != 2<<30 {
		t.Errorf("the limit is %d bytes after the live heap has stayed at 1 GiB, expected twice that", limitBytes)
	}
}
