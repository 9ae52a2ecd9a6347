package multiraft

import (
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/storage"
)

const (
	// maxLogBatchBytes bounds one synced batch, so that a backlog is not mistaken for a stalled disk.
	maxLogBatchBytes = 8 << 20
	// maxApplyBatchBytes is the size from which the applier commits its batch and starts another.
	maxApplyBatchBytes = 1 << 20
	// maxApplyJobBytes bounds one job of the apply worker, so that a backlog is not mistaken for a stalled disk.
	maxApplyJobBytes = 2 << 20
)

// logJob is a replica's write, or its destruction if write is nil.
type logJob struct {
	group       *group
	write       *replica.LogWrite
	extraWrites []func(storage.Batch)
}

// jobQueue runs one batch of jobs at a time. What is queued meanwhile forms the next batch.
type jobQueue[Job any] struct {
	queued, spare []Job
	isBusy        bool
}

// beginBatch removes the first count jobs.
func (q *jobQueue[Job]) beginBatch(count int) []Job {
	jobs := q.queued
	q.queued, q.isBusy = append(q.spare, jobs[count:]...), true
	clear(jobs[count:])
	return jobs[:count]
}

// endBatch takes back the result of beginBatch.
func (q *jobQueue[Job]) endBatch(jobs []Job) { q.spare, q.isBusy = emptyList(jobs), false }

// logWriter syncs the writes of many groups in one batch.
type logWriter struct{ jobQueue[logJob] }

func (h *Host) queueLogWrite(g *group, write *replica.LogWrite) {
	job := logJob{group: g, write: write}
	if write.IsInstall {
		job.extraWrites = append(job.extraWrites, h.config.Copier.PrepareInstall(g.id))
	}
	h.logWriter.queued = append(h.logWriter.queued, job)
}

// takeBatch removes the jobs of the next batch from the queue.
func (w *logWriter) takeBatch() []logJob {
	count, sizeBytes := 0, 0
	for ; count < len(w.queued) && sizeBytes < maxLogBatchBytes; count++ {
		if write := w.queued[count].write; write != nil {
			for _, entry := range write.Entries {
				sizeBytes += len(entry.Data)
			}
		}
	}
	return w.beginBatch(count)
}

func (h *Host) startLogWrite() {
	w := &h.logWriter
	if w.isBusy || len(w.queued) == 0 {
		return
	}
	jobs := w.takeBatch()
	h.config.Liveness.SetLogPendingSince(h.env.Now)
	writeSequence, onDurable := h.config.Guard.PrepareSync()
	h.config.Loop.Submit(eventloop.QueueLog, func() error {
		batch := h.config.Engine.NewBatch()
		for _, job := range jobs {
			if job.write != nil {
				job.write.AddTo(batch)
			}
			for _, write := range job.extraWrites {
				write(batch)
			}
		}
		writeSequence(batch)
		return batch.Commit(true)
	}, func() {
		h.config.Liveness.SetLogPendingSince(0)
		onDurable()
		h.finishLogJobs(jobs)
		w.endBatch(jobs)
	})
}

func (h *Host) finishLogJobs(jobs []logJob) {
	h.readClock()
	h.scheduleFlush()
	handleInChunks(h, jobs, h.finishLogJob)
}

func (h *Host) finishLogJob(job logJob) {
	if job.write == nil {
		h.finishDestroy(job.group)
		return
	}
	isInstall := job.write.IsInstall
	job.group.FinishLogWrite(job.write)
	h.markDirty(job.group)
	if isInstall {
		h.finishInstall(job.group)
	}
}

type applyJob struct {
	group     *group
	task      *replica.ApplyTask
	sizeBytes int
}

// applier applies the committed entries of many groups in one batch. It needs no sync: the log is durable.
type applier struct{ jobQueue[applyJob] }

func (h *Host) queueApply(g *group, task *replica.ApplyTask) {
	job := applyJob{group: g, task: task, sizeBytes: task.SizeBytes()}
	h.applier.queued = append(h.applier.queued, job)
	h.env.QueuedApplyBytes += job.sizeBytes
}

func (h *Host) startApply() {
	a := &h.applier
	if a.isBusy || len(a.queued) == 0 {
		return
	}
	count, sizeBytes := 0, 0
	for ; count < len(a.queued) && sizeBytes < maxApplyJobBytes; count++ {
		sizeBytes += a.queued[count].sizeBytes
	}
	jobs := a.beginBatch(count)
	h.env.QueuedApplyBytes -= sizeBytes
	h.config.Liveness.NoteApplyProgress()
	h.config.Loop.Submit(eventloop.QueueApply, func() error { return a.applyJobs(h.config.Engine, h.config.Liveness, jobs) }, func() {
		h.config.Liveness.NoteApplyDone()
		h.readClock()
		h.scheduleFlush()
		handleInChunks(h, jobs, func(job applyJob) {
			job.group.FinishApply(job.task)
			h.markDirty(job.group)
		})
		a.endBatch(jobs)
	})
}

func (a *applier) applyJobs(engine storage.Engine, monitor *liveness.Monitor, jobs []applyJob) error {
	machine := &progressMachine{monitor: monitor}
	for position := 0; position < len(jobs); {
		batch := engine.NewIndexedBatch()
		for ; position < len(jobs) && batch.SizeBytes() < maxApplyBatchBytes; position++ {
			machine.StateMachine = jobs[position].group.machine
			if err := jobs[position].task.Run(batch, machine); err != nil {
				batch.Discard()
				return err
			}
			monitor.NoteApplyProgress()
		}
		if err := batch.Commit(false); err != nil {
			return err
		}
	}
	return nil
}
