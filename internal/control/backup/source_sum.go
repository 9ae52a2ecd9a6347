package backup

import (
	"errors"
	"fmt"
	"time"

	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

const (
	// A source is polled every sumPollInterval, and stops its scan sumTimeout after the last poll.
	sumPollInterval   = 100 * time.Millisecond
	sumTimeout        = 30 * time.Second
	maxSummationCount = 256
)

// summation is a scan of a local source for another node. It sends no record, so a slow link does not delay it.
type summation struct {
	// reader belongs to the worker.
	reader sourceReader
	result *SumReply
	timer  eventloop.Timer
}

func (s *Service) serveSum(message peer.Message, reply func([]byte)) {
	request := &SumRequest{}
	if request.UnmarshalVT(message.Payload) != nil {
		return
	}
	current := s.summations[request.SummationId]
	if current == nil && len(s.summations) < maxSummationCount {
		current = &summation{reader: sourceReader{id: shard.ID(request.ShardId), archiveID: request.ArchiveId, versions: s.config.Versions}, result: &SumReply{}}
		current.timer = s.config.Loop.NewTimer(func() { delete(s.summations, request.SummationId) })
		s.summations[request.SummationId] = current
		s.continueSummation(request.SummationId, current)
	}
	if current == nil {
		reply(nil)
		return
	}
	current.timer.Reset(sumTimeout)
	if current.result.IsComplete {
		// If this reply is lost, the next request starts again.
		current.timer.Stop()
		delete(s.summations, request.SummationId)
	}
	reply(peer.Marshal(current.result))
}

func (s *Service) continueSummation(id uint64, current *summation) {
	reader, isAbandoned := &current.reader, s.summations[id] != current
	var hasMore bool
	s.config.Loop.Submit(eventloop.QueueScan, func() (err error) {
		if reader.snapshot == nil {
			err = reader.open(s.config.Engine, s.config.Machine, true)
		}
		if reader.state != nil && !isAbandoned {
			err = reader.scanRecords(func([]byte, storage.Record) bool { return true })
			hasMore = !reader.hasReadAll
		}
		if !hasMore {
			reader.close()
		}
		return err
	}, func() {
		if hasMore {
			s.continueSummation(id, current)
			return
		}
		current.result = &SumReply{IsComplete: true, HasState: reader.state != nil, Sum: reader.sum, IsDamaged: reader.isDamaged()}
		if reader.isDamaged() {
			s.markDamaged(reader)
		}
	})
}

// SourceSums holds what one operation has found out about its sources, by inventory.Answer.FormatSelectionID.
type SourceSums struct {
	replies     map[string]*SumReply
	comparisons map[[2]string]*staging.Comparison
}

// NewSourceSums returns an empty SourceSums.
func NewSourceSums() SourceSums {
	return SourceSums{replies: map[string]*SumReply{}, comparisons: map[[2]string]*staging.Comparison{}}
}

// ComputeSum makes the node of source scan it, unless sums has the result, and sets source.IsDamaged.
func (o *Operator) ComputeSum(source inventory.Answer, sums SourceSums) (uint64, error) {
	s, key := o.service, source.FormatSelectionID()+inventory.FormatArchiveID(source.ArchiveId)
	if sums.replies[key] == nil {
		result, err := operation.Await(o.caller, func(done func(*SumReply, error)) {
			s.pollSum(source.Node.ID, &SumRequest{SummationId: s.config.Loop.Rand().Uint64(), ShardId: source.ShardId, ArchiveId: source.ArchiveId}, done)
		})
		if err == nil && !result.HasState {
			err = errors.New("it holds no complete state of the shard")
		}
		if err != nil {
			return 0, fmt.Errorf("verify the records on node %s: %w", source.Node.Name, err)
		}
		sums.replies[key] = result
	}
	source.IsDamaged = source.IsDamaged || sums.replies[key].IsDamaged
	return sums.replies[key].Sum, nil
}

func (s *Service) pollSum(node topology.NodeID, request *SumRequest, done func(*SumReply, error)) {
	peer.RetryOnTimeout(s.config.Topology, node, operation.MaxAttemptCount, func(done func(*SumReply, error)) {
		s.sums.Call(node, peer.ClassReplication, peer.Marshal(request), inventory.QueryTimeout, operation.DecodeReply(done))
	}, func(result *SumReply, err error) {
		if err != nil || result.IsComplete {
			done(result, err)
		} else {
			s.config.Loop.NewTimer(func() { s.pollSum(node, request, done) }).Reset(sumPollInterval)
		}
	})
}
