package inventory

import (
	"cmp"
	"fmt"
	"slices"

	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// RetireShard commits notice, and returns once every node that answers has stored it. Those nodes must span a majority
// of the regions, because a restarted node asks such a majority before its replicas take part.
func (o *Operator) RetireShard(notice *noticelog.Notice) error {
	if err := o.caller.RunStep(o.service.config.Notices.NewAppendStep(notice)); err != nil {
		return err
	}
	result, err := o.WaitForNodes(shard.ID(notice.ShardId), "fenced the shard", (*ReplicaInfo).GetIsRetired)
	return cmp.Or(err, o.service.RequireMajority(result))
}

func (s *Service) RequireMajority(result Inventory) error {
	var regions []string
	for _, replicaInfo := range result.ReplicaInfos {
		if !replicaInfo.isUnlisted && !slices.Contains(regions, replicaInfo.Node.Region) {
			regions = append(regions, replicaInfo.Node.Region)
		}
	}
	if regionCount := len(s.config.Topology.Regions()); 2*len(regions) <= regionCount {
		return fmt.Errorf("only %d of %d regions answer, and fencing a shard needs a majority: remove the nodes that are permanently lost", len(regions), regionCount)
	}
	return nil
}

// WaitForNodes returns the first inventory in which every node that answers satisfies isDone.
func (o *Operator) WaitForNodes(id shard.ID, goal string, isDone func(*ReplicaInfo) bool) (Inventory, error) {
	return o.pollNodes(o.Collect, id, goal, isDone)
}

// WaitForRunningNodes is WaitForNodes for a result that is only reported. It lists a node as silent without asking it, if no peer hears it.
func (o *Operator) WaitForRunningNodes(id shard.ID, goal string, isDone func(*ReplicaInfo) bool) (Inventory, error) {
	return o.pollNodes(o.collectFromRunningNodes, id, goal, isDone)
}

func (o *Operator) collectFromRunningNodes(query *Query) (Inventory, error) {
	s := o.service
	return operation.Await(o.caller, func(done func(Inventory, error)) {
		s.queryNodesExcept(s.config.Topology.Nodes(), s.IsUnheard, query, done)
	})
}

// IsUnheard reports whether neither this node nor a responsive peer gets heartbeats from node.
func (s *Service) IsUnheard(node topology.NodeID) bool {
	config := s.config
	return config.Topology.Health(node).IsSilent() && !config.Liveness.IsResponsive(node) && !config.Membership.IsHeardByPeer(node) && node != config.Topology.Self().ID
}

func (o *Operator) pollNodes(collect func(*Query) (Inventory, error), id shard.ID, goal string, isDone func(*ReplicaInfo) bool) (result Inventory, err error) {
	err = o.caller.Poll(leadercommand.CommandTimeout, func() (reason string, err error) {
		result, err = collect(&Query{ShardId: uint64(id)})
		for _, replicaInfo := range result.ReplicaInfos {
			if !isDone(replicaInfo.ReplicaInfo) {
				reason = fmt.Sprintf("node %s has not %s", replicaInfo.Node.Name, goal)
			}
		}
		return reason, err
	})
	return result, err
}

func (s *Service) listResponsivePeers() (nodes []uint64) {
	for _, node := range s.config.Liveness.Peers() {
		if s.config.Liveness.IsResponsive(node) {
			nodes = append(nodes, uint64(node))
		}
	}
	return nodes
}

// FindListener returns a node that has answered a query with ListsResponsivePeers, and is node or hears its heartbeats.
func (v Inventory) FindListener(node topology.NodeID) (listener topology.Node, isFound bool) {
	for _, answer := range v.ReplicaInfos {
		if answer.Node.ID == node || slices.Contains(answer.ResponsivePeers, uint64(node)) {
			return answer.Node, true
		}
	}
	return listener, false
}

// describeRunningNode names a node that has not answered although another one hears its heartbeats, or returns "".
func (v Inventory) describeRunningNode() string {
	for _, silent := range v.SilentNodes {
		if listener, isHeard := v.FindListener(silent.ID); isHeard {
			return fmt.Sprintf("node %s is running according to node %s, and may still serve, but does not answer this node: pass --admin of a node that reaches it, or stop it",
				silent.Name, listener.Name)
		}
	}
	return ""
}

// CollectBeforeFence is CollectSources for an operation that fences the shard of first if that has no quorum. In that
// case it fails while a silent node is known to run.
func (o *Operator) CollectBeforeFence(first *shard.Config) (result Inventory, err error) {
	// A node that has just stopped counts as responsive during the first query.
	err = o.caller.Poll(2*QueryTimeout, func() (reason string, err error) {
		if result, err = o.CollectSources(&Query{ShardId: first.Id, ListsResponsivePeers: true}); err != nil || result.HasQuorum(first) {
			return "", err
		}
		return result.describeRunningNode(), nil
	})
	return result, err
}
