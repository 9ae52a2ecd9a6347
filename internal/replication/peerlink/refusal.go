package peerlink

import (
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/replica"
	"sunkv/internal/topology"
)

// refusal is the highest sequence that this node has released in one epoch of a peer, for any shard (rule 8).
type refusal struct {
	epoch, sequence uint64
	knownAt         mono.Time
}

// RefuseGrants answers the lease messages for a replica that is absent, fenced or waiting for the check of its disk.
// An unanswered Revoke would end the sender's node lease, and so the leases of all shards that the two nodes share.
func (s *Set) RefuseGrants(from topology.NodeID, message *replica.Message) {
	switch message.Kind {
	case replica.Kind_KIND_GRANT, replica.Kind_KIND_REVOKE:
		l, added := s.ensureLink(from), refusal{epoch: message.Epoch, sequence: message.Sequence, knownAt: s.clock.Now}
		l.refusals = slices.DeleteFunc(l.refusals, func(old refusal) bool {
			if old.epoch == added.epoch {
				added.sequence = max(added.sequence, old.sequence)
			}
			return old.epoch == added.epoch || s.config.Liveness.IsEpochOver(from, old.epoch, old.knownAt)
		})
		l.refusals = append(l.refusals, added)
		fallthrough
	case replica.Kind_KIND_RELEASE:
		s.AnswerAsRemoved(from, message, &replica.Tombstone{})
	}
}

// RevokeIfRefused turns a delayed grant that RefuseGrants may have released into its revocation.
func (s *Set) RevokeIfRefused(from topology.NodeID, message *replica.Message) {
	if message.Kind == replica.Kind_KIND_GRANT && slices.ContainsFunc(s.ensureLink(from).refusals, func(refused refusal) bool {
		return refused.epoch == message.Epoch && refused.sequence >= message.Sequence
	}) {
		message.Kind = replica.Kind_KIND_REVOKE
	}
}
