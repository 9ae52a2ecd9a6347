package staging

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// outgoingTimeout closes a stream without any pull or progress.
	outgoingTimeout  = 10 * time.Second
	maxOutgoingCount = 2048
)

// servePasses makes this node a source of passes over its replicas.
func (s *Service) servePasses() {
	s.sender.Serve(recordstream.Endpoint{
		Channel:    recordstream.Channel{Network: s.config.Network, PullKind: kindPull, FragmentKind: kindFragment},
		OpenReader: s.openPassReader, IdleTimeout: outgoingTimeout, MaxStreamCount: maxOutgoingCount,
	})
}

// Sender returns this node's only sender of record streams.
func (s *Service) Sender() *recordstream.Sender { return s.sender }

func (s *Service) openPassReader(target topology.Node, request []byte) recordstream.Reader {
	pass := &Pass{}
	if pass.UnmarshalVT(request) != nil {
		return nil
	}
	return &passReader{service: s, engine: s.config.Engine, self: s.config.Topology.Self().ID, target: target, pass: pass}
}

// FinishRead implements recordstream.Reader.
func (r *passReader) FinishRead(result *recordstream.ReadResult) {
	if r.hasReadDamage {
		r.service.MarkDamaged(r.state)
	}
	id := shard.ID(r.pass.ShardId)
	if r.source != nil && r.source.HasDamagedTombstone() {
		r.service.sweeper.reportDamage(id)
	}
	if r.service.IsDamaged(id) {
		result.Refusal = recordstream.Refusal_REFUSAL_UNAVAILABLE
	} else if result.Refusal == recordstream.Refusal_REFUSAL_NONE {
		r.service.sweeper.recordPass(id)
	}
}

// Close implements recordstream.Reader.
func (r *passReader) Close() {
	if r.snapshot != nil {
		r.service.config.Loop.Submit(eventloop.QueueScan, func() error { r.closeSnapshot(); return nil }, nil)
	}
}
