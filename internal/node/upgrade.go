package node

import (
	"context"
	"net/http"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/upgrade"
	"sunkv/internal/node/admin"
)

// A finalization asks the nodes every activationPollInterval whether they have stored the version, for up to activationTimeout.
const activationPollInterval, activationTimeout = 100 * time.Millisecond, 10 * time.Second

func (e endpoints) planUpgrade(ctx context.Context) (upgrade.Plan, error) {
	// Finalize checks the members that change after this state again.
	state := e.services.Membership.State()
	status, err := e.collectStatus(ctx)
	answered := slices.DeleteFunc(slices.Clone(status.Nodes), func(node adminapi.NodeStatus) bool { return node.Report == nil })
	if len(answered) == 1 && answered[0].Report.Incompatibility != "" {
		// This node gets no new cluster state.
		return upgrade.Plan{}, adminapi.Errorf(http.StatusConflict, "node %s %s", e.self.Name, answered[0].Report.Incompatibility)
	}
	return upgrade.NewPlan(state, status.Nodes), err
}

func (e endpoints) getUpgradeStatus(request *http.Request) (any, error) {
	plan, err := e.planUpgrade(request.Context())
	return plan.UpgradeStatus, err
}

func (e endpoints) finalizeUpgrade(request *http.Request) (any, error) {
	var body adminapi.FinalizeUpgrade
	if err := admin.DecodeJSON(request, &body); err != nil {
		return nil, err
	}
	plan, err := e.planUpgrade(request.Context())
	if err != nil {
		return nil, err
	}
	if err := plan.Approve(body.SkippedNames); err != nil {
		return nil, classifyMembershipError(err)
	}
	if err := e.changeMembership(request.Context(), func(done func(error)) { e.services.Upgrade.Finalize(plan, done) }); err != nil {
		return nil, err
	}
	return e.waitForActivation(request.Context())
}

// waitForActivation returns once every node that answers has stored the cluster version, or after activationTimeout.
func (e endpoints) waitForActivation(ctx context.Context) (adminapi.UpgradeStatus, error) {
	for deadline := time.Now().Add(activationTimeout); ; time.Sleep(activationPollInterval) {
		plan, err := e.planUpgrade(ctx)
		isBehind := func(node adminapi.NodeVersions) bool {
			return node.HasAnswered && node.ActiveVersion < plan.ClusterVersion
		}
		if err != nil || !slices.ContainsFunc(plan.Nodes, isBehind) || time.Now().After(deadline) {
			return plan.UpgradeStatus, err
		}
	}
}
