package subscription

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"sunkv/internal/platform/mono"
)

const (
	// maxSubscriberBacklogBytes is the unsent output at which a subscriber is disconnected.
	maxSubscriberBacklogBytes = 32 << 20
	// While the memory budget is scarce, the backlogs above largeBacklogBytes share budget.Memory.ComputeMessageShare.
	largeBacklogBytes = 64 << 10
	// candidateLifetime spares the refused writes of one fan-out a scan of all backlogs each.
	candidateLifetime = 100 * time.Millisecond
)

// backlogSize is the last measured backlog of a subscriber: the part in its socket, and subscriber.unsentBytes.
type backlogSize struct{ outputBytes, unsentBytes int64 }

func (s backlogSize) sumBytes() int64 { return s.outputBytes + s.unsentBytes }

// largeBacklogs limits the total backlog of the subscribers of all partitions. It is safe for concurrent use.
type largeBacklogs struct {
	limitBytes int64
	clock      mono.Clock

	mutex      sync.Mutex
	sizes      map[*subscriber]backlogSize
	totalBytes int64
	// candidates holds the largest eighth of the backlogs that remained at scanTime, largest first.
	candidates []*subscriber
	scanTime   mono.Time
}

// recordBacklog stores the size of target's backlog, and returns the subscribers that must be disconnected, largest backlog first.
func (b *largeBacklogs) recordBacklog(target *subscriber, size backlogSize) (evicted []*subscriber) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.setSize(target, size); b.totalBytes <= b.limitBytes {
		return nil
	}
	b.refreshSizes()
	return b.evictDownTo(b.limitBytes - b.limitBytes/8) // The margin makes these scans rare.
}

// storeSize is recordBacklog without evictions.
func (b *largeBacklogs) storeSize(target *subscriber, size backlogSize) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.setSize(target, size)
}

// freeBytes returns the subscribers with the largest backlogs that together hold byteCount, or none if all hold less.
func (b *largeBacklogs) freeBytes(byteCount int64) (evicted []*subscriber) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if evicted = b.evictCandidates(byteCount); evicted != nil {
		return evicted
	}
	if b.refreshSizes(); b.totalBytes < byteCount {
		return nil
	}
	return b.evictDownTo(b.totalBytes - byteCount)
}

// evictCandidates is freeBytes among the candidates of a recent scan.
func (b *largeBacklogs) evictCandidates(byteCount int64) (evicted []*subscriber) {
	for b.clock.Now().Sub(b.scanTime) < candidateLifetime && len(b.candidates) > 0 && byteCount > 0 {
		next := b.candidates[0]
		if b.candidates = b.candidates[1:]; b.refreshSize(next) > 0 {
			evicted, byteCount = append(evicted, next), byteCount-b.sizes[next].sumBytes()
		}
	}
	if byteCount > 0 {
		b.candidates = nil
		return nil
	}
	for _, target := range evicted {
		b.setSize(target, backlogSize{})
	}
	return evicted
}

// refreshSize measures the backlog of target again, and returns its size, or 0 if it is not large.
func (b *largeBacklogs) refreshSize(target *subscriber) int64 {
	if recorded, isRecorded := b.sizes[target]; isRecorded {
		b.setSize(target, backlogSize{outputBytes: target.output.BacklogBytes(), unsentBytes: recorded.unsentBytes})
	}
	return b.sizes[target].sumBytes()
}

func (b *largeBacklogs) refreshSizes() {
	for other := range b.sizes {
		b.refreshSize(other)
	}
}

func (b *largeBacklogs) evictDownTo(remainingBytes int64) (evicted []*subscriber) {
	sorted := slices.SortedFunc(maps.Keys(b.sizes), func(x, y *subscriber) int { return cmp.Compare(b.sizes[y].sumBytes(), b.sizes[x].sumBytes()) })
	for ; len(sorted) > 0 && b.totalBytes > remainingBytes; sorted = sorted[1:] {
		b.setSize(sorted[0], backlogSize{})
		evicted = append(evicted, sorted[0])
	}
	b.candidates, b.scanTime = slices.Clone(sorted[:len(sorted)/8]), b.clock.Now()
	return evicted
}

func (b *largeBacklogs) setSize(target *subscriber, size backlogSize) {
	b.totalBytes -= b.sizes[target].sumBytes()
	if size.sumBytes() <= largeBacklogBytes || target.isDisconnected.Load() {
		delete(b.sizes, target)
		return
	}
	b.sizes[target] = size
	b.totalBytes += size.sumBytes()
}

// limitBacklog disconnects target if its backlog exceeds its limit, or the subscribers with the largest backlogs if all exceed theirs.
// The caller must hold the mutex of target's partition.
func (h *Hub) limitBacklog(target *subscriber) {
	size := measureBacklog(target)
	switch isLarge := size.sumBytes() > largeBacklogBytes && h.Memory.IsScarce(); {
	case size.sumBytes() > maxSubscriberBacklogBytes:
		h.disconnectSubscriber(target)
	case isLarge || target.hasLargeBacklog:
		target.hasLargeBacklog = isLarge
		if !isLarge {
			size = backlogSize{}
		}
		for _, evicted := range h.backlogs.recordBacklog(target, size) {
			h.disconnectSubscriber(evicted)
		}
	}
}

// recordWrite follows each write to target, under the mutex of its partition. It lets a refused write displace the new backlog.
func (h *Hub) recordWrite(target *subscriber) {
	if size := measureBacklog(target); size.sumBytes() > largeBacklogBytes && h.Memory.IsScarce() {
		target.hasLargeBacklog = true
		h.backlogs.storeSize(target, size)
	}
}

// displaceBacklogs reports whether it has disconnected subscribers that held byteCount.
func (h *Hub) displaceBacklogs(byteCount int) bool {
	evicted := h.backlogs.freeBytes(int64(byteCount))
	for _, target := range evicted {
		h.disconnectSubscriber(target)
	}
	return len(evicted) > 0
}

func measureBacklog(target *subscriber) backlogSize {
	return backlogSize{outputBytes: target.output.BacklogBytes(), unsentBytes: int64(target.unsentBytes)}
}

func (h *Hub) disconnectSubscriber(target *subscriber) {
	if !target.isDisconnected.Swap(true) {
		h.slowSubscribers.Inc()
		target.output.Close()
	}
}
