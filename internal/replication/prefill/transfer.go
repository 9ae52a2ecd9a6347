package prefill

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// journal/working-set.md has the measurements behind these values.
const (
	// A cache expects as many further reads as it has had, and initialReadCount more. It counts up to maxReadCount, and looks
	// for parts that have become worthwhile after every readCountStep.
	initialReadCount, maxReadCount, readCountStep = 32, 1 << 16, 8
	// Saving one remote read is worth linkDurationPerRead of the link's budget, and at most maxBytesPerRead.
	linkDurationPerRead = 100 * time.Millisecond
	maxBytesPerRead     = 256 << 10
	// The value of a byte halves once a prefill has fetched discountBytes, and then falls with the square of its size. Estimates
	// assume that all keys are read equally, but most of a large shard is rarely read.
	discountBytes = 16 << 20

	// A transfer queues one part per bytesPerQueuedPart of its cache's fair share of memory, within these limits.
	bytesPerQueuedPart                     = 2 << 10
	minQueuedPartCount, maxQueuedPartCount = 64, 32 << 10

	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 10 * time.Second
)

// Target describes the cache that a Transfer fills.
type Target struct {
	Cache *recordcache.Cache
	// InstallFill passes fill to Cache, unless origin belongs to another history of the shard.
	InstallFill func(origin *shard.FillOrigin, fill recordcache.Fill) (isInstalled bool)
	// ListSources returns the nodes with a replica that serves reads, in a slice that the caller may modify.
	ListSources func() []topology.NodeID
}

// Transfer is the prefill of one cache. Without a worthwhile part, it has no timer and sends nothing.
type Transfer struct {
	service   *Service
	target    Target
	queue     partQueue
	readCount atomic.Int64
	// requestsByMiss has the request in flight for each position at which a part has missed in the cache.
	requestsByMiss map[uint64]*request
	// costBytes counts the replies, and a part of the values that the source has omitted.
	costBytes int
	// source is nil while the transfer waits for a retry, and while it is paused.
	source       *sourceQueue
	failureCount int
	// scheduled is the transfer's entry in source.transfers, if its field transfer is set.
	scheduled scheduledTransfer
}

// Start starts the prefill of a cache. The caller must pause it when the cache's subscription ends.
func (s *Service) Start(target Target) *Transfer {
	t := &Transfer{service: s, target: target, queue: newPartQueue()}
	t.readCount.Store(initialReadCount)
	target.Cache.SetObserver(t)
	t.addParts(s.config.WorkingSet.ListRootParts()...)
	t.addParts(listRootKeyLists()...)
	t.selectSource()
	return t
}

// Cache returns that of the Target.
func (t *Transfer) Cache() *recordcache.Cache { return t.target.Cache }

// Resume continues a paused transfer.
func (t *Transfer) Resume() {
	t.failureCount = 0
	t.selectSource()
}

// Pause stops the requests of t. After their replies, the Service has no reference to it.
func (t *Transfer) Pause() {
	t.clearSource()
	t.service.retryTimer.Remove(t)
}

// ObserveRead implements recordcache.ReadObserver. Unlike the other methods, it may be called from any goroutine.
func (t *Transfer) ObserveRead() {
	if t.readCount.Load() < maxReadCount && t.readCount.Add(1)%readCountStep == 0 {
		t.service.config.Loop.Post(t.updateSchedule)
	}
}

// ObserveMiss queues the neighbors of fill, which answered a forwarded read and has been passed to the cache.
func (t *Transfer) ObserveMiss(fill recordcache.Fill) {
	t.ObserveRead()
	t.addParts(t.service.config.WorkingSet.ListNeighborParts(fill.Records(), 1/float64(t.readCount.Load()))...)
	t.updateSchedule()
}

func (t *Transfer) addParts(parts ...kv.Part) {
	maxCount := min(max(t.target.Cache.ComputeFairShareBytes()/bytesPerQueuedPart, minQueuedPartCount), maxQueuedPartCount)
	for _, part := range parts {
		t.queue.addPart(part, maxCount)
	}
}

// computeBytesPerRead returns what saving one remote read is worth, on a link whose budget is rate in bytes per second.
func computeBytesPerRead(rate float64) float64 {
	return min(rate*linkDurationPerRead.Seconds(), maxBytesPerRead)
}

// findWorthwhilePart returns the first part of the queue, if the reads that it should save are worth its bytes.
func (t *Transfer) findWorthwhilePart() (part kv.Part, found bool) {
	if part, found = t.queue.Min(); !found || !t.target.Cache.HasSpareCapacity() {
		return part, false
	}
	bytesPerRead := computeBytesPerRead(t.source.scheduler.pacer.Rate())
	relativeSize := float64(t.costBytes) / discountBytes
	return part, computeReadsPerByte(part)*float64(t.readCount.Load())*bytesPerRead >= 1+relativeSize*relativeSize
}

// updateSchedule must follow each change of the queue.
func (t *Transfer) updateSchedule() {
	if t.source == nil {
		return
	}
	t.source.removeTransfer(t)
	if part, found := t.findWorthwhilePart(); found {
		t.source.addTransfer(t, computeReadsPerByte(part))
	}
}

// selectSource takes the nearest live source, and after each failure the next one.
func (t *Transfer) selectSource() {
	clusterView := t.service.config.Topology
	var candidates []topology.Node
	for _, id := range t.target.ListSources() {
		if node, isKnown := clusterView.Node(id); isKnown && clusterView.Health(id) == topology.Live {
			candidates = append(candidates, node)
		}
	}
	if len(candidates) == 0 {
		t.scheduleRetry()
		return
	}
	region := clusterView.Self().Region
	slices.SortStableFunc(candidates, func(a, b topology.Node) int {
		return cmp.Compare(clusterView.RoundTrip(region, a.Region), clusterView.RoundTrip(region, b.Region))
	})
	t.source = t.service.findSourceQueue(candidates[t.failureCount%len(candidates)])
	t.updateSchedule()
}

func (t *Transfer) clearSource() {
	if t.source != nil {
		t.source.removeTransfer(t)
		t.source = nil
	}
}

func (t *Transfer) scheduleRetry() {
	t.clearSource()
	t.service.retryTimer.Add(t, min(minRetryDelay<<min(t.failureCount, 16), maxRetryDelay))
	t.failureCount++
}
