package pubsub

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// routeLifetime bounds the age of cached routes, since a report can change without changing the view.
const routeLifetime = 100 * time.Millisecond

// localBypassDelay is how long a node of this region must be silent to get a forwarder. A change of the path can reorder
// messages, and so lose some, which a short pause of that node must not cause.
const localBypassDelay = 2 * time.Second

// routedNetwork is a peer.Network that bypasses a cut link through a forwarder: a node outside the regions of both ends.
type routedNetwork struct {
	peer.Network
	config       *Config
	droppedCount *atomic.Uint64
	isStopping   func(topology.NodeID) bool
	handlers     map[peer.Kind]func(peer.Message)
	// forwarders caches the results of listForwarders for the view with viewSequence.
	forwarders map[topology.NodeID][]topology.NodeID
	// cutRegions holds the result of Config.FindCutRegions. Both are valid until expiryTime.
	cutRegions   map[topology.NodeID][]string
	viewSequence uint64
	expiryTime   mono.Time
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
	if sequence, now := n.config.ReadViewSequence(), n.config.Loop.Now(); sequence != n.viewSequence || now >= n.expiryTime {
		n.viewSequence, n.expiryTime, n.cutRegions = sequence, now.Add(routeLifetime), n.config.FindCutRegions()
		clear(n.forwarders)
	}
}

// isSuspectOnlyElsewhere reports whether node is Suspect only through the reports of other regions. Those say nothing about
// the path from this region.
func (n *routedNetwork) isSuspectOnlyElsewhere(node topology.NodeID) bool {
	n.pollView()
	cutRegions, isReachable := n.cutRegions[node]
	return isReachable && n.config.Topology.Health(node) == topology.Suspect && !slices.Contains(cutRegions, n.config.Topology.Self().Region)
}

// findNextHop returns the forwarder for destination, or destination if it needs or has none.
func (n *routedNetwork) findNextHop(destination topology.NodeID) topology.NodeID {
	if n.pollView(); len(n.cutRegions[destination]) == 0 {
		return destination
	}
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
	target, _ := view.Node(destination)
	if !isBroken(view.Self().Region) || view.Health(destination) == topology.Lost ||
		target.Region == view.Self().Region && n.config.MeasureSilence(destination) < localBypassDelay {
		return nil
	}
	slot := topology.ComputeSlot(view.Self().Name)
	for _, region := range view.Regions() {
		if region != target.Region && !isBroken(region) {
			forwarders = append(forwarders, view.SlotOwner(region, slot), view.SlotSubstitute(region, slot))
		}
	}
	forwarders = slices.DeleteFunc(forwarders, func(node topology.NodeID) bool {
		return view.Health(node) != topology.Live && !n.isSuspectOnlyElsewhere(node) || slices.Contains(n.cutRegions[node], view.Self().Region)
	})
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
