package multiraft

import (
	"errors"

	"sunkv/internal/kv"
	"sunkv/internal/replication/readjob"
	"sunkv/internal/replication/replica"
	"sunkv/internal/storage"
)

// groupReads implements readjob.Source.
type groupReads struct {
	host  *Host
	group *group
}

func (s groupReads) FinishReads(reads []*replica.Read) {
	h, g := s.host, s.group
	for _, read := range reads {
		if read.IsDamaged {
			h.reportDamage(g, &read.View, read.AcceptedIndex)
		}
		h.reportMachinePanic(g, read.PanicErr)
		g.FinishRead(read)
	}
	h.markDirty(g)
}

func (s groupReads) RunRead(read *replica.Read, memory *readjob.Memory, snapshot *readjob.Snapshot) (isFinished bool, err error) {
	h, g := s.host, s.group
	read.PanicErr = nil
	// Once a job has a snapshot, all its later reads use that, so that none returns an older state than its predecessor.
	if read.Point == nil && snapshot.Records == nil {
		if g.tryReadWithoutSnapshot(h, read, memory) {
			return true, nil
		}
		snapshot.Records = h.config.Engine.NewSnapshot()
		snapshot.TakenAt = h.config.Loop.Now()
	}
	records, timestampMs := snapshot.Records, h.env.ComputeShardTimeMs(snapshot.TakenAt, read.View.TimestampMs)
	if read.Point != nil {
		records, timestampMs = read.Point.Snapshot, read.View.TimestampMs
	}
	outcome := h.readRecords(g, &read.View, read.Pending, records, memory, read.AcceptedIndex, timestampMs, read.Request.Payload, nil)
	if errors.Is(outcome.err, storage.ErrLargeReadRefused) {
		memory.EndRead(nil)
		return false, nil
	}
	memory.EndRead(outcome.result)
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
func (g *group) tryReadWithoutSnapshot(h *Host, read *replica.Read, memory *readjob.Memory) (isFinished bool) {
	request := read.Request
	if len(read.Pending) > 0 || len(request.Keys.Hashes) == 0 {
		return false
	}
	before := g.ReadState().View()
	timestampMs := h.env.ComputeShardTimeMs(h.config.Loop.Now(), before.TimestampMs)
	outcome := h.readRecords(g, &before, nil, h.config.Engine, memory, read.AcceptedIndex, timestampMs, request.Payload, nil)
	if after := g.ReadState().View(); outcome.err != nil || !outcome.isAtomic && !after.HasSameValues(&before, request.Keys) {
		memory.EndRead(nil)
		return false
	}
	memory.EndRead(outcome.result)
	read.Result, read.Status, read.IsDamaged = outcome.result, outcome.status, false
	return true
}

// CloseSnapshots closes those of the unfinished reads once the loop has stopped, and returns their number.
func (h *Host) CloseSnapshots() int { return h.readSnapshots.CloseSnapshots() }
