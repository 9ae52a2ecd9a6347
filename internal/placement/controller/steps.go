package controller

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// learnerTimeout is how long a learner may take to catch up before it is removed and staged again.
	learnerTimeout = 2 * time.Minute
	// maxVerificationWait is how long other steps wait behind a swap whose learner is being verified.
	maxVerificationWait = 3 * time.Second
	// urgentSlack is the real time to a deadline below which a step does not wait behind those with more slack.
	urgentSlack = 10 * time.Second
	// An urgent learner is added without staging if its shard crosses a link in maxUnstagedDuration, up to
	// maxUnstagedBytes, or if it has a retained copy, up to maxUnstagedRetainedBytes.
	maxUnstagedDuration      = 250 * time.Millisecond
	maxUnstagedBytes         = staging.MaxExemptLearnerBytes
	maxUnstagedRetainedBytes = 16 << 20
	maxBacklogDivisor        = 3
)

type stepKind uint8

const (
	stepNone stepKind = iota
	stepReconfigure
	stepTransfer
	stepSwap
)

func (k stepKind) String() string {
	return [...]string{"none", "change the readers or learners", "transfer leadership", "swap a voter"}[k]
}

// step is one change of a shard.
type step struct {
	kind stepKind
	// node is the new leader or the incoming voter, and outgoing the voter that a swap demotes.
	node, outgoing topology.NodeID
	// settingsVersion distinguishes one reconfiguration from the next.
	settingsVersion uint64
	hasSlack        bool
}

// chooseStep returns the next step toward the plan. Leases come first, because users wait for them.
func (s *Service) chooseStep(current *reconcileState) step {
	config := current.status.Config
	reconfigure := step{kind: stepReconfigure, settingsVersion: config.GetSettings().GetVersion()}
	change := s.planMemberChange(current)
	if change.isUrgent || !slices.Equal(change.readerNodes, config.GetSettings().GetReaderNodes()) {
		return reconfigure
	}
	swap, successor := s.chooseSwap(current), &current.regions[current.plan.Leader]
	if s.awaitsVerification(current.led, swap) {
		if swap = (step{}); s.config.Loop.Now().Sub(current.led.verifyingSince) < maxVerificationWait {
			s.schedule.Add(current.led.id, maxVerificationWait)
			return step{}
		}
	}
	isTransferDue := s.isTransferDue(current, successor.voter.Node())
	switch {
	case swap.kind != stepNone && (!swap.hasSlack || !isTransferDue || successor.isLeaving(config)):
		return swap
	case isTransferDue && successor.isLeaving(config) && current.input.Available.Has(current.input.Leader):
		// The learner that replaces the successor will lead.
	case isTransferDue && (hasUnstoredMoves(current.led, config) || hasUnstoredFailback(current)):
		return reconfigure
	case isTransferDue:
		return step{kind: stepTransfer, node: successor.voter.Node(), hasSlack: isIdleFailback(current)}
	}
	if len(change.added)+len(change.removed) > 0 {
		reconfigure.hasSlack = true
		return reconfigure
	}
	return step{}
}

// isTransferDue reports whether the voter on successor should take over now. Unless the leader must leave, neither a pin
// nor a failback hands the shard to a flapping node, whose next fault would stop its writes again.
func (s *Service) isTransferDue(current *reconcileState, successor topology.NodeID) bool {
	progress, input := s.config.Host.Progress(current.led.id, successor), &current.input
	isDeferred := progress.IsFlapping && (input.Pin != nil || current.isFailback) && input.Available.Has(input.Leader)
	return successor != s.self.ID && progress.CanLead && !isDeferred && !s.awaitsArrival(current)
}

// awaitsVerification reports whether the incoming voter of swap has yet to be compared with the present voters.
func (s *Service) awaitsVerification(led *ledShard, swap step) bool {
	if swap.node == 0 || s.VerifyLearner(led.id, swap.node, func() { s.schedule.Add(led.id, 0) }) {
		led.verifyingSince = 0
		return false
	}
	led.verifyingSince = cmp.Or(led.verifyingSince, s.config.Loop.Now())
	return true
}

// memberChange is what a reconfiguration would do now.
type memberChange struct {
	added   []topology.Node
	removed []topology.NodeID
	// readerNodes is the desired shard.Settings.ReaderNodes.
	readerNodes []uint64
	// isUrgent reports that an added learner has no slack.
	isUrgent bool
}

// planMemberChange lists every live member in a region with a planned lease as a reader. That includes the planned
// leader whenever there are readers, so that both ends of a handoff are readers before it starts.
func (s *Service) planMemberChange(current *reconcileState) (change memberChange) {
	config, plan := current.status.Config, &current.plan
	holders := plan.Readers
	if holders != 0 || current.listsLeader || config.IsReader(current.regions[plan.Leader].voter.Node()) {
		holders = holders.With(plan.Leader)
	}
	listReader := func(node topology.NodeID, region string) {
		if !holders.Has(s.view.findRegion(region)) {
			return
		}
		if health := s.readHealth(node); health == topology.Live || health == topology.Draining {
			change.readerNodes = append(change.readerNodes, uint64(node))
		}
	}
	for _, member := range config.Members {
		if !member.IsVoter() && s.isRemovableLearner(current, member) {
			change.removed = append(change.removed, member.Node())
		} else {
			listReader(member.Node(), member.Region)
		}
	}
	for _, added := range slices.Concat(current.replacements, current.learners) {
		if config.FindNode(added.node) != nil || !s.isStaged(current.led, added.node) && !s.canSkipStaging(current, added) {
			continue
		}
		if node, ok := s.config.Topology.Node(added.node); ok {
			change.added, change.isUrgent = append(change.added, node), change.isUrgent || !s.hasSlack(added)
			listReader(node.ID, node.Region)
		}
	}
	slices.Sort(change.readerNodes)
	return change
}

func (s *Service) hasSlack(added replacement) bool {
	return added.priority == staging.PriorityRegionRepair ||
		added.priority == staging.PriorityForecast && s.computeRealDelay(added.deadline) > urgentSlack
}

// canSkipStaging reports whether users are waiting for a learner that can fetch what it lacks in about a round trip.
func (s *Service) canSkipStaging(current *reconcileState, added replacement) bool {
	// Staging would admit the shard by its size. A retained copy may have been evicted or lost.
	if s.config.ComputeDiskHeadroom(added.node, diskspace.OptionalCopyFactor) < int64(current.status.UserBytes) {
		return false
	}
	node, _ := s.config.Topology.Node(added.node)
	// Under a limit, the copy may have been evicted.
	hasCopy := current.input.CopyBudget == planner.CopiesUnlimited && slices.Contains(current.led.state.CopyRegions, node.Region)
	sizeBytes := current.status.UserBytes
	load := s.config.Demand.EstimateLoad(node.Region)
	// Beside a backlog, the node has only a part of its region's budget.
	limitBytes := min(load.BytesPerSecond*maxUnstagedDuration.Seconds(), maxUnstagedBytes) / (1 + min(load.Backlog.Seconds(), maxBacklogDivisor))
	return added.priority == staging.PriorityDemand && !added.isSubstitute && (float64(sizeBytes) <= limitBytes || hasCopy && sizeBytes <= maxUnstagedRetainedBytes)
}

// chooseSwap pairs a caught-up learner with a voter other than the leader, or with none if the shard has too few.
func (s *Service) chooseSwap(current *reconcileState) step {
	config := current.status.Config
	for _, added := range current.replacements {
		if config.FindNode(added.node) == nil || !s.config.Host.Progress(current.led.id, added.node).IsCaughtUp {
			continue
		}
		candidates := []topology.NodeID{added.outgoing}
		if added.outgoing == 0 && current.countMissingVoters() <= 0 {
			candidates = s.listRemovableVoters(current, s.view.findRegion(config.FindNode(added.node).Region))
		}
		for _, outgoing := range candidates {
			if outgoing != s.self.ID {
				return step{kind: stepSwap, node: added.node, outgoing: outgoing, hasSlack: s.hasSlack(added)}
			}
		}
	}
	return s.chooseDemotion(current)
}

// listRemovableVoters returns the voters in regions that have left the cluster, and then the plan's removals for addedRegion.
// A silent voter comes first, so that the others are still there to verify its successor.
func (s *Service) listRemovableVoters(current *reconcileState, addedRegion int) (voters []topology.NodeID) {
	for _, member := range current.status.Config.Members {
		if member.IsVoter() && s.view.findRegion(member.Region) == planner.NoRegion {
			voters = append(voters, member.Node())
		}
	}
	for _, region := range current.input.ListRemovals(&current.plan, addedRegion) {
		voters = append(voters, current.regions[region].voter.Node())
	}
	if index := slices.IndexFunc(voters, func(node topology.NodeID) bool { return s.readHealth(node).IsSilent() }); index > 0 {
		voters = slices.Concat(voters[index:index+1], voters[:index], voters[index+1:])
	}
	return voters
}

// isRemovableLearner reports that the plan has no use for a learner, that it fails to catch up, or that its disk is full.
func (s *Service) isRemovableLearner(current *reconcileState, learner *shard.Member) bool {
	led, region := current.led, s.view.findRegion(learner.Region)
	since, isLagging := led.laggingSince[learner.Node()]
	if region == planner.NoRegion || isLagging && s.config.Loop.Now().Sub(since) >= learnerTimeout {
		return true
	}
	// A pinned region has isTargetLive whatever its disk.
	if !current.regions[region].isTargetLive && !s.acceptsReplica(current.status.Config, learner.Node()) {
		return true
	}
	if slices.ContainsFunc(current.learners, func(added replacement) bool { return added.node == learner.Node() }) {
		return false
	}
	target := current.regions[region].target
	isTarget := func(added replacement) bool { return added.node == target }
	if !slices.ContainsFunc(current.replacements, isTarget) && !slices.ContainsFunc(current.learners, isTarget) {
		return true
	}
	// After a change of the slot map, a learner serves until its successor has caught up.
	return learner.Node() != target && (isLagging || s.config.Host.Progress(led.id, target).IsCaughtUp)
}

// startStep asks the Host to make the change.
func (s *Service) startStep(current *reconcileState, next step) error {
	host, led, config := s.config.Host, current.led, current.status.Config
	switch next.kind {
	case stepReconfigure:
		change := s.planMemberChange(current)
		for _, node := range change.removed {
			if _, isLagging := led.laggingSince[node]; !isLagging {
				led.state.addCopyRegion(config.FindNode(node).Region)
			}
		}
		return host.Reconfigure(led.id, shard.Change{
			AddedLearners: change.added, RemovedLearners: change.removed, Settings: createSettings(config, change.readerNodes, led.state),
		})
	case stepTransfer:
		return host.TransferLeader(led.id, next.node)
	case stepSwap:
		if next.node != 0 && s.awaitsLinkConfirmation(led, config.FindNode(next.node)) {
			return shard.ErrBusy
		}
		return host.SwapVoter(led.id, next.node, next.outgoing)
	case stepNone:
	}
	return shard.ErrBusy
}
