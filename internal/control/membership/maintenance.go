package membership

import (
	"slices"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// drainCheckInterval is the time between two scans of the replicas. It is also how long a node waits after it gave
	// up slots, for replicas that were being created on it under the earlier map.
	drainCheckInterval = 5 * time.Second
	// refreshInterval is how often the leader of the cluster shard reads the State. That finds a version whose writer
	// failed before it could gossip.
	refreshInterval = 2 * time.Second
)

// maintenance makes the changes of the State that no operator asks for, one at a time.
type maintenance struct {
	isWaiting      bool
	nextDrainCheck mono.Time
	nextRefresh    mono.Time
}

func (s *Service) maintain() {
	m, now := &s.maintenance, s.config.Loop.Now()
	if s.self == nil || s.self.isUnlisted() || m.isWaiting {
		return
	}
	isLeader := s.leadsClusterShard()
	var edit func(*editor) error
	if isLeader {
		edit = s.planRepair()
	}
	if edit == nil {
		edit = s.planOwnChange()
	}
	if edit != nil {
		m.isWaiting = true
		s.submitUpdate(edit, func(err error) {
			if m.isWaiting = false; err != nil {
				s.config.Logger.Warn("cannot update the cluster state", "error", err)
			}
		})
	} else if isLeader && now >= m.nextRefresh {
		m.isWaiting, m.nextRefresh = true, now.Add(refreshInterval)
		s.config.Store.Get(catalog.ClusterShardName, catalog.StateKey, now.Add(catalogTimeout), func(record *catalog.Record, err error) {
			m.isWaiting = false
			if err := s.adoptRecord(record, err); err != nil {
				s.config.Logger.Debug("cannot read the cluster state", "error", err)
			}
		})
	}
}

func (s *Service) leadsClusterShard() bool {
	status, ok := s.host.Status(s.layout.systemShards[0].ShardID())
	return ok && status.IsLeader
}

// planRepair returns an edit that declares the overdue nodes lost, or nil if there is nothing to write.
func (s *Service) planRepair() func(*editor) error {
	if len(s.listDueNodes()) == 0 && s.layout.state.Version > initVersion {
		return nil
	}
	return func(e *editor) error {
		for _, id := range s.listDueNodes() {
			s.config.Logger.Warn("declaring a silent node lost", "node", e.next.findMember(id).Name, "silence", s.measureSilence(id))
			e.changeStatus(id, Status_STATUS_ACTIVE, Status_STATUS_LOST)
			e.changeStatus(id, Status_STATUS_DRAINING, Status_STATUS_REMOVED)
		}
		return nil
	}
}

// listDueNodes returns the working nodes that a majority of regions has reported silent for their repair time.
func (s *Service) listDueNodes() []topology.NodeID {
	var due []topology.NodeID
	for _, id := range s.health.silentNodes {
		member, seconds := s.layout.state.findMember(id), s.layout.settings.RepairAfterSeconds
		if s.RegionHealth(member.Region) == topology.Suspect {
			seconds = s.layout.settings.RegionRepairAfterSeconds
		}
		if member.isWorking() && s.measureSilence(id) >= convertSeconds(seconds) {
			due = append(due, id)
		}
	}
	return due
}

// planOwnChange returns an edit of this node's own entry, or nil if that is up to date.
func (s *Service) planOwnChange() func(*editor) error {
	self, now := s.self, s.config.Loop.Now()
	if self.Status == Status_STATUS_LOST {
		if !s.reachesMostRegions() {
			return nil
		}
		return func(e *editor) error {
			e.changeStatus(self.nodeID(), Status_STATUS_LOST, Status_STATUS_ACTIVE)
			return nil
		}
	}
	isDraining := self.Status == Status_STATUS_DRAINING
	if !isDraining && len(self.EarlierSlots) == 0 || now < s.maintenance.nextDrainCheck || now.Sub(s.selfChanged) < drainCheckInterval {
		return nil
	}
	s.maintenance.nextDrainCheck = now.Add(drainCheckInterval)
	if slices.ContainsFunc(s.host.ListShards(), func(id shard.ID) bool { return isDraining || s.isInEarlierSlot(id) }) {
		return nil
	}
	return func(e *editor) error {
		if e.next.findMember(self.nodeID()).Version == self.Version {
			e.editMember(self.nodeID()).EarlierSlots = nil
			e.changeStatus(self.nodeID(), Status_STATUS_DRAINING, Status_STATUS_REMOVED)
		}
		return nil
	}
}

func (s *Service) isInEarlierSlot(id shard.ID) bool {
	status, ok := s.host.Status(id)
	return ok && s.self.hasEarlierSlot(topology.ComputeSlot(string(status.Config.Name)))
}

// reachesMostRegions reports whether this node and its responsive counterparts span a majority of the regions.
func (s *Service) reachesMostRegions() bool {
	counterparts := s.layout.listCounterparts(s.self)
	regionCount := 1 + len(counterparts)
	responsive := slices.DeleteFunc(counterparts, func(node topology.NodeID) bool { return !s.config.Liveness.IsResponsive(node) })
	return 2*(1+len(responsive)) > regionCount
}
