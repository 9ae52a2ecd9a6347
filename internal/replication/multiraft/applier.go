package multiraft

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/replica"
	"sunkv/internal/storage"
)

const (
	// maxApplyBatchBytes is the size from which the applier commits its batch and starts another.
	maxApplyBatchBytes = 1 << 20
	// maxApplyJobBytes bounds one job of eventloop.QueueApply, so that a backlog is not mistaken for a stalled disk.
	maxApplyJobBytes = 2 << 20
	// longApplySlice is the time after which a long task starts no further entry, so that shards share the workers.
	longApplySlice = 20 * time.Millisecond
)

type applyJob struct {
	group     *group
	task      *replica.ApplyTask
	sizeBytes int
}

// applier applies committed entries. It needs no sync: the log is durable. The short tasks of all groups share batches
// on one worker. Each task that may run long has a worker to itself, so it delays no other group. A group has at most
// one task at a time.
type applier struct {
	short      jobQueue[applyJob]
	queuedLong []applyJob
	// longStartTimes holds the start of each running long task, oldest first.
	longStartTimes []mono.Time
}

func (h *Host) queueApply(g *group, task *replica.ApplyTask) {
	a, job := &h.applier, applyJob{group: g, task: task, sizeBytes: task.SizeBytes()}
	if task.MayRunLong(g.machine) {
		g.longProgressAt.Store(int64(h.env.Now))
		a.queuedLong = append(a.queuedLong, job)
	} else {
		a.short.queued = append(a.short.queued, job)
	}
	h.env.QueuedApplyBytes += job.sizeBytes
}

func (h *Host) startApply() {
	a := &h.applier
	if !a.short.isBusy && len(a.short.queued) > 0 {
		h.startShortTasks()
	}
	count := min(len(a.queuedLong), eventloop.LongApplyWorkerCount-len(a.longStartTimes))
	for _, job := range a.queuedLong[:count] {
		h.startLongTask(job)
	}
	clear(a.queuedLong[:count])
	a.queuedLong = a.queuedLong[count:]
}

func (h *Host) startShortTasks() {
	queue, monitor := &h.applier.short, h.config.Liveness
	count, sizeBytes := 0, 0
	for ; count < len(queue.queued) && sizeBytes < maxApplyJobBytes; count++ {
		sizeBytes += queue.queued[count].sizeBytes
	}
	jobs := queue.beginBatch(count)
	h.env.QueuedApplyBytes -= sizeBytes
	monitor.NoteApplyProgress()
	h.config.Loop.Submit(eventloop.QueueApply, func() error { return h.applyShortJobs(jobs) }, func() {
		monitor.NoteApplyDone()
		h.finishApplyJobs(jobs)
		queue.endBatch(jobs)
	})
}

// applyShortJobs reports every applied entry, which tells a slow worker from a stalled one.
func (h *Host) applyShortJobs(jobs []applyJob) error {
	return applyJobs(jobs, h.config.Engine.NewIndexedBatch, func() bool {
		h.config.Liveness.NoteApplyProgress()
		return true
	})
}

// startLongTask does not report to the liveness monitor: a slow entry is slow on every replica, and says nothing about this node.
func (h *Host) startLongTask(job applyJob) {
	a, loop, jobs, startTime := &h.applier, h.config.Loop, []applyJob{job}, h.env.Now
	a.longStartTimes = append(a.longStartTimes, startTime)
	loop.Submit(eventloop.QueueLongApply, func() error {
		lock := storage.FindShardLock(uint64(job.group.id))
		lock.RLock()
		defer lock.RUnlock()
		deadline := loop.Now().Add(longApplySlice)
		newBatch := func() storage.IndexedBatch {
			return &progressBatch{h.config.Engine.NewIndexedBatch(), loop, &job.group.longProgressAt}
		}
		return applyJobs(jobs, newBatch, func() bool { return loop.Now() < deadline })
	}, func() {
		index := slices.Index(a.longStartTimes, startTime)
		a.longStartTimes = slices.Delete(a.longStartTimes, index, index+1)
		h.env.QueuedApplyBytes -= job.sizeBytes
		job.group.longProgressAt.Store(0)
		h.finishApplyJobs(jobs)
	})
}

// applyJobs runs on a worker. mayContinue is that of replica.ApplyTask.Run.
func applyJobs(jobs []applyJob, newBatch func() storage.IndexedBatch, mayContinue func() bool) error {
	for len(jobs) > 0 {
		batch := newBatch()
		for ; len(jobs) > 0 && batch.SizeBytes() < maxApplyBatchBytes; jobs = jobs[1:] {
			if err := jobs[0].task.Run(batch, jobs[0].group.machine, mayContinue); err != nil {
				batch.Discard()
				return err
			}
		}
		if err := batch.Commit(false); err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) finishApplyJobs(jobs []applyJob) {
	h.readClock()
	h.scheduleFlush()
	handleInChunks(h, jobs, func(job applyJob) {
		job.group.FinishApply(job.task)
		h.markDirty(job.group)
	})
}
