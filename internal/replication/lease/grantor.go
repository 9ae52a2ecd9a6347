package lease

import (
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/topology"
)

type issuedGrant struct {
	holder  Peer
	promise *liveness.IssuedNodeLease
	message Message
	isAcked bool
	// isOverdue reports that an unanswered Revoke has declined the promise.
	isOverdue bool
	// revokedAt is when the first Revoke was sent, or 0.
	revokedAt mono.Time
	lastSent  mono.Time
}

// stopWaiting withdraws the grant's reason to end the promise, on which the leases of all other shards rest too.
func (g *issuedGrant) stopWaiting() {
	if g.isOverdue {
		g.promise.CancelDecline()
	}
}

// Grantor records the grants that bind a replica. A grant binds it across terms, until the holder releases it or the
// promise ends (rule 4).
type Grantor struct {
	grants []issuedGrant
}

// Grant issues a grant under promise, unless one of this term and role stands already. A leader passes its last log
// index, and a follower 0. It reports whether it issued one.
func (g *Grantor) Grant(env Environment, holder Peer, promise *liveness.IssuedNodeLease, term uint64, fromLeader bool, index uint64) bool {
	grant := g.find(holder.Replica, promise.Epoch)
	if grant == nil {
		g.grants = append(g.grants, issuedGrant{})
		grant = &g.grants[len(g.grants)-1]
	} else if grant.message.Term == term && grant.message.FromLeader == fromLeader && grant.revokedAt == 0 {
		return false
	}
	grant.stopWaiting()
	*grant = issuedGrant{holder: holder, promise: promise, lastSent: env.Now(), message: Message{
		Kind: KindGrant, Epoch: promise.Epoch, Sequence: promise.NextSequence(), Term: term, FromLeader: fromLeader, Index: index,
	}}
	env.SendLease(holder, grant.message)
	return true
}

// Revoke asks every holder that matches to release its grants.
func (g *Grantor) Revoke(env Environment, matches func(Peer) bool) {
	for index := range g.grants {
		if grant := &g.grants[index]; grant.isBinding() && grant.revokedAt == 0 && matches(grant.holder) {
			grant.revokedAt = env.Now()
			g.sendRevoke(env, grant)
		}
	}
}

// Receive handles KindGrantAck and KindRelease.
func (g *Grantor) Receive(env Environment, from Peer, message Message) {
	grant := g.find(from.Replica, message.Epoch)
	if message.Kind == KindGrantAck {
		if grant != nil && grant.message.Sequence == message.Sequence {
			grant.isAcked = true
		}
		return
	}
	if grant != nil && grant.isEndedBy(message) {
		grant.stopWaiting()
		g.grants = slices.DeleteFunc(g.grants, func(other issuedGrant) bool {
			return other.holder.Replica == from.Replica && other.promise.Epoch == message.Epoch
		})
	}
	env.SendLease(from, Message{Kind: KindReleaseAck, Epoch: message.Epoch, Sequence: message.Sequence})
}

// Resend forgets ended grants, repeats unanswered messages (rule 15), and ends the promise of a holder that does not
// answer a Revoke (rule 18).
func (g *Grantor) Resend(env Environment) {
	g.grants = slices.DeleteFunc(g.grants, func(grant issuedGrant) bool { return !grant.isBinding() })
	for index := range g.grants {
		grant := &g.grants[index]
		switch {
		case grant.revokedAt != 0:
			if !grant.isOverdue && env.IsRevokeOverdue(grant.holder.Node, grant.revokedAt) {
				grant.isOverdue = true
				grant.promise.Decline()
			}
			if env.IsResendDue(grant.holder.Node, grant.lastSent) {
				g.sendRevoke(env, grant)
			}
		case !grant.isAcked && env.IsResendDue(grant.holder.Node, grant.lastSent):
			grant.lastSent = env.Now()
			env.SendLease(grant.holder, grant.message)
		}
	}
}

// IsBoundTo reports whether a grant binds this replica to a holder that matches.
func (g *Grantor) IsBoundTo(matches func(Peer) bool) bool {
	for index := range g.grants {
		if grant := &g.grants[index]; grant.isBinding() && matches(grant.holder) {
			return true
		}
	}
	return false
}

// FindAcknowledged returns the index of a leader's grant of term that holder has acknowledged.
func (g *Grantor) FindAcknowledged(holder, term uint64) (index uint64, found bool) {
	for position := range g.grants {
		grant := &g.grants[position]
		if grant.holder.Replica == holder && grant.isBinding() && grant.isAcked && grant.revokedAt == 0 &&
			grant.message.Term == term && grant.message.FromLeader {
			index, found = max(index, grant.message.Index), true
		}
	}
	return index, found
}

func (g *Grantor) find(holder, epoch uint64) *issuedGrant {
	for index := range g.grants {
		if grant := &g.grants[index]; grant.holder.Replica == holder && grant.promise.Epoch == epoch {
			return grant
		}
	}
	return nil
}

func (g *Grantor) sendRevoke(env Environment, grant *issuedGrant) {
	grant.lastSent = env.Now()
	env.SendLease(grant.holder, Message{Kind: KindRevoke, Epoch: grant.message.Epoch, Sequence: grant.message.Sequence})
}

// Involves reports whether a grant to node is recorded, even an ended one.
func (g *Grantor) Involves(node topology.NodeID) bool {
	return slices.ContainsFunc(g.grants, func(grant issuedGrant) bool { return grant.holder.Node == node })
}
