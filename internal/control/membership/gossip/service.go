// Package gossip spreads the cluster state between neighbors, together with their failure reports and round trips,
// and derives each node's View from those.
package gossip

import (
	"slices"
	"sync/atomic"
	"time"

	clusterstate "sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/topology"
)

// TickInterval is the time between two calls of Tick.
const TickInterval = 250 * time.Millisecond

const kindGossip = peer.KindBaseMembership

// Config holds a Service's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Liveness *liveness.Monitor
	Self     topology.Node
	BootID   topology.BootID
	// AdoptState takes a committed State that a neighbor has sent, or a difference to one.
	AdoptState func(*clusterstate.State)
}

// Service is a node's part in gossip. Except for View, its methods must be called on the event loop.
type Service struct {
	config Config
	view   atomic.Pointer[View]
	layout *clusterstate.Layout
	// self is nil until this node id is a member.
	self *clusterstate.Member

	gossip        gossip
	compression   compression
	health        health
	roundTrips    roundTrips
	pairHistories map[regionPair]pairHistory
	extraWatches  extraWatches
}

// New returns a Service. Call SetLayout before any other method.
func New(config Config) *Service {
	s := &Service{config: config, roundTrips: roundTrips{samples: make(map[string]*samples), matrix: make(map[regionPair]time.Duration)}}
	s.pairHistories = make(map[regionPair]pairHistory)
	s.gossip = gossip{
		method:  peer.NewMethod(config.Loop, config.Network, kindGossip, s.serveGossip),
		timer:   config.Loop.NewTimer(s.spreadGossip),
		reports: make(map[topology.NodeID]*storedReport),
	}
	s.health.timer = config.Loop.NewTimer(func() {
		s.health.isScheduled = false
		s.health.nextViewTime = config.Loop.Now().Add(time.Duration(len(s.layout.Nodes)) * viewIntervalPerNode)
		s.observeNeighbors()
		s.publishView()
	})
	config.Liveness.Observe(s)
	config.Liveness.ObserveRoundTrips(s.observeRoundTrip)
	return s
}

// SetLayout updates the neighbors and the View for a new version of the State.
func (s *Service) SetLayout(next *clusterstate.Layout) {
	s.layout, s.self = next, next.State.FindMember(s.config.Self.ID)
	s.compression.addState(next.State)
	s.setNeighbors(next.ListNeighbors(s.self))
	s.publishView()
}

// Tick renews this node's report, and starts the exchanges that are due.
func (s *Service) Tick() {
	s.updateExtraWatches()
	s.updatePairHistories()
	s.observeNeighbors()
	for _, n := range s.gossip.neighbors {
		n.reportExchangeCount = max(n.reportExchangeCount-1, 0)
	}
	s.spreadGossip()
}

// View is safe for concurrent use.
func (s *Service) View() *View { return s.view.Load() }

// IsAlive reports whether node is working and not suspect, or is unknown.
func (s *Service) IsAlive(node topology.NodeID) bool {
	member := s.layout.State.FindMember(node)
	return member == nil || member.IsWorking() && !s.view.Load().Suspects[node]
}

// IsCutOff reports whether every neighbor is silent. They may all have been replaced while this node was down.
func (s *Service) IsCutOff() bool {
	return !slices.ContainsFunc(s.gossip.neighbors, func(n *neighbor) bool { return s.config.Liveness.SilentFor(n.id) == 0 })
}
