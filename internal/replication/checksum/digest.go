package checksum

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
)

const (
	// maxScanCount bounds the scans that a node runs or keeps for checks.
	maxScanCount = 256
	// A member has indexTimeout to apply the index of a request, and digestTimeout to answer.
	indexTimeout  = 3 * time.Second
	digestTimeout = 10 * time.Second
	// A scan and its result are dropped scanTimeout after the last poll.
	scanTimeout = 30 * time.Second
)

// memberScan is a scan of a local replica that a check polls.
type memberScan struct {
	index  uint64
	digest *Digest
	timer  eventloop.Timer
}

func (s *Service) serveComparison(message peer.Message, reply func([]byte)) {
	request := &DigestRequest{}
	err := request.UnmarshalVT(message.Payload)
	leader, _ := s.config.Host.Inspect(shard.ID(request.ShardId))
	if err != nil || !leader.IsLeader {
		reply(nil)
		return
	}
	s.collectDigests(leader, request, func(comparison *Comparison) { reply(peer.Marshal(comparison)) })
}

// collectDigests compares the members at the leader's last index. No member has applied more when the request arrives,
// unless it is reordered with the leader's later appends.
func (s *Service) collectDigests(leader shard.Inspection, request *DigestRequest, done func(*Comparison)) {
	request.Index = leader.LastIndex
	id, members := shard.ID(request.ShardId), leader.Config.Members
	digests, pendingCount := make([]*Digest, len(members)), len(members)
	for index, member := range members {
		addDigest := func(encoded []byte) {
			digests[index] = decodeDigest(encoded, member.ReplicaId)
			if pendingCount--; pendingCount == 0 {
				done(&Comparison{Index: request.Index, Config: leader.Config, Digests: slices.DeleteFunc(digests, func(digest *Digest) bool { return digest == nil })})
			}
		}
		switch {
		case member.Node() == s.config.Topology.Self().ID:
			s.computeDigest(request, addDigest)
		case s.config.Host.Progress(id, member.Node()).IsCaughtUp:
			s.digest.Call(member.Node(), peer.ClassReplication, peer.Marshal(request), digestTimeout, func(encoded []byte, _ error) { addDigest(encoded) })
		default:
			addDigest(nil)
		}
	}
}

// decodeDigest returns nil unless encoded is a Digest of replicaID.
func decodeDigest(encoded []byte, replicaID uint64) *Digest {
	if digest := (&Digest{}); digest.UnmarshalVT(encoded) == nil && digest.ReplicaId == replicaID {
		return digest
	}
	return nil
}

// decodeComparison returns an empty Comparison if encoded is none.
func decodeComparison(encoded []byte) *Comparison {
	if comparison := (&Comparison{}); comparison.UnmarshalVT(encoded) == nil && comparison.Config != nil {
		return comparison
	}
	return &Comparison{}
}

func (s *Service) serveDigest(message peer.Message, reply func([]byte)) {
	if request := (&DigestRequest{}); request.UnmarshalVT(message.Payload) == nil {
		s.computeDigest(request, reply)
	}
}

// computeDigest calls done once, with an encoded Digest or with nothing.
func (s *Service) computeDigest(request *DigestRequest, done func([]byte)) {
	id := shard.ID(request.ShardId)
	if s.awaitedShards[id] || request.BytesPerSecond > 0 && len(s.scans) >= maxScanCount {
		done(nil)
		return
	}
	s.awaitedShards[id] = true
	var timer eventloop.Timer
	cancel := s.config.Host.CallAtIndex(id, request.Index, func() {
		timer.Stop()
		delete(s.awaitedShards, id)
		s.startScan(request, done)
	})
	timer = s.config.Loop.NewTimer(func() {
		cancel()
		delete(s.awaitedShards, id)
		done(nil)
	})
	timer.Reset(indexTimeout)
}

// startScan calls done after the first step, which completes a small shard. servePoll has the later ones.
func (s *Service) startScan(request *DigestRequest, done func([]byte)) {
	id, current := shard.ID(request.ShardId), &memberScan{index: request.Index}
	isUnverified := s.config.Copier.IsUnverified(id)
	s.config.Copier.StartScan(id, request.BytesPerSecond, func(scan staging.Scan) bool {
		state, isFirstStep := scan.State, current.digest == nil
		if state.GetIndex() != request.Index || state == nil {
			done(nil)
			return false
		}
		settings := state.Config.Settings
		current.digest = &Digest{
			ReplicaId: state.Config.FindNode(s.config.Topology.Self().ID).GetReplicaId(), IsUnverified: isUnverified,
			RecordSum: state.RecordSum, HasRecordSum: state.HasRecordSum, UserBytes: state.UserBytes,
			SumEpoch: settings.GetSumEpoch(), AwaitsSumBase: settings.AwaitsSumBase(),
			ScannedSum: scan.Sum, ScannedBytes: scan.SizeBytes, IsComplete: scan.IsComplete, HasDamagedRecord: scan.HasDamagedRecord,
		}
		if isFirstStep {
			if request.BytesPerSecond > 0 && !scan.IsComplete && !current.digest.needsSumEpoch() {
				s.keepScan(request.ScanId, current)
			}
			done(peer.Marshal(current.digest))
		}
		return s.scans[request.ScanId] == current
	})
}

// keepScan replaces the scan of an earlier attempt of the same check. The first step of such a scan can also end last.
func (s *Service) keepScan(scanID uint64, scan *memberScan) {
	if kept := s.scans[scanID]; kept != nil && kept.index > scan.index {
		return
	}
	s.scans[scanID], scan.timer = scan, s.config.Loop.NewTimer(func() {
		if s.scans[scanID] == scan {
			delete(s.scans, scanID)
		}
	})
	scan.timer.Reset(scanTimeout)
}

// servePoll replies with the Digest of a scan so far.
func (s *Service) servePoll(message peer.Message, reply func([]byte)) {
	request := &DigestRequest{}
	if request.UnmarshalVT(message.Payload) != nil || s.scans[request.ScanId] == nil {
		reply(nil)
		return
	}
	scan := s.scans[request.ScanId]
	scan.timer.Reset(scanTimeout)
	reply(peer.Marshal(scan.digest))
}
