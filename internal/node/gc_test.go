package node

import (
	"math"
	"runtime"
	"testing"
	"time"

	"sunkv/internal/testing/testwait"
)

func TestCollectionsResumeAfterIdleTime(t *testing.T) {
	collector := &idleCollector{configuredLimit: math.MaxInt64, idleTimer: time.NewTimer(time.Hour)}
	runtime.GC()
	collector.restoreDefaults()
	collector.enterIdleMode()
	// Only the memory limit can start a collection now, and that collection restores the percentage.
	var garbage []byte
	testwait.Until(t, "a collection has restored the percentage", func() bool {
		garbage = make([]byte, 16<<20)
		return sumRuntimeMetrics("/gc/gogc:percent") >= 100
	})
	runtime.KeepAlive(garbage)
}
