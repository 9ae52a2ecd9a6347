package systemloop

import (
	"sync"
	"time"
)

// maxInlineWork is the work of an iteration up to which the next one runs its partitions on the node loop's goroutine.
const maxInlineWork = 60 * time.Microsecond

// forkJoin runs one iteration of every partition at the end of each iteration of the node loop.
type forkJoin struct {
	running  sync.WaitGroup
	ready    []*Loop
	lastWork time.Duration
}

func (l *Loop) isForked() bool { return l.isPartition && l.group.forkJoin != nil }

func (l *Loop) isForking() bool { return !l.isPartition && l.group != nil && l.group.forkJoin != nil }

func (l *Loop) hasWork() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.Now()
	return len(l.posted) > 0 || len(l.deferred) > 0 || l.findDeadline(now) <= now
}

func (l *Loop) sumPartitionWork() (work time.Duration) {
	for _, partition := range l.group.partitions {
		work += partition.BusyTime()
	}
	return work
}

func (l *Loop) forkPartitions() {
	if !l.isForking() {
		return
	}
	f := l.group.forkJoin
	f.ready = f.ready[:0]
	for _, partition := range l.group.partitions {
		if partition.hasWork() {
			f.ready = append(f.ready, partition)
		}
	}
	if len(f.ready) == 0 {
		return
	}
	l.leave()
	inline, initialWork := f.ready, l.sumPartitionWork()
	if f.lastWork > maxInlineWork {
		inline = f.ready[:1]
	}
	for _, partition := range f.ready[len(inline):] {
		f.running.Add(1)
		partition.forks <- struct{}{}
	}
	for _, partition := range inline {
		partition.runFork()
	}
	f.running.Wait()
	f.lastWork = l.sumPartitionWork() - initialWork
	l.enter()
	l.runDeferred()
}

func (l *Loop) runForks() {
	for range l.forks {
		l.runFork()
		l.group.forkJoin.running.Done()
	}
}

func (l *Loop) runFork() {
	l.enter()
	now := l.Now()
	l.pacer.StartSlice()
	l.priority.checkedAt = now
	l.runPosted()
	l.runTimers(&l.priorityTimers, now)
	l.runTimers(&l.timers, now)
	l.runDeferred()
	l.addBusyTime(l.Now().Sub(now))
	l.leave()
}

func doNothing() {}
