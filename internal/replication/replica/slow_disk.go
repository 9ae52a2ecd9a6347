package replica

import (
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// hasQuorumWithFasterDisks reports whether other voters that isEligible accepts sync much faster than this node, and can
// serve without it (rule 16).
func (c *core) hasQuorumWithFasterDisks(isEligible func(*peerState) bool) bool {
	monitor, config := c.env.Liveness, c.state.Config
	return config.HasQuorum(func(member *shard.Member) bool {
		node := member.Node()
		if !monitor.HasSlowerSyncs(c.env.Node, node, c.env.Now) || !monitor.IsResponsive(node) || config.IsQuarantined(member.ReplicaId) {
			return false
		}
		// A node whose disk is stalled reports its earlier latency, but asks for no renewal.
		issuedLease := monitor.FindIssuedNodeLease(node)
		return issuedLease != nil && issuedLease.IsRenewed(c.env.Now) && isEligible(c.findPeer(member.ReplicaId)) &&
			!slices.ContainsFunc(config.ListVoterNodes(c.env.Node), func(partner topology.NodeID) bool { return monitor.IsUnhealthyFor(node, partner) })
	})
}

// isDiskTooSlowForHandoff reports whether the voter on node syncs much slower than this leader, or recently did. A leader
// that must leave accepts that unless another voter is faster, because node would win the election after it anyway.
func (c *core) isDiskTooSlowForHandoff(node topology.NodeID) bool {
	isSlower := func(other topology.NodeID) bool {
		return c.env.Liveness.HasSlowerSyncs(other, c.env.Node, c.env.Now) || c.env.Liveness.HasRecentStalls(other, c.env.Now)
	}
	if !isSlower(node) || c.isQuarantined() {
		return false
	}
	return c.env.IsLeaving == nil || !c.env.IsLeaving() || c.hasResponsiveVoter(func(other topology.NodeID) bool {
		return !isSlower(other) && !c.isQuarantinedSuccessor(other) && !c.env.Liveness.IsImpaired(other)
	})
}
