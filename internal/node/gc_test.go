package node

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"sunkv/internal/testing/testwait"
)

func TestCollectionsResumeAfterIdleTime(t *testing.T) {
	tuner := &collectorTuner{configuredLimit: math.MaxInt64, idleTimer: time.NewTimer(time.Hour)}
	runtime.GC()
	tuner.adjustPercent()
	tuner.stopPeriodicCollections()
	// Only the memory limit can start a collection now, and that collection removes it.
	var garbage []byte
	testwait.Until(t, "a collection has removed the memory limit", func() bool {
		garbage = make([]byte, 16<<20)
		return debug.SetMemoryLimit(-1) == math.MaxInt64
	})
	runtime.KeepAlive(garbage)
	if percent := sumRuntimeMetrics("/gc/gogc:percent"); percent < 100 {
		t.Errorf("the percentage is %d, expected 100 or more", percent)
	}
}

func TestHeapGrowthFollowsTheAllocationRate(t *testing.T) {
	tuner, now := &collectorTuner{maxGrowthBytes: 512 << 20}, time.Now()
	for _, step := range []struct {
		interval    time.Duration
		expectedMiB int64
	}{{0, 128}, {targetCollectionInterval / 2, 256}, {0, 512}, {2 * targetCollectionInterval, 256}, {time.Hour, 128}} {
		now = now.Add(step.interval)
		if tuner.adjustGrowth(now); tuner.growthBytes>>20 != step.expectedMiB {
			t.Errorf("growth after %v = %d MiB, expected %d", step.interval, tuner.growthBytes>>20, step.expectedMiB)
		}
	}
}
