package pubsub

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// reportLifetime bounds the age of cached reports, since one can change without changing the view.
	reportLifetime = 100 * time.Millisecond
	// replyMargin is added to the round trip of a path to give its reply timeout.
	replyMargin = 150 * time.Millisecond
	// maxProbeInterval is the longest time between two probes of a path that is silent or has a forwarder.
	maxProbeInterval = time.Second
	// pathLifetime is how long a path is kept, and probed if it is silent, after its last request.
	pathLifetime = 10 * time.Second
)

// path is the route of this node's requests to destination. Replies take the route of their request.
type path struct {
	// nextHop is destination or a forwarder.
	destination, nextHop topology.NodeID
	// unansweredSince is the time of the first request since destination last sent anything through nextHop, or 0.
	unansweredSince        mono.Time
	requestTime, probeTime mono.Time
	// probeCount rotates the forwarders that are probed.
	probeCount uint64
	// needsForwarder is set from their probes until the next reply.
	needsForwarder bool
}

func (p *path) recordReply(nextHop topology.NodeID) {
	p.nextHop, p.unansweredSince, p.needsForwarder = nextHop, 0, false
}

// routedNetwork is a peer.Network that bypasses a cut link. While requests get no reply, it probes the destination through
// one node of each region, and uses the first that answers as a forwarder until the direct link answers again.
type routedNetwork struct {
	peer.Network
	config   *Config
	handlers map[peer.Kind]func(peer.Message)
	paths    map[topology.NodeID]*path
	checks   *eventloop.KeyedTimer[*path]
	// onBypass runs when a forwarder replaces the silent path to destination.
	onBypass func(destination topology.NodeID)
	// source and previousHop are those of the message whose handler is running, or 0.
	source, previousHop topology.NodeID
	// gateway is the argument of the running useGateway, or 0.
	gateway topology.NodeID

	// cutRegions holds the result of Config.FindCutRegions until expiryTime.
	cutRegions map[topology.NodeID][]string
	expiryTime mono.Time
	// regionNodes caches listRegionNodes for the view with viewSequence.
	regionNodes  map[string][]topology.NodeID
	viewSequence uint64
	// viewVersion increases with each change of viewSequence or cutRegions.
	viewVersion uint64
}

func newRoutedNetwork(config *Config) *routedNetwork {
	n := &routedNetwork{
		Network: config.Network, config: config, handlers: make(map[peer.Kind]func(peer.Message)),
		paths: make(map[topology.NodeID]*path), regionNodes: make(map[string][]topology.NodeID),
	}
	n.checks = eventloop.NewKeyedTimer(config.Loop, n.checkPath)
	n.Network.Handle(kindEnvelope, n.receiveEnvelope)
	n.Handle(kindProbe, func(probe peer.Message) { n.Send(probe.From, probe.Class, kindProbeReply, nil) })
	n.Handle(kindProbeReply, n.receiveProbeReply)
	return n
}

// Handle implements peer.Network. A forwarded message has no FromBoot.
func (n *routedNetwork) Handle(kind peer.Kind, handler func(peer.Message)) {
	n.handlers[kind] = handler
	n.Network.Handle(kind, func(message peer.Message) { n.runHandler(kind, message, message.From) })
}

func (n *routedNetwork) runHandler(kind peer.Kind, message peer.Message, previousHop topology.NodeID) {
	// A probe also arrives over a link that is cut only in the other direction.
	if p := n.paths[message.From]; p != nil && p.nextHop == previousHop && kind != kindProbe {
		p.recordReply(previousHop)
	}
	n.source, n.previousHop = message.From, previousHop
	n.handlers[kind](message)
	n.source, n.previousHop = 0, 0
}

// Send implements peer.Network. What a handler sends to the source of its message is a reply, and all else is a request.
func (n *routedNetwork) Send(to topology.NodeID, class peer.Class, kind peer.Kind, payload []byte) bool {
	if to == n.source {
		return n.sendThrough(n.previousHop, to, class, kind, payload)
	}
	if n.gateway != 0 {
		return n.sendThrough(n.gateway, to, class, kind, payload)
	}
	return n.sendRequest(to, class, kind, payload)
}

func (n *routedNetwork) sendRequest(to topology.NodeID, class peer.Class, kind peer.Kind, payload []byte) bool {
	if to == n.config.Topology.Self().ID {
		return n.Network.Send(to, class, kind, payload)
	}
	p, now := n.paths[to], n.config.Loop.Now()
	if p == nil {
		p = &path{destination: to, nextHop: to}
		n.paths[to] = p
		if n.isReportedCut(to) {
			n.startBypass(p)
		}
	}
	p.requestTime = now
	if p.unansweredSince == 0 {
		p.unansweredSince = now
		n.checks.Add(p, n.computeReplyTimeout(to))
	}
	if p.nextHop != to && now.Sub(p.probeTime) >= maxProbeInterval {
		n.sendProbe(p, to)
	}
	return n.sendThrough(p.nextHop, to, class, kind, payload)
}

func (n *routedNetwork) sendThrough(nextHop, to topology.NodeID, class peer.Class, kind peer.Kind, payload []byte) bool {
	if nextHop != to {
		envelope := &Envelope{Source: uint64(n.config.Topology.Self().ID), Destination: uint64(to), Kind: uint32(kind), Payload: payload}
		kind, payload = kindEnvelope, peer.Marshal(envelope)
	}
	return n.Network.Send(nextHop, class, kind, payload)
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
		n.Network.Send(destination, received.Class, kindEnvelope, received.Payload)
	} else if kind := peer.Kind(envelope.Kind); n.handlers[kind] != nil {
		n.runHandler(kind, peer.Message{From: topology.NodeID(envelope.Source), Class: received.Class, Payload: envelope.Payload}, received.From)
	}
}

// checkPath probes p if it is silent, and deletes it after pathLifetime without a request.
func (n *routedNetwork) checkPath(p *path) {
	now, timeout := n.config.Loop.Now(), n.computeReplyTimeout(p.destination)
	silence := now.Sub(cmp.Or(p.unansweredSince, now))
	switch {
	case now.Sub(p.requestTime) >= pathLifetime:
		delete(n.paths, p.destination)
	case p.unansweredSince == 0:
		n.checks.Add(p, pathLifetime)
	case silence < timeout:
		n.checks.Add(p, timeout-silence)
	default:
		n.checks.Add(p, min(max(timeout, silence/4), maxProbeInterval))
		if !n.config.isWorking(p.destination) {
			return
		}
		n.sendProbe(p, p.destination)
		if p.nextHop != p.destination {
			n.sendProbe(p, p.nextHop)
		}
		if silence >= 2*timeout || n.isReportedCut(p.destination) {
			n.probeForwarders(p)
		}
	}
}

func (n *routedNetwork) sendProbe(p *path, nextHop topology.NodeID) {
	p.probeTime = n.config.Loop.Now()
	n.sendThrough(nextHop, p.destination, peer.ClassSubscription, kindProbe, nil)
}

// startBypass probes a new path whose link is reported cut. Until the first reply, it uses a forwarder that the reports suggest.
func (n *routedNetwork) startBypass(p *path) {
	n.sendProbe(p, p.destination)
	for _, node := range n.probeForwarders(p) {
		if forwarder, _ := n.config.Topology.Node(node); !n.isReportedCut(node) && !slices.Contains(n.cutRegions[p.destination], forwarder.Region) {
			p.nextHop = node
		}
	}
}

// probeForwarders sends a probe through one node of each region, including those of both ends, and returns those nodes.
func (n *routedNetwork) probeForwarders(p *path) (forwarders []topology.NodeID) {
	self := n.config.Topology.Self().ID
	p.probeCount, p.needsForwarder = p.probeCount+1, true
	for _, region := range n.config.Topology.Regions() {
		nodes := n.listRegionNodes(region)
		for offset := range uint64(len(nodes)) {
			node := nodes[(uint64(self^p.destination)+p.probeCount+offset)%uint64(len(nodes))]
			if node != self && node != p.destination && node != p.nextHop && n.config.isWorking(node) {
				n.sendProbe(p, node)
				forwarders = append(forwarders, node)
				break
			}
		}
	}
	return forwarders
}

func (n *routedNetwork) receiveProbeReply(reply peer.Message) {
	p, isDirect := n.paths[reply.From], n.previousHop == reply.From
	if p == nil || !isDirect && !p.needsForwarder {
		return
	}
	p.recordReply(n.previousHop)
	if !isDirect {
		n.onBypass(p.destination)
	}
}

func (n *routedNetwork) pollView() {
	sequence, now := n.config.ReadViewSequence(), n.config.Loop.Now()
	if sequence == n.viewSequence && now < n.expiryTime {
		return
	}
	cutRegions := n.config.FindCutRegions()
	if sequence != n.viewSequence || !maps.EqualFunc(cutRegions, n.cutRegions, slices.Equal) {
		n.viewVersion++
		clear(n.regionNodes)
	}
	n.viewSequence, n.expiryTime, n.cutRegions = sequence, now.Add(reportLifetime), cutRegions
}

// listRegionNodes returns the nodes of region that are not lost, in the same order on all nodes.
func (n *routedNetwork) listRegionNodes(region string) []topology.NodeID {
	n.pollView()
	if n.regionNodes[region] == nil {
		for _, node := range topology.ListRegionNodes(n.config.Topology, region) {
			if n.config.Topology.Health(node.ID) != topology.Lost {
				n.regionNodes[region] = append(n.regionNodes[region], node.ID)
			}
		}
	}
	return n.regionNodes[region]
}

// isHeardElsewhere reports whether some nodes report node silent, while others hear it.
func (n *routedNetwork) isHeardElsewhere(node topology.NodeID) bool {
	n.pollView()
	_, isHeard := n.cutRegions[node]
	return isHeard
}

// isReportedCut reports whether a node of this region reports node silent, while others hear it.
func (n *routedNetwork) isReportedCut(node topology.NodeID) bool {
	return n.isHeardElsewhere(node) && slices.Contains(n.cutRegions[node], n.config.Topology.Self().Region)
}

// isSilent reports whether destination has answered neither requests nor probes for bypassTimeout.
func (n *routedNetwork) isSilent(destination topology.NodeID) bool {
	p := n.paths[destination]
	return p != nil && p.unansweredSince != 0 && n.config.Loop.Now().Sub(p.unansweredSince) >= bypassTimeout
}

// findNextHop returns the forwarder for destination, or destination if it has none.
func (n *routedNetwork) findNextHop(destination topology.NodeID) topology.NodeID {
	if p := n.paths[destination]; p != nil {
		return p.nextHop
	}
	return destination
}

func (n *routedNetwork) computeReplyTimeout(destination topology.NodeID) time.Duration {
	view := n.config.Topology
	next, _ := view.Node(n.findNextHop(destination))
	target, _ := view.Node(destination)
	return view.RoundTrip(view.Self().Region, next.Region) + view.RoundTrip(next.Region, target.Region) + replyMargin
}
