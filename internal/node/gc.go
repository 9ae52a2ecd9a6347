package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	defaultGCPercent = 100
	// idleCollectorDelay is below the 2 minutes after which the runtime collects although nothing was allocated.
	idleCollectorDelay = 100 * time.Second
)

// idleCollector switches the garbage collector between its default and an idle mode.
type idleCollector struct {
	mutex sync.Mutex
	// configuredLimit is GOMEMLIMIT.
	configuredLimit int64
	idleTimer       *time.Timer
}

// DisablePeriodicCollections lets the heap of this process double between collections, however long that takes. Each
// collection scans all replicas, also idle ones. It does nothing if GOGC is set.
func DisablePeriodicCollections() {
	if os.Getenv("GOGC") == "" {
		collector := &idleCollector{configuredLimit: debug.SetMemoryLimit(-1)}
		collector.idleTimer = time.AfterFunc(idleCollectorDelay, collector.enterIdleMode)
		collector.restoreDefaults()
	}
}

func sumRuntimeMetrics(names ...string) (sum int64) {
	samples := make([]metrics.Sample, len(names))
	for index, name := range names {
		samples[index].Name = name
	}
	metrics.Read(samples)
	for _, sample := range samples {
		sum += int64(sample.Value.Uint64())
	}
	return sum
}

// restoreDefaults schedules itself to run again after the next collection.
func (c *idleCollector) restoreDefaults() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	debug.SetGCPercent(defaultGCPercent)
	debug.SetMemoryLimit(c.configuredLimit)
	c.idleTimer.Reset(idleCollectorDelay)
	runtime.AddCleanup(new(*byte), (*idleCollector).restoreDefaults, c)
}

// enterIdleMode replaces the percentage by a memory limit with the same goal. Only without a percentage does the runtime
// not collect every 2 minutes.
func (c *idleCollector) enterIdleMode() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	overheadBytes := sumRuntimeMetrics("/memory/classes/total:bytes") -
		sumRuntimeMetrics("/memory/classes/heap/released:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/objects:bytes")
	debug.SetMemoryLimit(min(c.configuredLimit, sumRuntimeMetrics("/gc/heap/goal:bytes")+overheadBytes))
	debug.SetGCPercent(-1)
}
