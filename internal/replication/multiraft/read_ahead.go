package multiraft

import (
	"sync"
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
// for the disk. Tasks are served round-robin, so a shard with few entries does not wait for all entries of a busy one.
//
// Each run of entries has a submitted job, but a job chooses its task only when it starts. So the workers never wait for the
// loop, whose iterations take up to 100 ms on a busy node.
type readAheadQueue struct {
	// jobCount is the number of unfinished jobs. It belongs to the loop.
	jobCount int

	// mutex guards the remaining fields, and readAheadTask.startedCount.
	mutex sync.Mutex
	// urgent holds the tasks of groups whose records were cached until now. They get their first job before waiting ones.
	urgent, waiting []*readAheadTask
}

type readAheadTask struct {
	applyJob
	// jobLength is the number of entries in each job but the last.
	jobLength, startedCount int
}

// addTask returns the number of read-ahead jobs that job needs.
func (q *readAheadQueue) addTask(job applyJob) (jobCount int) {
	entryCount := job.task.EntryCount()
	added := &readAheadTask{applyJob: job, jobLength: min(1+entryCount/eventloop.ReadAheadWorkerCount, maxReadAheadJobLength)}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if job.group.isCached {
		q.urgent = append(q.urgent, added)
	} else {
		q.waiting = append(q.waiting, added)
	}
	return 1 + max(entryCount-1, 0)/added.jobLength
}

// takeEntries returns the task whose entries from first to before end are read next.
func (q *readAheadQueue) takeEntries() (t *readAheadTask, first, end int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	tasks := &q.urgent
	if len(q.urgent) == 0 {
		tasks = &q.waiting
	}
	t, (*tasks)[0], *tasks = (*tasks)[0], nil, (*tasks)[1:]
	first, end = t.startedCount, min(t.startedCount+t.jobLength, t.task.EntryCount())
	if t.startedCount = end; end < t.task.EntryCount() {
		q.waiting = append(q.waiting, t)
	}
	return t, first, end
}

func (h *Host) queueReadAhead(job applyJob) {
	for range h.applier.readAhead.addTask(job) {
		h.submitReadAheadJob()
	}
}

func (h *Host) submitReadAheadJob() {
	queue, loop := &h.applier.readAhead, h.config.Loop
	h.recordApplyStart()
	queue.jobCount++
	var t *readAheadTask
	var waits waitCounter
	loop.Submit(eventloop.QueueReadAhead, func() error {
		var first, end int
		t, first, end = queue.takeEntries()
		for position, startTime := first, loop.Now(); position < end; position++ {
			t.task.ReadAhead(position, h.config.Engine, t.group.machine)
			waits.addEntry(&startTime, loop.Now())
			h.config.Liveness.RecordApplyProgress()
		}
		return nil
	}, func() {
		queue.jobCount--
		h.recordApplyEnd()
		if t.waits = t.waits.sum(waits); t.waits.entryCount == t.task.EntryCount() {
			t.wasReadAhead, t.group.readAheadCount = true, t.task.EntryCount()
			h.queueShortEntries(t.applyJob)
		}
		h.scheduleFlush()
	})
}
