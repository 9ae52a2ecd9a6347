// Package apply schedules the application of committed entries on the workers of a node.
package apply

import (
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/batching"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

const (
	// maxApplyBatchBytes is the size from which the applier commits its batch and starts another.
	maxApplyBatchBytes = 1 << 20
	// maxApplyJobBytes bounds one job of eventloop.QueueApply, so that a backlog is not mistaken for a stalled disk.
	maxApplyJobBytes = 2 << 20
	// maxJobResultBytes is the size of its results from which such a job leaves its other tasks to the next one.
	maxJobResultBytes = 16 << 20
	// maxJobWaitCount is the number of waits for the disk after which such a job leaves its other tasks to readAheadQueue.
	maxJobWaitCount = 4
	// maxSharedEntryCount is the most entries of a task that shares a job. All its tasks wait for the slowest.
	maxSharedEntryCount = 32
	// applySlice is the time after which a task starts no further entry, so that shards share the workers.
	applySlice = 5 * time.Millisecond
	// A shard whose last long task took costlyTaskTime leaves reservedWorkerCount workers to the other shards.
	costlyTaskTime      = 100 * time.Millisecond
	reservedWorkerCount = 2
)

// ShardState is what a Scheduler remembers of a replica between its tasks. The zero value is that of a new one.
type ShardState struct {
	// isCached reports that the shard's last short apply task did not wait for the disk.
	isCached bool
	// readAheadCount is the number of the shard's next entries whose records were read ahead.
	readAheadCount int
	// longProgressAt is when the shard's long apply task was queued or last read a record, or 0 if it has none.
	longProgressAt atomic.Int64
	// isCostly reports that its last long task took costlyTaskTime.
	isCostly bool
}

// Job is a task of a replica. Owner is the caller's handle of that replica.
type Job[Owner any] struct {
	Owner   Owner
	ShardID shard.ID
	Machine kv.StateMachine
	State   *ShardState
	Task    *replica.ApplyTask

	sizeBytes int
	// waits covers the entries' first execution, which is that of readAheadQueue if wasReadAhead is set.
	waits        waitCounter
	wasReadAhead bool
	// countsWaits is set for a long task of short entries, which are slow only if they wait for the disk.
	countsWaits bool
}

// Config holds a Scheduler's dependencies.
type Config[Owner any] struct {
	Loop     eventloop.Loop
	Engine   storage.Engine
	Liveness *liveness.Monitor
	// The Scheduler maintains Limits.QueuedApplyBytes.
	Limits *replica.NodeLimits
	// ScheduleFlush requests a call of StartJobs after the current events.
	ScheduleFlush func()
	// FinishJobs gets the jobs whose tasks have run, and must call ScheduleFlush.
	FinishJobs func([]Job[Owner])
}

// Scheduler applies committed entries. It needs no sync: the log is durable. The short tasks of all shards share batches
// on one worker. Each task that may run long has a worker to itself, so it delays no other shard. A shard has at most
// one task at a time.
type Scheduler[Owner any] struct {
	config Config[Owner]
	clock  *eventloop.EventClock

	short      batching.Queue[Job[Owner]]
	readAhead  readAheadQueue[Owner]
	queuedLong []Job[Owner]
	// longStartTimes holds the start of each running long task, oldest first.
	longStartTimes []mono.Time
	// costlyCount is the number of those whose shard isCostly.
	costlyCount int
}

// NewScheduler returns an idle Scheduler.
func NewScheduler[Owner any](config Config[Owner], clock *eventloop.EventClock) *Scheduler[Owner] {
	return &Scheduler[Owner]{config: config, clock: clock}
}

// QueueJob selects the queue of job.
func (s *Scheduler[Owner]) QueueJob(job Job[Owner]) {
	state, task := job.State, job.Task
	job.sizeBytes = task.SizeBytes()
	switch {
	case task.MayRunLong(job.Machine):
		s.queueLongTask(job)
	case state.readAheadCount > 0:
		task.Truncate(state.readAheadCount)
		job.wasReadAhead = true
		s.queueShortEntries(job)
	case !state.isCached && (task.EntryCount() >= maxJobWaitCount || s.readAhead.jobCount > 0):
		s.queueReadAhead(job)
	default:
		s.queueShortEntries(job)
	}
	s.config.Limits.QueuedApplyBytes += job.sizeBytes
}

// queueShortEntries takes a task whose entries are short, and whose records are expected to be cached.
func (s *Scheduler[Owner]) queueShortEntries(job Job[Owner]) {
	if job.Task.EntryCount() > maxSharedEntryCount {
		job.countsWaits = !job.wasReadAhead
		s.queueLongTask(job)
	} else {
		s.short.Queued = append(s.short.Queued, job)
	}
}

func (s *Scheduler[Owner]) queueLongTask(job Job[Owner]) {
	job.State.longProgressAt.Store(int64(s.config.Loop.Now()))
	s.queuedLong = append(s.queuedLong, job)
}

// StartJobs gives queued jobs to the free workers.
func (s *Scheduler[Owner]) StartJobs() {
	if !s.short.IsBusy && len(s.short.Queued) > 0 {
		s.startShortTasks()
	}
	for len(s.longStartTimes) < eventloop.LongApplyWorkerCount {
		job, isFound := s.takeLongJob()
		if !isFound {
			return
		}
		s.startLongTask(job)
	}
}

// takeLongJob removes the oldest of queuedLong that may have a free worker.
func (s *Scheduler[Owner]) takeLongJob() (job Job[Owner], isFound bool) {
	admitsCostly := s.costlyCount < eventloop.LongApplyWorkerCount-reservedWorkerCount
	index := slices.IndexFunc(s.queuedLong, func(queued Job[Owner]) bool { return admitsCostly || !queued.State.isCostly })
	if index < 0 {
		return job, false
	}
	if job = s.queuedLong[index]; job.State.isCostly {
		s.costlyCount++
	}
	copy(s.queuedLong[1:], s.queuedLong[:index])
	s.queuedLong[0], s.queuedLong = Job[Owner]{}, s.queuedLong[1:]
	return job, true
}

func (s *Scheduler[Owner]) startShortTasks() {
	queue := &s.short
	count, sizeBytes := 0, 0
	for ; count < min(len(queue.Queued), batching.MaxShardCount) && sizeBytes < maxApplyJobBytes; count++ {
		sizeBytes += queue.Queued[count].sizeBytes
	}
	s.recordApplyStart()
	jobs := queue.BeginBatch(count)
	var applied, skipped []Job[Owner]
	s.config.Loop.Submit(eventloop.QueueApply, func() (err error) {
		applied, skipped, err = s.applyShortJobs(jobs)
		return err
	}, func() {
		s.finishJobs(applied)
		for _, job := range skipped {
			s.queueReadAhead(job)
		}
		queue.Queued = slices.Insert(queue.Queued, 0, jobs[len(applied)+len(skipped):]...)
		queue.EndBatch(jobs)
		s.recordApplyEnd()
	})
}

// applyShortJobs runs on a worker. It reports every applied entry, which tells a slow worker from a stalled one.
// applied and skipped divide a prefix of jobs, whose memory applied shares.
func (s *Scheduler[Owner]) applyShortJobs(jobs []Job[Owner]) (applied, skipped []Job[Owner], err error) {
	batch, clock := s.config.Engine.NewIndexedBatch(), s.config.Loop
	var job Job[Owner]
	var earlierWaits waitCounter
	var startTime, deadline mono.Time
	isWaitingTooOften, resultBytes := false, 0
	mayContinue := func() bool {
		now := clock.Now()
		s.config.Liveness.RecordApplyProgress()
		if job.wasReadAhead {
			return now < deadline
		}
		job.waits.addEntry(&startTime, now)
		total := earlierWaits.sum(job.waits)
		isWaitingTooOften = total.waitCount >= maxJobWaitCount && !total.isCached()
		return !isWaitingTooOften && now < deadline
	}
	applied = jobs[:0]
	for _, job = range jobs {
		if isWaitingTooOften && !job.wasReadAhead {
			skipped = append(skipped, job)
			continue
		}
		if batch.SizeBytes() >= maxApplyBatchBytes {
			if err := batch.Commit(false); err != nil {
				return nil, nil, err
			}
			batch = s.config.Engine.NewIndexedBatch()
		}
		startTime = clock.Now()
		deadline = startTime.Add(applySlice)
		if err := job.Task.Run(batch, job.Machine, mayContinue); err != nil {
			batch.Discard()
			return nil, nil, err
		}
		if applied = append(applied, job); !job.wasReadAhead {
			earlierWaits = earlierWaits.sum(job.waits)
		}
		if resultBytes += job.Task.ResultBytes(); resultBytes >= maxJobResultBytes {
			break
		}
	}
	return applied, skipped, batch.Commit(false)
}

// startLongTask does not report to the liveness monitor: a slow entry is slow on every replica, and says nothing about this node.
func (s *Scheduler[Owner]) startLongTask(job Job[Owner]) {
	loop, jobs, startTime := s.config.Loop, []Job[Owner]{job}, s.clock.Now
	s.longStartTimes = append(s.longStartTimes, startTime)
	loop.Submit(eventloop.QueueLongApply, func() error {
		lock := s.config.Engine.FindShardLock(uint64(job.ShardID))
		lock.RLock()
		defer lock.RUnlock()
		if job.Task.PrepareIngestion() {
			job.State.longProgressAt.Store(0) // An ingestion can wait for a flush, and no request waits for it.
			return job.Task.Ingest(s.config.Engine, job.Machine)
		}
		entryStartTime := loop.Now()
		deadline := entryStartTime.Add(applySlice)
		mayContinue := func() bool {
			now := loop.Now()
			if job.countsWaits {
				jobs[0].waits.addEntry(&entryStartTime, now)
			}
			return now < deadline
		}
		batch := &progressBatch{s.config.Engine.NewIndexedBatch(), loop, &job.State.longProgressAt}
		if err := job.Task.Run(batch, job.Machine, mayContinue); err != nil {
			batch.Discard()
			return err
		}
		return batch.Commit(false)
	}, func() {
		index := slices.Index(s.longStartTimes, startTime)
		s.longStartTimes = slices.Delete(s.longStartTimes, index, index+1)
		if job.State.isCostly {
			s.costlyCount--
		}
		job.State.isCostly = loop.Now().Sub(startTime) >= costlyTaskTime
		job.State.longProgressAt.Store(0)
		s.finishJobs(jobs)
	})
}

func (s *Scheduler[Owner]) finishJobs(jobs []Job[Owner]) {
	for index := range jobs {
		job := &jobs[index]
		if s.config.Limits.QueuedApplyBytes -= job.sizeBytes; job.waits.entryCount > 0 {
			job.State.isCached = job.waits.isCached()
		}
		job.State.readAheadCount = max(job.State.readAheadCount-job.Task.EntryCount(), 0)
	}
	s.config.FinishJobs(jobs)
}
