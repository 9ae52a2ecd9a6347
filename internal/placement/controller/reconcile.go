package controller

import (
	"cmp"
	"errors"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// busyRetryDelay follows a step that the Host refused for now.
	busyRetryDelay = 100 * time.Millisecond
	// pendingCheckInterval bounds the time between checks of a shard that has not reached its plan.
	pendingCheckInterval = 2 * time.Second
	// A step that failed is repeated after a delay that doubles from minRepeatDelay to maxRepeatDelay.
	minRepeatDelay = 500 * time.Millisecond
	maxRepeatDelay = 30 * time.Second
)

// reconcile plans a shard, starts its next step if it has one, and schedules its next check.
func (s *Service) reconcile(id shard.ID) {
	led := s.shards[id]
	status, ok := s.config.Host.Status(id)
	if led == nil || !ok || !status.IsLeader || status.Term != led.term {
		return
	}
	s.updateSubscription(led)
	if status.IsChanging || status.Config.IsJoint() {
		s.schedule.Add(id, pendingCheckInterval)
		return
	}
	s.finishStep(led, status.Config)
	current := s.planShard(led, status)
	if current == nil {
		return
	}
	s.planCatalogReaders(current)
	s.updateReturningHolders(current)
	led.ignoresLocalDemand = current.plan.IgnoresLeaderDemand && len(current.replacements) == 0
	s.updateCaches(current)
	s.updateStages(current)
	s.purgeForbiddenCopies(current)
	s.recordBlocked(current)
	if !current.plan.WakeAt.IsZero() {
		s.schedule.Add(id, s.computeRealDelay(current.plan.WakeAt))
	}
	if next := s.chooseStep(current); next.kind != stepNone {
		s.tryStep(current, next)
	} else if len(led.laggingSince) > 0 || current.plan.Leader != current.input.Leader {
		s.schedule.Add(id, pendingCheckInterval)
	} else {
		led.lastStep, led.repeatCount = step{}, 0
	}
}

// finishStep accounts for the end of the shard's last change.
func (s *Service) finishStep(led *ledShard, config *shard.Config) {
	if led.isChanging && led.lastStep.kind == stepSwap && config.FindNode(led.lastStep.node).IsVoter() {
		s.findMoves(led).VoterChangeCount++
	}
	if led.isChanging {
		led.notBefore = s.config.Loop.Now().Add(min(minRepeatDelay<<min(led.repeatCount, 8), maxRepeatDelay))
	}
	s.releaseLimit(led)
	var laggingSince map[topology.NodeID]mono.Time
	for _, member := range config.Members {
		if led.nextReplicaID != 0 && member.ReplicaId >= led.nextReplicaID {
			s.findMoves(led).LearnerChangeCount++
		}
		if member.IsVoter() || s.config.Host.Progress(led.id, member.Node()).IsCaughtUp {
			continue
		}
		if laggingSince == nil {
			laggingSince = make(map[topology.NodeID]mono.Time)
		}
		laggingSince[member.Node()] = cmp.Or(led.laggingSince[member.Node()], s.config.Loop.Now())
	}
	led.laggingSince, led.nextReplicaID = laggingSince, config.NextReplicaId
}

func (s *Service) tryStep(current *reconcileState, next step) {
	led := current.led
	isRepeat := next == led.lastStep
	if remaining := led.notBefore.Sub(s.config.Loop.Now()); isRepeat && remaining > 0 {
		s.schedule.Add(led.id, remaining)
		return
	}
	if s.config.Host.IsRecovering() {
		// This node's view of the others' health is wrong, and a step would compete with the requests that have waited.
		s.schedule.Add(led.id, minRepeatDelay)
		return
	}
	costs := s.estimateStepCosts(current, next)
	if !s.admitChange(current, next, costs) {
		return
	}
	if err := s.startStep(current, next); err != nil {
		delay := busyRetryDelay
		if !errors.Is(err, shard.ErrBusy) {
			s.config.Logger.Warn("placement step was refused", "shard", led.name, "step", next.kind, "error", err)
			delay = maxRepeatDelay
		}
		s.schedule.Add(led.id, delay)
		return
	}
	if led.lastStep, led.isChanging = next, true; isRepeat {
		led.repeatCount++
	} else {
		led.repeatCount = 0
	}
	s.limiter.changeCount++
	s.chargeBudgets(current, computeBudgetPriority(current, next.hasSlack), costs...)
	s.schedule.Add(led.id, pendingCheckInterval)
}
