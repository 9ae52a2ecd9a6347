package pubsub

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// routedNetwork is a peer.Network that bypasses a topology.BrokenPath through a forwarder: a node of a third region.
type routedNetwork struct {
	peer.Network
	config       *Config
	droppedCount *atomic.Uint64
	isStopping   func(topology.NodeID) bool
	handlers     map[peer.Kind]func(peer.Message)
	// forwarders caches the results of listForwarders for the view with viewSequence.
	forwarders map[topology.NodeID][]topology.NodeID
	// cutRegions holds the FromRegion of each broken path to a node in that view.
	cutRegions   map[topology.NodeID][]string
	viewSequence uint64
}

func newRoutedNetwork(config *Config, droppedCount *atomic.Uint64) *routedNetwork {
	n := &routedNetwork{
		Network: config.Network, config: config, droppedCount: droppedCount,
		handlers: make(map[peer.Kind]func(peer.Message)), forwarders: make(map[topology.NodeID][]topology.NodeID),
	}
	n.Network.Handle(kindEnvelope, n.receiveEnvelope)
	return n
}

// Handle implements peer.Network. A forwarded message has no FromBoot.
func (n *routedNetwork) Handle(kind peer.Kind, handler func(peer.Message)) {
	n.handlers[kind] = handler
	n.Network.Handle(kind, handler)
}

// Send implements peer.Network.
func (n *routedNetwork) Send(to topology.NodeID, class peer.Class, kind peer.Kind, payload []byte) bool {
	next := n.findNextHop(to)
	if next != to {
		envelope := &Envelope{Source: uint64(n.config.Topology.Self().ID), Destination: uint64(to), Kind: uint32(kind), Payload: payload}
		kind, payload = kindEnvelope, peer.Marshal(envelope)
	}
	return n.Network.Send(next, class, kind, payload)
}

// QueuedBytes implements peer.Network. It covers only the first link of a forwarded path.
func (n *routedNetwork) QueuedBytes(to topology.NodeID, class peer.Class) int {
	return n.Network.QueuedBytes(n.findNextHop(to), class)
}

func (n *routedNetwork) receiveEnvelope(received peer.Message) {
	var envelope Envelope
	if envelope.UnmarshalVT(received.Payload) != nil {
		return
	}
	if destination := topology.NodeID(envelope.Destination); destination != n.config.Topology.Self().ID {
		if !n.Network.Send(destination, received.Class, kindEnvelope, received.Payload) && peer.Kind(envelope.Kind) == kindMessage {
			n.droppedCount.Add(1)
		}
	} else if handler := n.handlers[peer.Kind(envelope.Kind)]; handler != nil {
		handler(peer.Message{From: topology.NodeID(envelope.Source), Class: received.Class, Payload: envelope.Payload})
	}
}

func (n *routedNetwork) pollView() {
	sequence := n.config.ReadViewSequence()
	if sequence == n.viewSequence {
		return
	}
	n.viewSequence, n.cutRegions = sequence, make(map[topology.NodeID][]string)
	clear(n.forwarders)
	for _, broken := range n.config.Topology.BrokenPaths() {
		n.cutRegions[broken.To] = append(n.cutRegions[broken.To], broken.FromRegion)
	}
}

// isSuspectOnlyElsewhere reports whether node is Suspect only through the reports of a minority of other regions. Those
// say nothing about the path from this region.
func (n *routedNetwork) isSuspectOnlyElsewhere(node topology.NodeID) bool {
	view := n.config.Topology
	member, isKnown := view.Node(node)
	if !isKnown || view.Health(node) != topology.Suspect {
		return false
	}
	n.pollView()
	home, cutRegions := view.Self().Region, n.cutRegions[node]
	// A report about a node of the reporter's own region yields no broken path.
	isReportedAtHome := slices.Contains(cutRegions, home) || member.Region == home && len(cutRegions) == 0
	return !isReportedAtHome && !slices.Contains(n.config.ListSilentNodes(), node)
}

// findNextHop returns the forwarder for destination, or destination if it needs or has none.
func (n *routedNetwork) findNextHop(destination topology.NodeID) topology.NodeID {
	if n.config.Topology.Health(destination) != topology.Suspect {
		return destination
	}
	n.pollView()
	forwarders, isCached := n.forwarders[destination]
	if !isCached {
		forwarders = n.listForwarders(destination)
		n.forwarders[destination] = forwarders
	}
	if len(forwarders) == 0 {
		return destination
	}
	return forwarders[max(0, slices.IndexFunc(forwarders, func(node topology.NodeID) bool { return !n.isStopping(node) }))]
}

// listForwarders returns live nodes of the regions that hear destination, in ascending order of the path's round trip.
func (n *routedNetwork) listForwarders(destination topology.NodeID) (forwarders []topology.NodeID) {
	view := n.config.Topology
	isBroken := func(region string) bool { return slices.Contains(n.cutRegions[destination], region) }
	if !isBroken(view.Self().Region) {
		return nil
	}
	target, _ := view.Node(destination)
	slot := topology.ComputeSlot(view.Self().Name)
	for _, region := range view.Regions() {
		if region != target.Region && !isBroken(region) {
			forwarders = append(forwarders, view.SlotOwner(region, slot), view.SlotSubstitute(region, slot))
		}
	}
	forwarders = slices.DeleteFunc(forwarders, func(node topology.NodeID) bool { return view.Health(node) != topology.Live })
	slices.SortStableFunc(forwarders, func(a, b topology.NodeID) int {
		return cmp.Compare(n.computeRoundTrip(a, target.Region), n.computeRoundTrip(b, target.Region))
	})
	return forwarders
}

// computeRoundTrip returns the round trip to region on the path through nextHop.
func (n *routedNetwork) computeRoundTrip(nextHop topology.NodeID, region string) time.Duration {
	view := n.config.Topology
	next, _ := view.Node(nextHop)
	return view.RoundTrip(view.Self().Region, next.Region) + view.RoundTrip(next.Region, region)
}
