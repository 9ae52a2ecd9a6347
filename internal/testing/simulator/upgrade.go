package simulator

import (
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/upgrade"
	"sunkv/internal/version"
)

// nextVersion is that of the simulated next binary. Its entries store one more record.
const nextVersion = version.Max + 1

// chooseBinary returns the versions of the binary that a host starts. Any start may be a rollback, until the operator
// has tried to finalize.
func (s *simulation) chooseBinary() version.Range {
	if s.hasTriedToFinalize || s.options.MixesVersions && s.isActive && s.drawChance(0.8) {
		return version.Range{Min: version.Max, Max: nextVersion}
	}
	return version.Supported
}

func (s *simulation) startUpgrade() {
	if !s.options.MixesVersions {
		return
	}
	s.repeat(s.plan.FaultPhase/time.Duration(2*len(s.hosts)), func() {
		if h := pickRandom(s, s.hosts); s.allowsRestarts && (h.runsOldBinary() || s.drawChance(0.3)) {
			s.restartProcess(h)
		}
	})
	s.repeat(s.plan.FaultPhase/8, s.tryToFinalize)
}

func (h *host) runsOldBinary() bool { return h.machine.SupportedVersions.Max < nextVersion }

func (s *simulation) restartProcess(h *host) {
	s.stopIfRunning(h)
	s.startIfAllowed(h)
}

// tryToFinalize sometimes skips the nodes with the old binary, as an operator would who takes them for failed.
func (s *simulation) tryToFinalize() {
	coordinator := pickRandom(s, s.hosts).process
	if !s.allowsRestarts || !coordinator.isServing() || coordinator.host.runsOldBinary() {
		return
	}
	var nodes []adminapi.NodeStatus
	for _, node := range coordinator.services.Topology.Nodes() {
		nodes = append(nodes, adminapi.NodeStatus{Node: node})
	}
	plan := upgrade.NewPlan(coordinator.services.Membership.State(), nodes)
	if plan.TargetVersion == plan.ClusterVersion || plan.Approve(nil) != nil && !s.drawChance(0.2) {
		return
	}
	s.tracef("%s finalizes version %d", coordinator, plan.TargetVersion)
	s.hasTriedToFinalize = true
	coordinator.services.Upgrade.Finalize(plan, func(err error) { s.tracef("%s has ended finalizing with error %v", coordinator, err) })
}

// finishUpgrade replaces the old binaries that a finalization may have excluded. Without one, the versions stay mixed.
func (s *simulation) finishUpgrade() {
	for _, h := range s.hosts {
		if s.hasTriedToFinalize && h.runsOldBinary() {
			s.coverage["skipped_node"]++
			s.restartProcess(h)
		}
	}
}
