package lease

import (
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/topology"
)

type issuedGrant struct {
	holder      Peer
	issuedLease *liveness.IssuedNodeLease
	message     Message
	isAcked     bool
	// isProbed and isRevoked report an unanswered probe or Revoke, which was first sent at requestedAt.
	isProbed, isRevoked bool
	// isOverdue reports that the missing answer has declined the node lease.
	isOverdue   bool
	requestedAt mono.Time
	lastSent    mono.Time
}

func (g *issuedGrant) send(env Environment) {
	message := g.message
	if g.lastSent = env.Now(); g.isRevoked {
		message = message.withKind(KindRevoke)
	}
	env.SendLease(g.holder, message)
}

func (g *issuedGrant) declineNodeLease() {
	g.isOverdue = true
	g.issuedLease.Decline()
}

// cancelDecline withdraws the grant's reason to end the node lease, on which the leases of all other shards rest too.
func (g *issuedGrant) cancelDecline() {
	if g.isOverdue {
		g.issuedLease.CancelDecline()
	}
}

func (g *issuedGrant) isActive(class Class) bool {
	return g.message.Class == class && !g.isRevoked && g.isBinding()
}

// Grantor records the grants that bind a replica.
type Grantor struct {
	grants []issuedGrant
}

// GrantVote issues a vote grant to the leader of term under node lease, unless one is active.
func (g *Grantor) GrantVote(env Environment, leader Peer, issuedLease *liveness.IssuedNodeLease, term uint64) {
	if grant := g.find(leader.Replica, VoteGrant, issuedLease.Epoch); grant == nil || grant.isRevoked || grant.message.Term != term {
		g.issue(env, leader, issuedLease, Message{Class: VoteGrant, Term: term})
	}
}

// GrantRead issues a read grant under node lease, unless one is active or its release is overdue. It reports whether it did.
func (g *Grantor) GrantRead(env Environment, reader Peer, issuedLease *liveness.IssuedNodeLease, lastIndex, lastTerm uint64) bool {
	if grant := g.find(reader.Replica, ReadGrant, issuedLease.Epoch); grant != nil && (!grant.isRevoked || grant.isOverdue) {
		return false
	}
	g.issue(env, reader, issuedLease, Message{Class: ReadGrant, Term: lastTerm, Index: lastIndex})
	return true
}

func (g *Grantor) issue(env Environment, holder Peer, issuedLease *liveness.IssuedNodeLease, message Message) {
	grant := g.find(holder.Replica, message.Class, issuedLease.Epoch)
	if grant == nil {
		g.grants = appendExactly(g.grants, issuedGrant{})
		grant = &g.grants[len(g.grants)-1]
	}
	grant.cancelDecline()
	message.Epoch, message.Sequence = issuedLease.Epoch, issuedLease.NextSequence()
	*grant = issuedGrant{holder: holder, issuedLease: issuedLease, message: message}
	grant.send(env)
}

// appendExactly is append without spare capacity, for the short lists that every replica keeps.
func appendExactly[T any](list []T, element T) []T {
	return append(append(make([]T, 0, len(list)+1), list...), element)
}

// Revoke asks every holder that matches to release its grants of class.
func (g *Grantor) Revoke(env Environment, class Class, matches func(Peer) bool) {
	for index := range g.grants {
		if grant := &g.grants[index]; grant.isActive(class) && matches(grant.holder) {
			grant.isRevoked, grant.requestedAt = true, env.Now()
			grant.send(env)
		}
	}
}

// Probe asks every holder that matches to acknowledge its read grant again (rule 27).
func (g *Grantor) Probe(env Environment, matches func(Peer) bool) {
	for index := range g.grants {
		if grant := &g.grants[index]; grant.isActive(ReadGrant) && !grant.isProbed && matches(grant.holder) {
			grant.isAcked, grant.isProbed, grant.requestedAt = false, true, env.Now()
			grant.send(env)
		}
	}
}

// Receive handles KindGrantAck and KindRelease. It reports whether the holder has released a grant that was not revoked.
func (g *Grantor) Receive(env Environment, from Peer, message Message) (isRefused bool) {
	if message.Kind == KindGrantAck {
		if grant := g.find(from.Replica, message.Class, message.Epoch); grant != nil && grant.message.Sequence == message.Sequence {
			grant.isAcked, grant.isProbed = true, false
		}
		return false
	}
	g.grants = slices.DeleteFunc(g.grants, func(grant issuedGrant) bool {
		isEnded := grant.holder.Replica == from.Replica && grant.isEndedBy(message)
		if isEnded {
			grant.cancelDecline()
			isRefused = !grant.isRevoked
		}
		return isEnded
	})
	env.SendLease(from, message.withKind(KindReleaseAck))
	return isRefused
}

// Resend forgets ended grants, repeats unanswered messages (rule 15), and ends the node lease of a holder that does not
// answer a Revoke or a probe (rules 18 and 27).
func (g *Grantor) Resend(env Environment) {
	g.grants = slices.DeleteFunc(g.grants, func(grant issuedGrant) bool { return !grant.isBinding() })
	for index := range g.grants {
		grant := &g.grants[index]
		if resumedAt := grant.issuedLease.ResumedAt; grant.lastSent < resumedAt && grant.message.Class == VoteGrant && env.IsConfirmationDue(resumedAt) {
			// A leader that was removed during the pause has stopped repeating its Release.
			grant.isAcked = false
		}
		if grant.isAcked && !grant.isRevoked {
			continue
		}
		if node := grant.holder.Node; grant.isRevoked && !grant.isOverdue && env.IsRevokeOverdue(node, grant.requestedAt) {
			grant.declineNodeLease()
		} else if !grant.isRevoked && grant.isProbed && env.IsProbeOverdue(node, grant.requestedAt) {
			grant.isRevoked = true
			grant.declineNodeLease()
		}
		if env.IsResendDue(grant.holder.Node, grant.lastSent) {
			grant.send(env)
		}
	}
}

// IsBoundTo reports whether a grant of class, even a revoked one, binds this replica to the replica holder.
func (g *Grantor) IsBoundTo(class Class, holder uint64) bool {
	return g.contains(func(grant *issuedGrant) bool {
		return grant.holder.Replica == holder && grant.message.Class == class && grant.isBinding()
	})
}

// IsBoundToAny reports whether a grant, even a revoked one, binds this replica to a holder that matches.
func (g *Grantor) IsBoundToAny(matches func(Peer) bool) bool {
	return g.contains(func(grant *issuedGrant) bool { return matches(grant.holder) && grant.isBinding() })
}

// HasReader reports whether a read grant that is not revoked binds this replica to the replica holder.
func (g *Grantor) HasReader(holder uint64) bool {
	return g.contains(func(grant *issuedGrant) bool { return grant.holder.Replica == holder && grant.isActive(ReadGrant) })
}

// FindAcknowledged returns the newest read grant that the replica holder has acknowledged, unless it is revoked.
func (g *Grantor) FindAcknowledged(holder uint64) (message Message, found bool) {
	for index := range g.grants {
		if grant := &g.grants[index]; grant.holder.Replica == holder && grant.isActive(ReadGrant) && grant.isAcked {
			message, found = grant.message, true
		}
	}
	return message, found
}

// Involves reports whether a grant to one of nodes is recorded, even an ended one.
func (g *Grantor) Involves(nodes []topology.NodeID) bool {
	return g.contains(func(grant *issuedGrant) bool { return slices.Contains(nodes, grant.holder.Node) })
}

func (g *Grantor) contains(matches func(*issuedGrant) bool) bool { return g.findFunc(matches) != nil }

func (g *Grantor) find(holder uint64, class Class, epoch uint64) *issuedGrant {
	return g.findFunc(func(grant *issuedGrant) bool {
		return grant.holder.Replica == holder && grant.message.Class == class && grant.message.Epoch == epoch
	})
}

func (g *Grantor) findFunc(matches func(*issuedGrant) bool) *issuedGrant {
	for index := range g.grants {
		if grant := &g.grants[index]; matches(grant) {
			return grant
		}
	}
	return nil
}
