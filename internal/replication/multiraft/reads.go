package multiraft

import (
	"sunkv/internal/kv"
	"sunkv/internal/replication/readjob"
	"sunkv/internal/replication/replica"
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

// TryRead implements shard.Host. Unless writes to its keys are pending, it reads without a snapshot, and checks
// afterwards that nothing interfered.
func (h *Host) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	g := h.findName(request.Shard)
	if g == nil {
		return h.Caches.TryRead(request, buffer)
	}
	before, now, pending, ok := g.ReadState().Admit(h.config.Loop, request.Keys, g.conflictTester)
	if !ok {
		return h.Caches.TryRead(request, buffer)
	}
	var records storage.Reader = h.config.Engine
	if len(pending) > 0 {
		snapshot := h.config.Engine.NewSnapshot()
		defer snapshot.Close()
		records = snapshot
	}
	read := h.readRecords(g, &before, pending, records, request.Limiter, 0, h.env.ComputeShardTimeMs(now, before.TimestampMs), request.Payload, buffer)
	after := g.ReadState().View()
	if read.err == nil && len(pending) == 0 && !read.isAtomic && !after.HasSameValues(&before, request.Keys) {
		read = h.readSnapshot(g, &after, nil, request.Limiter, request.Payload, buffer)
		after = g.ReadState().View()
	}
	if read.err != nil || !readjob.IsFinal(read.status, request) || !after.HasSameRecords(&before) {
		// The slow path repeats the read, and reports a storage error.
		return buffer, false
	}
	g.recentReads.RecordRead(now, read.firstPrefix, read.lastPrefix)
	return read.result, true
}
