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

// grantSet holds the grants of one term.
type grantSet struct {
	term uint64
	// wasLeader reports that a grant of the set was accepted while this replica led in term.
	wasLeader bool
	// required lists the replicas that this replica voted for since the set was created (rule 9).
	required []uint64
	grants   []heldGrant
}

// release is the highest sequence that was released in one epoch of one node.
type release struct {
	grantor  Peer
	epoch    uint64
	sequence uint64
	knownAt  mono.Time
	// lastSent is when Release was last sent, or 0 once it is acknowledged.
	lastSent mono.Time
}

// Holder records the grants that a replica has accepted.
type Holder struct {
	sets     []grantSet
	releases []release
	// version increases whenever the result of Evaluate may have changed.
	version uint64
}

// Version increases with every change of the held grants.
func (h *Holder) Version() uint64 { return h.version }

// Receive handles KindGrant, KindRevoke and KindReleaseAck, for a replica in term.
func (h *Holder) Receive(env Environment, from Peer, message Message, term uint64, isLeader bool) {
	switch message.Kind {
	case KindGrant:
		h.receiveGrant(env, from, message, term, isLeader)
	case KindRevoke:
		h.release(env, from, message)
	default:
		if record := h.findRelease(from, message.Epoch); record != nil && message.Sequence >= record.sequence {
			record.lastSent = 0
		}
	}
}

func (h *Holder) receiveGrant(env Environment, from Peer, message Message, term uint64, isLeader bool) {
	if message.Term > term {
		return
	}
	grant := heldGrant{grantor: from, message: message}
	isHeld := slices.ContainsFunc(h.sets, func(set grantSet) bool { return slices.Contains(set.grants, grant) })
	if !isHeld {
		if !h.mayAccept(grant, term, isLeader) {
			h.release(env, from, message)
			return
		}
		h.accept(env, grant, isLeader)
	}
	env.SendLease(from, Message{Kind: KindGrantAck, Epoch: message.Epoch, Sequence: message.Sequence})
}

func (h *Holder) accept(env Environment, grant heldGrant, isLeader bool) {
	// Terms only increase, so the set of the current term is the last one.
	if len(h.sets) == 0 || h.sets[len(h.sets)-1].term != grant.message.Term {
		h.sets = append(h.sets, grantSet{term: grant.message.Term})
	}
	set := &h.sets[len(h.sets)-1]
	set.wasLeader = set.wasLeader || isLeader
	// Forgetting a grant is always safe. One that is superseded or can never be usable again needs no Release.
	now := env.Now()
	set.grants = slices.DeleteFunc(set.grants, func(held heldGrant) bool {
		if held.grantor != grant.grantor {
			return false
		}
		if held.message.Epoch == grant.message.Epoch {
			return held.message.Sequence < grant.message.Sequence
		}
		return !isValid(env, held, now) && isValid(env, grant, now)
	})
	set.grants = append(set.grants, grant)
	h.version++
}

// release implements rule 8 for the grant that message names.
func (h *Holder) release(env Environment, grantor Peer, message Message) {
	record := h.findRelease(grantor, message.Epoch)
	if record == nil {
		h.releases = slices.DeleteFunc(h.releases, func(old release) bool {
			return env.IsEpochOver(old.grantor.Node, old.epoch, old.knownAt)
		})
		h.releases = append(h.releases, release{epoch: message.Epoch, knownAt: env.Now()})
		record = &h.releases[len(h.releases)-1]
	}
	if message.Sequence >= record.sequence {
		record.grantor, record.sequence, record.lastSent = grantor, message.Sequence, env.Now()
	}
	for index := range h.sets {
		h.sets[index].grants = slices.DeleteFunc(h.sets[index].grants, func(held heldGrant) bool {
			return held.grantor.Node == grantor.Node && held.message.Epoch == record.epoch && held.message.Sequence <= record.sequence
		})
	}
	h.sets = slices.DeleteFunc(h.sets, func(set grantSet) bool { return len(set.grants) == 0 })
	h.version++
	env.SendLease(grantor, Message{Kind: KindRelease, Epoch: record.epoch, Sequence: record.sequence})
}

// Release gives up every grant that matches.
func (h *Holder) Release(env Environment, matches func(grantor Peer, term uint64) bool) {
	var selected []heldGrant
	for _, set := range h.sets {
		for _, grant := range set.grants {
			if matches(grant.grantor, set.term) {
				selected = append(selected, grant)
			}
		}
	}
	for _, grant := range selected {
		h.release(env, grant.grantor, grant.message)
	}
}

// Resend repeats each unanswered Release (rule 15).
func (h *Holder) Resend(env Environment) {
	for index := range h.releases {
		if record := &h.releases[index]; record.lastSent != 0 && env.IsResendDue(record.grantor.Node, record.lastSent) {
			record.lastSent = env.Now()
			env.SendLease(record.grantor, Message{Kind: KindRelease, Epoch: record.epoch, Sequence: record.sequence})
		}
	}
}

// HasGrant reports whether a grant of term from the replica grantor is held under a valid promise.
func (h *Holder) HasGrant(env Environment, grantor, term uint64) bool {
	if len(h.sets) == 0 || h.sets[len(h.sets)-1].term != term {
		return false
	}
	for _, grant := range h.sets[len(h.sets)-1].grants {
		if grant.grantor.Replica == grantor && isValid(env, grant, env.Now()) {
			return true
		}
	}
	return false
}

func (h *Holder) findRelease(grantor Peer, epoch uint64) *release {
	for index := range h.releases {
		if record := &h.releases[index]; record.grantor.Node == grantor.Node && record.epoch == epoch {
			return record
		}
	}
	return nil
}

// HasUnansweredRelease reports whether a Release to a node that matches awaits its acknowledgement.
func (h *Holder) HasUnansweredRelease(matches func(topology.NodeID) bool) bool {
	return slices.ContainsFunc(h.releases, func(record release) bool { return record.lastSent != 0 && matches(record.grantor.Node) })
}

// Involves reports whether a grant of node is held, or its release is unanswered.
func (h *Holder) Involves(node topology.NodeID) bool {
	return h.HasUnansweredRelease(func(grantor topology.NodeID) bool { return grantor == node }) ||
		slices.ContainsFunc(h.sets, func(set grantSet) bool {
			return slices.ContainsFunc(set.grants, func(grant heldGrant) bool { return grant.grantor.Node == node })
		})
}
