package peerlink

import (
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

// A revocation that is answered late ends a node lease, and with it the leases of all shards that two nodes share. While the
// replication connection has a backlog, releases and the revocations that a commit or an election waits for therefore use
// peer.ClassLiveness. They may overtake any other message, as they may after a reconnection.

const (
	// minBypassedBytes is that backlog.
	minBypassedBytes = 8 << 10
	// maxQueuedRevocationBytes is the backlog of peer.ClassLiveness from which they wait like other messages, so that no heartbeat does.
	maxQueuedRevocationBytes = 2 << 10
)

// queueRevocation reports whether message belongs in l.revocations, and if so encodes it.
func (s *Set) queueRevocation(l *link, message *replica.Message) bool {
	isAwaited := message.Kind == replica.Kind_KIND_RELEASE || message.Kind == replica.Kind_KIND_REVOKE && s.config.AwaitsReleases(shard.ID(message.ShardId))
	network := s.config.Network
	if !isAwaited || network.QueuedBytes(l.node, peer.ClassReplication) < minBypassedBytes ||
		len(l.revocations)+network.QueuedBytes(l.node, peer.ClassLiveness) >= maxQueuedRevocationBytes {
		return false
	}
	l.revocations = message.AppendToBatch(l.revocations)
	return true
}

// sendRevocations omits the send time, as sendLargeEntries does.
func (s *Set) sendRevocations(l *link, durableSequence uint64) {
	if len(l.revocations) > 0 && s.config.Detector.MaySend(l.node) {
		s.config.Network.Send(l.node, peer.ClassLiveness, kindBatch, peer.AppendMarshal(l.revocations, &replica.Batch{DurableSequence: durableSequence}))
	}
	l.revocations = nil
}
