package lease

import (
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

type heldGrant struct {
	grantor Peer
	message Message
}

// release is the highest sequence that was released of one class in one epoch of one node.
type release struct {
	grantor  Peer
	class    Class
	epoch    uint64
	sequence uint64
	knownAt  mono.Time
	// lastSent is when Release was last sent, or 0 once it is acknowledged.
	lastSent mono.Time
}

func (r *release) buildMessage() Message {
	return Message{Kind: KindRelease, Class: r.class, Epoch: r.epoch, Sequence: r.sequence}
}

// Holder records the grants that a replica has accepted.
type Holder struct {
	grants   []heldGrant
	releases []release
	version  uint64
}

// Version increases with every change of the held grants.
func (h *Holder) Version() uint64 { return h.version }

// Receive handles KindGrant, KindRevoke and KindReleaseAck, for a replica in term.
func (h *Holder) Receive(env Environment, from Peer, message Message, term uint64, isLeader bool) {
	switch message.Kind {
	case KindGrant:
		h.receiveGrant(env, heldGrant{grantor: from, message: message}, term, isLeader)
	case KindRevoke:
		h.release(env, from, message)
	default:
		if record := h.findRelease(from, message); record != nil && message.Sequence >= record.sequence {
			record.lastSent = 0
		}
	}
}

func (h *Holder) receiveGrant(env Environment, grant heldGrant, term uint64, isLeader bool) {
	if !slices.Contains(h.grants, grant) {
		if !h.mayAccept(grant, term, isLeader) {
			h.release(env, grant.grantor, grant.message)
			return
		}
		h.accept(env, grant)
	}
	env.SendLease(grant.grantor, grant.message.withKind(KindGrantAck))
}

func (h *Holder) accept(env Environment, grant heldGrant) {
	// Forgetting a grant is always safe. One that is superseded or can never be usable again needs no Release.
	now := env.Now()
	h.grants = slices.DeleteFunc(h.grants, func(held heldGrant) bool {
		if held.grantor != grant.grantor || held.message.Class != grant.message.Class {
			return false
		}
		if held.message.Epoch == grant.message.Epoch {
			return held.message.Sequence < grant.message.Sequence
		}
		return !isValid(env, held, now) && isValid(env, grant, now)
	})
	h.grants = appendExactly(h.grants, grant)
	h.version++
}

// release implements rule 8 for the grant that message names.
func (h *Holder) release(env Environment, grantor Peer, message Message) {
	record := h.findRelease(grantor, message)
	if record == nil {
		h.releases = slices.DeleteFunc(h.releases, func(old release) bool {
			return env.IsEpochOver(old.grantor.Node, old.epoch, old.knownAt)
		})
		h.releases = appendExactly(h.releases, release{class: message.Class, epoch: message.Epoch, knownAt: env.Now()})
		record = &h.releases[len(h.releases)-1]
	}
	if message.Sequence >= record.sequence {
		record.grantor, record.sequence, record.lastSent = grantor, message.Sequence, env.Now()
	}
	h.grants = slices.DeleteFunc(h.grants, h.isReleased)
	h.version++
	env.SendLease(grantor, record.buildMessage())
}

// Release gives up every grant that matches.
func (h *Holder) Release(env Environment, matches func(grantor Peer, class Class) bool) {
	h.releaseMatching(env, func(grant heldGrant) bool { return matches(grant.grantor, grant.message.Class) })
}

// ReleaseVoteGrants gives up the vote grants that are valid or from a delayed node. The others end with their node lease and
// need no message, so the caller must repeat the call when a node lease becomes valid.
func (h *Holder) ReleaseVoteGrants(env Environment) {
	h.releaseMatching(env, func(grant heldGrant) bool {
		return grant.message.Class == VoteGrant && (isValid(env, grant, env.Now()) || env.IsDelayed(grant.grantor.Node))
	})
}

func (h *Holder) releaseMatching(env Environment, matches func(heldGrant) bool) {
	for {
		index := slices.IndexFunc(h.grants, matches)
		if index < 0 {
			return
		}
		h.release(env, h.grants[index].grantor, h.grants[index].message)
	}
}

// Resend repeats each unanswered Release (rule 15).
func (h *Holder) Resend(env Environment) {
	for index := range h.releases {
		if record := &h.releases[index]; record.lastSent != 0 && env.IsResendDue(record.grantor.Node, record.lastSent) {
			record.lastSent = env.Now()
			env.SendLease(record.grantor, record.buildMessage())
		}
	}
}

// HasVoteGrant reports whether a vote grant of term from the replica grantor is held under a valid node lease.
func (h *Holder) HasVoteGrant(env Environment, grantor, term uint64) bool {
	return slices.ContainsFunc(h.grants, func(grant heldGrant) bool {
		return grant.grantor.Replica == grantor && grant.message.Class == VoteGrant && grant.message.Term == term && isValid(env, grant, env.Now())
	})
}

func (h *Holder) findRelease(grantor Peer, message Message) *release {
	for index := range h.releases {
		if record := &h.releases[index]; record.grantor.Node == grantor.Node && record.class == message.Class && record.epoch == message.Epoch {
			return record
		}
	}
	return nil
}

// HasUnansweredRelease reports whether a Release to a node that matches awaits its acknowledgement.
func (h *Holder) HasUnansweredRelease(matches func(topology.NodeID) bool) bool {
	return slices.ContainsFunc(h.releases, func(record release) bool { return record.lastSent != 0 && matches(record.grantor.Node) })
}

// Involves reports whether a grant of one of nodes is held, or its release is unanswered.
func (h *Holder) Involves(nodes []topology.NodeID) bool {
	return h.HasUnansweredRelease(func(grantor topology.NodeID) bool { return slices.Contains(nodes, grantor) }) ||
		slices.ContainsFunc(h.grants, func(grant heldGrant) bool { return slices.Contains(nodes, grant.grantor.Node) })
}
