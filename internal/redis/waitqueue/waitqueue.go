// Package waitqueue holds the blocked pops of a node. Those that compete for the same elements share one blocked read, and
// are released in their order of arrival, only as many as there are elements.
package waitqueue

import (
	"cmp"
	"container/list"
	"math/rand/v2"
	"sync"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/tail"
)

// Set holds a node's queues. It is safe for concurrent use. The connection limit bounds its waiters.
type Set struct {
	backend *backend.Backend
	mutex   sync.Mutex
	queues  map[queueKey]*queue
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
	// released counts the released waiters that have not called Leave. A probe would count their elements again.
	released sync.WaitGroup
}

// Waiter is one blocked command.
type Waiter struct {
	// Released receives nil when the command should run, or an error if the shard has been unreachable for too long.
	Released chan error

	set      *Set
	queue    *queue
	maxCount int
	// element is nil after the release. Set.mutex guards it.
	element *list.Element
}

// NewSet returns an empty Set.
func NewSet(shared *backend.Backend) *Set {
	return &Set{backend: shared, queues: make(map[queueKey]*queue)}
}

// Join adds a waiter whose timeout is at end. One that wasReleased before, and found no element, precedes the others. The
// caller must call Leave.
func (s *Set) Join(plan *command.WaitPlan, end mono.Time, wasReleased bool) *Waiter {
	key := queueKey{string(plan.SharedProbe.Payload), plan.SharedProbe.IsBackground}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	joined := s.queues[key]
	if joined == nil {
		joined = &queue{key: key}
		s.queues[key] = joined
		go s.serveQueue(joined, plan.SharedProbe)
	}
	waiter := &Waiter{Released: make(chan error, 1), set: s, queue: joined, maxCount: plan.MaxCount}
	joined.lastEnd, waiter.element = max(joined.lastEnd, end), joined.waiters.PushBack(waiter)
	if wasReleased {
		joined.waiters.MoveToFront(waiter.element)
	}
	return waiter
}

// Leave removes the waiter. After a release, call it once the command has a result.
func (w *Waiter) Leave() {
	w.set.mutex.Lock()
	defer w.set.mutex.Unlock()
	if w.element == nil {
		w.queue.released.Done()
	} else {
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

// releaseWaiters sends err to all waiters, or to those that take readyCount elements, and waits until they have left.
func (s *Set) releaseWaiters(served *queue, readyCount int, releasesAll bool, err error) {
	s.mutex.Lock()
	for served.waiters.Len() > 0 && (releasesAll || readyCount > 0) {
		waiter := served.waiters.Remove(served.waiters.Front()).(*Waiter)
		waiter.element, readyCount = nil, readyCount-min(waiter.maxCount, readyCount)
		served.released.Add(1)
		waiter.Released <- err
	}
	s.mutex.Unlock()
	served.released.Wait()
}
