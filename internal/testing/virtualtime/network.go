package virtualtime

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	// frameOverheadBytes is what a message costs on the wire besides its payload.
	frameOverheadBytes = 8
	// connectionTimeout is how long a message to a blocked node stays queued before its connection fails.
	connectionTimeout = time.Second
)

type regionTraffic struct {
	sentBytes, receivedBytes [peer.ClassCount]uint64
}

type queuedMessage struct {
	acknowledgedAt time.Duration
	byteCount      int
}

// sendQueue holds the messages of one class whose acknowledgment has not returned.
type sendQueue struct {
	messages  []queuedMessage
	byteCount int
	// lastArrival replaces that of the connection on a link with classLinks.
	lastArrival time.Duration
}

func (q *sendQueue) countBytes(now time.Duration) int {
	for len(q.messages) > 0 && q.messages[0].acknowledgedAt <= now {
		q.byteCount -= q.messages[0].byteCount
		q.messages = q.messages[1:]
	}
	return q.byteCount
}

// connection is what a node keeps for each peer that it knows.
type connection struct {
	link    *link
	traffic *regionTraffic
	queues  [peer.ClassCount]sendQueue
	// lastArrival keeps messages in order when the link's rate changes.
	lastArrival time.Duration
}

func (n *Node) ensureConnection(node topology.Node) *connection {
	found := n.peers[node.ID]
	if found == nil {
		if n.traffic[node.Region] == nil {
			n.traffic[node.Region] = &regionTraffic{}
		}
		found = &connection{link: n.world.ensureLink(n.Self.Region, node.Region), traffic: n.traffic[node.Region]}
		if node.ID == n.Self.ID {
			found = &connection{link: &link{}, traffic: &regionTraffic{}}
		}
		n.peers[node.ID] = found
	}
	return found
}

func (n *Node) findConnection(id topology.NodeID) *connection {
	if found := n.peers[id]; found != nil {
		return found
	}
	if node := n.world.nodes[id]; node == n || node != nil && !n.world.config.RequireAddNode {
		return n.ensureConnection(node.Self)
	}
	return nil
}

// Handle implements peer.Network.
func (n *Node) Handle(kind peer.Kind, handler func(peer.Message)) {
	if n.handlers == nil {
		n.handlers = make(map[peer.Kind]func(peer.Message))
	}
	n.handlers[kind] = handler
}

// HandleConcurrently implements peer.Network.
func (n *Node) HandleConcurrently(kind peer.Kind, handler func(peer.Message) (isHandled bool)) {
	if n.concurrentHandlers == nil {
		n.concurrentHandlers = make(map[peer.Kind]func(peer.Message) bool)
	}
	n.concurrentHandlers[kind] = handler
}

// OpenReadChannel implements peer.Network.
func (n *Node) OpenReadChannel(to topology.NodeID) peer.Channel {
	if to == n.Self.ID || n.findConnection(to) == nil {
		return nil
	}
	return readChannel{n, to}
}

// readChannel implements peer.Channel.
type readChannel struct {
	node *Node
	to   topology.NodeID
}

func (c readChannel) Send(kind peer.Kind, payload []byte, _ bool) bool {
	return c.node.Send(c.to, peer.ClassRead, kind, payload)
}

func (c readChannel) QueuedBytes() int { return c.node.QueuedBytes(c.to, peer.ClassRead) }

// Send implements peer.Network.
func (n *Node) Send(to topology.NodeID, class peer.Class, kind peer.Kind, payload []byte) bool {
	world, connection := n.world, n.findConnection(to)
	if connection == nil || n.isStopped || len(payload) > peer.MaxPayloadBytes {
		return false
	}
	queue := &connection.queues[class]
	if queue.countBytes(world.now) >= world.config.MaxQueuedBytes {
		return false
	}
	world.fingerprint = (world.fingerprint^xxhash.Sum64(payload)^uint64(world.now)^uint64(to))*0x9e3779b97f4a7c15 + uint64(kind)
	packet := &Packet{From: n.Self.ID, To: to, Class: class, Kind: kind, Payload: slices.Clone(payload), sender: n}
	isPassed := world.filter == nil || world.filter(packet)
	acknowledgedAt := world.now + connectionTimeout
	if !world.blocked[[2]topology.NodeID{n.Self.ID, to}] {
		wireBytes := len(payload) + frameOverheadBytes
		connection.traffic.sentBytes[class.GetMeteredClass()] += uint64(wireBytes)
		path, lastArrival := connection.link, &connection.lastArrival
		if path.classLinks != nil {
			path, lastArrival = &path.classLinks[class], &queue.lastArrival
		}
		arrival := path.transmit(n.Self.ID, world.now, wireBytes)
		if world.computeDelay != nil {
			arrival += world.computeDelay(n.Self.ID, to)
		}
		*lastArrival = max(*lastArrival, arrival)
		acknowledgedAt = *lastArrival + connection.link.delay
		if isPassed {
			world.carry(packet, *lastArrival)
		}
	}
	queue.messages = append(queue.messages, queuedMessage{acknowledgedAt: acknowledgedAt, byteCount: len(payload)})
	queue.byteCount += len(payload)
	return true
}

func (n *Node) receive(packet *Packet) {
	sender := packet.sender
	if n.clusterID != 0 && sender.clusterID != 0 && n.clusterID != sender.clusterID || !version.AreCompatible(n.Versions.Info(), sender.Versions.Info()) {
		return
	}
	n.ensureConnection(sender.Self).traffic.receivedBytes[packet.Class.GetMeteredClass()] += uint64(len(packet.Payload) + frameOverheadBytes)
	message := peer.Message{From: packet.From, FromBoot: sender.Boot, Class: packet.Class, Payload: bytes.Clone(packet.Payload)}
	if handler := n.concurrentHandlers[packet.Kind]; handler != nil && packet.Class == peer.ClassRead && handler(message) {
		return
	}
	if handler := n.handlers[packet.Kind]; handler != nil {
		handler(message)
	}
}

// QueuedBytes implements peer.Network. A message counts until a round trip after it has left the link's queue.
func (n *Node) QueuedBytes(to topology.NodeID, class peer.Class) int {
	if connection := n.peers[to]; connection != nil {
		return connection.queues[class].countBytes(n.world.now)
	}
	return 0
}

// Traffic implements peer.Network.
func (n *Node) Traffic(region string, class peer.Class) (sentBytes, receivedBytes uint64) {
	if traffic := n.traffic[region]; traffic != nil {
		return traffic.sentBytes[class], traffic.receivedBytes[class]
	}
	return 0, 0
}

// AddNode implements peer.Network.
func (n *Node) AddNode(node topology.Node) { n.ensureConnection(node) }

// SetClusterID implements peer.Network.
func (n *Node) SetClusterID(clusterID uint64) { n.clusterID = clusterID }

// Discover implements peer.Network. address is the PeerAddress that was passed to StartNode.
func (n *Node) Discover(address string, done func(node topology.Node, clusterID uint64, err error)) {
	world, target := n.world, n.world.addresses[address]
	if target == nil || !target.IsRunning() ||
		world.blocked[[2]topology.NodeID{n.Self.ID, target.Self.ID}] || world.blocked[[2]topology.NodeID{target.Self.ID, n.Self.ID}] {
		world.schedule(world.now+connectionTimeout, n, func() { done(topology.Node{}, 0, fmt.Errorf("peer address %q is unreachable", address)) })
		return
	}
	target.ensureConnection(n.Self)
	world.schedule(world.now+2*world.ensureLink(n.Self.Region, target.Self.Region).delay, n, func() {
		n.ensureConnection(target.Self)
		done(target.Self, target.clusterID, nil)
	})
}
