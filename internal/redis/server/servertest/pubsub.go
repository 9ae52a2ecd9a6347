package servertest

import (
	"bytes"
	"context"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/eventloop/systemloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/glob"
	"sunkv/internal/topology"
)

// loopback is the peer.Network of a node without peers.
type loopback struct {
	peer.Network
	loop     eventloop.Loop
	delay    time.Duration
	handlers map[peer.Kind]func(peer.Message)
}

func (n loopback) Handle(kind peer.Kind, handler func(peer.Message)) { n.handlers[kind] = handler }

func (loopback) QueuedBytes(topology.NodeID, peer.Class) int { return 0 }

func (n loopback) Send(to topology.NodeID, class peer.Class, kind peer.Kind, payload []byte) bool {
	message := peer.Message{From: to, Class: class, Payload: bytes.Clone(payload)}
	deliver := func() { n.handlers[kind](message) }
	if n.delay > 0 {
		n.loop.NewTimer(deliver).Reset(n.delay)
	} else {
		n.loop.Post(deliver)
	}
	return true
}

// singleNode is the topology.Topology of a cluster with one node.
type singleNode struct{ *Server }

func (s singleNode) Node(topology.NodeID) (topology.Node, bool)   { return s.self, true }
func (s singleNode) Regions() []string                            { return []string{s.self.Region} }
func (s singleNode) Nodes() []topology.Node                       { return []topology.Node{s.self} }
func (singleNode) EarlierOwners(string, uint16) []topology.NodeID { return nil }
func (singleNode) Health(topology.NodeID) topology.Health         { return topology.Live }

func (s singleNode) SlotOwner(string, uint16) topology.NodeID {
	if s.HasNoDirectory.Load() {
		return ^s.self.ID
	}
	return s.self.ID
}

// StartPubSub returns the service of a cluster whose only node is s.
func (s *Server) StartPubSub(t testing.TB) *pubsub.Service {
	loop := systemloop.New(mono.NewSystemClock())
	service := pubsub.New(pubsub.Config{
		Loop: loop, Network: loopback{loop: loop, delay: s.DirectoryDelay, handlers: make(map[peer.Kind]func(peer.Message))}, Topology: singleNode{s}, BootID: 1,
		ReadViewSequence: func() uint64 { return 0 }, IsInitialBoot: func() bool { return true }, MatchPattern: glob.Match,
		FindCutRegions: func() map[topology.NodeID][]string { return nil },
	})
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(stop)
	go func() {
		defer loop.Close()
		_ = loop.Run(ctx)
	}()
	return service
}
