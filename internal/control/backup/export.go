package backup

import (
	"cmp"
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

const (
	// exportTimeout ends an export without pulls, whose snapshot keeps deleted data on disk.
	exportTimeout  = 2 * time.Minute
	maxExportCount = 256
)

const damageMessage = "its records are damaged: they do not match their sum"

// exportReader is the recordstream.Reader of one state of a shard.
type exportReader struct {
	service *Service
	request ExportRequest
	// wasDamaged reports that the source was known to be damaged before the export.
	wasDamaged bool
	source     sourceReader
	// header and counter are nil once the first chunk has the header.
	header  *backupfile.Header
	counter *sizeCounter
}

func (s *Service) openExportReader(_ topology.Node, request []byte) recordstream.Reader {
	r := &exportReader{service: s}
	if r.request.UnmarshalVT(request) != nil {
		return nil
	}
	r.source = sourceReader{id: shard.ID(r.request.ShardId), archiveID: r.request.ArchiveId, versions: s.config.Versions}
	r.wasDamaged = r.source.archiveID == 0 && s.config.Staging.IsDamaged(r.source.id)
	return r
}

// ReadChunk implements recordstream.Reader.
func (r *exportReader) ReadChunk(options recordstream.ReadOptions) (_ recordstream.ReadResult, err error) {
	if r.wasDamaged && !r.request.AllowsDamage {
		return encodeFailure(damageMessage), nil
	}
	if r.source.snapshot == nil {
		if err = r.openSource(); r.header == nil {
			return encodeFailure(cmp.Or(r.source.refusal, fmt.Sprintf("it holds no complete state of the shard from index %d on", r.request.MinIndex))), err
		}
	}
	// One scan per chunk keeps each pull within its timeout, whatever the size of the shard.
	if r.counter.isCounting() {
		if err = r.counter.scan(); err != nil || r.counter.isCounting() {
			return recordstream.ReadResult{Chunk: peer.Marshal(&Chunk{IsCounting: true})}, err
		}
	}
	chunk := &Chunk{Header: r.header}
	r.header, r.counter = nil, nil
	records := bufferpool.Take(options.TargetBytes + recordstream.MinChunkTargetBytes) // The last record ends beyond TargetBytes.
	defer bufferpool.Release(records)
	err = r.source.scanRecords(func(key []byte, record storage.Record) bool {
		if !record.IsTombstone {
			records = shard.AppendRecord(records, key, record.Value)
		}
		return len(records) < options.TargetBytes
	})
	if r.source.isDamaged() && !r.request.AllowsDamage {
		return encodeFailure(damageMessage), err
	}
	chunk.Records = s2.Encode(bufferpool.Take(s2.MaxEncodedLen(len(records))), records)
	defer bufferpool.Release(chunk.Records)
	return recordstream.ReadResult{Chunk: peer.AppendMarshal(bufferpool.Take(chunk.SizeVT()), chunk), IsLast: r.source.hasReadAll}, err
}

func encodeFailure(message string) recordstream.ReadResult {
	return recordstream.ReadResult{Chunk: peer.Marshal(&Chunk{Error: message}), IsLast: true}
}

// FinishRead implements recordstream.Reader.
func (r *exportReader) FinishRead(*recordstream.ReadResult) {
	if r.source.isDamaged() {
		r.service.markDamaged(&r.source)
	}
}

// Close implements recordstream.Reader.
func (r *exportReader) Close() {
	r.service.config.Loop.Submit(eventloop.QueueScan, func() error { r.source.close(); return nil }, nil)
}

// openSource sets header if the source can be exported.
func (r *exportReader) openSource() error {
	config := r.service.config
	err := r.source.open(config.Engine, config.Machine, r.request.IsSalvage)
	if state := r.source.state; state != nil && state.Index >= r.request.MinIndex {
		if r.header = r.service.createHeader(&r.source); r.request.AllowsCounting {
			r.counter = r.source.newSizeCounter(r.header)
		}
	}
	return err
}

// createHeader describes the state of source. It is safe for concurrent use.
func (s *Service) createHeader(source *sourceReader) *backupfile.Header {
	state := source.state
	return &backupfile.Header{
		Name: state.Config.GetName(), SizeBytes: state.UserBytes, AllowedRegions: state.Config.GetSettings().GetAllowedRegions(),
		HomeRegion: s.config.FindHomeRegion(state.Config), Version: max(state.Version, uint32(source.versions.Current())),
		Origin:      &shard.Origin{ShardId: uint64(source.id), Index: state.TxnIndex(), Term: state.Term, TimestampMs: state.TimestampMs},
		SourceNames: state.Config.GetSettings().GetSourceNames(),
	}
}
