package simulator

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"sunkv/internal/replication/rollback"
	"sunkv/internal/topology"
)

var acceptCommandPattern = regexp.MustCompile("`sunkv node accept-loss (.*)`")

// acceptWipedVolumes acts as the operator for the rest of the run: it accepts the loss of a wiped volume once a node
// reports that it waits for it. That may lose writes only together with a rollback of another host.
func (s *simulation) acceptWipedVolumes() {
	if s.world.After(time.Second, s.acceptWipedVolumes); s.world.Now() < s.operatorStartTime {
		return
	}
	for _, h := range s.hosts {
		if !h.process.IsRunning() || s.damage.hasRollback && len(s.damage.hosts) > 1 {
			continue
		}
		node := h.process.services
		wait := node.Detector.FindWait(nil)
		command := acceptCommandPattern.FindStringSubmatch(node.Detector.FormatWait(wait))
		advised := slices.DeleteFunc(wait.SilentNodes, func(silent topology.NodeID) bool { return !node.Detector.IsSilenceEstablished(silent) })
		for index, silent := range advised {
			if s.isVolumeGone(silent) {
				s.tracef("%s accepts the loss of %s", h, s.formatNode(silent))
				s.coverage["accepted_loss"]++
				s.damage.mayHaveLostEntry = true
				// The reported command gives the id of a node that has never been admitted, since no member knows its name.
				node.Detector.AcceptLoss(strings.Fields(command[1])[index:index+1], node.Topology.Nodes(), func(rollback.Acceptance, error) {})
			}
		}
	}
}

func (s *simulation) isVolumeGone(node topology.NodeID) bool {
	h := s.hostsByNode[node]
	return !slices.Contains(h.volume.nodeIDs, node) && (h.unmounted == nil || !slices.Contains(h.unmounted.nodeIDs, node))
}
