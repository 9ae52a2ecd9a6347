package budget

import (
	"slices"
	"sort"
	"sync"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
)

const (
	minAdmissionBytes, initialAdmissionBytes, maxAdmissionBytes = 2 << 20, 16 << 20, 128 << 20
	// AdmissionOverheadBytes is the cost of a write beside its payload, in all layers of the node.
	AdmissionOverheadBytes = 1 << 10
	// admissionResetDelay is how long after its last change the limit returns to initialAdmissionBytes.
	admissionResetDelay = 10 * time.Second
	// The writes of a shard that has completed none for stallDelay no longer count against the limit. They are pops that wait for the end of an outage.
	stallDelay = 5 * time.Second
)

// Admission limits the large and the pipelined writes in flight to what the store completes without congestion. The
// excess waits in its sockets, where it costs the node nothing. It is safe for concurrent use.
//
// A shard may hold as many bytes as are free, and always one write. A slow shard therefore leaves capacity for the others,
// and every waiter is woken by a write of its own shard.
type Admission struct {
	clock  mono.Clock
	timers mono.Timers

	mutex     sync.Mutex
	window    flow.Window
	changedAt mono.Time
	// stallCheckTime is when excludeStalledShards next visits the shards.
	stallCheckTime mono.Time
	// shards holds the shards with writes in flight.
	shards map[string]*shardAdmission
}

type shardAdmission struct {
	name      string
	usedBytes int
	// progressAt is the time of the first grant or the last release. excludedBytes is the part of usedBytes that the window omits.
	progressAt    mono.Time
	excludedBytes int
	// waiters is ordered by requestedAt.
	waiters []*admissionWaiter
}

type admissionWaiter struct {
	byteCount   int
	requestedAt mono.Time
	granted     chan Reservation
}

// Reservation is the share of one write. The zero value reserves nothing.
type Reservation struct {
	shard     *shardAdmission
	byteCount int
	startedAt mono.Time
	// Turn.TransferTo sets turn and requestedAt.
	turn        *Turn
	requestedAt mono.Time
}

// NewAdmission returns an Admission with the initial limit.
func NewAdmission(clock mono.Clock, timers mono.Timers) *Admission {
	law := flow.Law{MinLimit: minAdmissionBytes, MaxLimit: maxAdmissionBytes, Decrease: 0.5, Increase: 1.125}
	return &Admission{clock: clock, timers: timers, window: flow.NewWindow(law, initialAdmissionBytes), shards: make(map[string]*shardAdmission)}
}

// TryReserve reserves byteCount for a write to shardName if that needs no wait.
func (a *Admission) TryReserve(shardName string, byteCount int) (reserved Reservation, ok bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if shard := a.ensureShard(shardName); len(shard.waiters) == 0 && a.hasCapacity(shard) {
		return a.grant(shard, byteCount), true
	}
	return Reservation{}, false
}

// Reserve is TryReserve, but waits up to timeout. It precedes the waiters of shardName with a later requestedAt.
func (a *Admission) Reserve(shardName string, byteCount int, requestedAt mono.Time, timeout time.Duration) (reserved Reservation, ok bool) {
	waiter := &admissionWaiter{byteCount: byteCount, requestedAt: requestedAt, granted: make(chan Reservation, 1)}
	a.mutex.Lock()
	shard := a.ensureShard(shardName)
	position := sort.Search(len(shard.waiters), func(index int) bool { return shard.waiters[index].requestedAt > requestedAt })
	shard.waiters = slices.Insert(shard.waiters, position, waiter)
	a.grantWaiters(shard)
	a.mutex.Unlock()
	select {
	case reserved = <-waiter.granted:
		return reserved, true
	case <-a.timers.After(timeout):
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index := slices.Index(shard.waiters, waiter)
	if index < 0 {
		return <-waiter.granted, true
	}
	shard.waiters = slices.Delete(shard.waiters, index, index+1)
	return Reservation{}, false
}

// Release ends a Reservation. response is the outcome of its write.
func (a *Admission) Release(reserved Reservation, response kv.Response) {
	shard := reserved.shard
	if shard == nil {
		return
	}
	reserved.updateTurn(response.Err, a.clock.Now())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.adjustLimit(reserved, response)
	excludedBytes := min(shard.excludedBytes, reserved.byteCount)
	a.window.Used -= reserved.byteCount - excludedBytes
	shard.usedBytes, shard.excludedBytes, shard.progressAt = shard.usedBytes-reserved.byteCount, shard.excludedBytes-excludedBytes, a.clock.Now()
	a.grantWaiters(shard)
	if shard.usedBytes == 0 {
		delete(a.shards, shard.name)
	}
}

// adjustLimit halves the limit once for all congested writes that were in flight together. A success raises a limit
// that is in use.
func (a *Admission) adjustLimit(reserved Reservation, response kv.Response) {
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

func (a *Admission) ensureShard(name string) *shardAdmission {
	shard := a.shards[name]
	if shard == nil {
		shard = &shardAdmission{name: name}
		a.shards[name] = shard
	}
	return shard
}

func (a *Admission) hasCapacity(shard *shardAdmission) bool {
	return shard.usedBytes == 0 || shard.usedBytes < a.window.CountFree()
}

func (a *Admission) excludeStalledShards(now mono.Time) {
	if now < a.stallCheckTime {
		return
	}
	a.stallCheckTime = now.Add(time.Second)
	for _, shard := range a.shards {
		if now.Sub(shard.progressAt) >= stallDelay {
			a.window.Used -= shard.usedBytes - shard.excludedBytes
			shard.excludedBytes = shard.usedBytes
		}
	}
}

func (a *Admission) grant(shard *shardAdmission, byteCount int) Reservation {
	now := a.clock.Now()
	if a.excludeStalledShards(now); shard.usedBytes == 0 {
		shard.progressAt = now
	}
	if now.Sub(a.changedAt) >= admissionResetDelay {
		a.window.SetLimit(initialAdmissionBytes)
	}
	a.window.Used += byteCount
	shard.usedBytes += byteCount
	return Reservation{shard: shard, byteCount: byteCount, startedAt: now}
}

func (a *Admission) grantWaiters(shard *shardAdmission) {
	for len(shard.waiters) > 0 && a.hasCapacity(shard) {
		waiter := shard.waiters[0]
		shard.waiters[0], shard.waiters = nil, shard.waiters[1:]
		waiter.granted <- a.grant(shard, waiter.byteCount)
	}
}

// LimitBytes returns the current limit.
func (a *Admission) LimitBytes() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.window.Limit()
}

// CountWaiters returns the number of waiting calls of Reserve.
func (a *Admission) CountWaiters() (count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, shard := range a.shards {
		count += len(shard.waiters)
	}
	return count
}
