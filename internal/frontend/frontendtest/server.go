// Package frontendtest starts frontends over an in-memory store.
package frontendtest

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"sunkv/internal/cluster"
	"sunkv/internal/command"
	"sunkv/internal/frontend"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/mono"
)

// Server is a running frontend. It is also its own cluster.Topology, as far as a frontend uses one.
type Server struct {
	*frontend.Server
	cluster.Topology
	Address string

	self   cluster.Node
	ranges atomic.Pointer[[]cluster.SlotRange]
}

var lastNodeID atomic.Uint64

// StartServer serves on a free loopback port until the end of the test. It sets config.Topology, and gives Executor
// and Clock defaults.
func StartServer(t testing.TB, config frontend.Config) *Server {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &Server{Address: listener.Addr().String()}
	s.self = cluster.Node{ID: cluster.NodeID(lastNodeID.Add(1)), Name: "tokyo-1", Region: "tokyo", ClientAddress: s.Address}
	s.AssignAllSlots(s.self)
	if config.Executor == nil {
		config.Executor = kvtest.NewExecutor(command.Machine{})
	}
	if config.Clock == nil {
		config.Clock = mono.NewSystemClock()
	}
	config.Topology = s
	s.Server = frontend.NewServer(config)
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
func (s *Server) AssignAllSlots(owner cluster.Node) {
	s.ranges.Store(&[]cluster.SlotRange{{Last: cluster.SlotCount - 1, Node: owner}})
}

// Self implements cluster.Topology.
func (s *Server) Self() cluster.Node { return s.self }

// ServingRanges implements cluster.Topology.
func (s *Server) ServingRanges() []cluster.SlotRange { return *s.ranges.Load() }
