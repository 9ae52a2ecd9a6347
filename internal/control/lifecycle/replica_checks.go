package lifecycle

import (
	"fmt"
	"slices"

	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// replicaChecks holds back stored replicas after an accepted loss, until runCheck has succeeded for each.
type replicaChecks struct {
	service  *Service
	runCheck func(config *shard.Config, done func(error))
	// isComplete has false for the shards that are queued or being checked.
	isComplete map[shard.ID]bool
	queue      []*shard.Config
	isRunning  bool
}

func newReplicaChecks(service *Service, runCheck func(*shard.Config, func(error))) *replicaChecks {
	return &replicaChecks{service: service, runCheck: runCheck, isComplete: make(map[shard.ID]bool)}
}

// ensureCheck reports whether the check of config has succeeded, and queues it on the first call.
func (c *replicaChecks) ensureCheck(config *shard.Config) bool {
	isComplete, isQueued := c.isComplete[config.ShardID()]
	if !isQueued {
		c.isComplete[config.ShardID()], c.queue = false, append(c.queue, config)
		if !c.isRunning {
			c.isRunning = true
			c.service.config.Loop.Defer(c.runQueue)
		}
	}
	return isComplete
}

func (c *replicaChecks) runQueue() {
	if c.isRunning = len(c.queue) > 0; !c.isRunning {
		return
	}
	configs := c.queue
	c.queue = nil
	runInPages(configs, maxReconciliationCount, func(config *shard.Config, done func(error)) {
		c.runCheck(config, func(err error) {
			if c.isComplete[config.ShardID()] = err == nil; err != nil {
				c.queue = append(c.queue, config)
			}
			done(nil)
		})
	}, func(error) {
		c.service.config.Host.RecheckDiskVerification()
		c.service.runAfter(retryDelay, c.runQueue)
	})
}

// awaitsDropCheck reports whether the replica with config must wait for the notices and for its record in the catalog,
// because this node's waiver would put it into a new term epoch. Its lost entries may include a drop.
func (s *Service) awaitsDropCheck(config *shard.Config) bool {
	_, termEpoch := s.config.Detector.FindTermEpochs(append(config.ListVoterNodes(0), config.ListLearnerNodes()...)...)
	if termEpoch == 0 || topology.IsSystemShard(string(config.Name)) {
		return false
	}
	if replica, _ := s.config.Host.Inspect(config.ShardID()); shard.ComputeTermEpoch(replica.LastTerm) >= termEpoch {
		return false
	}
	s.learnSequence(s.config.Detector.NoticeSequence())
	return !s.dropChecks.ensureCheck(config) || s.notices.knownSequence > s.notices.stored.Sequence
}

// MayHaveLostDrop implements multiraft.Config.MayHaveLostDrop. It holds while this node has waived one of voters, and has
// not read all notices, one of which may retire the shard.
func (s *Service) MayHaveLostDrop(id shard.ID, voters []topology.NodeID) bool {
	_, termEpoch := s.config.Detector.FindTermEpochs(voters...)
	if termEpoch == 0 || slices.ContainsFunc(s.config.Membership.SystemShards(), func(first *shard.Config) bool { return first.ShardID() == id }) {
		return false
	}
	s.learnSequence(s.config.Detector.NoticeSequence())
	return s.notices.knownSequence > s.notices.stored.Sequence
}

// checkForDrop fences the replica with config, or adds a notice, if its record shows a drop or a later shard.
func (s *Service) checkForDrop(config *shard.Config, done func(error)) {
	s.reconcileRecord(s.findRecordShardIndex(string(config.Name)), config, done)
}

// awaitsForkCheck reports whether the replica with config must wait for checkForFork, because a loss was accepted while
// this node was down. Only replicas that lost entries have added can form a second group.
func (s *Service) awaitsForkCheck(config *shard.Config) bool {
	return s.config.Detector.HasMissedWaivers() && config.FindNode(s.config.Topology.Self().ID).GetReplicaId() > shard.VoterCount && !s.forkChecks.ensureCheck(config)
}

// checkForFork gives up the replica with config if its shard has a leader in a later term epoch that does not list it.
func (s *Service) checkForFork(config *shard.Config, done func(error)) {
	self := s.config.Topology.Self().ID
	s.queryNodes(s.listResponsiveOwners(string(config.Name)), &Query{ShardId: config.Id}, func(result inventory, err error) {
		own, _ := s.config.Host.Inspect(config.ShardID())
		replicaID := config.FindNode(self).ReplicaId
		for _, other := range result.replicaInfos {
			switch {
			case !other.HasLease || shard.ComputeTermEpoch(other.Term) <= shard.ComputeTermEpoch(own.LastTerm) || other.Config.FindNode(self).GetReplicaId() == replicaID:
			case other.Config.HasRemoved(replicaID) && other.Config.Generation > config.Generation:
				s.config.Host.Purge(config.ShardID())
			default:
				s.config.Detector.Abandon(fmt.Errorf("shard %q at node %s %w", config.Name, other.node.Name, rollback.ErrVoidedWrites))
			}
		}
		done(err)
	})
}

// listResponsiveOwners returns the current and earlier owners of the slot of name that are not known to be silent.
func (s *Service) listResponsiveOwners(name string) (nodes []topology.Node) {
	view, slot := s.config.Topology, topology.ComputeSlot(name)
	for _, region := range view.Regions() {
		for _, id := range append(view.EarlierOwners(region, slot), view.SlotOwner(region, slot)) {
			if node, isKnown := view.Node(id); isKnown && !slices.Contains(s.config.Membership.ListSilentNodes(), id) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}
