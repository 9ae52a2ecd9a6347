package node

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/heaplimit"
	"sunkv/internal/platform/hugepages"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/redis/server"
)

const (
	// runtimeLimitPercent leaves memory for the storage cache and the executable, which the runtime does not count.
	runtimeLimitPercent = 80
	// The heap's ceiling is heapCeilingPercent of the runtime's limit, less workerBufferBytes. Those are the large values that
	// all workers copy at once, and the storage blocks that hold them. The number of workers does not follow the limit.
	heapCeilingPercent, workerBufferBytes = 70, 128 << 20
	// limitBytesPerPermit of the memory limit allow one heaplimit.Permit. A write with the largest reply holds about 24 MiB.
	limitBytesPerPermit = 256 << 20
	// maxHugePageHeapBytes bounds the part of the heap that uses huge pages. Its metadata takes 0.1% of that from the start.
	maxHugePageHeapBytes = 4 << 30
	// minHeapGrowthBytes is the allocation between two garbage collections of a small heap. With the default of
	// GOGC=100, a node with little state would collect many times a second, and each cycle delays some requests.
	minHeapGrowthBytes = 128 << 20
	// maxBurstGrowthBytes limits the growth while collections are less than minSteadyInterval apart, or the clients'
	// buffers exceed maxSteadyBufferedBytes. More memory would then not make collections rare.
	maxBurstGrowthBytes    = 512 << 20
	minSteadyInterval      = 5 * time.Second
	maxSteadyBufferedBytes = 32 << 20
	// maxGrowthPerScannedByte limits the growth by the cost of a collection, which scans only memory that holds pointers.
	// A node with a large storage cache can spare more: the inverse of cacheGrowthDivisor of that.
	maxGrowthPerScannedByte, cacheGrowthDivisor = 3, 2
	// maxGrowthFactor limits each rise of the growth, because a quiet node's first collection in a burst looks steady.
	maxGrowthFactor = maxBurstGrowthBytes / minHeapGrowthBytes
	// targetCollectionInterval is the time between collections below which the heap may grow by more. On a busy node,
	// one collection delays all reads for 200 ms or more.
	targetCollectionInterval = 2 * time.Minute
	// Collections less than maxRapidInterval apart limit the heap by the least of their last rapidSampleCount results.
	maxRapidInterval = 2 * time.Second
	rapidSampleCount = 8
	// runtimeMinHeapBytes is the heap size that the runtime assumes when the live heap is smaller.
	runtimeMinHeapBytes = 4 << 20
	// idleCollectorDelay is below the 2 minutes after which the runtime collects although nothing was allocated.
	idleCollectorDelay = 100 * time.Second
)

// clientServer is the Redis server of this process, once its node has started.
var clientServer atomic.Pointer[server.Server]

// collectorTuner sets the trigger of the next garbage collection after each one.
type collectorTuner struct {
	mutex sync.Mutex
	// configuredLimit is the highest memory limit of the runtime.
	configuredLimit int64
	cacheBytes      int64
	idleTimer       *time.Timer
	// growthBytes is the least allocation from the collection at collectedAt to the next.
	growthBytes, maxGrowthBytes int64
	collectedAt                 time.Time
	// rapidSamples holds the live bytes, without the clients' buffers, after each of the last rapid collections.
	rapidSamples []int64
}

// LimitMemory derives the memory budgets of this process from its limit, and keeps the Go runtime within runtimeLimitPercent of
// that. Unless GOGC is set, the heap grows between collections by the size that they scan, but at least by 128 MiB, however long
// that takes. While collections are frequent, the growth rises up to maxGrowthPerScannedByte times that size or a share of
// cacheBytes, whichever is larger, but never beyond memorybudget.HeapGrowth.
func LimitMemory(cacheBytes int64) {
	memorybudget.SetLimit(memorybudget.DetectLimit())
	hugepages.AdviseHeap(int(min(memorybudget.LimitBytes()/4, maxHugePageHeapBytes)))
	runtimeLimitBytes := memorybudget.LimitBytes() / 100 * runtimeLimitPercent
	debug.SetMemoryLimit(runtimeLimitBytes)
	heaplimit.SetPermitCount(int(memorybudget.LimitBytes() / limitBytesPerPermit))
	if os.Getenv("GOGC") == "" {
		tuner := &collectorTuner{configuredLimit: runtimeLimitBytes, cacheBytes: cacheBytes, maxGrowthBytes: int64(memorybudget.HeapGrowth.Bytes())}
		tuner.idleTimer = time.AfterFunc(idleCollectorDelay, tuner.stopPeriodicCollections)
		tuner.adjustPercent()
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

// adjustPercent schedules itself to run again after the next collection.
func (t *collectorTuner) adjustPercent() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	rootBytes := sumRuntimeMetrics("/gc/heap/live:bytes", "/gc/scan/stack:bytes", "/gc/scan/globals:bytes")
	scannedBytes := sumRuntimeMetrics("/gc/scan/total:bytes")
	var bufferedBytes int64
	if running := clientServer.Load(); running != nil {
		bufferedBytes = running.BufferedBytes()
	}
	limitBytes := t.computeRapidLimit(time.Since(t.collectedAt), rootBytes, bufferedBytes)
	t.adjustGrowth(time.Now(), scannedBytes, bufferedBytes)
	growthBytes := t.computeGrowth(scannedBytes, bufferedBytes)
	debug.SetGCPercent(int(100 * growthBytes / max(rootBytes, runtimeMinHeapBytes)))
	debug.SetMemoryLimit(t.configuredLimit)
	if goalBytes := rootBytes + growthBytes; growthBytes > rootBytes {
		// The next call can be late, and until then the percentage also multiplies any growth of the live heap.
		limitBytes = min(limitBytes, goalBytes+goalBytes/4)
	}
	heaplimit.SetLimit(limitBytes)
	// A collection below this sum would free too little.
	heaplimit.SetCeiling(max(t.configuredLimit/100*heapCeilingPercent-workerBufferBytes, slices.Min(t.rapidSamples)+bufferedBytes+minHeapGrowthBytes))
	if limitBytes != math.MaxInt64 {
		t.limitHeap(limitBytes)
	}
	t.idleTimer.Reset(idleCollectorDelay)
	runtime.AddCleanup(new(*byte), (*collectorTuner).adjustPercent, t)
}

// computeRapidLimit returns a limit for the heap, or math.MaxInt64. A collection counts all that is allocated meanwhile as live.
// With large values, that would raise each goal, and the next collection's result with it.
func (t *collectorTuner) computeRapidLimit(interval time.Duration, rootBytes, bufferedBytes int64) int64 {
	if interval >= maxRapidInterval {
		t.rapidSamples = append(t.rapidSamples[:0], max(rootBytes-bufferedBytes, 0))
		return math.MaxInt64
	}
	t.rapidSamples = append(t.rapidSamples[max(len(t.rapidSamples)+1-rapidSampleCount, 0):], max(rootBytes-bufferedBytes, 0))
	liveBytes := slices.Min(t.rapidSamples)
	return bufferedBytes + liveBytes + max(liveBytes, t.computeGrowth(0, bufferedBytes)+minHeapGrowthBytes)
}

// computeGrowth returns the allocation until the next collection. The clients' buffers count against it.
func (t *collectorTuner) computeGrowth(scannedBytes, bufferedBytes int64) int64 {
	return max(t.growthBytes-bufferedBytes, scannedBytes, minHeapGrowthBytes)
}

func (t *collectorTuner) adjustGrowth(now time.Time, scannedBytes, bufferedBytes int64) {
	interval, limitBytes := max(now.Sub(t.collectedAt), 1), min(t.maxGrowthBytes, maxGrowthFactor*t.growthBytes)
	limitBytes = min(limitBytes, max(maxGrowthPerScannedByte*scannedBytes, t.cacheBytes/cacheGrowthDivisor))
	if interval < minSteadyInterval || bufferedBytes > maxSteadyBufferedBytes {
		limitBytes = min(limitBytes, maxBurstGrowthBytes)
	}
	neededBytes := float64(t.growthBytes) * float64(targetCollectionInterval) / float64(interval)
	t.growthBytes, t.collectedAt = max(int64(min(neededBytes, float64(limitBytes))), minHeapGrowthBytes), now
}

// stopPeriodicCollections replaces the percentage by a memory limit with the same goal. Only without a percentage does
// the runtime not collect every 2 minutes, and each collection scans all replicas.
func (t *collectorTuner) stopPeriodicCollections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.limitHeap(sumRuntimeMetrics("/gc/heap/goal:bytes"))
	debug.SetGCPercent(-1)
}

func (t *collectorTuner) limitHeap(heapBytes int64) {
	overheadBytes := sumRuntimeMetrics("/memory/classes/total:bytes") -
		sumRuntimeMetrics("/memory/classes/heap/released:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/objects:bytes")
	debug.SetMemoryLimit(min(t.configuredLimit, heapBytes+overheadBytes))
}
