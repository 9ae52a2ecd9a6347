package multiraft

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

const (
	// Within these sizes, a synced batch should take targetLogBatchTime, so that a backlog is not mistaken for a stalled disk.
	minLogBatchBytes, maxLogBatchBytes = 1 << 20, 8 << 20
	targetLogBatchTime                 = liveness.SilenceTimeout / 2
	// maxAdvancedBytes bounds the small appends that join a full batch.
	maxAdvancedBytes = 32 << 10
	// A node is busy for busyDuration after a sync that serves minBusyJobCount writes and acknowledgments.
	minBusyJobCount = 32
	busyDuration    = 100 * time.Millisecond
	// From minGroupCommitLatency per sync, an idle log waits for further writes for 1/groupCommitDivisor of a sync. The elections
	// of a failover start milliseconds apart, and each step of one would otherwise wait for a whole sync of another.
	minGroupCommitLatency = 125 * time.Millisecond
	groupCommitDivisor    = 32
)

// logJob is a replica's write, or its destruction if write is nil.
type logJob struct {
	group       *group
	write       *replica.LogWrite
	extraWrites []func(storage.Batch)
}

func (j logJob) needsSync() bool { return j.write == nil || j.write.NeedsSync() }

// isAppend reports whether j changes only its shard's log and hard state.
func (j logJob) isAppend() bool {
	return j.write != nil && j.write.State == nil && len(j.extraWrites) == 0
}

func (j logJob) countEntryBytes() (byteCount int) {
	if j.write != nil {
		for _, entry := range j.write.Entries {
			byteCount += len(entry.Data)
		}
	}
	return byteCount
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
type logWriter struct {
	jobQueue[logJob]
	// deferredAcks are dispatched after the next batch.
	deferredAcks []deferredAck
	// measuredBytes is what the disk writes in targetLogBatchTime, or 0 before the first large batch.
	measuredBytes int
	// isIdle reports that nothing was queued when the last batch ended.
	isIdle bool
	// submittedCount is the number of unfinished requests to the sharedLog.
	submittedCount int
}

func (h *Host) queueLogWrite(g *group, write *replica.LogWrite) {
	job := logJob{group: g, write: write}
	if write.ArchivedState != nil {
		job.extraWrites = append(job.extraWrites, h.useCopier().PrepareArchive(write.ArchivedState, false))
	}
	if write.IsInstall {
		job.extraWrites = append(job.extraWrites, h.useCopier().PrepareInstall(g.id))
	}
	h.logWriter.queued = append(h.logWriter.queued, job)
}

// takeBatch removes the jobs of the next batch from the queue.
func (w *logWriter) takeBatch() (jobs []logJob, sizeBytes int) {
	count, limitBytes := 0, min(max(w.measuredBytes, minLogBatchBytes), maxLogBatchBytes)
	end := findBatchEnd(w.queued, func(job logJob) shard.ID { return job.group.id })
	for ; count < end && sizeBytes < limitBytes; count++ {
		sizeBytes += w.queued[count].countEntryBytes()
	}
	advancedCount, advancedBytes := advanceSmallAppends(w.queued[count:end])
	return w.beginBatch(count + advancedCount), sizeBytes + advancedBytes
}

// advanceSmallAppends moves appends of up to maxAdvancedBytes in all to the front of jobs, so that they do not wait for the backlog
// of other shards. No job passes one of its own shard, or one that is not an append.
func advanceSmallAppends(jobs []logJob) (count, sizeBytes int) {
	var passedJobs []logJob
	isPassed := make(map[shard.ID]bool)
	for _, job := range jobs {
		if !job.isAppend() {
			break
		}
		if jobBytes := job.countEntryBytes(); isPassed[job.group.id] || sizeBytes+jobBytes > maxAdvancedBytes {
			isPassed[job.group.id], passedJobs = true, append(passedJobs, job)
		} else {
			jobs[count], count, sizeBytes = job, count+1, sizeBytes+jobBytes
		}
	}
	copy(jobs[count:], passedJobs)
	return count, sizeBytes
}

// recordBatch ignores a small batch, whose duration shows the disk's latency and not its rate.
func (w *logWriter) recordBatch(sizeBytes int, duration time.Duration) {
	if sizeBytes >= minLogBatchBytes {
		w.measuredBytes = int(float64(sizeBytes) * targetLogBatchTime.Seconds() / max(duration, time.Millisecond).Seconds())
	}
}

func (h *Host) startLogWrite() {
	w := &h.logWriter
	if h.config.log != nil {
		h.submitToSharedLog()
		return
	}
	if w.isBusy {
		return
	}
	wasIdle := w.isIdle
	if w.isIdle = len(w.queued) == 0 && len(w.deferredAcks) == 0; w.isIdle || wasIdle && h.delayGroupCommit() {
		return
	}
	jobs, sizeBytes := w.takeBatch()
	acks, startTime := w.takeAcks(len(w.deferredAcks)), h.env.Now
	if len(acks) == 0 && !slices.ContainsFunc(jobs, logJob.needsSync) {
		// An empty sync would delay the next step of an election or a write.
		h.config.Loop.Defer(func() {
			h.finishLogJobs(jobs)
			w.endBatch(jobs)
		})
		return
	}
	if len(jobs)+len(acks) >= minBusyJobCount {
		h.env.BusyUntil = h.env.Now.Add(busyDuration)
	}
	h.config.Liveness.SetLogPendingSince(h.env.Now)
	writeSequence, onDurable := h.config.Detector.PrepareSync()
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
		now := h.config.Loop.Now()
		w.recordBatch(sizeBytes, now.Sub(startTime))
		if sizeBytes < minLogBatchBytes {
			h.config.Liveness.RecordSyncLatency(now.Sub(startTime), now)
		}
		onDurable()
		h.finishLogJobs(jobs)
		handleInChunks(h, acks, h.dispatchDeferredAck)
		h.dispatchRedundantAcks()
		w.endBatch(jobs)
	})
}

// delayGroupCommit reports whether the next batch waits for further writes.
func (h *Host) delayGroupCommit() bool {
	latency := h.config.Liveness.FindSyncLatency(h.config.Self.ID, h.env.Now)
	if latency < minGroupCommitLatency {
		return false
	}
	h.logWriter.isBusy = true
	h.config.Loop.NewTimer(func() {
		h.logWriter.isBusy = false
		h.scheduleFlush()
	}).Reset(latency / groupCommitDivisor)
	return true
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
