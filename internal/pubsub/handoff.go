package pubsub

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// The queries of held messages can outlast a planned stop. Just before it exits, a node therefore gives those messages to a successor.
// They keep their origin and its sequences, so receivers discard a duplicate, or a message that one of them has overtaken.

const (
	// HandoffTime suffices to drain the windows, and to send the held messages to the successor.
	HandoffTime = 3 * time.Second
	// maxStopTime is how long a node can run after its stop notice.
	maxStopTime = 20 * time.Second
	// maxPartCount is the number of sequences that a handoff reserves for the parts of one publication.
	maxPartCount = 1 << 20
)

// advanceHandoff chooses a successor, and hands off once all queued messages are held and all earlier ones are acknowledged.
func (s *sender) advanceHandoff() {
	if s.successor == 0 || !s.canAdopt(s.successor) {
		s.successor = s.findSuccessor()
	}
	if s.successor == 0 || s.awaitsAcknowledgment() {
		return
	}
	for _, queue := range s.queues {
		if slices.ContainsFunc(queue, func(queued *publication) bool { return queued.heldBytes == 0 }) {
			return
		}
	}
	for _, publisherID := range slices.Sorted(maps.Keys(s.queues)) {
		for _, held := range s.queues[publisherID] {
			s.handOffMessage(held)
		}
		delete(s.queues, publisherID)
	}
}

func (s *sender) canAdopt(node topology.NodeID) bool {
	_, hasNotice := s.notices.expiries[node]
	mayStop := hasNotice && s.notices.hasStoppedSince(node, s.Loop.Now().Add(-maxStopTime))
	return node != s.Topology.Self().ID && !mayStop && s.notices.canRelay(node) && s.isAnswering(node)
}

// findSuccessor prefers this region, and returns 0 if no node can adopt messages.
func (s *sender) findSuccessor() topology.NodeID {
	for _, region := range append([]string{s.Topology.Self().Region}, s.Topology.Regions()...) {
		nodes := s.routes.listRegionNodes(region)
		if index := slices.IndexFunc(nodes, s.canAdopt); index >= 0 {
			return nodes[index]
		}
	}
	return 0
}

func (s *sender) handOffMessage(held *publication) {
	if held.originBoot == 0 {
		held.originBoot, held.lastSequence = uint64(s.BootID), s.lastSequence
		s.lastSequence += maxPartCount
	}
	held.isHandedOff = true
	s.outbox.sendMessage(s.successor, peer.Marshal(&Message{
		OriginBoot: held.originBoot, Sequence: held.lastSequence, ClientId: held.publisher.ClientID, ClientEpoch: held.publisher.ClientEpoch,
		Shard: held.channel.Shard, Kind: held.channel.Kind, Channel: []byte(held.channel.Name), Payload: held.payload,
		Patterns: [][]byte{[]byte(held.firstPattern)},
	}), nil)
	s.finishMessage(held, 0, nil)
}

// adoptMessage holds a message that another node has handed off. All messages of one origin share a queue, which has a negative id.
func (s *sender) adoptMessage(message *Message) {
	publisherID := ^int64(message.OriginBoot >> 1)
	adopted := &publication{
		publisher: Publisher{ConnectionID: publisherID, ClientID: message.ClientId, ClientEpoch: message.ClientEpoch, IsApplied: true},
		channel:   Topic{Shard: message.Shard, Kind: message.Kind, Name: string(message.Channel)},
		payload:   message.Payload, done: func(int, error) {}, needsQuery: true,
		firstPattern: string(bytes.Join(message.Patterns, nil)), originBoot: message.OriginBoot, lastSequence: message.Sequence,
	}
	if s.holdMessage(adopted) {
		s.queues[publisherID] = append(s.queues[publisherID], adopted)
	} else {
		s.outbox.droppedCount.Add(1)
	}
}
