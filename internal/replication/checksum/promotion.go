package checksum

import (
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxVerifierCheckCount bounds the checks that the verifications of one leader run at once.
const maxVerifierCheckCount = 16

// verification compares a learner with the voters, at the leader. A learner's records are a copy of one member's, so
// without it a wrong apply at that member could gain a majority. It reads no record if independent voters have its record sum.
type verification struct {
	id                      shard.ID
	term, replicaID         uint64
	isComplete, wasRepeated bool
	onComplete              func()
	// uncomparedIDs is the result of Comparison.listUncomparedVoters.
	uncomparedIDs []uint64
}

// verifier runs the verifications of a node.
type verifier struct {
	service    *Service
	byShard    map[shard.ID][]*verification
	checkCount int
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
	added := &verification{id: id, term: status.Term, replicaID: replicaID, onComplete: onComplete}
	v.byShard[id] = append(v.byShard[id], added)
	v.startComparison(added)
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

func (v *verifier) repeatComparison(current *verification) {
	current.wasRepeated = true
	v.service.runAfter(retryInterval, func() { v.startComparison(current) })
}

func (v *verifier) startComparison(current *verification) {
	if !v.isActive(current) {
		return
	}
	s := v.service
	leader, _ := s.config.Host.Inspect(current.id)
	switch learner := leader.Config.FindReplica(current.replicaID); {
	case leader.Config.IsQuarantined(current.replicaID) || !s.config.Host.Progress(current.id, learner.Node()).IsCaughtUp:
		v.repeatComparison(current)
	case leader.HasRecordSum:
		s.collectDigests(leader, &DigestRequest{ShardId: uint64(current.id)}, func(comparison *Comparison) { v.receiveSums(current, comparison) })
	default:
		v.startCheck(current, leader.Config)
	}
}

// receiveSums asks for a scan if the sums differ, if the voters that have answered twice may have one damaged source, or
// if the learner's verification would rest on a minority that a quarantined voter contradicts.
func (v *verifier) receiveSums(current *verification, comparison *Comparison) {
	switch isIndependent := comparison.hasIndependentVoters(); {
	case isIndependent && areEqual(comparison.listDigests(comparison.isServing)) && !comparison.isVerificationDisputed(current.replicaID):
		v.finishComparison(current, comparison)
	case !isIndependent && !current.wasRepeated:
		v.repeatComparison(current)
	default:
		v.startCheck(current, comparison.Config)
	}
}

// startCheck compares all records. That also establishes the record sum, or quarantines the members that differ.
func (v *verifier) startCheck(current *verification, config *shard.Config) {
	if v.checkCount >= maxVerifierCheckCount {
		v.repeatComparison(current)
		return
	}
	v.checkCount++
	var started *check
	started = v.service.startCheck(adminapi.CheckRequest{Name: string(config.Name)}, staging.UrgentScanRate, func() {
		v.checkCount--
		v.finishComparison(current, started.comparison)
	})
	started.isForPromotion = true
}

// finishComparison completes or repeats a verification. comparison may be nil.
func (v *verifier) finishComparison(current *verification, comparison *Comparison) {
	if !v.isActive(current) {
		return
	}
	hasAnswered := func(member *shard.Member) bool {
		digest := comparison.findDigest(member.GetReplicaId())
		return digest != nil && comparison.isServing(digest)
	}
	status, _ := v.service.config.Host.Status(current.id)
	if comparison == nil || status.Config.IsQuarantined(current.replicaID) || !hasAnswered(comparison.Config.FindReplica(current.replicaID)) ||
		!v.hasEnoughAnswers(comparison.Config, hasAnswered) || !areEqual(comparison.listDigests(comparison.isServing)) {
		v.repeatComparison(current)
		return
	}
	v.service.sendLearnerVerification(comparison, current.replicaID)
	current.isComplete, current.uncomparedIDs = true, comparison.listUncomparedVoters()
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
