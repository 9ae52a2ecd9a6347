package reconciliation

import (
	"errors"
	"slices"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// errCheckCanceled ends a check until the next call of ensureCheck.
var errCheckCanceled = errors.New("the candidate has not reported the configuration of its shard")

// replicaChecks holds back replicas after an accepted loss, until runCheck has succeeded for each.
type replicaChecks struct {
	service  *Service
	runCheck func(config *shard.Config, done func(error))
	// isComplete has false for the shards that are queued or being checked.
	isComplete map[shard.ID]bool
	queue      []*shard.Config
	isRunning  bool
	// passedTermEpochs holds the term epoch for which each shard has also read the notices that were known after its check.
	passedTermEpochs map[shard.ID]uint32
}

func newReplicaChecks(service *Service, runCheck func(*shard.Config, func(error))) *replicaChecks {
	return &replicaChecks{service: service, runCheck: runCheck, isComplete: make(map[shard.ID]bool), passedTermEpochs: make(map[shard.ID]uint32)}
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
	operation.RunInPages(configs, maxReconciliationCount, func(config *shard.Config, done func(error)) {
		c.runCheck(config, func(err error) {
			if c.isComplete[config.ShardID()] = err == nil; errors.Is(err, errCheckCanceled) {
				delete(c.isComplete, config.ShardID())
			} else if err != nil {
				c.queue = append(c.queue, config)
			}
			done(nil)
		})
	}, func(error) {
		c.service.config.Gate.Release()
		operation.RunAfter(c.service.config.Loop, operation.RetryDelay, c.runQueue)
	})
}

// awaitsDropCheck reports whether the replica with config must wait for the notices and for its record in the catalog,
// because this node's waiver would put it into a new term epoch. Its lost entries may include a drop.
func (s *Service) awaitsDropCheck(config *shard.Config, namedVoters ...topology.NodeID) bool {
	_, termEpoch := s.config.Detector.FindTermEpochs(slices.Concat(config.ListVoterNodes(0), config.ListLearnerNodes(), namedVoters)...)
	if termEpoch == 0 || topology.IsSystemShard(string(config.Name)) || s.isSystemShard(config.ShardID()) {
		return false
	}
	if replica, _ := s.config.Host.Inspect(config.ShardID()); shard.ComputeTermEpoch(replica.LastTerm) >= termEpoch {
		return false
	}
	s.config.Notices.LearnSequence(s.config.Detector.NoticeSequence())
	// A later notice does not revoke the result, since each ignored vote request would cost an election timeout.
	if s.dropChecks.ensureCheck(config) && !s.config.Notices.IsBehind() {
		s.dropChecks.passedTermEpochs[config.ShardID()] = termEpoch
	}
	return s.dropChecks.passedTermEpochs[config.ShardID()] < termEpoch
}

func (s *Service) isSystemShard(id shard.ID) bool {
	return slices.ContainsFunc(s.config.Membership.SystemShards(), func(first *shard.Config) bool { return first.ShardID() == id })
}

// checkForDrop retires the shard of config if its record, or a replica at an owner of its slot, shows a drop or a later shard.
// The record alone does not suffice, because the accepted loss may include it. A config without a name has a candidate as its only member.
func (s *Service) checkForDrop(config *shard.Config, done func(error)) {
	if len(config.Name) == 0 {
		s.checkCandidateForDrop(config.Id, config.Members[0].Node(), done)
		return
	}
	steps := []operation.Step{
		func(done func(error)) {
			s.reconcileRecord(s.findRecordShardIndex(string(config.Name)), config, true, done)
		},
		func(done func(error)) { s.checkForLaterShard(config, done) },
	}
	operation.RunConcurrently(len(steps), func(index int, done func(error)) { steps[index](done) }, done)
}

// checkCandidateForDrop is checkForDrop for the configuration of shard id at the node candidate.
func (s *Service) checkCandidateForDrop(id uint64, candidate topology.NodeID, done func(error)) {
	s.config.Inventory.QueryNodes([]topology.Node{{ID: candidate}}, &inventory.Query{ShardId: id}, func(result inventory.Inventory, _ error) {
		if config := result.FindReplicaInfo(candidate).GetConfig(); len(config.GetName()) > 0 && !topology.IsSystemShard(string(config.Name)) {
			s.checkForDrop(config, done)
		} else {
			done(errCheckCanceled)
		}
	})
}

func (s *Service) checkForLaterShard(config *shard.Config, done func(error)) {
	owners := slices.DeleteFunc(s.listResponsiveOwners(string(config.Name)), func(node topology.Node) bool {
		return s.config.Topology.Health(node.ID).IsSilent() || s.config.Membership.IsRetired(node.ID)
	})
	s.config.Inventory.QueryNodes(owners, &inventory.Query{Name: config.Name}, func(result inventory.Inventory, err error) {
		if slices.ContainsFunc(result.ReplicaInfos, func(other inventory.Answer) bool {
			return other.ShardId != config.Id && !other.IsRetired && other.Config.GetIncarnation() > config.Incarnation
		}) {
			s.retireUnlessRenameSurvives(config, done)
		} else if len(s.findSilentQuorum(string(config.Name), result)) > 0 {
			s.checkReconciledRecord(config, done)
		} else {
			done(err)
		}
	})
}

// checkReconciledRecord is reconcileRecord, but fails while the record shard may lack a later shard of the name in config.
func (s *Service) checkReconciledRecord(config *shard.Config, done func(error)) {
	index := s.findRecordShardIndex(string(config.Name))
	// No shard has this name, and an unreconciled record shard refuses the read of a missing record.
	const missingKey = topology.SystemShardPrefix + "missing"
	s.config.Store.Get(string(s.config.Membership.SystemShards()[index].Name), missingKey, operation.ComputeCatalogDeadline(s.config.Loop), func(_ *catalog.Record, err error) {
		if err != nil {
			done(err)
		} else {
			s.reconcileRecord(index, config, true, done)
		}
	})
}

// listResponsiveOwners returns those of listOwners that are not known to be silent.
func (s *Service) listResponsiveOwners(name string) []topology.Node {
	return slices.DeleteFunc(s.listOwners(name), func(node topology.Node) bool { return slices.Contains(s.config.Membership.ListSilentNodes(), node.ID) })
}
