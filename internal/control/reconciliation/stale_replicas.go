package reconciliation

import (
	"slices"
	"time"

	"sunkv/internal/control/inventory"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/router"
	"sunkv/internal/shard"
)

const (
	// A replica without a leader searches for one after one to two times leaderSearchDelay, which exceeds a failover.
	leaderSearchDelay    = 8 * time.Second
	maxLeaderSearchCount = 32
)

// leaderSearcher connects a replica that knows no leader to the one that the router finds. The replica itself asks only
// the members of its own configuration, which may all have been replaced while its node was down.
type leaderSearcher struct {
	service      *Service
	schedule     *eventloop.KeyedTimer[shard.ID]
	pendingCount int
}

// StartLeaderSearcher starts to search for the leader of each replica that knows none.
func StartLeaderSearcher(service *Service) {
	s := &leaderSearcher{service: service}
	s.schedule = eventloop.NewKeyedTimer(service.config.Loop, s.searchLeader)
	service.config.Host.Observe(s)
	service.config.Host.ScanReplicas(func(config *shard.Config) bool {
		s.OnShardChange(config.ShardID())
		return true
	}, func() {})
}

// OnShardChange implements shard.Observer.
func (s *leaderSearcher) OnShardChange(id shard.ID) {
	if status, exists := s.service.config.Host.Status(id); exists && status.Leader == 0 {
		s.schedule.Add(id, leaderSearchDelay+time.Duration(uint64(id)%uint64(leaderSearchDelay)))
	} else {
		s.schedule.Remove(id)
	}
}

func (s *leaderSearcher) searchLeader(id shard.ID) {
	config := s.service.config
	s.OnShardChange(id)
	status, exists := config.Host.Status(id)
	if !exists || status.Leader != 0 || s.pendingCount == maxLeaderSearchCount {
		return
	}
	// The messages of a leader may be waiting behind those of other shards.
	if slices.ContainsFunc(status.Config.Members, func(member *shard.Member) bool { return config.Host.HasRecentQueue(member.Node()) }) {
		return
	}
	s.pendingCount++
	config.Router.ResolveID(string(status.Config.Name), id, true, func(location router.Location, err error) {
		if s.pendingCount--; err != nil {
			return
		}
		config.Inventory.QueryNode(location.Leader, &inventory.Query{ShardId: uint64(id)}, func(leader *inventory.ReplicaInfo, err error) {
			if err == nil && !leader.IsOrphan && leader.ReplicaId != 0 {
				config.Host.QueryMembership(id, location.Leader, leader.ReplicaId)
				s.purgeIfRemovedWhileHeld(id, leader)
			}
		})
	})
}

// purgeIfRemovedWhileHeld deletes a learner that waits for a silent voter, and so sends no inquiry, if the lease holder leader
// has removed it. After an accepted loss, the two may have different histories, so that only the fork check decides.
func (s *leaderSearcher) purgeIfRemovedWhileHeld(id shard.ID, leader *inventory.ReplicaInfo) {
	config := s.service.config
	status, _ := config.Host.Status(id)
	own := status.Config.FindNode(config.Topology.Self().ID)
	// Only the leader's configuration would make such a replica leave an archive.
	needsArchive := leader.Config.IsUncompared(own.GetReplicaId()) || leader.Config.IsQuarantined(own.GetReplicaId())
	if own != nil && !own.IsVoter() && !needsArchive && leader.HasLease && leader.Config.HasRemoved(own.ReplicaId) &&
		shard.ComputeTermEpoch(leader.Term) == 0 && !config.Detector.HasWaivers() && len(config.Detector.FindWait(status.Config.ListVoterNodes(0)).SilentNodes) > 0 {
		config.Host.Purge(id)
	}
}
