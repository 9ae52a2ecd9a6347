package replica

import (
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// SetPresumedLeaders names the nodes that may lead shard id, whose replica has known no leader since its node's start:
// one that has reported that, or those that have yet to answer. Nobody may modify nodes afterwards.
func (e *Environment) SetPresumedLeaders(id shard.ID, nodes []topology.NodeID) {
	if len(nodes) == 0 {
		delete(e.presumedLeaders, id)
		return
	}
	if e.presumedLeaders == nil {
		e.presumedLeaders = make(map[shard.ID][]topology.NodeID)
	}
	e.presumedLeaders[id] = nodes
}

// awaitsPresumedLeader implements rule 34. It reports whether a replica without a leader neither campaigns nor asks about its membership.
func (r *Replica) awaitsPresumedLeader() bool {
	return slices.ContainsFunc(r.env.presumedLeaders[r.shardID], r.env.Liveness.IsResponsive) && !r.requests.hasRecentRefusal()
}

// SummarizeLeadership returns the term if this replica leads and node has a member, and whether that gets a read grant once
// it has caught up. Its catch-up is ranked by readsPerHour, and by isUrgent, which reports that a request waits there.
func (r *Replica) SummarizeLeadership(node topology.NodeID, readsPerHour uint32, isUrgent bool) (term uint64, isGrantee bool) {
	l, peer := r.leadership, r.findPeer(r.state.Config.FindNode(node).GetReplicaId())
	if l == nil || peer == nil || r.findLeaderNode() != r.env.Node {
		return 0, false
	}
	state := &peer.follower.resync
	state.readsPerHour, state.hasRemoteReads = readsPerHour, state.hasRemoteReads || isUrgent
	if state.isQueued {
		l.requestResync(peer)
	}
	return r.term, l.mayGrant(peer)
}
