package controller

import (
	"slices"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// learnerTimeout is how long a learner may take to catch up before it is removed and staged again.
	learnerTimeout = 2 * time.Minute
	// urgentSlack is the real time to a deadline below which a step does not wait behind those with more slack.
	urgentSlack = 10 * time.Second
	// An urgent learner is added without staging up to these sizes of its shard: the second if it has a retained copy.
	maxUnstagedBytes         = 256 << 10
	maxUnstagedRetainedBytes = 16 << 20
)

type stepKind uint8

const (
	stepNone stepKind = iota
	stepUpdateSettings
	stepTransfer
	stepSwap
	stepAddLearner
	stepRemoveLearner
)

func (k stepKind) String() string {
	return [...]string{"none", "update the read leases", "transfer leadership", "swap a voter", "add a learner", "remove a learner"}[k]
}

// step is one change of a shard.
type step struct {
	kind stepKind
	// node is the new leader, the incoming voter or the learner, and outgoing the voter that a swap demotes.
	node, outgoing topology.NodeID
	// settingsVersion distinguishes one update of the settings from the next.
	settingsVersion uint64
	hasSlack        bool
}

// chooseStep returns the next step toward the plan. Leases come first, because users wait for them.
func (s *Service) chooseStep(current *reconcileState) step {
	config := current.status.Config
	update := step{kind: stepUpdateSettings, settingsVersion: config.GetSettings().GetVersion()}
	if !slices.Equal(listReaderNodes(current), config.GetSettings().GetReaderNodes()) {
		return update
	}
	swap, successor := s.chooseSwap(current), current.regions[current.plan.Leader].voter.Node()
	isTransferDue := successor != s.self.ID && s.config.Host.Progress(current.led.id, successor).IsCaughtUp
	switch {
	case swap.kind != stepNone && (!swap.hasSlack || !isTransferDue):
		return swap
	case isTransferDue && hasUnstoredMoves(current.led, config):
		return update
	case isTransferDue:
		return step{kind: stepTransfer, node: successor}
	}
	for _, added := range current.replacements {
		if config.FindNode(added.node) == nil && (s.isStaged(current.led, added.node) || s.canSkipStaging(current, added)) {
			return step{kind: stepAddLearner, node: added.node, hasSlack: s.hasSlack(added)}
		}
	}
	if learner := s.findUselessLearner(current); learner != 0 {
		if len(config.GetSettings().GetPlacement()) == 0 {
			// The home region is known only from the first members until the state is stored.
			return update
		}
		return step{kind: stepRemoveLearner, node: learner, hasSlack: true}
	}
	return step{}
}

// listReaderNodes returns the desired shard.Settings.ReaderNodes. They include the planned leader whenever there are
// readers, so that both ends of a handoff are readers before it starts.
func listReaderNodes(current *reconcileState) []uint64 {
	plan := &current.plan
	holders := plan.Readers.With(plan.Leader)
	if plan.Readers == 0 && !current.status.Config.IsReader(current.regions[plan.Leader].voter.Node()) {
		return nil
	}
	var nodes []uint64
	for region := range holders.All() {
		nodes = append(nodes, current.regions[region].voter.NodeId)
	}
	slices.Sort(nodes)
	return nodes
}

func (s *Service) hasSlack(added replacement) bool {
	return added.priority == staging.PriorityRegionRepair ||
		added.priority == staging.PriorityForecast && s.computeRealDelay(added.deadline) > urgentSlack
}

// canSkipStaging reports whether users are waiting for a learner that can fetch what it lacks in about a round trip.
func (s *Service) canSkipStaging(current *reconcileState, added replacement) bool {
	node, _ := s.config.Topology.Node(added.node)
	// Under a limit, the copy may have been evicted.
	hasCopy := current.input.CopyBudget == planner.CopiesUnlimited && slices.Contains(current.led.state.CopyRegions, node.Region)
	sizeBytes := current.status.UserBytes
	return added.priority == staging.PriorityDemand && (sizeBytes <= maxUnstagedBytes || hasCopy && sizeBytes <= maxUnstagedRetainedBytes)
}

// chooseSwap pairs a caught-up learner with a voter that holds no lease.
func (s *Service) chooseSwap(current *reconcileState) step {
	config := current.status.Config
	for _, added := range current.replacements {
		if config.FindNode(added.node) == nil || !s.config.Host.Progress(current.led.id, added.node).IsCaughtUp {
			continue
		}
		candidates := []topology.NodeID{added.outgoing}
		if added.outgoing == 0 {
			candidates = s.listRemovableVoters(current)
		}
		for _, outgoing := range candidates {
			if outgoing != s.self.ID && !config.IsReader(outgoing) {
				return step{kind: stepSwap, node: added.node, outgoing: outgoing, hasSlack: s.hasSlack(added)}
			}
		}
	}
	return step{}
}

// listRemovableVoters returns the voters in regions that have left the cluster, and then the plan's removals.
func (s *Service) listRemovableVoters(current *reconcileState) (voters []topology.NodeID) {
	for _, member := range current.status.Config.Members {
		if member.IsVoter() && s.view.findRegion(member.Region) == planner.NoRegion {
			voters = append(voters, member.Node())
		}
	}
	for _, region := range current.plan.Removals {
		voters = append(voters, current.regions[region].voter.Node())
	}
	return voters
}

// findUselessLearner returns a learner that is not going to be a voter or that fails to catch up, or else 0.
func (s *Service) findUselessLearner(current *reconcileState) topology.NodeID {
	for _, member := range current.status.Config.Members {
		node := member.Node()
		if member.IsVoter() {
			continue
		}
		isPlanned := slices.ContainsFunc(current.replacements, func(added replacement) bool { return added.node == node })
		isStuck := s.config.Loop.Now().Sub(current.led.learnerSince[node]) >= learnerTimeout && !s.config.Host.Progress(current.led.id, node).IsCaughtUp
		// A held plan has no additions only because the shard's demand is not known yet.
		if isStuck || !isPlanned && (!current.input.IsHeld || current.led.isSystem()) {
			return node
		}
	}
	return 0
}

// startStep asks the Host to make the change.
func (s *Service) startStep(current *reconcileState, next step) error {
	host, id := s.config.Host, current.led.id
	switch next.kind {
	case stepUpdateSettings:
		return host.UpdateSettings(id, createSettings(current.status.Config, listReaderNodes(current), current.led.state))
	case stepTransfer:
		return host.TransferLeader(id, next.node)
	case stepSwap:
		return host.SwapVoter(id, next.node, next.outgoing)
	case stepAddLearner:
		if node, ok := s.config.Topology.Node(next.node); ok {
			return host.AddLearner(id, node)
		}
	case stepRemoveLearner:
		return host.RemoveLearner(id, next.node)
	case stepNone:
	}
	return shard.ErrBusy
}
