package upgrade

import (
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/membership/clusterstate"
)

// maxNamedBlockerCount bounds the error of Approve.
const maxNamedBlockerCount = 5

// Plan is the next finalization.
type Plan struct {
	adminapi.UpgradeStatus
	// stateVersion is that of the cluster state from which the plan was made.
	stateVersion uint64
}

// NewPlan targets the highest version that any member supports. It judges a member without a report in nodes by the
// binary that it last recorded in state.
func NewPlan(state *clusterstate.State, nodes []adminapi.NodeStatus) Plan {
	plan := Plan{stateVersion: state.Version}
	plan.ClusterVersion, plan.TargetVersion = state.FindClusterVersion(), state.FindClusterVersion()
	for _, node := range nodes {
		added := adminapi.NodeVersions{
			Name: node.Name, Region: node.Region, MaxVersion: state.FindMaxVersion(state.FindMember(node.ID)), Incompatibility: node.Incompatibility,
		}
		if report := node.Report; report != nil {
			added.HasAnswered, added.Binary, added.MaxVersion, added.ActiveVersion = true, report.Version, report.Versions.Supported.Max, report.Versions.Active
		}
		plan.Nodes, plan.TargetVersion = append(plan.Nodes, added), max(plan.TargetVersion, added.MaxVersion)
	}
	for index, node := range plan.Nodes {
		switch {
		case node.MaxVersion == plan.TargetVersion:
		case node.HasAnswered:
			plan.Nodes[index].Blocker = fmt.Sprintf("node %s runs a binary without version %d: restart it with the new binary", node.Name, plan.TargetVersion)
		default:
			plan.Nodes[index].Blocker = fmt.Sprintf("node %s does not answer, and last ran a binary without version %d: "+
				"start it with the new binary, or finalize with --skip %[1]s", node.Name, plan.TargetVersion)
		}
	}
	return plan
}

// Approve returns a clusterstate.ErrInvalid if a node blocks the plan. skippedNames holds silent nodes that may not.
func (p Plan) Approve(skippedNames []string) error {
	for _, name := range skippedNames {
		if !slices.ContainsFunc(p.Nodes, func(node adminapi.NodeVersions) bool { return node.Name == name }) {
			return fmt.Errorf("%w: no node is named %q", clusterstate.ErrInvalid, name)
		}
	}
	var blockers []string
	for _, node := range p.Nodes {
		if node.Blocker != "" && (node.HasAnswered || !slices.Contains(skippedNames, node.Name)) {
			blockers = append(blockers, node.Blocker)
		}
	}
	if len(blockers) == 0 {
		return nil
	}
	if omittedCount := len(blockers) - maxNamedBlockerCount; omittedCount > 0 {
		blockers = append(blockers[:maxNamedBlockerCount], fmt.Sprintf("sunkv upgrade status lists %d more", omittedCount))
	}
	return fmt.Errorf("%w: cannot finalize version %d: %s", clusterstate.ErrInvalid, p.TargetVersion, strings.Join(blockers, "; "))
}
