package multiraft

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
)

const (
	// A short entry that takes minDiskWait is assumed to have waited for the disk. Entries count as uncached if one in
	// uncachedEntryDivisor waited; fewer waits can be preemptions.
	minDiskWait          = 80 * time.Microsecond
	uncachedEntryDivisor = 8
	// maxReadAheadJobLength is the most entries that share the hand-over to a worker.
	maxReadAheadJobLength = 4
)

// waitCounter counts the entries that waited for the disk.
type waitCounter struct{ entryCount, waitCount int }

// addEntry counts an entry that ran from *startTime until now, and advances *startTime.
func (c *waitCounter) addEntry(startTime *mono.Time, now mono.Time) {
	if c.entryCount++; now.Sub(*startTime) >= minDiskWait {
		c.waitCount++
	}
	*startTime = now
}

func (c *waitCounter) sum(other waitCounter) waitCounter {
	return waitCounter{c.entryCount + other.entryCount, c.waitCount + other.waitCount}
}

func (c *waitCounter) isCached() bool { return c.waitCount*uncachedEntryDivisor < c.entryCount }

// readAheadQueue reads the records of short tasks concurrently, so that the one worker that applies them does not wait
// for the disk. Tasks take turns, so a shard with few entries does not wait for all entries of a busy one.
type readAheadQueue struct {
	// urgent holds the tasks of groups whose records were cached until now. They get their first turn before waiting ones.
	urgent, waiting []*readAheadTask
	runningCount    int
}

type readAheadTask struct {
	applyJob
	startedCount int
}

func (q *readAheadQueue) add(job applyJob) {
	if added := (&readAheadTask{applyJob: job}); job.group.isCached {
		q.urgent = append(q.urgent, added)
	} else {
		q.waiting = append(q.waiting, added)
	}
}

// takeTask returns nil if no task waits or no worker is free.
func (q *readAheadQueue) takeTask() (next *readAheadTask) {
	tasks := &q.urgent
	if len(q.urgent) == 0 {
		tasks = &q.waiting
	}
	if len(*tasks) > 0 && q.runningCount < eventloop.ReadAheadWorkerCount {
		next, (*tasks)[0], *tasks = (*tasks)[0], nil, (*tasks)[1:]
	}
	return next
}

func (h *Host) startReadAhead(t *readAheadTask) {
	queue, loop, first := &h.applier.readAhead, h.config.Loop, t.startedCount
	end := min(first+min(1+t.task.EntryCount()/eventloop.ReadAheadWorkerCount, maxReadAheadJobLength), t.task.EntryCount())
	if t.startedCount = end; end < t.task.EntryCount() {
		queue.waiting = append(queue.waiting, t)
	}
	h.noteApplyStart()
	queue.runningCount++
	var waits waitCounter
	loop.Submit(eventloop.QueueReadAhead, func() error {
		for position, startTime := first, loop.Now(); position < end; position++ {
			t.task.ReadAhead(position, h.config.Engine, t.group.machine)
			waits.addEntry(&startTime, loop.Now())
			h.config.Liveness.NoteApplyProgress()
		}
		return nil
	}, func() {
		queue.runningCount--
		h.noteApplyEnd()
		if t.waits = t.waits.sum(waits); t.waits.entryCount == t.task.EntryCount() {
			t.wasReadAhead, t.group.readAheadCount = true, t.task.EntryCount()
			h.applier.short.queued = append(h.applier.short.queued, t.applyJob)
		}
		h.scheduleFlush()
	})
}
