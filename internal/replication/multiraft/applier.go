package multiraft

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/batching"
	"sunkv/internal/replication/replica"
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
	// A group whose last long task took costlyTaskTime leaves reservedWorkerCount workers to the other groups.
	costlyTaskTime      = 100 * time.Millisecond
	reservedWorkerCount = 2
)

type applyJob struct {
	group     *group
	task      *replica.ApplyTask
	sizeBytes int
	// waits covers the entries' first execution, which is that of readAheadQueue if wasReadAhead is set.
	waits        waitCounter
	wasReadAhead bool
	// countsWaits is set for a long task of short entries, which are slow only if they wait for the disk.
	countsWaits bool
}

// applier applies committed entries. It needs no sync: the log is durable. The short tasks of all groups share batches
// on one worker. Each task that may run long has a worker to itself, so it delays no other group. A group has at most
// one task at a time.
type applier struct {
	short      batching.Queue[applyJob]
	readAhead  readAheadQueue
	queuedLong []applyJob
	// longStartTimes holds the start of each running long task, oldest first.
	longStartTimes []mono.Time
	// costlyCount is the number of those whose group isCostly.
	costlyCount int
}

func (h *Host) queueApply(g *group, task *replica.ApplyTask) {
	a, job := &h.applier, applyJob{group: g, task: task, sizeBytes: task.SizeBytes()}
	switch {
	case task.MayRunLong(g.machine):
		h.queueLongTask(job)
	case g.readAheadCount > 0:
		task.Truncate(g.readAheadCount)
		job.wasReadAhead = true
		h.queueShortEntries(job)
	case !g.isCached && (task.EntryCount() >= maxJobWaitCount || a.readAhead.jobCount > 0):
		h.queueReadAhead(job)
	default:
		h.queueShortEntries(job)
	}
	h.env.QueuedApplyBytes += job.sizeBytes
}

// queueShortEntries takes a task whose entries are short, and whose records are expected to be cached.
func (h *Host) queueShortEntries(job applyJob) {
	if job.task.EntryCount() > maxSharedEntryCount {
		job.countsWaits = !job.wasReadAhead
		h.queueLongTask(job)
	} else {
		h.applier.short.Queued = append(h.applier.short.Queued, job)
	}
}

func (h *Host) queueLongTask(job applyJob) {
	job.group.longProgressAt.Store(int64(h.config.Loop.Now()))
	h.applier.queuedLong = append(h.applier.queuedLong, job)
}

func (h *Host) startApply() {
	a := &h.applier
	if !a.short.IsBusy && len(a.short.Queued) > 0 {
		h.startShortTasks()
	}
	for len(a.longStartTimes) < eventloop.LongApplyWorkerCount {
		job, isFound := a.takeLongJob()
		if !isFound {
			return
		}
		h.startLongTask(job)
	}
}

// takeLongJob removes the oldest of queuedLong that may have a free worker.
func (a *applier) takeLongJob() (job applyJob, isFound bool) {
	admitsCostly := a.costlyCount < eventloop.LongApplyWorkerCount-reservedWorkerCount
	index := slices.IndexFunc(a.queuedLong, func(queued applyJob) bool { return admitsCostly || !queued.group.isCostly })
	if index < 0 {
		return job, false
	}
	if job = a.queuedLong[index]; job.group.isCostly {
		a.costlyCount++
	}
	copy(a.queuedLong[1:], a.queuedLong[:index])
	a.queuedLong[0], a.queuedLong = applyJob{}, a.queuedLong[1:]
	return job, true
}

func (h *Host) startShortTasks() {
	queue := &h.applier.short
	count, sizeBytes := 0, 0
	for ; count < min(len(queue.Queued), batching.MaxShardCount) && sizeBytes < maxApplyJobBytes; count++ {
		sizeBytes += queue.Queued[count].sizeBytes
	}
	h.recordApplyStart()
	jobs := queue.BeginBatch(count)
	var applied, skipped []applyJob
	h.config.Loop.Submit(eventloop.QueueApply, func() (err error) {
		applied, skipped, err = h.applyShortJobs(jobs)
		return err
	}, func() {
		h.finishApplyJobs(applied)
		for _, job := range skipped {
			h.queueReadAhead(job)
		}
		queue.Queued = slices.Insert(queue.Queued, 0, jobs[len(applied)+len(skipped):]...)
		queue.EndBatch(jobs)
		h.recordApplyEnd()
	})
}

// applyShortJobs runs on a worker. It reports every applied entry, which tells a slow worker from a stalled one.
// applied and skipped divide a prefix of jobs, whose memory applied shares.
func (h *Host) applyShortJobs(jobs []applyJob) (applied, skipped []applyJob, err error) {
	batch, clock := h.config.Engine.NewIndexedBatch(), h.config.Loop
	var job applyJob
	var earlierWaits waitCounter
	var startTime, deadline mono.Time
	isWaitingTooOften, resultBytes := false, 0
	mayContinue := func() bool {
		now := clock.Now()
		h.config.Liveness.RecordApplyProgress()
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
			batch = h.config.Engine.NewIndexedBatch()
		}
		startTime = clock.Now()
		deadline = startTime.Add(applySlice)
		if err := job.task.Run(batch, job.group.machine, mayContinue); err != nil {
			batch.Discard()
			return nil, nil, err
		}
		if applied = append(applied, job); !job.wasReadAhead {
			earlierWaits = earlierWaits.sum(job.waits)
		}
		if resultBytes += job.task.ResultBytes(); resultBytes >= maxJobResultBytes {
			break
		}
	}
	return applied, skipped, batch.Commit(false)
}

// startLongTask does not report to the liveness monitor: a slow entry is slow on every replica, and says nothing about this node.
func (h *Host) startLongTask(job applyJob) {
	a, loop, jobs, startTime := &h.applier, h.config.Loop, []applyJob{job}, h.env.Now
	a.longStartTimes = append(a.longStartTimes, startTime)
	loop.Submit(eventloop.QueueLongApply, func() error {
		lock := h.config.Engine.FindShardLock(uint64(job.group.id))
		lock.RLock()
		defer lock.RUnlock()
		if job.task.PrepareIngestion() {
			job.group.longProgressAt.Store(0) // An ingestion can wait for a flush, and no request waits for it.
			return job.task.Ingest(h.config.Engine, job.group.machine)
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
		batch := &progressBatch{h.config.Engine.NewIndexedBatch(), loop, &job.group.longProgressAt}
		if err := job.task.Run(batch, job.group.machine, mayContinue); err != nil {
			batch.Discard()
			return err
		}
		return batch.Commit(false)
	}, func() {
		index := slices.Index(a.longStartTimes, startTime)
		a.longStartTimes = slices.Delete(a.longStartTimes, index, index+1)
		if job.group.isCostly {
			a.costlyCount--
		}
		job.group.isCostly = loop.Now().Sub(startTime) >= costlyTaskTime
		job.group.longProgressAt.Store(0)
		h.finishApplyJobs(jobs)
	})
}

func (h *Host) finishApplyJobs(jobs []applyJob) {
	h.readClock()
	h.scheduleFlush()
	handleInChunks(h.Partition, jobs, func(job applyJob) {
		if h.env.QueuedApplyBytes -= job.sizeBytes; job.waits.entryCount > 0 {
			job.group.isCached = job.waits.isCached()
		}
		job.group.readAheadCount = max(job.group.readAheadCount-job.task.EntryCount(), 0)
		h.reportMachinePanic(job.group, job.task.PanicErr())
		job.group.FinishApply(job.task)
		h.reportDamagedState(job.group)
		h.markDirty(job.group)
	})
}
