package backup

import (
	"bytes"
	"cmp"
	fmt "fmt"
	"time"

	"github.com/klauspost/compress/s2"

	backupfile "sunkv/internal/control/backupfile"
	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

const (
	// exportTimeout ends an export without pulls, whose snapshot keeps deleted data on disk.
	exportTimeout  = 2 * time.Minute
	maxExportCount = 256
	// maxScanCount bounds the records and tombstones that one chunk visits, and maxScanBytes their values.
	maxScanCount = 64 << 10
	maxScanBytes = 4 << 20
)

const damageMessage = "its records are damaged: they do not match their sum"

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
	if pull.ArchiveId == 0 && !pull.AllowsDamage && s.config.Staging.IsDamaged(shard.ID(pull.ShardId)) {
		reply(peer.Marshal(&Chunk{Error: damageMessage}))
		return
	}
	e := s.exports[pull.ExportId]
	if e == nil && pull.ShardId != 0 && len(s.exports) < maxExportCount {
		e = &export{id: pull.ExportId, reader: &exportReader{engine: s.config.Engine, machine: s.config.Machine, findHomeRegion: s.config.FindHomeRegion}}
		e.reader.source, e.reader.allowsDamage = sourceReader{id: shard.ID(pull.ShardId), archiveID: pull.ArchiveId, versions: s.config.Versions}, pull.AllowsDamage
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
		if first.pull.TargetBytes > 0 && e.reader.source.isDamaged() {
			s.markDamaged(&e.reader.source)
		}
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
	allowsDamage   bool

	source sourceReader
	// header is nil unless source can be exported.
	header *backupfile.Header

	nextKey []byte
	// nextOffset bytes of the encoded record of nextKey were sent. unsent, if not empty, holds the others.
	nextOffset uint32
	unsent     []byte
	hasReadAll bool
}

// readChunk returns only storage failures as an error, and any other in the Chunk.
func (r *exportReader) readChunk(pull *Pull) (*Chunk, error) {
	if pull.TargetBytes == 0 {
		r.source.close()
		return &Chunk{}, nil
	}
	if r.source.snapshot == nil {
		if err := r.open(pull); err != nil {
			return &Chunk{}, err
		}
	}
	if r.header == nil {
		return &Chunk{Error: cmp.Or(r.source.refusal, fmt.Sprintf("it holds no complete state of the shard from index %d on", pull.MinIndex))}, nil
	}
	if pull.SeekKey != nil {
		r.nextKey, r.nextOffset, r.unsent, r.hasReadAll = pull.SeekKey, pull.SeekOffset, nil, false
	}
	if r.hasReadAll {
		return &Chunk{}, nil
	}
	chunk, err := r.scanChunk(int(min(pull.TargetBytes, maxChunkBytes)))
	if r.source.isDamaged() && !r.allowsDamage {
		return &Chunk{Error: damageMessage}, err
	}
	if pull.ShardId != 0 {
		chunk.Header = r.header
	}
	return chunk, err
}

func (r *exportReader) open(pull *Pull) error {
	err := r.source.open(r.engine, r.machine, pull.IsSalvage)
	if state := r.source.state; state != nil && state.Index >= pull.MinIndex {
		r.header = &backupfile.Header{
			Name: state.Config.GetName(), SizeBytes: state.UserBytes, AllowedRegions: state.Config.GetSettings().GetAllowedRegions(),
			HomeRegion: r.findHomeRegion(state.Config), Version: max(state.Version, uint32(r.source.versions.Current())),
			Origin: &shard.Origin{ShardId: uint64(r.source.id), Index: state.TxnIndex(), Term: state.Term, TimestampMs: state.TimestampMs},
		}
	}
	return err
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
	err = r.source.scanRecords(r.nextKey, func(key []byte, record storage.Record) bool {
		if scanCount++; len(records) >= targetBytes || scanCount > maxScanCount || scannedBytes >= maxScanBytes || chunk.StartOffset > 0 && scanCount > 1 {
			chunk.NextKey = bytes.Clone(key)
			return false
		}
		if record.IsTombstone {
			return true
		}
		scannedBytes += len(record.Value)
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
