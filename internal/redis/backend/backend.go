// Package backend holds what a node's client connections share: the store, time, and the limits within which they read.
package backend

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/failure"
	"sunkv/internal/redis/slowlog"
	"sunkv/internal/version"
)

// waitMemoryDivisor is the inverse of the share of Memory for large blocking reads, which can hold it without a time limit.
const waitMemoryDivisor = 4

const maxFailoverDeadline = 4500 * time.Millisecond

// Config holds a Backend's dependencies.
type Config struct {
	Executor kv.Executor
	Clock    mono.Clock
	Timers   mono.Timers
	// Deadline limits a command's time from its receipt.
	Deadline time.Duration
	// MaxBufferBytes is the limit of Memory.
	MaxBufferBytes int64
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// Versions may be nil.
	Versions *version.Gate
}

// Output is the sending side of a connection. It is safe for concurrent use, and Write never blocks.
type Output interface {
	io.WriteCloser
	// BacklogBytes returns the written bytes that the kernel has not accepted yet.
	BacklogBytes() int64
}

// Backend is safe for concurrent use.
type Backend struct {
	Config
	Memory    *budget.Memory
	Admission *budget.Admission
	Failures  *failure.Counter
	SlowLog   slowlog.Log

	// waitMemory is the part of Memory that blocking reads hold.
	waitMemory  *budget.Memory
	directReads *readSemaphore
	largeReads  budget.Semaphore
	shedLookups budget.Semaphore
	draining    chan struct{}
	isDraining  atomic.Bool
	// drainTime is the mono.Time of the first StartDraining.
	drainTime atomic.Int64
	// popCount counts the pops in flight, and popEndTime is the mono.Time at which the last one ended.
	popCount, popEndTime atomic.Int64
	readSeconds          *readHistogram
}

// New returns a Backend.
func New(config Config) *Backend {
	readSeconds := new(readHistogram)
	if config.Registerer != nil {
		config.Registerer.MustRegister(readSeconds)
	}
	return &Backend{
		Config: config, Memory: budget.NewMemory(config.MaxBufferBytes), Admission: budget.NewAdmission(config.Clock, config.Timers),
		Failures: failure.NewCounter(config.Registerer), waitMemory: budget.NewMemory(config.MaxBufferBytes / waitMemoryDivisor),
		directReads: newReadSemaphore(config.Timers), largeReads: make(budget.Semaphore, maxLargeReadCount), draining: make(chan struct{}),
		shedLookups: make(budget.Semaphore, maxShedLookupCount), readSeconds: readSeconds,
	}
}

// StartDraining ends all blocking reads. It reports whether this is the first call.
func (b *Backend) StartDraining() (isFirst bool) {
	b.drainTime.CompareAndSwap(0, int64(b.Clock.Now()))
	isFirst = !b.isDraining.Swap(true)
	if isFirst {
		close(b.draining)
	}
	return isFirst
}

// IsDraining reports whether StartDraining has been called.
func (b *Backend) IsDraining() bool { return b.isDraining.Load() }

// HasDrainedFor reports whether StartDraining was called at least duration ago.
func (b *Backend) HasDrainedFor(duration time.Duration) bool {
	return b.IsDraining() && b.Clock.Now().Sub(mono.Time(b.drainTime.Load())) >= duration
}

// StartPop counts a pop until the call of EndPop.
func (b *Backend) StartPop() { b.popCount.Add(1) }

// EndPop follows StartPop once the pop has a result.
func (b *Backend) EndPop() {
	b.popEndTime.Store(int64(b.Clock.Now()))
	b.popCount.Add(-1)
}

// HadPopWithin reports whether a pop is in flight, or has ended less than duration ago.
func (b *Backend) HadPopWithin(duration time.Duration) bool {
	if b.popCount.Load() > 0 {
		return true
	}
	endTime := mono.Time(b.popEndTime.Load())
	return endTime != 0 && b.Clock.Now().Sub(endTime) < duration
}

// ComputeFailoverDeadline returns the time limit of commands that must outlast one failover: 4.5 s with the default Deadline. It
// is below the 5 s after which the documented client configurations give up, and after which a draining node closes its connections.
func (b *Backend) ComputeFailoverDeadline() time.Duration {
	return max(b.Deadline, min(b.Deadline*5/2, maxFailoverDeadline))
}

// Draining returns a channel that StartDraining closes.
func (b *Backend) Draining() <-chan struct{} { return b.draining }

// IsAtDeadline reports whether deadline has come, allowing for an executor that gives up slightly early in order to answer by then.
func (b *Backend) IsAtDeadline(deadline mono.Time) bool {
	return deadline.Sub(b.Clock.Now()) <= b.Deadline/10
}

// ReserveWait counts the requests of a blocking read, unless they fit into exemptBytes, until release is called.
func (b *Backend) ReserveWait(byteCount, exemptBytes int) (release func(), err error) {
	if byteCount <= exemptBytes {
		return func() {}, nil
	}
	if !b.waitMemory.Reserve(byteCount) {
		return nil, b.Failures.Refuse(budget.ErrNoMemory)
	}
	if !b.Memory.Reserve(byteCount) {
		b.waitMemory.Add(-byteCount)
		return nil, b.Failures.Refuse(budget.ErrNoMemory)
	}
	return func() {
		b.waitMemory.Add(-byteCount)
		b.Memory.Add(-byteCount)
	}, nil
}

// ReserveBlockingRead is ReserveWait for a read that stops its connection. The heldBytes of Memory that the connection has
// reserved then have no stall timeout either, so they count against the same share.
func (b *Backend) ReserveBlockingRead(byteCount, heldBytes int) (release func(), err error) {
	releaseWait, err := b.ReserveWait(byteCount, budget.SmallItemBytes)
	if err != nil || heldBytes <= budget.SmallItemBytes {
		return releaseWait, err
	}
	if !b.waitMemory.Reserve(heldBytes) {
		releaseWait()
		return nil, b.Failures.Refuse(budget.ErrNoMemory)
	}
	return func() {
		releaseWait()
		b.waitMemory.Add(-heldBytes)
	}, nil
}
