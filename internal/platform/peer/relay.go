package peer

import (
	"encoding/binary"
	"slices"
	"time"

	"sunkv/internal/topology"
)

// relayHeaderBytes holds the ids of the sender and the receiver, and the message's own kind.
const relayHeaderBytes = 18

// relayNetwork implements NewRelayNetwork.
type relayNetwork struct {
	Network
	clusterView topology.Topology
	relayKind   Kind
	handlers    map[Kind]func(Message)
}

// NewRelayNetwork returns a Network that sends a message through a third region if its direct path is broken. Such a
// message has relayKind on the wire, and no Message.FromBoot. It can overtake earlier messages of its class.
func NewRelayNetwork(direct Network, clusterView topology.Topology, relayKind Kind) Network {
	n := &relayNetwork{Network: direct, clusterView: clusterView, relayKind: relayKind, handlers: make(map[Kind]func(Message))}
	direct.Handle(relayKind, n.receiveRelayed)
	return n
}

func (n *relayNetwork) Handle(kind Kind, handler func(Message)) {
	n.handlers[kind] = handler
	n.Network.Handle(kind, handler)
}

func (n *relayNetwork) Send(to topology.NodeID, class Class, kind Kind, payload []byte) bool {
	relay := n.findRelay(to)
	if relay == 0 {
		return n.Network.Send(to, class, kind, payload)
	}
	header := binary.LittleEndian.AppendUint64(make([]byte, 0, relayHeaderBytes+len(payload)), uint64(n.clusterView.Self().ID))
	header = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(header, uint64(to)), uint16(kind))
	return n.Network.Send(relay, class, n.relayKind, append(header, payload...))
}

func (n *relayNetwork) receiveRelayed(message Message) {
	if len(message.Payload) < relayHeaderBytes {
		return
	}
	from, to := topology.NodeID(binary.LittleEndian.Uint64(message.Payload)), topology.NodeID(binary.LittleEndian.Uint64(message.Payload[8:]))
	if to != n.clusterView.Self().ID {
		n.Network.Send(to, message.Class, n.relayKind, message.Payload)
	} else if handler := n.handlers[Kind(binary.LittleEndian.Uint16(message.Payload[16:]))]; handler != nil {
		handler(Message{From: from, Class: message.Class, Payload: message.Payload[relayHeaderBytes:]})
	}
}

// findRelay returns the node on the shortest intact path to the node with id, or 0 if the direct path is intact or no other is.
func (n *relayNetwork) findRelay(id topology.NodeID) (relay topology.NodeID) {
	view, self := n.clusterView, n.clusterView.Self()
	target, _ := view.Node(id)
	if !n.isPathBroken(self, target) {
		return 0
	}
	var shortest time.Duration
	for _, region := range view.Regions() {
		node, isKnown := view.Node(view.SlotOwner(region, uint16(id%topology.SlotCount)))
		if !isKnown || region == self.Region || region == target.Region || view.Health(node.ID) != topology.Live || n.isPathBroken(self, node) || n.isPathBroken(node, target) {
			continue
		}
		if roundTrip := view.RoundTrip(self.Region, region) + view.RoundTrip(region, target.Region); relay == 0 || roundTrip < shortest {
			relay, shortest = node.ID, roundTrip
		}
	}
	return relay
}

func (n *relayNetwork) isPathBroken(a, b topology.Node) bool {
	return slices.ContainsFunc(n.clusterView.BrokenPaths(), func(path topology.BrokenPath) bool {
		return path.FromRegion == a.Region && path.To == b.ID || path.FromRegion == b.Region && path.To == a.ID
	})
}
