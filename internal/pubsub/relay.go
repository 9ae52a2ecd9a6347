package pubsub

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// StopNoticeTimeout bounds the wait of AnnounceStop for each node's reply.
	StopNoticeTimeout = time.Second
	// forwardingTime lets the last relayed messages leave the process.
	forwardingTime = 50 * time.Millisecond
	// stopNoticeLifetime exceeds the time until every node suspects one that has stopped.
	stopNoticeLifetime = 5 * time.Second
)

// stopNotices sends and records the notices of nodes that are about to exit.
type stopNotices struct {
	*Config
	calls    *peer.Method
	expiries map[topology.NodeID]mono.Time
}

func newStopNotices(config *Config) *stopNotices {
	n := &stopNotices{Config: config, expiries: make(map[topology.NodeID]mono.Time)}
	n.calls = peer.NewMethod(config.Loop, config.Network, kindStopNotice, func(request peer.Message, reply func([]byte)) {
		n.expiries[request.From] = n.Loop.Now().Add(stopNoticeLifetime)
		reply(nil)
	})
	return n
}

// announceStop uses the class of messages, so that each reply follows the last message that its node relays here.
func (n *stopNotices) announceStop(done func()) {
	replies := &waiter{missingCount: 1, done: func() { n.Loop.NewTimer(done).Reset(forwardingTime) }}
	for _, node := range n.Topology.Nodes() {
		if n.isWorking(node.ID) {
			replies.missingCount++
			n.calls.Call(node.ID, peer.ClassPubSub, nil, StopNoticeTimeout, func([]byte, error) { replies.acknowledge() })
		}
	}
	replies.acknowledge()
}

func (n *stopNotices) isStopping(node topology.NodeID) bool { return n.Loop.Now() < n.expiries[node] }

func (n *stopNotices) canRelay(node topology.NodeID) bool {
	return n.isWorking(node) && n.Topology.Health(node) != topology.Draining && !n.isStopping(node)
}

// relay is the node through which this one sends to another region.
type relay struct {
	node topology.NodeID
	// nextHop is node or its forwarder.
	nextHop  topology.NodeID
	sendTime mono.Time
	// startTime is when the messages on the previous path have arrived. Receivers discard a message that a
	// later one has passed, so nothing is sent earlier.
	startTime mono.Time
}

// chooseRelay returns the relay for the region of target. It changes only if the current one fails, stops or is being removed.
func (s *sender) chooseRelay(target topology.Node) *relay {
	current := s.relays[target.Region]
	if current == nil {
		current = new(relay)
		s.relays[target.Region] = current
	}
	chosen := current.node
	if chosen == 0 || !s.notices.canRelay(chosen) {
		chosen = target.ID
		candidates := s.listSlotNodes(target.Region, topology.ComputeSlot(s.Topology.Self().Name))
		for _, node := range topology.ListRegionNodes(s.Topology, target.Region) {
			candidates = append(candidates, node.ID)
		}
		if index := slices.IndexFunc(candidates, s.notices.canRelay); index >= 0 {
			chosen = candidates[index]
		}
	}
	nextHop := s.routes.findNextHop(chosen)
	if (chosen != current.node || nextHop != current.nextHop) && current.sendTime != 0 {
		current.startTime = max(current.startTime, current.sendTime.Add(max(s.routes.computeRoundTrip(current.nextHop, target.Region), minSampleInterval)))
	}
	current.node, current.nextHop = chosen, nextHop
	return current
}
