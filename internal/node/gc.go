package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// minHeapGrowthBytes is the allocation between two garbage collections of a small heap. With the default of
	// GOGC=100, a node with little state would collect many times a second, and each cycle delays some requests.
	minHeapGrowthBytes = 128 << 20
	// runtimeMinHeapBytes is the heap size that the runtime assumes when the live heap is smaller.
	runtimeMinHeapBytes = 4 << 20
)

// TuneGarbageCollector lets the heap of this process grow by its live size between collections, but at least by
// 128 MiB. It does nothing if GOGC is set.
func TuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(struct{}{})
	}
}

// adjustGCPercent schedules itself to run again after the next collection.
func adjustGCPercent(struct{}) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	var rootBytes uint64
	for _, sample := range samples {
		rootBytes += sample.Value.Uint64()
	}
	debug.SetGCPercent(int(max(100, 100*minHeapGrowthBytes/max(rootBytes, runtimeMinHeapBytes))))
	runtime.AddCleanup(new(*byte), adjustGCPercent, struct{}{})
}
