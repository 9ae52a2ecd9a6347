// Package waitqueue holds the blocked pops of a node. Those that compete for the same elements share one blocked read, and
// are released in their order of arrival, only as many as there are elements.
package waitqueue

import (
	"cmp"
	"container/list"
	"math/rand/v2"
	"sync"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/tail"
)

// maxSubmitDelay is how long a released waiter can delay the release of the next one.
const maxSubmitDelay = 250 * time.Millisecond

// Set holds a node's queues. It is safe for concurrent use. The connection limit bounds its waiters.
type Set struct {
	backend *backend.Backend
	mutex   sync.Mutex
	queues  map[queueKey]*queue
	// arrivalCount counts the commands that have joined a queue.
	arrivalCount uint64
}

type queueKey struct {
	probePayload string
	isBackground bool
}

type queue struct {
	key queueKey
	// Set.mutex guards waiters and lastEnd, which is the latest timeout of any waiter so far.
	waiters list.List
	lastEnd mono.Time
}

// Waiter is one blocked command.
type Waiter struct {
	// Released receives nil when the command should run, or an error if the shard has been unreachable for too long.
	Released chan error

	set      *Set
	queue    *queue
	maxCount int
	// arrivalNumber is Set.arrivalCount at the command's first Join.
	arrivalNumber uint64
	// element is nil after the release. Set.mutex guards it.
	element *list.Element
	// submitted is closed by MarkSubmitted, and left by Leave.
	submitted, left chan struct{}
}

// NewSet returns an empty Set.
func NewSet(shared *backend.Backend) *Set {
	return &Set{backend: shared, queues: make(map[queueKey]*queue)}
}

// Join adds a waiter whose timeout is at end. It keeps the position of previous, which is nil or the command's earlier
// waiter that has found no element. The caller must call Leave.
func (s *Set) Join(plan *command.WaitPlan, end mono.Time, previous *Waiter) *Waiter {
	key := queueKey{string(plan.SharedProbe.Payload), plan.SharedProbe.IsBackground}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	joined := s.queues[key]
	if joined == nil {
		joined = &queue{key: key}
		s.queues[key] = joined
		go s.serveQueue(joined, plan.SharedProbe)
	}
	s.arrivalCount++
	waiter := &Waiter{
		Released: make(chan error, 1), set: s, queue: joined, maxCount: plan.MaxCount, arrivalNumber: s.arrivalCount,
		submitted: make(chan struct{}), left: make(chan struct{}),
	}
	joined.lastEnd, waiter.element = max(joined.lastEnd, end), joined.waiters.PushBack(waiter)
	if previous != nil {
		waiter.arrivalNumber = previous.arrivalNumber
		next := joined.waiters.Front()
		for next.Value.(*Waiter).arrivalNumber < waiter.arrivalNumber {
			next = next.Next()
		}
		joined.waiters.MoveBefore(waiter.element, next)
	}
	return waiter
}

// MarkSubmitted reports that the write of a released waiter has its position among the node's writes.
func (w *Waiter) MarkSubmitted() { close(w.submitted) }

// Leave removes the waiter. After a release, call it once the command has a result.
func (w *Waiter) Leave() {
	w.set.mutex.Lock()
	defer w.set.mutex.Unlock()
	if close(w.left); w.element != nil {
		w.queue.waiters.Remove(w.element)
	}
}

// serveQueue repeats probe until served is empty.
func (s *Set) serveQueue(served *queue, probe kv.Request) {
	var failingSince mono.Time
	for clock := s.backend.Clock; ; {
		lastEnd, isRemoved := s.removeIfEmpty(served)
		if isRemoved {
			return
		}
		start := clock.Now()
		probe.BlockFor = min(max(lastEnd.Sub(start), tail.MinBlockInterval), tail.BlockInterval)
		probe.Deadline, probe.WaitID = start.Add(probe.BlockFor+s.backend.Deadline), cmp.Or(probe.WaitID, rand.Uint64())
		response := s.backend.AwaitRead(probe, budget.SoleReplyPolicy)
		s.backend.Memory.Add(-response.ReservedBytes)
		if response.Err == nil {
			failingSince = 0
		} else if failingSince = cmp.Or(failingSince, clock.Now()); clock.Now().Sub(failingSince) > (tail.BlockedFailureDeadlines-1)*s.backend.Deadline {
			s.releaseWaiters(served, 0, true, response.Err)
		}
		if response.Err == nil && response.Result != nil {
			if readyCount, endsAllWaits := command.DecodeProbeResult(response.Result); readyCount > 0 {
				probe.WaitID = 0
				s.releaseWaiters(served, readyCount, endsAllWaits, nil)
				continue
			}
		}
		<-s.backend.Timers.After(tail.MinBlockInterval - clock.Now().Sub(start))
	}
}

func (s *Set) removeIfEmpty(served *queue) (lastEnd mono.Time, isRemoved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRemoved = served.waiters.Len() == 0; isRemoved {
		delete(s.queues, served.key)
	}
	return served.lastEnd, isRemoved
}

// releaseWaiters sends err to all waiters, or to those that take readyCount elements, each after its predecessor has submitted its
// write. It then waits until they have left, since a probe would count their elements again. Both waits are limited.
func (s *Set) releaseWaiters(served *queue, readyCount int, releasesAll bool, err error) {
	var released []*Waiter
	s.mutex.Lock()
	for served.waiters.Len() > 0 && (releasesAll || readyCount > 0) {
		waiter := served.waiters.Remove(served.waiters.Front()).(*Waiter)
		waiter.element, readyCount = nil, readyCount-min(waiter.maxCount, readyCount)
		released = append(released, waiter)
	}
	s.mutex.Unlock()
	for _, waiter := range released {
		waiter.Released <- err
		select {
		case <-waiter.submitted:
		case <-waiter.left:
		case <-s.backend.Timers.After(maxSubmitDelay):
		}
	}
	timeout := s.backend.Timers.After(s.backend.Deadline)
	for _, waiter := range released {
		select {
		case <-waiter.left:
		case <-timeout:
			return
		}
	}
}
