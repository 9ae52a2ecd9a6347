package server

import (
	"slices"
	"sync"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
)

const (
	minAdmissionBytes, initialAdmissionBytes, maxAdmissionBytes = 2 << 20, 16 << 20, 128 << 20
	// admissionOverheadBytes is the cost of a write beside its payload, in all layers of the node.
	admissionOverheadBytes = 1 << 10
	// admissionResetDelay is how long after its last change the limit returns to initialAdmissionBytes.
	admissionResetDelay = 10 * time.Second
)

// admission limits the large and the pipelined writes in flight to what the store completes without congestion. The
// excess waits in its sockets, where it costs the node nothing. It is safe for concurrent use.
//
// A shard may hold as many bytes as are free, and always one write. A slow shard therefore leaves capacity for the others,
// and every waiter is woken by a write of its own shard.
type admission struct {
	clock mono.Clock

	mutex     sync.Mutex
	window    flow.Window
	changedAt mono.Time
	// shards holds the shards with writes in flight.
	shards map[string]*shardAdmission
}

type shardAdmission struct {
	name      string
	usedBytes int
	// waiters has the oldest first.
	waiters []*admissionWaiter
}

type admissionWaiter struct {
	byteCount int
	granted   chan reservation
}

// reservation is the share of one write. The zero value reserves nothing.
type reservation struct {
	shard     *shardAdmission
	byteCount int
	startedAt mono.Time
}

func newAdmission(clock mono.Clock) *admission {
	law := flow.Law{MinLimit: minAdmissionBytes, MaxLimit: maxAdmissionBytes, Decrease: 0.5, Increase: 1.125}
	return &admission{clock: clock, window: flow.NewWindow(law, initialAdmissionBytes), shards: make(map[string]*shardAdmission)}
}

// tryReserve reserves byteCount for a write to shardName if that needs no wait.
func (a *admission) tryReserve(shardName string, byteCount int) (reserved reservation, ok bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if shard := a.ensureShard(shardName); len(shard.waiters) == 0 && a.hasCapacity(shard) {
		return a.grant(shard, byteCount), true
	}
	return reservation{}, false
}

// reserve is tryReserve, but waits up to timeout.
func (a *admission) reserve(shardName string, byteCount int, timeout time.Duration) (reserved reservation, ok bool) {
	waiter := &admissionWaiter{byteCount: byteCount, granted: make(chan reservation, 1)}
	a.mutex.Lock()
	shard := a.ensureShard(shardName)
	shard.waiters = append(shard.waiters, waiter)
	a.grantWaiters(shard)
	a.mutex.Unlock()
	select {
	case reserved = <-waiter.granted:
		return reserved, true
	case <-time.After(timeout):
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index := slices.Index(shard.waiters, waiter)
	if index < 0 {
		return <-waiter.granted, true
	}
	shard.waiters = slices.Delete(shard.waiters, index, index+1)
	return reservation{}, false
}

// release ends a reservation. response is the outcome of its write.
func (a *admission) release(reserved reservation, response kv.Response) {
	shard := reserved.shard
	if shard == nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.adjustLimit(reserved, response)
	a.window.Used -= reserved.byteCount
	shard.usedBytes -= reserved.byteCount
	if a.grantWaiters(shard); shard.usedBytes == 0 {
		delete(a.shards, shard.name)
	}
}

// adjustLimit halves the limit once for all congested writes that were in flight together. A success raises a limit
// that is in use.
func (a *admission) adjustLimit(reserved reservation, response kv.Response) {
	if response.IsCongested {
		// A single shard uses only half of the limit.
		if now := a.clock.Now(); a.window.ShrinkOnce(2*a.window.Used, reserved.startedAt, now) {
			a.changedAt = now
		}
	} else if response.Err == nil && a.window.Used >= a.window.Limit()/3 {
		a.window.Grow(reserved.byteCount)
		a.changedAt = max(a.changedAt, reserved.startedAt)
	}
}

func (a *admission) ensureShard(name string) *shardAdmission {
	shard := a.shards[name]
	if shard == nil {
		shard = &shardAdmission{name: name}
		a.shards[name] = shard
	}
	return shard
}

func (a *admission) hasCapacity(shard *shardAdmission) bool {
	return shard.usedBytes == 0 || shard.usedBytes < a.window.CountFree()
}

func (a *admission) grant(shard *shardAdmission, byteCount int) reservation {
	now := a.clock.Now()
	if now.Sub(a.changedAt) >= admissionResetDelay {
		a.window.SetLimit(initialAdmissionBytes)
	}
	a.window.Used += byteCount
	shard.usedBytes += byteCount
	return reservation{shard: shard, byteCount: byteCount, startedAt: now}
}

func (a *admission) grantWaiters(shard *shardAdmission) {
	for len(shard.waiters) > 0 && a.hasCapacity(shard) {
		waiter := shard.waiters[0]
		shard.waiters[0], shard.waiters = nil, shard.waiters[1:]
		waiter.granted <- a.grant(shard, waiter.byteCount)
	}
}

func (a *admission) readLimitBytes() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.window.Limit()
}
