package controller

import (
	"cmp"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/replication/staging"
	"sunkv/internal/topology"
)

// withdrawalDelay is how long, on the scenario's clock, an unfinished copy continues after the plan has stopped needing
// it. A plan follows noisy rates and brief suspicions, so it often needs the copy again within minutes.
const withdrawalDelay = 15 * time.Minute

// deferWithdrawal reports whether a request that the plan does not need stays in force for now.
func (s *Service) deferWithdrawal(current *reconcileState, request *stage) bool {
	node, _ := s.config.Topology.Node(request.node)
	input, region := &current.input, s.view.findRegion(node.Region)
	followsDemand := (request.priority == staging.PriorityForecast || request.priority == staging.PriorityDemand) && !request.isPinned &&
		input.Pin == nil && input.Policy.UsesLiveDemand()
	if request.readyAt != 0 || !followsDemand || input.CopyBudget != planner.CopiesUnlimited ||
		region == planner.NoRegion || current.regions[region].target != request.node {
		return false
	}
	now := s.config.Loop.Now()
	request.withdrawAt = cmp.Or(request.withdrawAt, now.Add(time.Duration(float64(withdrawalDelay)/input.Speed)))
	if now >= request.withdrawAt {
		return false
	}
	s.schedule.Add(current.led.id, request.withdrawAt.Sub(now))
	return true
}

// withdrawStage cancels a request, unless its copy is ready.
func (s *Service) withdrawStage(request *stage, reason string) {
	if request.readyAt != 0 {
		return
	}
	request.action = StageAction_STAGE_ACTION_CANCEL
	s.stageRequests.Add(request.node, request)
	s.logWithdrawal(request.led.name, request.node, reason)
}

func (s *Service) logWithdrawal(shardName string, target topology.NodeID, reason string) {
	node, _ := s.config.Topology.Node(target)
	s.config.Logger.Info("withdrew an unfinished copy", "shard", shardName, "target", node.Name, "reason", reason)
}
