package replica

import (
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// SetReturningHolders implements shard.Host.SetReturningHolders. It needs no log entry, because any grant is safe.
func (r *Replica) SetReturningHolders(nodes []topology.NodeID) {
	if r.leadership != nil {
		r.leadership.returningNodes = nodes
	}
}

// isReturningHolder reports whether peer gets a read grant by rule 33. The next fault of a flapping node would stop the writes again.
func (l *leadership) isReturningHolder(peer *peerState) bool {
	return slices.Contains(l.returningNodes, peer.Node) && !slices.Contains(l.removedNodes, peer.Node) && !l.env.Liveness.IsFlapping(peer.Node, l.env.Now)
}

// isListable reports whether peer belongs on the reader list once it holds this leader's grant. That grant alone is a lease
// for one of three voters (rule 11 c), so the return of such a voter causes no message to the third.
func (l *leadership) isListable(peer *peerState) bool {
	return peer.isMember && (l.isReader(peer.Node) || l.isReturningHolder(peer) &&
		!l.state.Config.HasQuorum(func(member *shard.Member) bool { return member.ReplicaId == l.id || member.ReplicaId == peer.Replica }))
}
