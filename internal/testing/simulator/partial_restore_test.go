package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/tools/history"
)

// addLearner asks the leader of the shard with shardIndex to add learner, unless that is a member already.
func (s *simulation) addLearner(shardIndex uint32, learner *host) {
	for _, h := range s.hosts {
		if status := h.process.findStatus(formatShardName(shardIndex)); status.IsLeader && status.Config.FindNode(learner.process.Self.ID) == nil {
			s.require(h.process.services.Host.AddLearner(status.Config.ShardID(), learner.process.Self))
		}
	}
}

func TestPartialRestoreIsOmittedOnlyForALaterReplica(t *testing.T) {
	for _, hasLaterReplica := range []bool{false, true} {
		t.Run(fmt.Sprint(hasLaterReplica), func(t *testing.T) {
			s := newSimulation(Options{Seed: 1})
			s.plan = Plan{RegionCount: len(s.regions), NodesPerRegion: 2, ShardCount: 2, RepairAfterSeconds: 600, MaxConcurrentChanges: 4, RetainedShare: 0.5, MaxDamageCount: 2}
			s.formCluster()
			for shardIndex := range uint32(2) {
				s.issueWrite(s.hosts[0].process, history.Key{Shard: shardIndex}, func(bool) {})
			}
			s.runFor(3 * time.Second)
			intact := s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return h.process.findStatus(formatShardName(1)).Config == nil })]
			s.addLearner(0, intact)
			s.runFor(3 * time.Second)
			s.allowsRestarts = true
			(&partialRestore{simulation: s, intact: intact}).takeSnapshots()
			if hasLaterReplica {
				s.addLearner(1, intact)
			}
			s.runFor(3 * time.Second)
			isRestored, isOmitted := s.coverage["partial_restore"] > 0, s.coverage["omitted_partial_restore"] > 0
			if s.err != nil || isRestored == hasLaterReplica || isOmitted != hasLaterReplica {
				t.Errorf("isRestored = %t and isOmitted = %t with the error %v, expected %t and %t", isRestored, isOmitted, s.err, !hasLaterReplica, hasLaterReplica)
			}
		})
	}
}
