package backup

import (
	"bytes"
	fmt "fmt"
	"time"

	"github.com/klauspost/compress/s2"

	backupfile "sunkv/internal/control/backupfile"
	"sunkv/internal/control/catalog"
	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

const (
	// exportTimeout ends an export without pulls, whose snapshot keeps deleted data on disk.
	exportTimeout  = 2 * time.Minute
	maxExportCount = 256
	// maxScanCount bounds the records and tombstones that one chunk visits, and maxScanBytes their values.
	maxScanCount = 64 << 10
	maxScanBytes = 4 << 20
)

// export serves one state of a shard to another node, a chunk at a time.
type export struct {
	id    uint64
	timer eventloop.Timer
	// reader belongs to the worker while queued is not empty.
	reader *exportReader
	queued []queuedPull
}

type queuedPull struct {
	pull  *Pull
	reply func([]byte)
}

func (s *Service) servePull(message peer.Message, reply func([]byte)) {
	pull := &Pull{}
	if pull.UnmarshalVT(message.Payload) != nil {
		return
	}
	e := s.exports[pull.ExportId]
	if e == nil && pull.ShardId != 0 && len(s.exports) < maxExportCount {
		e = &export{id: pull.ExportId, reader: &exportReader{engine: s.config.Engine, machine: s.config.Machine, findHomeRegion: s.config.FindHomeRegion, id: shard.ID(pull.ShardId)}}
		e.reader.archiveID, e.reader.needsChecksums = pull.ArchiveId, pull.NeedsChecksums
		e.timer, s.exports[e.id] = s.config.Loop.NewTimer(func() { s.queuePull(e, &Pull{}, func([]byte) {}) }), e
	}
	if e == nil {
		reply(peer.Marshal(&Chunk{Error: "it has restarted, has timed the export out, or serves too many exports"}))
	} else if len(e.queued) <= 2*maxWindowCount {
		s.queuePull(e, pull, reply)
	}
}

func (s *Service) queuePull(e *export, pull *Pull, reply func([]byte)) {
	if e.timer.Reset(exportTimeout); pull.TargetBytes == 0 {
		e.timer.Stop()
		delete(s.exports, e.id)
	}
	if e.queued = append(e.queued, queuedPull{pull: pull, reply: reply}); len(e.queued) == 1 {
		s.runFirstPull(e)
	}
}

func (s *Service) runFirstPull(e *export) {
	first := e.queued[0]
	var encoded []byte
	s.config.Loop.Submit(eventloop.QueueScan, func() error {
		chunk, err := e.reader.readChunk(first.pull)
		encoded = peer.Marshal(chunk)
		return err
	}, func() {
		first.reply(encoded)
		if e.queued = e.queued[1:]; len(e.queued) > 0 {
			s.runFirstPull(e)
		}
	})
}

// exportReader reads the chunks of an export, on a worker.
type exportReader struct {
	engine         storage.Engine
	machine        kv.StateMachine
	findHomeRegion func(*shard.Config) string
	id             shard.ID
	archiveID      uint64
	needsChecksums bool

	snapshot storage.Snapshot
	// header is nil unless snapshot can be exported.
	header           *backupfile.Header
	tombstoneHorizon uint64
	// replayed, if set, holds the effects of the log on top of snapshot.
	replayed *storage.Overlay

	nextKey []byte
	// nextOffset bytes of the encoded record of nextKey were sent. unsent, if not empty, holds the others.
	nextOffset uint32
	unsent     []byte
	hasReadAll bool
}

// readChunk returns only storage failures as an error, and any other in the Chunk.
func (r *exportReader) readChunk(pull *Pull) (*Chunk, error) {
	if pull.TargetBytes == 0 {
		r.close()
		return &Chunk{}, nil
	}
	if r.snapshot == nil {
		if err := r.open(pull); err != nil {
			return &Chunk{}, err
		}
	}
	if r.header == nil {
		return &Chunk{Error: fmt.Sprintf("it holds no complete state of the shard from index %d on", pull.MinIndex)}, nil
	}
	if pull.HashedRange != nil {
		return r.hashRange(pull.HashedRange)
	}
	if pull.SeekKey != nil {
		r.nextKey, r.nextOffset, r.unsent, r.hasReadAll = pull.SeekKey, pull.SeekOffset, nil, false
	}
	if r.hasReadAll {
		return &Chunk{}, nil
	}
	chunk, err := r.scanChunk(int(min(pull.TargetBytes, maxChunkBytes)))
	if pull.ShardId != 0 {
		chunk.Header, chunk.TombstoneHorizon = r.header, r.tombstoneHorizon
	}
	return chunk, err
}

func (r *exportReader) loadState() (*shard.State, error) {
	if r.archiveID != 0 {
		return staging.LoadArchiveState(r.snapshot, r.id, r.archiveID)
	}
	return staging.LoadExactState(r.snapshot, r.id)
}

func (r *exportReader) scanRecords(visit storage.RecordVisitor) error {
	var reader storage.Reader = r.snapshot
	if r.replayed != nil {
		reader = r.replayed
	}
	switch {
	case r.archiveID != 0:
		return staging.ScanArchive(r.snapshot, r.id, r.archiveID, r.nextKey, visit)
	case r.needsChecksums:
		return storage.NewChangeScanner(reader, uint64(r.id)).Scan(r.nextKey, visit)
	}
	return storage.ScanRecords(reader, uint64(r.id), r.nextKey, visit)
}

func (r *exportReader) open(pull *Pull) error {
	r.snapshot = r.engine.NewSnapshot()
	state, err := r.loadState()
	if state == nil || state.Index < pull.MinIndex {
		return err
	}
	if r.tombstoneHorizon, err = staging.LoadTombstoneHorizon(r.snapshot, state); err != nil {
		return err
	}
	if pull.IsSalvage && len(state.Config.Members) > 0 {
		if topology.IsSystemShard(string(state.Config.Name)) {
			r.machine = &catalog.Machine{}
		}
		baseIndex := state.Index
		r.replayed = storage.NewOverlay(r.snapshot)
		if state, err = replica.ReplayLog(r.engine, state, r.replayed, r.machine); err != nil {
			// The snapshot does not cover the log, which a replica that has advanced may have truncated.
			if current, loadErr := shard.LoadState(r.engine, r.id); current.GetIndex() != baseIndex {
				return loadErr
			}
			return err
		}
	}
	if state.Config.Phase() == shard.Phase_PHASE_SERVING {
		r.header = &backupfile.Header{
			Name: state.Config.GetName(), SizeBytes: state.UserBytes, AllowedRegions: state.Config.GetSettings().GetAllowedRegions(),
			HomeRegion: r.findHomeRegion(state.Config),
			Origin:     &shard.Origin{ShardId: uint64(r.id), Index: state.TxnIndex(), Term: state.Term, TimestampMs: state.TimestampMs},
		}
		if r.needsChecksums {
			r.header.Origin.Index = state.Index
		}
	}
	return nil
}

// scanChunk returns at most twice targetBytes, because the receiver has reserved the link for no more.
func (r *exportReader) scanChunk(targetBytes int) (chunk *Chunk, err error) {
	chunk = &Chunk{StartKey: r.nextKey, StartOffset: r.nextOffset}
	var records []byte
	if len(r.unsent) > targetBytes {
		records, r.unsent = r.unsent[:targetBytes], r.unsent[targetBytes:]
		chunk.NextKey, chunk.NextOffset = r.nextKey, r.nextOffset+uint32(targetBytes)
	} else {
		records, r.unsent, err = r.collectRecords(chunk, targetBytes)
	}
	chunk.Records, r.nextKey, r.nextOffset, r.hasReadAll = s2.Encode(nil, records), chunk.NextKey, chunk.NextOffset, len(chunk.NextKey) == 0
	return chunk, err
}

// collectRecords reads from the start of chunk, and sets its end. A chunk that starts within a record has no other one.
func (r *exportReader) collectRecords(chunk *Chunk, targetBytes int) (records, unsent []byte, err error) {
	scanCount, scannedBytes := 0, 0
	var digest []byte
	err = r.scanRecords(func(key []byte, record storage.Record) bool {
		if scanCount++; len(records) >= targetBytes || scanCount > maxScanCount || scannedBytes >= maxScanBytes || chunk.StartOffset > 0 && scanCount > 1 {
			chunk.NextKey = bytes.Clone(key)
			return false
		}
		if record.IsTombstone && !r.needsChecksums {
			return true
		}
		if scannedBytes += len(record.Value); r.needsChecksums {
			digest = record.ComputeDigest().Append(digest[:0])
			record.Value = digest
		}
		start := len(records)
		records = shard.AppendRecord(records, key, record.Value)
		if records = records[min(int(chunk.StartOffset), len(records)):]; len(records) > 2*targetBytes {
			chunk.NextKey, chunk.NextOffset = bytes.Clone(key), chunk.StartOffset+uint32(targetBytes-start)
			records, unsent = records[:targetBytes], records[targetBytes:]
		}
		return unsent == nil
	})
	return records, unsent, err
}

func (r *exportReader) close() {
	if r.snapshot != nil {
		r.snapshot.Close()
	}
}
