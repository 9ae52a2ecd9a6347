package staging

import (
	"errors"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// A request of a comparison is tried comparisonAttemptCount times, for comparisonTimeout each.
const (
	comparisonAttemptCount = 4
	comparisonTimeout      = 10 * time.Second
)

var errNoExactState = errors.New("a node holds no complete state of the shard")

// StateLocation names the replica or the copy of a shard on Node, or its archive with ArchiveID unless that is 0.
type StateLocation struct {
	Node      topology.NodeID
	ArchiveID uint64
}

// Comparison is the progress of comparing two applied states of a shard. They may advance between two ranges.
type Comparison struct {
	ShardID        shard.ID
	Earlier, Later StateLocation
	// DamagedRecord is a record of Earlier that is not compared.
	DamagedRecord DamagedRecord
	// IsComplete is also set for states of different term epochs, whose indexes are unrelated.
	IsComplete, IsDifferent bool
	ScannedBytes            uint64

	// position is the last reply of Earlier, or nil.
	position *ComparisonReply
	nextKey  []byte
}

// Comparer runs comparisons between any two nodes, and serves those of the Comparers with the same message kind.
type Comparer struct {
	service *Service
	method  *peer.Method
}

// NewComparer registers a Comparer with network.
func (s *Service) NewComparer(network peer.Network, kind peer.Kind) *Comparer {
	return &Comparer{service: s, method: peer.NewMethod(s.config.Loop, network, kind, s.serveComparison)}
}

// CompareRange advances comparison by one step, and then calls done. After an error it may be called again.
func (c *Comparer) CompareRange(comparison *Comparison, done func(error)) {
	call := func(location StateLocation, summary *RangeSummary, isComplete bool, onReply func(*ComparisonReply)) {
		c.call(location.Node, &ComparisonRequest{ShardId: uint64(comparison.ShardID), ArchiveId: location.ArchiveID, Summary: summary, IsComplete: isComplete}, onReply, done)
	}
	position := comparison.position
	if position == nil {
		call(comparison.Earlier, nil, false, func(earlier *ComparisonReply) {
			comparison.position = earlier
			done(nil)
		})
		return
	}
	summary := &RangeSummary{BaseIndex: position.Index, StartKey: comparison.nextKey, AllowsExtraRecords: position.MayHoldDeletedKeys}
	call(comparison.Later, summary, false, func(later *ComparisonReply) {
		if comparison.IsComplete = later.TermEpoch != position.TermEpoch; comparison.IsComplete || later.Summary == nil {
			comparison.Earlier, comparison.Later, comparison.position = comparison.Later, comparison.Earlier, later
			done(nil)
			return
		}
		finishRange := func(earlier *ComparisonReply) {
			if comparison.position = earlier; earlier.Index == position.Index && earlier.TermEpoch == position.TermEpoch {
				comparison.nextKey, comparison.IsDifferent = later.Summary.NextKey, earlier.IsDifferent
				comparison.IsComplete = earlier.IsDifferent || len(comparison.nextKey) == 0
			}
			comparison.ScannedBytes += later.ScannedBytes
			done(nil)
		}
		damaged := comparison.DamagedRecord
		if damaged == (DamagedRecord{}) {
			call(comparison.Earlier, later.Summary, true, finishRange)
			return
		}
		// The summary lacks the original if Later has overwritten it, or if its key is in another range.
		later.Summary.skipKey([]byte(damaged.key))
		call(comparison.Earlier, later.Summary, true, func(earlier *ComparisonReply) {
			if !earlier.IsDifferent {
				finishRange(earlier)
				return
			}
			later.Summary.removeHash(damaged.originalHash)
			call(comparison.Earlier, later.Summary, true, finishRange)
		})
	})
}

func (c *Comparer) call(node topology.NodeID, request *ComparisonRequest, onReply func(*ComparisonReply), onError func(error)) {
	peer.RetryOnTimeout(c.service.config.Topology, node, comparisonAttemptCount, func(done func([]byte, error)) {
		c.method.Call(node, peer.ClassBulk, peer.Marshal(request), comparisonTimeout, done)
	}, func(encoded []byte, err error) {
		if reply := (&ComparisonReply{}); err != nil {
			onError(err)
		} else if reply.UnmarshalVT(encoded) != nil || reply.Index == 0 {
			onError(errNoExactState)
		} else {
			onReply(reply)
		}
	})
}

func (s *Service) serveComparison(message peer.Message, reply func([]byte)) {
	request := &ComparisonRequest{}
	if request.UnmarshalVT(message.Payload) != nil {
		return
	}
	result := &ComparisonReply{TermEpoch: s.archives[request.ArchiveId].GetTermEpoch()}
	s.config.Loop.Submit(eventloop.QueueScan, func() error {
		snapshot := s.config.Engine.NewSnapshot()
		defer snapshot.Close()
		return result.readRange(snapshot, request)
	}, func() { reply(peer.Marshal(result)) })
}

func (r *ComparisonReply) readRange(snapshot storage.Reader, request *ComparisonRequest) (err error) {
	scanner := storage.NewChangeScanner(snapshot, request.ShardId)
	id, scan, summary := shard.ID(request.ShardId), scanner.Scan, request.Summary
	var state *shard.State
	if request.ArchiveId != 0 {
		state, err = LoadArchiveState(snapshot, id, request.ArchiveId)
		scan = func(startKey []byte, visit storage.RecordVisitor) error {
			return ScanArchive(snapshot, id, request.ArchiveId, startKey, visit)
		}
	} else {
		state, err = LoadExactState(snapshot, id)
		r.TermEpoch, r.MayHoldDeletedKeys = shard.ComputeTermEpoch(state.GetTerm()), state.GetTerm()%(1<<shard.TermEpochShift) == 0
	}
	switch r.Index = state.GetIndex(); {
	case state == nil || summary == nil || r.Index < summary.BaseIndex:
	case request.IsComplete:
		r.IsDifferent, err = summary.contradicts(scan)
	default:
		var horizon uint64
		if horizon, err = LoadTombstoneHorizon(snapshot, state); err == nil {
			r.Summary, summary.AllowsExtraRecords = summary, summary.AllowsExtraRecords || horizon > summary.BaseIndex
			r.ScannedBytes, err = summary.addRecords(scan)
		}
		if err == nil && scanner.HasDamagedTombstone() && !summary.AllowsExtraRecords {
			r.Summary = &RangeSummary{BaseIndex: summary.BaseIndex, StartKey: summary.StartKey, AllowsExtraRecords: true}
			r.ScannedBytes, err = r.Summary.addRecords(scan)
		}
	}
	return err
}
