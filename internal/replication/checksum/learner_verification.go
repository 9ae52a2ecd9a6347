package checksum

import (
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

// The comparison before a promotion also verifies the learner. Its own comparison would come seconds or minutes later, and
// never beside a quarantine. A second swap in that interval would find too few verified voters.

// maxMarkAttemptCount bounds the calls of MarkVerified for one comparison, which are permitInterval apart.
const maxMarkAttemptCount = 240

// isVerifiedByMajority reports whether the member replicaID equals a majority of verified, unquarantined voters. One such
// voter suffices if all others are equal too or quarantined, because a repair would then verify them from that one.
func (c *Comparison) isVerifiedByMajority(replicaID uint64) bool {
	own := c.findDigest(replicaID)
	if own == nil || !own.HasRecordSum || !c.isServing(own) {
		return false
	}
	confirms := func(digest *Digest) bool { return c.isConfirmedBy(own, digest) }
	mayDisagree := func(member *shard.Member) bool {
		digest := c.findDigest(member.ReplicaId)
		return member.IsVoter() && !c.Config.IsQuarantined(member.ReplicaId) && (digest == nil || digest.differsFrom(own))
	}
	return c.hasMajority(confirms) ||
		slices.ContainsFunc(c.Digests, confirms) && !slices.ContainsFunc(c.Config.Members, mayDisagree) && !c.Config.HasUncomparedFormerVoter()
}

func (c *Comparison) isConfirmedBy(own, other *Digest) bool {
	return c.isVoter(other) && other.isVerified() && c.isServing(other) && other.equals(own)
}

// isVerificationDisputed reports whether only a minority verifies the member replicaID, and another voter has made other
// writes. A repair would trust that minority only after a scan has found it intact.
func (c *Comparison) isVerificationDisputed(replicaID uint64) bool {
	own := c.findDigest(replicaID)
	return c.isVerifiedByMajority(replicaID) && !c.hasMajority(func(digest *Digest) bool { return c.isConfirmedBy(own, digest) }) &&
		slices.ContainsFunc(c.Digests, func(digest *Digest) bool { return c.isVoter(digest) && digest.RecordSum != own.RecordSum })
}

// sendLearnerVerification sends comparison to the learner replicaID, ahead of the entries that promote it. If the message
// is lost, verifyCopiedReplica verifies that replica later.
func (s *Service) sendLearnerVerification(comparison *Comparison, replicaID uint64) {
	if comparison.isVerifiedByMajority(replicaID) && comparison.findDigest(replicaID).IsUnverified {
		s.config.Network.Send(comparison.Config.FindReplica(replicaID).Node(), peer.ClassReplication, kindLearnerVerification, peer.Marshal(comparison))
	}
}

func (s *Service) receiveLearnerVerification(message peer.Message) {
	comparison := decodeComparison(message.Payload)
	if replicaID := comparison.Config.FindNode(s.config.Topology.Self().ID).GetReplicaId(); comparison.isVerifiedByMajority(replicaID) {
		s.markVerified(comparison.Config.ShardID(), replicaID, comparison.Index, 1)
	}
}

// markVerified repeats MarkVerified, which has no effect during a transfer, while the local replica of id is replicaID.
func (s *Service) markVerified(id shard.ID, replicaID, index uint64, attempt int) {
	if status, _ := s.config.Host.Status(id); status.Config.FindNode(s.config.Topology.Self().ID).GetReplicaId() != replicaID {
		return
	}
	if s.config.Copier.MarkVerified(id, index); s.config.Copier.IsUnverified(id) && attempt < maxMarkAttemptCount {
		s.runAfter(permitInterval, func() { s.markVerified(id, replicaID, index, attempt+1) })
	}
}
