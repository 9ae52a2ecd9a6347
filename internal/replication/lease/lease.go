// Package lease keeps one replica's grants: those that bind it (Grantor) and those that let it read (Holder). It is a
// pure state machine. docs/internals/leases.md states the protocol, and numbers the rules that the comments cite.
package lease

import (
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/topology"
)

// Peer names another replica of the shard.
type Peer struct {
	Replica uint64
	Node    topology.NodeID
}

// Kind is the type of a Message.
type Kind uint8

// The message types. Grant, Revoke and ReleaseAck go to the holder, the others to the grantor.
const (
	KindGrant Kind = iota
	KindGrantAck
	KindRevoke
	KindRelease
	KindReleaseAck
)

// Class is the type of a grant. Grants and releases of one class never affect those of the other.
type Class uint8

const (
	// VoteGrant goes from a follower to its leader, and restricts the follower's vote.
	VoteGrant Class = iota
	// ReadGrant goes from a voter to a reader, and restricts the voter's acknowledgements.
	ReadGrant
)

// Message refers to the grant with Class, Epoch and Sequence.
type Message struct {
	Kind     Kind
	Class    Class
	Epoch    uint64
	Sequence uint64
	// Term and Index are set only for KindGrant. A vote grant names the leader's term, and a read grant the grantor's
	// last log entry.
	Term, Index uint64
}

// withKind returns a message of kind that refers to the same grant.
func (m Message) withKind(kind Kind) Message {
	return Message{Kind: kind, Class: m.Class, Epoch: m.Epoch, Sequence: m.Sequence}
}

// Environment connects a Grantor or a Holder to its replica.
type Environment interface {
	Now() mono.Time
	// SendLease sends message after the replica has published its current lease.
	SendLease(to Peer, message Message)
	// IsResendDue reports whether a message that was sent to node at lastSent seems lost. If not, the environment
	// arranges for Resend to be called again.
	IsResendDue(node topology.NodeID, lastSent mono.Time) bool
	// IsRevokeOverdue is the same for the time after which an unanswered Revoke ends the node lease.
	IsRevokeOverdue(node topology.NodeID, firstSent mono.Time) bool
	// IsProbeOverdue is the same for a probe, which is never overdue while it is queued.
	IsProbeOverdue(node topology.NodeID, firstSent mono.Time) bool
	// IsConfirmationDue is the same for a vote grant whose node lease has outlasted a pause until resumedAt.
	IsConfirmationDue(resumedAt mono.Time) bool
	// IsDelayed reports whether the responses of node can be too late to prove a node lease that is in force.
	IsDelayed(node topology.NodeID) bool
	FindHeldNodeLease(node topology.NodeID, epoch uint64) *liveness.HeldNodeLease
	IsEpochOver(node topology.NodeID, epoch uint64, knownAt mono.Time) bool
}
