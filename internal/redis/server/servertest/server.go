// Package servertest starts Redis servers over an in-memory store.
package servertest

import (
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"sunkv/internal/kv/kvtest"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/topology"
)

// Server is a running Redis server. It is also its own topology.Topology, as far as a Redis server uses one.
type Server struct {
	*server.Server
	topology.Topology
	Address string
	// IsIsolated makes all regions appear silent.
	IsIsolated atomic.Bool
	// IsUnjoined empties Regions, as on a node that has not joined a cluster.
	IsUnjoined atomic.Bool
	// HasNoDirectory assigns the subscriptions to an unknown node, so that their queries fail.
	HasNoDirectory atomic.Bool
	// DirectoryDelay is the one-way delay to the directory of subscriptions. Set it before StartPubSub.
	DirectoryDelay time.Duration

	self         topology.Node
	ranges       atomic.Pointer[[]topology.SlotRange]
	otherMembers atomic.Pointer[[]topology.Node]
	settings     atomic.Pointer[topology.Settings]
}

var lastNodeID atomic.Uint64

// NewTopology returns a Server that has a new node id and all slots, and whose embedded server.Server is nil.
func NewTopology(address string) *Server {
	s := &Server{Address: address}
	s.self = topology.Node{ID: topology.NodeID(lastNodeID.Add(1)), Name: "tokyo-1", Region: "tokyo", ClientAddress: s.Address}
	s.AssignAllSlots(s.self)
	return s
}

// StartServer serves on a free loopback port until the end of the test. It sets config.Topology, and gives Executor
// and Clock defaults.
func StartServer(t testing.TB, config server.Config) *Server {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := NewTopology(listener.Addr().String())
	if config.Executor == nil {
		config.Executor = kvtest.NewExecutor(command.Machine{})
	}
	if config.Clock == nil {
		config.Clock = mono.NewSystemClock()
	}
	config.Topology, config.PubSub = s, s.StartPubSub(t)
	s.Server = server.NewServer(config)
	served := make(chan error, 1)
	go func() { served <- s.Serve(listener) }()
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		if shutdownErr, serveErr := s.Shutdown(ctx), <-served; shutdownErr != nil || serveErr != nil {
			t.Errorf("Shutdown returned %v and Serve returned %v", shutdownErr, serveErr)
		} else if byteCount := s.BufferedBytes(); byteCount != 0 {
			t.Errorf("%d bytes still count against the memory budget after Shutdown", byteCount)
		}
	})
	return s
}

// AssignAllSlots changes the slot map.
func (s *Server) AssignAllSlots(owner topology.Node) {
	s.ranges.Store(&[]topology.SlotRange{{Last: topology.SlotCount - 1, Node: owner}})
}

// AssignRanges replaces the slot map.
func (s *Server) AssignRanges(ranges ...topology.SlotRange) { s.ranges.Store(&ranges) }

// Self implements topology.Topology.
func (s *Server) Self() topology.Node { return s.self }

// ServingRanges implements topology.Topology.
func (s *Server) ServingRanges() []topology.SlotRange { return *s.ranges.Load() }

// Regions implements topology.Topology.
func (s *Server) Regions() []string {
	if s.IsUnjoined.Load() {
		return nil
	}
	return []string{"singapore", "tokyo"}
}

// Nodes implements topology.Topology.
func (s *Server) Nodes() []topology.Node {
	return append([]topology.Node{s.self}, *cmp.Or(s.otherMembers.Load(), new([]topology.Node))...)
}

// SetOtherMembers replaces the nodes that follow this one in Nodes.
func (s *Server) SetOtherMembers(nodes ...topology.Node) { s.otherMembers.Store(&nodes) }

// Settings implements topology.Topology.
func (s *Server) Settings() topology.Settings {
	return *cmp.Or(s.settings.Load(), new(topology.Settings))
}

// SetSettings replaces the cluster's settings.
func (s *Server) SetSettings(settings topology.Settings) { s.settings.Store(&settings) }

// RegionHealth implements topology.Topology.
func (s *Server) RegionHealth(string) topology.Health {
	if s.IsIsolated.Load() {
		return topology.Suspect
	}
	return topology.Live
}

// AcceptPassword returns a server.Config.CheckPassword for one password.
func AcceptPassword(expected string) func([]byte) bool {
	return func(password []byte) bool { return string(password) == expected }
}
