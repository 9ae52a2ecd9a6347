package multiraft

import (
	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/storage"
)

// readResult is the outcome of one call of a state machine's Read.
type readResult struct {
	result []byte
	status kv.ReadStatus
	// isAtomic reports that the read made a single storage call, which is consistent by itself.
	isAtomic bool
	err      error
}

func (h *Host) readRecords(g *group, source storage.Reader, timestampMs int64, payload, buffer []byte) readResult {
	reader := storage.NewShardReader(source, uint64(g.id))
	defer reader.Release()
	result, status := g.machine.Read(reader, timestampMs, payload, buffer)
	return readResult{result: result, status: status, isAtomic: reader.OperationCount() <= 1, err: reader.Err()}
}

func (h *Host) readSnapshot(g *group, timestampMs int64, payload, buffer []byte) readResult {
	snapshot := h.config.Engine.NewSnapshot()
	defer snapshot.Close()
	return h.readRecords(g, snapshot, h.computeTimestamp(h.config.Loop.Now(), timestampMs), payload, buffer)
}

// computeTimestamp returns the later of the cluster time at now and a shard's last timestamp.
func (h *Host) computeTimestamp(now mono.Time, lastTimestampMs int64) int64 {
	return max(h.config.Liveness.ClusterTimeMs(now), lastTimestampMs)
}

// TryRead implements shard.Host. It reads without a snapshot, and checks afterwards that nothing interfered.
func (h *Host) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	g := h.findName(request.Shard)
	if g == nil {
		return buffer, false
	}
	before, now, ok := g.ReadState().Admit(h.config.Loop, request.Keys)
	if !ok {
		return buffer, false
	}
	source := newMeteredReader(h.config.Engine, &h.largeReadCount)
	defer source.release()
	read := h.readRecords(g, source, h.computeTimestamp(now, before.TimestampMs), request.Payload, buffer)
	after := g.ReadState().View()
	if read.err == nil && !read.isAtomic && !after.HasSameValues(&before, request.Keys) {
		read = h.readSnapshot(g, after.TimestampMs, request.Payload, buffer)
		after = g.ReadState().View()
	}
	isFinal := read.status == kv.ReadDone || read.status == kv.ReadEmpty && request.BlockFor == 0
	if read.err != nil || !isFinal || !after.HasSameRecords(&before) {
		// The slow path repeats the read, and reports a storage error.
		return buffer, false
	}
	return read.result, true
}
