package multiraft

import (
	"errors"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/replica"
	"sunkv/internal/storage"
)

const (
	// maxShardReadJobCount leaves workers of eventloop.QueueRead to other shards, whatever one shard's reads cost.
	maxShardReadJobCount = 4
	// A job starts no further read after readJobSlice, or once its results have readJobResultBytes.
	readJobSlice       = 5 * time.Millisecond
	readJobResultBytes = 1 << 20
)

// readJobs runs the reads of one readSource that were not served at once.
type readJobs struct {
	queued       []*replica.Read
	runningCount int
}

// jobSnapshot serves the remaining reads of a job, which were admitted before it started. records is nil until one needs it.
type jobSnapshot struct {
	records storage.Snapshot
	takenAt mono.Time
}

func (s *jobSnapshot) close() {
	if s.records != nil {
		s.records.Close()
	}
}

// readSource is a group or a Cache.
type readSource interface {
	// runRead runs on a worker, and finishReads afterwards on the event loop.
	runRead(h *Host, read *replica.Read, memory *readJobMemory, snapshot *jobSnapshot) (isFinished bool, err error)
	finishReads(h *Host, reads []*replica.Read)
}

func (g *group) finishReads(h *Host, reads []*replica.Read) {
	for _, read := range reads {
		if read.IsDamaged {
			h.reportDamage(g, &read.View, read.AcceptedIndex)
		}
		h.reportMachinePanic(g, read.PanicErr)
		g.FinishRead(read)
	}
	h.markDirty(g)
}

func (h *Host) startReads(source readSource, jobs *readJobs, added []*replica.Read) {
	if jobs.queued = append(jobs.queued, added...); len(jobs.queued) == 0 || jobs.runningCount == maxShardReadJobCount {
		return
	}
	reads, finishedCount, memory := jobs.queued, 0, &readJobMemory{readMemory: h.readMemory}
	jobs.queued = nil
	jobs.runningCount++
	h.config.Loop.Submit(eventloop.QueueRead, func() (err error) {
		finishedCount, err = h.runReads(source, reads, memory)
		return err
	}, func() {
		memory.releaseResults()
		source.finishReads(h, reads[:finishedCount])
		jobs.runningCount--
		jobs.queued = slices.Concat(reads[finishedCount:], jobs.queued)
		h.startReads(source, jobs, nil)
	})
}

// runReads runs on a worker, and finishes a prefix of reads. That can be empty while earlier results wait for the loop.
func (h *Host) runReads(source readSource, reads []*replica.Read, memory *readJobMemory) (finishedCount int, err error) {
	snapshot := new(jobSnapshot)
	defer snapshot.close()
	now := h.config.Loop.Now()
	for endTime := now.Add(readJobSlice); finishedCount < len(reads) && now < endTime; now = h.config.Loop.Now() {
		if memory.resultBytes >= readJobResultBytes || !memory.hasCapacity() {
			break
		}
		read := reads[finishedCount]
		if read.IsExpired = now > read.Request.Deadline; !read.IsExpired {
			if isFinished, err := source.runRead(h, read, memory, snapshot); !isFinished {
				return finishedCount, err
			}
		}
		finishedCount++
	}
	return finishedCount, nil
}

func (g *group) runRead(h *Host, read *replica.Read, memory *readJobMemory, snapshot *jobSnapshot) (isFinished bool, err error) {
	read.PanicErr = nil
	// Once a job has a snapshot, all its later reads use that, so that none returns an older state than its predecessor.
	if read.Point == nil && snapshot.records == nil {
		if g.tryReadWithoutSnapshot(h, read, memory) {
			return true, nil
		}
		snapshot.records = h.config.Engine.NewSnapshot()
		snapshot.takenAt = h.config.Loop.Now()
	}
	records, timestampMs := snapshot.records, h.env.ComputeShardTimeMs(snapshot.takenAt, read.View.TimestampMs)
	if read.Point != nil {
		records, timestampMs = read.Point.Snapshot, read.View.TimestampMs
	}
	outcome := h.readRecords(g, &read.View, read.Pending, records, memory, read.AcceptedIndex, timestampMs, read.Request.Payload, nil)
	if errors.Is(outcome.err, storage.ErrLargeReadRefused) {
		memory.endRead(nil)
		return false, nil
	}
	memory.endRead(outcome.result)
	if errors.Is(outcome.err, kv.ErrInconsistentRecords) {
		read.PanicErr, outcome.err = outcome.err, nil
	}
	// Records that are being replaced or deleted can look corrupt. FinishRead discards such a result.
	read.IsDamaged = errors.Is(outcome.err, storage.ErrDamagedRecord)
	if view := g.ReadState().View(); outcome.err != nil && !read.IsDamaged && view.HasSameRecords(&read.View) {
		return false, outcome.err
	}
	read.Result, read.Status = outcome.result, outcome.status
	return true, nil
}

// tryReadWithoutSnapshot uses the record cache, which a snapshot bypasses. It fails if a write may have interfered, or on any error.
func (g *group) tryReadWithoutSnapshot(h *Host, read *replica.Read, memory *readJobMemory) (isFinished bool) {
	request := read.Request
	if len(read.Pending) > 0 || len(request.Keys.Hashes) == 0 {
		return false
	}
	before := g.ReadState().View()
	timestampMs := h.env.ComputeShardTimeMs(h.config.Loop.Now(), before.TimestampMs)
	outcome := h.readRecords(g, &before, nil, h.config.Engine, memory, read.AcceptedIndex, timestampMs, request.Payload, nil)
	if after := g.ReadState().View(); outcome.err != nil || !outcome.isAtomic && !after.HasSameValues(&before, request.Keys) {
		memory.endRead(nil)
		return false
	}
	memory.endRead(outcome.result)
	read.Result, read.Status, read.IsDamaged = outcome.result, outcome.status, false
	return true
}

// CloseSnapshots closes those of the unfinished reads once the loop has stopped, and returns their number.
func (h *Host) CloseSnapshots() int { return h.readSnapshots.CloseSnapshots() }
