package systemloop

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
)

// group is a node loop and its partitions.
type group struct {
	node       *Loop
	partitions []*Loop
	// world is held by the node loop for writing, and by a partition for reading, while it runs callbacks.
	world           sync.RWMutex
	isStopRequested atomic.Bool
	// isStopped reports that the node loop holds world. It starts as true, for the construction of the services.
	isStopped bool
	stoppedAt mono.Time
	// nodeLock orders the partitions' changes of node state. Its holder also holds world for reading.
	nodeLock sync.Mutex

	stopCount, stopWaitNanos, stopNanos, nodeLockWaitNanos atomic.Int64

	forkJoin *forkJoin
}

// GroupStats describes the stops of all partitions.
type GroupStats struct {
	StopCount int64
	// StopWait is the time for which the node loop waited for partitions, and Stopped that for which it ran.
	StopWait, Stopped, NodeLockWait time.Duration
}

// NewPartitions must precede the construction of the services.
func (l *Loop) NewPartitions(count int, isForkJoin bool) []*Loop {
	l.group = &group{node: l, isStopped: true}
	for range count {
		partition := New(l.Clock)
		partition.group, partition.isPartition = l.group, true
		l.group.partitions = append(l.group.partitions, partition)
	}
	if isForkJoin {
		l.group.forkJoin = &forkJoin{}
	}
	return l.group.partitions
}

// Partitions returns the result of NewPartitions.
func (l *Loop) Partitions() []*Loop {
	if l.group == nil {
		return nil
	}
	return l.group.partitions
}

// GroupStats is safe for concurrent use.
func (l *Loop) GroupStats() (stats GroupStats) {
	if g := l.group; g != nil {
		stats = GroupStats{g.stopCount.Load(), time.Duration(g.stopWaitNanos.Load()), time.Duration(g.stopNanos.Load()), time.Duration(g.nodeLockWaitNanos.Load())}
	}
	return stats
}

func (l *Loop) startPartitions(ctx context.Context) {
	if l.group == nil || l.isPartition {
		return
	}
	l.group.isStopped = false
	for _, partition := range l.group.partitions {
		if l.group.forkJoin != nil {
			partition.forks = make(chan struct{}, 1)
			go partition.runForks()
		} else {
			go func() { l.Fail(partition.Run(ctx)) }()
		}
	}
}

// enter precedes the callbacks of a loop, and leave follows them.
func (l *Loop) enter() {
	switch g := l.group; {
	case g == nil:
	case l.isPartition:
		g.world.RLock()
	default:
		start := l.Now()
		g.isStopRequested.Store(true)
		g.world.Lock()
		g.isStopRequested.Store(false)
		g.isStopped, g.stoppedAt = true, l.Now()
		g.stopCount.Add(1)
		g.stopWaitNanos.Add(int64(g.stoppedAt.Sub(start)))
	}
}

func (l *Loop) leave() {
	switch g := l.group; {
	case g == nil:
	case l.isPartition:
		l.releaseNode()
		g.world.RUnlock()
	default:
		if g.forkJoin == nil {
			for _, partition := range g.partitions {
				partition.signalIfChanged()
			}
		}
		g.stopNanos.Add(int64(l.Now().Sub(g.stoppedAt)))
		g.isStopped = false
		g.world.Unlock()
	}
}

// signalIfChanged wakes a loop to which another has added a deferred callback or an earlier timer.
func (l *Loop) signalIfChanged() {
	if len(l.deferred) > 0 || l.findDeadline(l.alarmAt) < l.alarmAt {
		l.signal()
	}
}

// passSafePoint lets the node loop run.
func (l *Loop) passSafePoint() {
	if l.isPartition {
		l.releaseNode()
		if g := l.group; g.isStopRequested.Load() {
			start := l.Now()
			g.world.RUnlock()
			g.world.RLock()
			l.pausedTime += l.Now().Sub(start)
		}
	}
}

// EnterNode implements eventloop.Partition.
func (l *Loop) EnterNode() {
	l.LockNode()
	l.keepsNodeLock = l.holdsNodeLock
}

// LockNode implements eventloop.Partition.
func (l *Loop) LockNode() (wasHeld bool) {
	if l.holdsNodeLock || l.group.isStopped {
		return true
	}
	if g := l.group; !g.nodeLock.TryLock() {
		start := l.Now()
		g.nodeLock.Lock()
		g.nodeLockWaitNanos.Add(int64(l.Now().Sub(start)))
	}
	l.holdsNodeLock = true
	return false
}

// UnlockNode implements eventloop.Partition.
func (l *Loop) UnlockNode(wasHeld bool) {
	if !wasHeld && !l.keepsNodeLock {
		l.releaseNode()
	}
}

func (l *Loop) releaseNode() {
	if l.holdsNodeLock {
		l.holdsNodeLock, l.keepsNodeLock = false, false
		l.group.unlockNode()
	}
}

func (g *group) unlockNode() {
	node := g.node
	if len(node.deferred) > 0 || node.findOwnDeadline(node.alarmAt) < node.alarmAt {
		node.signal()
	}
	g.nodeLock.Unlock()
}

// RunWithNodeLock implements eventloop.Partition.
func (l *Loop) RunWithNodeLock(callback func()) {
	g := l.group
	g.world.RLock()
	g.nodeLock.Lock()
	callback()
	g.unlockNode()
	g.world.RUnlock()
}

// PostPriority implements eventloop.Partition.
func (l *Loop) PostPriority(callback func()) { l.postPriority(callback) }

// CountStops implements eventloop.Partition.
func (l *Loop) CountStops() int64 { return l.group.stopCount.Load() }
