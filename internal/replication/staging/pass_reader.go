package staging

import (
	"errors"
	"time"

	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

const (
	// snapshotLifetime is how long a stream reads one engine snapshot. A shorter pass yields an exact state, so a pass
	// that may be the final one gets finalSnapshotLifetime, in which it can scan a shard of about 100 GB.
	snapshotLifetime      = 30 * time.Second
	finalSnapshotLifetime = 5 * time.Minute
	// fastLinkRate is the bytes per second from which a link outruns the processors and the disk of one copy. Stripes
	// would only slow it.
	fastLinkRate = 100e6
	// On such a link, a chunk that keeps over maxCompressedShare of its size is followed by uncompressedChunkCount others.
	maxCompressedShare     = 0.85
	uncompressedChunkCount = 15
)

// passReader reads the chunks of one pass, on a worker.
type passReader struct {
	service *Service
	engine  storage.Engine
	self    topology.NodeID
	target  topology.Node
	// pass is advanced by each chunk.
	pass *Pass
	// readBytes counts the records of the chunks so far.
	readBytes uint64
	// uncompressedCount is the number of next chunks that are not compressed.
	uncompressedCount int
	// source, state and horizon describe snapshot.
	source       *recordstream.Source
	snapshot     storage.Snapshot
	snapshotTime mono.Time
	state        *shard.State
	horizon      uint64
	// hasReadDamage reports that a record of snapshot has failed its hash.
	hasReadDamage bool
}

// ReadChunk implements recordstream.Reader.
func (r *passReader) ReadChunk(options recordstream.ReadOptions) (recordstream.ReadResult, error) {
	targetBytes, now := options.TargetBytes, options.Now
	lifetime := snapshotLifetime
	if r.pass.NeedsState && r.pass.BaseIndex > 0 {
		lifetime = finalSnapshotLifetime
	}
	if r.snapshot == nil || now.Sub(r.snapshotTime) > lifetime {
		r.closeSnapshot()
		r.snapshot, r.snapshotTime = r.engine.NewSnapshot(), now
		if refusal, err := r.checkSnapshot(); err != nil || refusal != recordstream.Refusal_REFUSAL_NONE {
			r.closeSnapshot()
			return recordstream.ReadResult{Refusal: refusal, AppliedIndex: r.state.GetIndex()}, err
		}
		r.source = recordstream.NewReplicaSource(r.snapshot, r.state, r.horizon, options.MaxMemoryBytes)
	}
	chunk := &Chunk{
		ShardId: r.pass.ShardId, BaseIndex: r.pass.BaseIndex, StartKey: r.pass.StartKey,
		Index: r.state.Index, Horizon: r.horizon, UserBytes: r.state.UserBytes, ChangeIndexStart: r.state.ChangeIndexStart,
		IsLoading: r.state.Config.Phase() == shard.Phase_PHASE_LOADING, IndexOffset: r.state.TxnIndex() - r.state.Index,
		Term: r.state.Term, Incarnation: r.state.Config.Incarnation, TimestampMs: r.state.TimestampMs,
	}
	if isFound, err := r.skipRecords(chunk); err != nil || !isFound {
		return recordstream.ReadResult{Refusal: recordstream.Refusal_REFUSAL_UNAVAILABLE}, r.recordDamage(err)
	}
	if r.pass.LimitBytes > 0 {
		targetBytes = int(min(uint64(targetBytes), r.pass.LimitBytes-r.readBytes))
	}
	chunk.Records = bufferpool.Take(targetBytes + recordstream.MinChunkTargetBytes) // The last record ends beyond targetBytes.
	defer bufferpool.Release(chunk.Records)
	if err := chunk.fillRecords(r.source, targetBytes, r.state); err != nil {
		return recordstream.ReadResult{Refusal: recordstream.Refusal_REFUSAL_UNAVAILABLE}, r.recordDamage(err)
	}
	if r.source.HasDamagedTombstone() {
		if chunk.Horizon = chunk.Index; chunk.BaseIndex > 0 {
			return recordstream.ReadResult{Refusal: recordstream.Refusal_REFUSAL_HORIZON, AppliedIndex: chunk.Index}, nil
		}
	}
	r.readBytes += uint64(len(chunk.Records))
	r.pass.StartKey, r.pass.MinIndex = chunk.NextKey, chunk.Index
	isLast := len(chunk.NextKey) == 0 || r.pass.LimitBytes > 0 && r.readBytes >= r.pass.LimitBytes
	if isLast {
		r.closeSnapshot()
		chunk.RecordSum, chunk.Residency = r.state.FindRecordSum(), describeResidency(r.state)
		if r.pass.NeedsState {
			chunk.State = peer.Marshal(r.state)
		}
	}
	return recordstream.ReadResult{Chunk: r.encode(chunk, options.Rate), IsLast: isLast, MemoryBytes: r.source.MemoryBytes()}, nil
}

// recordDamage returns err, unless that is storage.ErrDamagedRecord, which stops only the replica.
func (r *passReader) recordDamage(err error) error {
	if r.hasReadDamage = errors.Is(err, storage.ErrDamagedRecord); r.hasReadDamage {
		return nil
	}
	return err
}

func (r *passReader) encode(chunk *Chunk, rate float64) []byte {
	chunk.IsUncompressed = r.uncompressedCount > 0 && rate >= fastLinkRate
	encoded := encodeChunk(chunk)
	if r.uncompressedCount--; !chunk.IsUncompressed && float64(len(encoded)) > maxCompressedShare*float64(len(chunk.Records)) {
		r.uncompressedCount = uncompressedChunkCount
	}
	return encoded
}

// skipRecords moves the start of a stripe's first chunk by Pass.SkipBytes. It returns false if no record is left.
func (r *passReader) skipRecords(chunk *Chunk) (isFound bool, err error) {
	if r.pass.SkipBytes == 0 {
		return true, nil
	}
	skipped := chunk.CloneVT()
	err = skipped.fillRecords(r.source, int(min(r.pass.SkipBytes, maxStripedBytes)), r.state)
	chunk.StartKey, r.pass.SkipBytes = skipped.NextKey, 0
	return len(skipped.NextKey) > 0, err
}

// checkSnapshot decides from the snapshot alone whether it can serve the pass, so that no concurrent installation,
// removal or sweep can invalidate the answer.
func (r *passReader) checkSnapshot() (refusal recordstream.Refusal, err error) {
	id := shard.ID(r.pass.ShardId)
	var spool Cursor
	var tombstones Tombstones
	if r.state, err = shard.LoadState(r.snapshot, id); err != nil {
		return 0, err
	}
	if err := loadMessage(r.snapshot, id, suffixSpool, &spool); err != nil {
		return 0, err
	}
	if err := loadMessage(r.snapshot, id, suffixTombstones, &tombstones); err != nil {
		return 0, err
	}
	r.horizon = tombstones.Horizon
	switch {
	case r.state == nil || spool.IsInstalling || shard.ComputeTermEpoch(r.state.Term) < r.pass.MinTermEpoch:
		return recordstream.Refusal_REFUSAL_UNAVAILABLE, nil
	case !r.state.Config.AllowsRegion(r.target.Region) && r.state.Config.FindNode(r.target.ID) == nil:
		return recordstream.Refusal_REFUSAL_UNAVAILABLE, nil
	case !r.state.Config.IsTrustedSource(r.self, r.target.ID):
		// The target's configuration is as old as its copy.
		return recordstream.Refusal_REFUSAL_UNAVAILABLE, nil
	case r.state.Index < r.pass.MinIndex:
		return recordstream.Refusal_REFUSAL_BEHIND, nil
	case r.pass.BaseIndex > 0 && r.horizon > r.pass.BaseIndex:
		return recordstream.Refusal_REFUSAL_HORIZON, nil
	}
	return recordstream.Refusal_REFUSAL_NONE, nil
}

func (r *passReader) closeSnapshot() {
	if r.snapshot != nil {
		r.snapshot.Close()
		r.snapshot = nil
	}
}
