package simulator

import (
	"fmt"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// invalidChoiceShare is the share of the random planner's choices that ignore what a change requires.
const invalidChoiceShare = 0.15

// requestRandomChange asks a random replica, usually a leader, for a random change, whatever the state of the cluster.
func (s *simulation) requestRandomChange() {
	node := pickRandom(s, s.hosts).process
	if !node.isServing() || s.isLoadSuspended {
		return
	}
	var candidates []shard.Status
	for _, id := range node.services.Host.ListShards() {
		if status, _ := node.services.Host.Status(id); status.IsLeader && (s.plan.MovesSystemShards || !isSystemShard(status.Config)) || s.drawChance(0.02) {
			candidates = append(candidates, status)
		}
	}
	if len(candidates) == 0 {
		return
	}
	status := pickRandom(s, candidates)
	changes := []func(*process, shard.Status) (string, error){
		s.requestSettings, s.requestReaders, s.requestLearner, s.requestRemoval, s.requestSwap, s.requestSwap, s.requestTransfer, s.requestStaging,
		s.requestReturningHolders,
	}
	if s.drawChance(0.05) {
		changes = append(changes[:0], s.requestChecksums, s.requestRebuild, s.requestSumEpoch)
	}
	description, err := pickRandom(s, changes)(node, status)
	if err == nil {
		s.coverage["change"]++
		s.tracef("%s planner %s: %s", node, status.Config.Name, description)
	}
}

func isSystemShard(config *shard.Config) bool {
	return topology.IsSystemShard(string(config.Name))
}

// drawMember returns the node of a member that satisfies isSuitable, or sometimes any node or none.
func (s *simulation) drawMember(config *shard.Config, isSuitable func(*shard.Member) bool) topology.NodeID {
	var nodes []topology.NodeID
	for _, member := range config.Members {
		if isSuitable(member) {
			nodes = append(nodes, member.Node())
		}
	}
	if s.drawChance(invalidChoiceShare) {
		return pickRandom(s, s.hosts).process.Self.ID
	}
	if len(nodes) == 0 {
		return 0
	}
	return pickRandom(s, nodes)
}

func isLearner(member *shard.Member) bool { return !member.IsVoter() }

func (s *simulation) requestSettings(node *process, status shard.Status) (string, error) {
	settings := status.Config.GetSettings().CloneVT()
	settings.ReaderNodes = nil
	for range s.random.IntN(7) {
		settings.ReaderNodes = append(settings.ReaderNodes, uint64(s.drawMember(status.Config, func(*shard.Member) bool { return true })))
	}
	return "readers " + s.formatNodes(settings.ReaderNodes), node.services.Host.UpdateSettings(status.Config.ShardID(), settings)
}

// requestReaders adds learners as readers, and sometimes removes another learner, in one entry.
func (s *simulation) requestReaders(node *process, status shard.Status) (string, error) {
	change := shard.Change{Settings: status.Config.GetSettings().CloneVT()}
	for range 1 + s.random.IntN(2) {
		learner := pickRandom(s, s.hosts).process.Self
		change.AddedLearners = append(change.AddedLearners, learner)
		change.Settings.ReaderNodes = append(change.Settings.ReaderNodes, uint64(learner.ID))
	}
	if s.drawChance(0.3) {
		change.RemovedLearners = []topology.NodeID{s.drawMember(status.Config, isLearner)}
	}
	return "add learners among the readers " + s.formatNodes(change.Settings.ReaderNodes), node.services.Host.Reconfigure(status.Config.ShardID(), change)
}

func (s *simulation) requestLearner(node *process, status shard.Status) (string, error) {
	learner := pickRandom(s, s.hosts).process
	return fmt.Sprint("add learner ", learner), node.services.Host.AddLearner(status.Config.ShardID(), learner.Self)
}

func (s *simulation) requestRemoval(node *process, status shard.Status) (string, error) {
	learner := s.drawMember(status.Config, func(member *shard.Member) bool { return isLearner(member) && s.drawChance(0.5) })
	return "remove learner " + s.formatNode(learner), node.services.Host.RemoveLearner(status.Config.ShardID(), learner)
}

func (s *simulation) requestSwap(node *process, status shard.Status) (string, error) {
	incoming := s.drawMember(status.Config, isLearner)
	outgoing := s.drawMember(status.Config, func(member *shard.Member) bool { return member.IsVoter() && member.Node() != status.Leader })
	if isSystemShard(status.Config) && s.drawChance(0.5) {
		outgoing = 0
	} else if isSystemShard(status.Config) && s.drawChance(0.3) {
		incoming = 0
	}
	return fmt.Sprintf("swap %s in for %s", s.formatNode(incoming), s.formatNode(outgoing)), node.services.Host.SwapVoter(status.Config.ShardID(), incoming, outgoing)
}

func (s *simulation) requestTransfer(node *process, status shard.Status) (string, error) {
	target := s.drawMember(status.Config, (*shard.Member).IsVoter)
	return "transfer to " + s.formatNode(target), node.services.Host.TransferLeader(status.Config.ShardID(), target)
}

// requestStaging starts, cancels or deletes a copy on a random node.
func (s *simulation) requestStaging(_ *process, status shard.Status) (string, error) {
	target, id := pickRandom(s, s.hosts).process, status.Config.ShardID()
	switch {
	case !target.isServing():
		return "", shard.ErrBusy
	case s.drawChance(0.2):
		target.services.Staging.CancelStage(id)
		return fmt.Sprint("cancel staging on ", target), nil
	case s.drawChance(0.2):
		target.services.Staging.DeleteCopy(id)
		return fmt.Sprint("delete copy on ", target), nil
	}
	_, err := target.services.Staging.Stage(staging.Request{
		Config: status.Config, Priority: staging.PriorityDemand, SizeBytes: status.UserBytes, AppliedIndex: status.AppliedIndex,
	})
	return fmt.Sprint("stage on ", target), err
}

// requestChecksums starts a comparison of the replicas, which verifyReplicas requires to find no difference.
func (s *simulation) requestChecksums(node *process, status shard.Status) (string, error) {
	node.services.Checksum.StartCheck(adminapi.CheckRequest{Name: string(status.Config.Name)}, func(error) {})
	return "compare checksums", nil
}

// requestSumEpoch discards the record sum, so that it must be established as after an upgrade.
func (s *simulation) requestSumEpoch(node *process, status shard.Status) (string, error) {
	settings := status.Config.GetSettings().CloneVT()
	settings.SumEpoch, settings.SumBase = settings.SumEpoch+1, nil
	return "begin a sum epoch", node.services.Host.UpdateSettings(status.Config.ShardID(), settings)
}

// requestRebuild makes a follower replace its records, as it would after a difference.
func (s *simulation) requestRebuild(_ *process, status shard.Status) (string, error) {
	const maxRebuildTime = 1500 * time.Millisecond
	target, id := pickRandom(s, s.hosts).process, status.Config.ShardID()
	if !target.isServing() {
		return "", shard.ErrBusy
	}
	_, err := target.services.Host.StartRebuild(id, status.Config.ListVoterNodes(0))
	if err == nil {
		s.coverage["rebuild"]++
		target.NewTimer(func() { target.services.Host.CancelRebuild(id) }).Reset(s.world.RandomDuration(maxRebuildTime))
	}
	return fmt.Sprint("rebuild on ", target), err
}
