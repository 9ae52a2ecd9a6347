package checksum

import (
	"bytes"
	"cmp"
	"time"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

const (
	// maxRangeBytes bounds the live records of one scan, and so the lifetime of its snapshot.
	maxRangeBytes = 8 << 20
	// maxDigestBytes bounds the ranges that a node hashes at once. Each counts as at least minDigestBytes.
	maxDigestBytes, minDigestBytes = 512 << 20, 128 << 10
	// A member has indexTimeout to apply the index of a range, and digestTimeout to answer.
	indexTimeout  = 3 * time.Second
	digestTimeout = 10 * time.Second
)

func (s *Service) serveComparison(message peer.Message, reply func([]byte)) {
	request := &Range{}
	err := request.UnmarshalVT(message.Payload)
	leader, _ := s.config.Host.Inspect(shard.ID(request.ShardId))
	if err != nil || !leader.IsLeader {
		reply(nil)
		return
	}
	s.collectDigests(leader, request, func(comparison *Comparison) { reply(peer.Marshal(comparison)) })
}

// collectDigests compares a range at the leader's last index. No member has applied more when the request arrives, unless
// it is reordered with the leader's later appends.
func (s *Service) collectDigests(leader shard.Inspection, request *Range, done func(*Comparison)) {
	request.Index = leader.LastIndex
	id, members := shard.ID(request.ShardId), leader.Config.Members
	comparison, pendingCount := &Comparison{Index: request.Index, Digests: make([]*Digest, len(members))}, len(members)
	comparison.KeptReplica, comparison.QuarantineVersion = leader.Config.GetSettings().GetKeptReplica(), leader.Config.GetSettings().GetQuarantineVersion()
	comparison.HasUncomparedFormerVoter, comparison.ConflictingArchive = leader.Config.HasUncomparedFormerVoter(), leader.Config.GetSettings().GetConflictingArchive()
	for position, member := range members {
		addDigest := func(encoded []byte) {
			digest := &Digest{}
			digest.IsValid = digest.UnmarshalVT(encoded) == nil && digest.IsValid
			digest.NodeId, digest.ReplicaId, digest.IsVoter = member.NodeId, member.ReplicaId, member.IsVoter()
			digest.IsQuarantined = leader.Config.IsQuarantined(member.ReplicaId)
			comparison.Digests[position] = digest
			if pendingCount--; pendingCount == 0 {
				done(comparison)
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

func (s *Service) serveDigest(message peer.Message, reply func([]byte)) {
	if request := (&Range{}); request.UnmarshalVT(message.Payload) == nil {
		s.computeDigest(request, reply)
	}
}

func (r *Range) findLimitBytes() uint64 { return cmp.Or(r.LimitBytes, maxRangeBytes) }

func (s *Service) estimateRangeBytes(request *Range) uint64 {
	status, _ := s.config.Host.Status(shard.ID(request.ShardId))
	return max(min(status.UserBytes, request.findLimitBytes()), minDigestBytes)
}

// computeDigest calls done once, with an encoded Digest.
func (s *Service) computeDigest(request *Range, done func([]byte)) {
	rangeBytes := s.estimateRangeBytes(request)
	if s.digestBytes+rangeBytes > maxDigestBytes {
		done(nil)
		return
	}
	s.digestBytes += rangeBytes
	digest := &Digest{}
	finish := func() {
		s.digestBytes -= rangeBytes
		done(peer.Marshal(digest))
	}
	var timer eventloop.Timer
	cancel := s.config.Host.CallAtIndex(shard.ID(request.ShardId), request.Index, func() {
		timer.Stop()
		digest.IsUnverified = s.config.Copier.IsUnverified(shard.ID(request.ShardId))
		snapshot := s.config.Engine.NewSnapshot()
		s.config.Loop.Submit(eventloop.QueueScan, func() error {
			defer snapshot.Close()
			return digest.hashRange(snapshot, request)
		}, finish)
	})
	timer = s.config.Loop.NewTimer(func() {
		cancel()
		finish()
	})
	timer.Reset(indexTimeout)
}

// hashRange fills d, unless the records in snapshot are not exactly those at the index of the range.
func (d *Digest) hashRange(snapshot storage.Reader, request *Range) error {
	state, err := staging.LoadExactState(snapshot, shard.ID(request.ShardId))
	if err != nil || state == nil || state.Index != request.Index {
		return err
	}
	hash := xxhash.New()
	var encoded []byte
	d.NextKey = request.EndKey
	err = storage.ScanRecords(snapshot, request.ShardId, request.StartKey, func(key []byte, record storage.Record) bool {
		switch {
		case len(request.EndKey) > 0 && bytes.Compare(key, request.EndKey) >= 0:
			return false
		case record.IsTombstone:
			return true
		case d.SizeBytes >= request.findLimitBytes():
			d.NextKey = bytes.Clone(key)
			return false
		}
		encoded = shard.AppendRecord(encoded[:0], key, record.Value)
		_, _ = hash.Write(encoded) // A hash never fails.
		d.SizeBytes += uint64(len(key) + len(record.Value))
		d.IndexSum += record.Index
		return true
	})
	d.IsValid, d.Checksum, d.UserBytes = true, hash.Sum64(), state.UserBytes
	return err
}
