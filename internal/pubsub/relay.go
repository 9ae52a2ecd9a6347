package pubsub

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// StopNoticeTimeout bounds the wait of AnnounceStop for each node's reply.
	StopNoticeTimeout = time.Second
	// forwardingTime lets the last forwarded Envelopes leave the process.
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

// announceStop tells sources, this region, and the nodes that would choose this one as their next relay.
// It uses the class of messages, so that each reply follows the last message that its node relays here.
func (n *stopNotices) announceStop(sources map[topology.NodeID]bool, done func()) {
	replies := &waiter{missingCount: 1, done: func() { n.Loop.NewTimer(done).Reset(forwardingTime) }}
	self := n.Topology.Self()
	for _, node := range n.Topology.Nodes() {
		if n.isWorking(node.ID) && (node.Region == self.Region || sources[node.ID] || slices.Contains(n.listPreferredRelays(node, self.Region), self.ID)) {
			replies.missingCount++
			n.calls.Call(node.ID, peer.ClassPubSub, nil, StopNoticeTimeout, func([]byte, error) { replies.acknowledge() })
		}
	}
	replies.acknowledge()
}

// waitForAcknowledgments calls done once no message is held, or waits for a working node. A silent relay counts until it is a suspect, and is then replaced.
func (s *sender) waitForAcknowledgments(done func()) {
	for _, region := range slices.Sorted(maps.Keys(s.relays)) {
		s.checkRelay(s.relays[region])
	}
	if s.isHandoffDue && s.heldBytes.Load() > 0 {
		s.advanceHandoff()
	}
	if s.heldBytes.Load() > 0 || s.awaitsAcknowledgment() {
		s.Loop.NewTimer(func() { s.waitForAcknowledgments(done) }).Reset(acknowledgmentDelay)
		return
	}
	done()
}

// awaitsAcknowledgment reports whether a working node has not acknowledged a message.
func (s *sender) awaitsAcknowledgment() bool {
	isAwaited := func(node topology.NodeID) bool { return s.outbox.countBytes(node) > 0 && s.isWorking(node) }
	return slices.ContainsFunc(slices.Sorted(maps.Keys(s.outbox.streams)), isAwaited)
}

func (c *Config) isAnswering(node topology.NodeID) bool {
	return c.isWorking(node) && !c.routes.isSilent(node)
}

func (n *stopNotices) isStopping(node topology.NodeID) bool { return n.Loop.Now() < n.expiries[node] }

// hasStoppedSince reports whether node has sent a notice after startTime. It had closed its subscribers' connections by then.
func (n *stopNotices) hasStoppedSince(node topology.NodeID, startTime mono.Time) bool {
	return n.expiries[node] > startTime.Add(stopNoticeLifetime)
}

func (n *stopNotices) canRelay(node topology.NodeID) bool {
	return n.isWorking(node) && n.Topology.Health(node) != topology.Draining && !n.isStopping(node)
}

func (c *Config) listPreferredRelays(source topology.Node, region string) []topology.NodeID {
	nodes, _, _ := c.listSlotNodes(region, topology.ComputeSlot(source.Name))
	return nodes
}

// chooseRelay returns the node through which this one sends to the region of target. It changes only if the current one fails,
// stops or is being removed. Its successor then gets the messages that it has not passed on, and receivers discard the duplicates.
func (s *sender) chooseRelay(target topology.Node) topology.NodeID {
	current := s.relays[target.Region]
	if current != 0 && s.notices.canRelay(current) {
		return current
	}
	candidates := append(s.listPreferredRelays(s.Topology.Self(), target.Region), s.routes.listRegionNodes(target.Region)...)
	chosen := target.ID
	if index := slices.IndexFunc(candidates, s.notices.canRelay); index >= 0 {
		chosen = candidates[index]
	} else if current != 0 && !s.isWorking(chosen) {
		chosen = current
	}
	if chosen != current {
		s.relays[target.Region] = chosen
		s.outbox.transferMessages(current, chosen)
	}
	return chosen
}

// checkRelay replaces node if it is a relay that has failed.
func (s *sender) checkRelay(node topology.NodeID) {
	if member, isKnown := s.Topology.Node(node); isKnown && s.relays[member.Region] == node {
		s.chooseRelay(member)
	}
}
