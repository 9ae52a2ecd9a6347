package apply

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
type readAheadQueue[Owner any] struct {
	// jobCount is the number of unfinished jobs. It belongs to the loop.
	jobCount int

	// mutex guards the remaining fields, and readAheadTask.startedCount.
	mutex sync.Mutex
	// urgent holds the tasks of shards whose records were cached until now. They get their first job before waiting ones.
	urgent, waiting []*readAheadTask[Owner]
}

type readAheadTask[Owner any] struct {
	Job[Owner]
	// jobLength is the number of entries in each job but the last.
	jobLength, startedCount int
}

// addTask returns the number of read-ahead jobs that job needs.
func (q *readAheadQueue[Owner]) addTask(job Job[Owner]) (jobCount int) {
	entryCount := job.Task.EntryCount()
	added := &readAheadTask[Owner]{Job: job, jobLength: min(1+entryCount/eventloop.ReadAheadWorkerCount, maxReadAheadJobLength)}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if job.State.isCached {
		q.urgent = append(q.urgent, added)
	} else {
		q.waiting = append(q.waiting, added)
	}
	return 1 + max(entryCount-1, 0)/added.jobLength
}

// takeEntries returns the task whose entries from first to before end are read next.
func (q *readAheadQueue[Owner]) takeEntries() (t *readAheadTask[Owner], first, end int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	tasks := &q.urgent
	if len(q.urgent) == 0 {
		tasks = &q.waiting
	}
	t, (*tasks)[0], *tasks = (*tasks)[0], nil, (*tasks)[1:]
	first, end = t.startedCount, min(t.startedCount+t.jobLength, t.Task.EntryCount())
	if t.startedCount = end; end < t.Task.EntryCount() {
		q.waiting = append(q.waiting, t)
	}
	return t, first, end
}

func (s *Scheduler[Owner]) queueReadAhead(job Job[Owner]) {
	for range s.readAhead.addTask(job) {
		s.submitReadAheadJob()
	}
}

func (s *Scheduler[Owner]) submitReadAheadJob() {
	queue, loop := &s.readAhead, s.config.Loop
	s.recordApplyStart()
	queue.jobCount++
	var t *readAheadTask[Owner]
	var waits waitCounter
	loop.Submit(eventloop.QueueReadAhead, func() error {
		var first, end int
		t, first, end = queue.takeEntries()
		for position, startTime := first, loop.Now(); position < end; position++ {
			t.Task.ReadAhead(position, s.config.Engine, t.Machine)
			waits.addEntry(&startTime, loop.Now())
			s.config.Liveness.RecordApplyProgress()
		}
		return nil
	}, func() {
		queue.jobCount--
		s.recordApplyEnd()
		if t.waits = t.waits.sum(waits); t.waits.entryCount == t.Task.EntryCount() {
			t.wasReadAhead, t.State.readAheadCount = true, t.Task.EntryCount()
			s.queueShortEntries(t.Job)
		}
		s.config.ScheduleFlush()
	})
}
