package checksum

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// All verifications of one leader read at most verificationBytesPerSecond from each member.
	verificationBytesPerSecond = 256 << 20
	// verificationRangeBytes keeps the round trips of a large shard few. A repeated range has only maxRangeBytes.
	verificationRangeBytes = 32 << 20
)

// verification compares a learner with the voters, at the leader. A learner's records are a copy of one member's, so
// without it one damaged replica could become a majority.
type verification struct {
	id              shard.ID
	term, replicaID uint64
	// next is the first range that has not been found equal.
	next *Range
	// firstIndex is that of the first equal range. lacksIndependence reports that in some range, the learner and the
	// voters that answered may have had their records from one source.
	firstIndex        uint64
	lacksIndependence bool
	isComplete        bool
	onComplete        func()
	// uncomparedIDs holds the voters that missed such a range, except for quarantined ones.
	uncomparedIDs []uint64
}

// verifier runs the verifications of a node at a common rate.
type verifier struct {
	service *Service
	byShard map[shard.ID][]*verification
	// queue holds the verifications whose next range is due. They wait while isPausing.
	queue     []*verification
	isPausing bool
}

// VerifyLearner reports whether the learner on node is known to have the same records as a majority of the voters of id,
// which this node leads. Otherwise it compares them for as long as it takes, and then calls onComplete.
func (s *Service) VerifyLearner(id shard.ID, node topology.NodeID, onComplete func()) bool {
	v := &s.verifier
	status, _ := s.config.Host.Status(id)
	replicaID := status.Config.FindNode(node).GetReplicaId()
	v.dropObsolete(id)
	for _, existing := range v.byShard[id] {
		if existing.replicaID == replicaID {
			return existing.isComplete && s.storeUncomparedVoters(status.Config, existing)
		}
	}
	added := &verification{id: id, term: status.Term, replicaID: replicaID, next: &Range{ShardId: uint64(id), LimitBytes: verificationRangeBytes}, onComplete: onComplete}
	v.byShard[id] = append(v.byShard[id], added)
	v.enqueueAt(len(v.queue), added)
	return false
}

// dropObsolete ends the verifications of id whose leadership or learner is gone.
func (v *verifier) dropObsolete(id shard.ID) {
	if len(v.byShard[id]) == 0 {
		return
	}
	status, _ := v.service.config.Host.Status(id)
	v.byShard[id] = slices.DeleteFunc(v.byShard[id], func(current *verification) bool {
		learner := status.Config.FindReplica(current.replicaID)
		return !status.IsLeader || status.Term != current.term || learner == nil || learner.IsVoter()
	})
	if len(v.byShard[id]) == 0 {
		delete(v.byShard, id)
	}
}

func (v *verifier) isActive(current *verification) bool {
	v.dropObsolete(current.id)
	return slices.Contains(v.byShard[current.id], current)
}

func (v *verifier) enqueueAt(index int, current *verification) {
	v.queue = slices.Insert(v.queue, index, current)
	v.startNextRange()
}

func (v *verifier) repeatRange(current *verification, delay time.Duration) {
	current.next.LimitBytes = 0
	v.service.runAfter(delay, func() { v.enqueueAt(len(v.queue), current) })
}

func (v *verifier) startNextRange() {
	s := v.service
	for !v.isPausing && len(v.queue) > 0 {
		current := v.queue[0]
		if v.queue = v.queue[1:]; !v.isActive(current) {
			continue
		}
		leader, _ := s.config.Host.Inspect(current.id)
		if learner := leader.Config.FindReplica(current.replicaID); leader.Config.IsQuarantined(current.replicaID) || !s.config.Host.Progress(current.id, learner.Node()).IsCaughtUp {
			v.repeatRange(current, retryInterval)
			continue
		}
		v.isPausing = true
		s.runAfter(time.Duration(s.estimateRangeBytes(current.next))*time.Second/verificationBytesPerSecond, func() {
			v.isPausing = false
			v.startNextRange()
		})
		s.collectDigests(leader, current.next, func(comparison *Comparison) { v.finishRange(current, leader.Config, comparison) })
	}
}

func (v *verifier) finishRange(current *verification, config *shard.Config, comparison *Comparison) {
	if !v.isActive(current) {
		return
	}
	s := v.service
	findDigest := func(replicaID uint64) *Digest { return comparison.findDigest(&memberSum{replicaID: replicaID}) }
	learner := findDigest(current.replicaID)
	hasAnswered := func(member *shard.Member) bool {
		return findDigest(member.ReplicaId) != nil && !config.IsQuarantined(member.ReplicaId)
	}
	isDifferent := func(member *shard.Member) bool {
		digest := findDigest(member.ReplicaId)
		return hasAnswered(member) && (digest.Checksum != learner.Checksum || !bytes.Equal(digest.NextKey, learner.NextKey))
	}
	switch {
	case learner == nil || !v.hasEnoughAnswers(config, hasAnswered):
		v.repeatRange(current, retryInterval)
	case slices.ContainsFunc(config.Members, isDifferent):
		// The check quarantines the outvoted members, and rebuilds the learner if it is one of them.
		s.startCheck(adminapi.CheckRequest{Name: string(config.Name)}, requestedBytesPerSecond, func() { v.repeatRange(current, retryInterval) })
	default:
		current.firstIndex = cmp.Or(current.firstIndex, comparison.Index)
		if !comparison.hasIndependentVoters(config, hasAnswered) {
			current.lacksIndependence = true
			current.uncomparedIDs = append(current.uncomparedIDs, slices.DeleteFunc(listMissingVoters(config, hasAnswered), config.IsQuarantined)...)
		}
		v.acceptRange(current, learner)
	}
}

// acceptRange continues or completes a verification after a range without a difference.
func (v *verifier) acceptRange(current *verification, learner *Digest) {
	v.service.stats.CheckedBytes += learner.SizeBytes
	if len(learner.NextKey) > 0 {
		current.next = &Range{ShardId: uint64(current.id), StartKey: learner.NextKey, LimitBytes: verificationRangeBytes}
		v.enqueueAt(0, current)
		return
	}
	if learner.IsUnverified && !current.lacksIndependence {
		v.service.sendVerified(topology.NodeID(learner.NodeId), current.id, current.firstIndex)
	}
	current.isComplete = true
	current.onComplete()
}

// hasEnoughAnswers requires a majority of the voters. A quarantined voter counts once all others that are up have answered:
// a check has preferred them to it, and the shard could otherwise not be repaired after the loss of one of them.
func (v *verifier) hasEnoughAnswers(config *shard.Config, hasAnswered func(*shard.Member) bool) bool {
	answerCount, isAnswerDue := 0, false
	for _, member := range config.Members {
		switch {
		case !member.IsVoter() || config.IsQuarantined(member.ReplicaId):
		case hasAnswered(member):
			answerCount++
		case !v.service.isNodeDown(member.Node()):
			isAnswerDue = true
		}
	}
	return answerCount > 0 && config.HasQuorum(func(member *shard.Member) bool {
		return hasAnswered(member) || !isAnswerDue && config.IsQuarantined(member.ReplicaId)
	})
}
