package lifecycle

import (
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// dropChecks holds back the replicas that an accepted loss is about to put into a new term epoch. Their lost entries may
// include a drop, after which the name can belong to another shard.
type dropChecks struct {
	// isComplete has false for the shards that are queued or being checked.
	isComplete map[shard.ID]bool
	queue      []*shard.Config
	isRunning  bool
}

// awaitsDropCheck reports whether the replica with config must wait for the notices and for its record in the catalog.
func (s *Service) awaitsDropCheck(config *shard.Config) bool {
	checks, id := &s.dropChecks, config.ShardID()
	_, termEpoch := s.config.Detector.FindTermEpochs(append(config.ListVoterNodes(0), config.ListLearnerNodes()...)...)
	if termEpoch == 0 || topology.IsSystemShard(string(config.Name)) {
		return false
	}
	if replica, _ := s.config.Host.Inspect(id); shard.ComputeTermEpoch(replica.LastTerm) >= termEpoch {
		return false
	}
	s.learnSequence(s.config.Detector.NoticeSequence())
	isComplete, isQueued := checks.isComplete[id]
	if !isQueued {
		checks.isComplete[id], checks.queue = false, append(checks.queue, config)
		if !checks.isRunning {
			checks.isRunning = true
			s.config.Loop.Defer(s.runDropChecks)
		}
	}
	return !isComplete || s.notices.knownSequence > s.notices.stored.Sequence
}

// runDropChecks repeats itself until the queue is empty. A record that a drop has outdated fences the replica, or adds a notice.
func (s *Service) runDropChecks() {
	checks := &s.dropChecks
	if checks.isRunning = len(checks.queue) > 0; !checks.isRunning {
		return
	}
	configs := checks.queue
	checks.queue = nil
	runInPages(configs, maxReconciliationCount, func(config *shard.Config, done func(error)) {
		s.reconcileRecord(s.findRecordShardIndex(string(config.Name)), config, func(err error) {
			if checks.isComplete[config.ShardID()] = err == nil; err != nil {
				checks.queue = append(checks.queue, config)
			}
			done(nil)
		})
	}, func(error) {
		s.config.Host.RecheckDiskVerification()
		s.runAfter(retryDelay, s.runDropChecks)
	})
}
