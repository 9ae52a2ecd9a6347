package membership

import (
	"slices"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// refreshInterval is how often the leader of the cluster shard reads the State. That finds a version whose writer
	// failed before it could gossip.
	refreshInterval = 2 * time.Second
)

// maintenance makes the changes of the State that no operator asks for, one at a time.
type maintenance struct {
	isWaiting      bool
	nextDrainCheck mono.Time
	nextRefresh    mono.Time
	// witnessWait is the result of the last findWitnessWait.
	witnessWait string
}

func (s *Service) maintainState() {
	m, now := &s.maintenance, s.config.Loop.Now()
	if s.self == nil || s.self.IsUnlisted() || m.isWaiting {
		return
	}
	isLeader := s.leadsClusterShard()
	var edit func(*clusterstate.Editor) error
	if isLeader {
		edit = s.planRepair()
	}
	if edit == nil && isLeader {
		edit = s.planLocations()
	}
	if edit != nil {
		m.isWaiting = true
		s.submitUpdate(edit, s.finishMaintenance)
	} else if s.self.Status == clusterstate.Status_STATUS_LOST && s.reachesMostRegions() {
		m.isWaiting = true
		s.SubmitEdit(s.layout.State.NewEdit(s.config.Self.ID, &clusterstate.Edit_HasReturned{HasReturned: true}), s.finishMaintenance)
	} else if s.isDrainCheckDue() {
		s.startDrainCheck()
	} else if isLeader && now >= m.nextRefresh {
		m.isWaiting, m.nextRefresh = true, now.Add(refreshInterval)
		s.config.Store.GetChanges(topology.ClusterShardName, catalog.StateKey, s.layout.State.Version, now.Add(catalogTimeout), func(record *catalog.Record, err error) {
			m.isWaiting = false
			if err := s.adoptRecord(record, err); err != nil {
				s.config.Logger.Debug("cannot read the cluster state", "error", err)
			}
		})
	}
}

func (s *Service) leadsClusterShard() bool {
	status, ok := s.host.Status(s.layout.SystemShards[0].ShardID())
	return ok && status.IsLeader
}

// planRepair returns an edit that declares the overdue nodes lost, or nil if there is nothing to write.
func (s *Service) planRepair() func(*clusterstate.Editor) error {
	if len(s.listDueNodes()) == 0 && s.layout.State.Version > initVersion {
		return nil
	}
	return func(e *clusterstate.Editor) error {
		for _, id := range s.listDueNodes() {
			s.config.Logger.Warn("declaring a silent node lost", "node", e.Next.FindMember(id).Name, "silence", s.gossip.MeasureSilence(id))
			e.ChangeStatus(id, clusterstate.Status_STATUS_ACTIVE, clusterstate.Status_STATUS_LOST)
			// The node may have the only copy of a write, so its removal needs another command.
			e.ChangeStatus(id, clusterstate.Status_STATUS_DRAINING, clusterstate.Status_STATUS_LOST)
		}
		return nil
	}
}

// listDueNodes returns the working nodes that a majority of regions has reported silent for their repair time.
func (s *Service) listDueNodes() []topology.NodeID {
	var due []topology.NodeID
	for _, id := range s.gossip.ListSilentNodes() {
		member, seconds := s.layout.State.FindMember(id), s.layout.Settings.RepairAfterSeconds
		if s.RegionHealth(member.Region) == topology.Suspect {
			seconds = s.layout.Settings.RegionRepairAfterSeconds
		}
		if member.IsWorking() && s.gossip.MeasureSilence(id) >= convertSeconds(seconds) {
			due = append(due, id)
		}
	}
	return due
}

func (s *Service) finishMaintenance(err error) {
	if s.maintenance.isWaiting = false; err != nil {
		s.config.Logger.Warn("cannot update the cluster state", "error", err)
	}
}

// reachesMostRegions reports whether this node and its responsive counterparts span a majority of the regions.
func (s *Service) reachesMostRegions() bool {
	counterparts := s.layout.ListCounterparts(s.self)
	regionCount := 1 + len(counterparts)
	responsive := slices.DeleteFunc(counterparts, func(node topology.NodeID) bool { return !s.config.Liveness.IsResponsive(node) })
	return 2*(1+len(responsive)) > regionCount
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
