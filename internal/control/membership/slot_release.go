package membership

import (
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// drainCheckInterval is the time between two scans of the replicas. It is also how long a node waits after a change of
	// its entry, for replicas that were being created on it under the earlier map, and for its clients to leave.
	drainCheckInterval = 5 * time.Second
	// releaseCheckInterval replaces it once a draining node holds only copies and archives.
	releaseCheckInterval = time.Second
)

// Layout implements balancing.Membership. It is safe for concurrent use.
func (s *Service) Layout() *clusterstate.Layout { return s.gossip.View().Layout }

func (s *Service) isDrainCheckDue() bool {
	status, now := s.self.Status, s.config.Loop.Now()
	return (status == clusterstate.Status_STATUS_DRAINING || status != clusterstate.Status_STATUS_LOST && len(s.self.EarlierSlots) > 0) &&
		now >= s.maintenance.nextDrainCheck && now.Sub(s.selfChanged) >= drainCheckInterval
}

// startDrainCheck releases the earlier slots whose replicas have left this node, which sends their clients to the new owners.
// It waits until that is half of them, to limit the versions of the State. A draining node without slots and replicas leaves.
func (s *Service) startDrainCheck() {
	m, self := &s.maintenance, s.self
	m.isWaiting, m.nextDrainCheck = true, s.config.Loop.Now().Add(drainCheckInterval)
	earlier, position, hasReplica := self.EarlierSlotMap(), int(self.Position), false
	var occupied []topology.PositionRange
	s.host.ScanReplicas(func(config *shard.Config) bool {
		_, isInService := s.host.Status(config.ShardID())
		if slot := topology.ComputeSlot(string(config.Name)); isInService && earlier.Find(slot) == position {
			occupied = append(occupied, topology.PositionRange{First: slot, Last: slot, Position: position})
		}
		hasReplica = hasReplica || isInService
		return true
	}, func() {
		if hasReplica {
			m.witnessWait = ""
		}
		var edit *clusterstate.Edit
		switch remaining := topology.NewSlotMap(occupied); {
		case s.self.GetVersion() != self.Version || 2*remaining.CountSlots()[position] > earlier.CountSlots()[position]:
		case len(earlier) > 0:
			edit = s.layout.State.NewReleaseEdit(self, remaining)
		case hasReplica:
		case s.config.ReleaseCopies() > 0:
			m.nextDrainCheck = s.config.Loop.Now().Add(releaseCheckInterval)
		case s.checkWitnessWait():
		default:
			edit = s.layout.State.NewEdit(self.NodeID(), &clusterstate.Edit_IsDrained{IsDrained: true})
		}
		if m.isWaiting = edit != nil; m.isWaiting {
			s.SubmitEdit(edit, s.finishMaintenance)
		}
	})
}
