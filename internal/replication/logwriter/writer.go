// Package logwriter makes the Raft state of all replicas of a node durable, with one sync per batch.
package logwriter

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/batching"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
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

// Job is a replica's write, or its destruction if Write is nil. Owner is the caller's handle of that replica.
type Job[Owner any] struct {
	Owner       Owner
	ShardID     shard.ID
	Write       *replica.LogWrite
	ExtraWrites []func(storage.Batch)
}

func (j Job[Owner]) needsSync() bool { return j.Write == nil || j.Write.NeedsSync() }

// isAppend reports whether j changes only its shard's log and hard state.
func (j Job[Owner]) isAppend() bool {
	return j.Write != nil && j.Write.State == nil && len(j.ExtraWrites) == 0
}

func (j Job[Owner]) countEntryBytes() (byteCount int) {
	if j.Write != nil {
		for _, entry := range j.Write.Entries {
			byteCount += len(entry.Data)
		}
	}
	return byteCount
}

// Config holds a Writer's dependencies.
type Config[Owner any] struct {
	// Shared is nil unless Loop is Partition.
	Shared         *SharedLog[Owner]
	Partition      eventloop.Partition
	PartitionIndex int
	NodeLoop       eventloop.Loop

	Loop     eventloop.Loop
	Engine   storage.Engine
	Liveness *liveness.Monitor
	Self     topology.NodeID
	// The Writer sets Limits.BusyUntil.
	Limits *replica.NodeLimits
	// PrepareSync is that of shard.RollbackDetector.
	PrepareSync func() (write func(shard.RecordWriter), onDurable func())
	// ScheduleFlush requests a call of StartBatch after the current events.
	ScheduleFlush func()
	// FinishJobs gets the jobs of each batch once they are durable, and must call ScheduleFlush.
	FinishJobs func([]Job[Owner])
	// DispatchAcks gets the acknowledgments that need not wait any longer.
	DispatchAcks func([]Ack)
	// MayCompleteQuorum reports whether an append response may commit an entry.
	MayCompleteQuorum func(*replica.Message) bool
}

// Writer syncs the writes of many replicas in one batch. It belongs to the event loop.
type Writer[Owner any] struct {
	config Config[Owner]
	clock  *eventloop.EventClock
	jobs   batching.Queue[Job[Owner]]
	// deferredAcks are dispatched after the next batch.
	deferredAcks []Ack
	// measuredBytes is what the disk writes in targetLogBatchTime, or 0 before the first large batch.
	measuredBytes int
	// isIdle reports that nothing was queued when the last batch ended.
	isIdle bool
	// submittedCount is the number of unfinished requests to the SharedLog.
	submittedCount int
	spareJobs      []Job[Owner]
}

// New returns an idle Writer.
func New[Owner any](config Config[Owner], clock *eventloop.EventClock) *Writer[Owner] {
	return &Writer[Owner]{config: config, clock: clock}
}

// QueueJob adds job to the next batch that has capacity.
func (w *Writer[Owner]) QueueJob(job Job[Owner]) { w.jobs.Queued = append(w.jobs.Queued, job) }

// takeBatch removes the jobs of the next batch from the queue.
func (w *Writer[Owner]) takeBatch() (jobs []Job[Owner], sizeBytes int) {
	count, limitBytes := 0, min(max(w.measuredBytes, minLogBatchBytes), maxLogBatchBytes)
	end := batching.FindEnd(w.jobs.Queued, func(job Job[Owner]) shard.ID { return job.ShardID })
	for ; count < end && sizeBytes < limitBytes; count++ {
		sizeBytes += w.jobs.Queued[count].countEntryBytes()
	}
	advancedCount, advancedBytes := advanceSmallAppends(w.jobs.Queued[count:end])
	return w.jobs.BeginBatch(count + advancedCount), sizeBytes + advancedBytes
}

// advanceSmallAppends moves appends of up to maxAdvancedBytes in all to the front of jobs, so that they do not wait for the backlog
// of other shards. No job passes one of its own shard, or one that is not an append.
func advanceSmallAppends[Owner any](jobs []Job[Owner]) (count, sizeBytes int) {
	var passedJobs []Job[Owner]
	isPassed := make(map[shard.ID]bool)
	for _, job := range jobs {
		if !job.isAppend() {
			break
		}
		if jobBytes := job.countEntryBytes(); isPassed[job.ShardID] || sizeBytes+jobBytes > maxAdvancedBytes {
			isPassed[job.ShardID], passedJobs = true, append(passedJobs, job)
		} else {
			jobs[count], count, sizeBytes = job, count+1, sizeBytes+jobBytes
		}
	}
	copy(jobs[count:], passedJobs)
	return count, sizeBytes
}

// recordBatch ignores a small batch, whose duration shows the disk's latency and not its rate.
func (w *Writer[Owner]) recordBatch(sizeBytes int, duration time.Duration) {
	if sizeBytes >= minLogBatchBytes {
		w.measuredBytes = int(float64(sizeBytes) * targetLogBatchTime.Seconds() / max(duration, time.Millisecond).Seconds())
	}
}

// StartBatch starts to write the queued jobs, unless a batch is running.
func (w *Writer[Owner]) StartBatch() {
	if w.config.Shared != nil {
		w.submitToSharedLog()
		return
	}
	if w.jobs.IsBusy {
		return
	}
	wasIdle := w.isIdle
	if w.isIdle = len(w.jobs.Queued) == 0 && len(w.deferredAcks) == 0; w.isIdle || wasIdle && w.delayGroupCommit() {
		return
	}
	jobs, sizeBytes := w.takeBatch()
	acks, startTime := w.takeAcks(len(w.deferredAcks)), w.clock.Now
	if len(acks) == 0 && !slices.ContainsFunc(jobs, Job[Owner].needsSync) {
		// An empty sync would delay the next step of an election or a write.
		w.config.Loop.Defer(func() {
			w.config.FinishJobs(jobs)
			w.jobs.EndBatch(jobs)
		})
		return
	}
	if len(jobs)+len(acks) >= minBusyJobCount {
		w.config.Limits.BusyUntil = w.clock.Now.Add(busyDuration)
	}
	w.config.Liveness.SetLogPendingSince(w.clock.Now)
	writeSequence, onDurable := w.config.PrepareSync()
	w.config.Loop.Submit(eventloop.QueueLog, func() error {
		batch := w.config.Engine.NewBatch()
		for _, job := range jobs {
			if job.Write != nil {
				job.Write.AddTo(batch)
			}
			for _, write := range job.ExtraWrites {
				write(batch)
			}
		}
		writeSequence(batch)
		return batch.Commit(true)
	}, func() {
		w.config.Liveness.SetLogPendingSince(0)
		now := w.config.Loop.Now()
		w.recordBatch(sizeBytes, now.Sub(startTime))
		if sizeBytes < minLogBatchBytes {
			w.config.Liveness.RecordSyncLatency(now.Sub(startTime), now)
		}
		onDurable()
		w.config.FinishJobs(jobs)
		w.config.DispatchAcks(acks)
		w.dispatchRedundantAcks()
		w.jobs.EndBatch(jobs)
	})
}

// delayGroupCommit reports whether the next batch waits for further writes.
func (w *Writer[Owner]) delayGroupCommit() bool {
	latency := w.config.Liveness.FindSyncLatency(w.config.Self, w.clock.Now)
	if latency < minGroupCommitLatency {
		return false
	}
	w.jobs.IsBusy = true
	w.config.Loop.NewTimer(func() {
		w.jobs.IsBusy = false
		w.config.ScheduleFlush()
	}).Reset(latency / groupCommitDivisor)
	return true
}
