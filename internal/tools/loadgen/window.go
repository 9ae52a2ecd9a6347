package loadgen

import (
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// targetPreloadLatency is above the round trips that a shard's creation takes, and well below a node's deadline.
const targetPreloadLatency = 1500 * time.Millisecond

// window limits the weight of the preload's requests in flight to one node. The limit grows while replies arrive
// within targetPreloadLatency and shrinks otherwise, so that a slow cluster spends no time on requests that expire.
type window struct {
	mutex                     sync.Mutex
	hasCapacity               sync.Cond
	inFlight, limit, maxLimit float64
	lastDecrease              time.Time
	// senders admits shards, by the weight that each can have in flight, until they can fill the window one and a half times.
	senders *semaphore.Weighted
}

func newWindow(maxLimit int) *window {
	w := &window{limit: float64(maxLimit) / 4, maxLimit: float64(maxLimit), senders: semaphore.NewWeighted(int64(maxLimit + maxLimit/2))}
	w.hasCapacity.L = &w.mutex
	return w
}

// acquire admits a request of any weight to an empty window, and returns the time of admission.
func (w *window) acquire(weight int) time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.inFlight > 0 && w.inFlight >= w.limit {
		w.hasCapacity.Wait()
	}
	if w.inFlight += float64(weight); w.inFlight < w.limit {
		w.hasCapacity.Signal()
	}
	return time.Now()
}

// release ends a request. One that was admitted before the last decrease tells nothing about the current limit.
func (w *window) release(weight int, admitted time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.inFlight -= float64(weight)
	if time.Since(admitted) < targetPreloadLatency {
		w.limit = min(w.limit+float64(weight)/4, w.maxLimit)
	} else if admitted.After(w.lastDecrease) {
		w.limit, w.lastDecrease = max(w.limit*0.7, w.maxLimit/16), time.Now()
	}
	w.hasCapacity.Signal()
}
