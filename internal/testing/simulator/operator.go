package simulator

import (
	"slices"
	"time"

	"sunkv/internal/replication/rollback"
	"sunkv/internal/topology"
)

// acceptWipedDisk acts as the operator for the rest of the run: it accepts the loss of a wiped disk once a node reports
// that it waits for it.
func (s *simulation) acceptWipedDisk() {
	s.world.After(time.Second, s.acceptWipedDisk)
	isWiped := func(node topology.NodeID) bool { return slices.Contains(s.wipedNodes, node) }
	for _, h := range s.hosts {
		if node := h.process; node.IsRunning() && slices.ContainsFunc(node.core.Guard.FindWait(nil).SilentNodes, isWiped) {
			s.coverage["accepted_loss"]++
			node.core.Guard.AcceptLoss([]string{s.damagedHost.name}, node.core.Topology.Nodes(), func(rollback.Acceptance, error) {})
		}
	}
}
