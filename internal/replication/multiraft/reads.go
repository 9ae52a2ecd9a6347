package multiraft

import (
	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/readjob"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// readResult is the outcome of one call of a state machine's Read.
type readResult struct {
	result []byte
	status kv.ReadStatus
	// isAtomic reports that the read made a single storage call, which is consistent by itself.
	isAtomic bool
	// firstPrefix and lastPrefix are the result of storage.ShardReader.LookedUpPrefixes.
	firstPrefix, lastPrefix kv.KeyPrefix
	err                     error
}

func (h *Host) readRecords(g *group, view *replica.View, pending []kv.PendingWrite, source storage.Reader, limiter kv.LargeReadLimiter, acceptedIndex uint64, timestampMs int64, payload, buffer []byte) readResult {
	reader := storage.NewShardReader(source, uint64(g.id))
	defer reader.Release()
	reader.Limiter, reader.AcceptedIndex, reader.RequiresHashes, reader.Epoch = limiter, acceptedIndex, view.RequiresHashes, uint32(view.TermEpoch)
	var read readResult
	_ = reader.RunMachine(func() { // reader.Err includes the result.
		if len(pending) == 0 {
			read.result, read.status = g.machine.Read(reader, timestampMs, payload, buffer)
		} else {
			read.result, read.status = g.conflictTester.ReadBefore(pending, reader, timestampMs, payload, buffer)
		}
	})
	read.isAtomic, read.err = reader.OperationCount() <= 1, reader.Err()
	read.firstPrefix, read.lastPrefix = reader.LookedUpPrefixes()
	return read
}

func (h *Host) readSnapshot(g *group, view *replica.View, pending []kv.PendingWrite, limiter kv.LargeReadLimiter, payload, buffer []byte) readResult {
	snapshot := h.config.Engine.NewSnapshot()
	defer snapshot.Close()
	return h.readRecords(g, view, pending, snapshot, limiter, 0, h.env.ComputeShardTimeMs(h.config.Loop.Now(), view.TimestampMs), payload, buffer)
}

// TryRead implements shard.Host.
func (h *Host) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	if g := h.findName(request.Shard); g != nil {
		if result, verdict := (groupReads{h, g}).TryRead(request, request.Limiter, nil, buffer); verdict != readjob.VerdictNoLease {
			return result, verdict.HasResult()
		}
	}
	return h.Caches.TryRead(request, buffer)
}

// StartRead implements shard.Host.
func (h *Host) StartRead(id shard.ID, request *kv.Request, done func(shard.ReadReport)) (isStarted bool) {
	if g := h.findName(request.Shard); g != nil && (id == 0 || id == g.id) {
		holder := shard.HolderFollower
		if g.ReadState().IsLeader() {
			holder = shard.HolderLeader
		}
		isStarted = h.readRunner.StartAsyncRead(groupReads{h, g}, &g.readJobs, holder, request, done)
	}
	return isStarted || id == 0 && h.Caches.StartRead(request, done)
}

func (s groupReads) Admit(keys kv.Keys, ticket *replica.ReadTicket) (replica.View, mono.Time, []kv.PendingWrite, replica.Admission) {
	return s.group.ReadState().Admit(&s.host.env.NodeView, s.host.config.Loop, keys, s.group.conflictTester, ticket)
}

// TryRead reads without a snapshot unless writes to its keys are pending, and checks afterwards that nothing interfered.
func (s groupReads) TryRead(request *kv.Request, limiter kv.LargeReadLimiter, ticket *replica.ReadTicket, buffer []byte) ([]byte, readjob.Verdict) {
	h, g := s.host, s.group
	before, now, pending, admission := s.Admit(request.Keys, ticket)
	if admission != replica.Admitted {
		return buffer, readjob.ClassifyRefusal(admission)
	}
	var records storage.Reader = h.config.Engine
	if len(pending) > 0 {
		snapshot := h.config.Engine.NewSnapshot()
		defer snapshot.Close()
		records = snapshot
	}
	read := h.readRecords(g, &before, pending, records, limiter, 0, h.env.ComputeShardTimeMs(now, before.TimestampMs), request.Payload, buffer)
	after := g.ReadState().View()
	if read.err == nil && len(pending) == 0 && !read.isAtomic && !after.HasSameValues(&before, request.Keys) {
		read = h.readSnapshot(g, &after, nil, limiter, request.Payload, buffer)
		after = g.ReadState().View()
	}
	if read.err != nil || !after.HasSameRecords(&before) {
		// The slow path repeats the read, and reports a storage error.
		return buffer, readjob.VerdictFailed
	}
	verdict := readjob.ClassifyStatus(read.status, request)
	if !verdict.HasResult() {
		return buffer, verdict
	}
	g.recentReads.RecordRead(now, read.firstPrefix, read.lastPrefix)
	return read.result, verdict
}
