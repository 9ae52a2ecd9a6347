package server_test

import (
	"context"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/pipelistener"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// virtualServer runs within synctest.Test.
type virtualServer struct {
	*servertest.Server
	t        *testing.T
	listener *pipelistener.Listener
}

// startVirtualServer starts a server that owns the slot of the shard foo, and not that of bar.
func startVirtualServer(t *testing.T, config server.Config) *virtualServer {
	s := startServerWithSlots(t, config, func(s *virtualServer) { s.assignOwners(secondNode, s.Self()) })
	time.Sleep(time.Minute)
	return s
}

func startServerWithSlots(t *testing.T, config server.Config, assignSlots func(*virtualServer)) *virtualServer {
	s := &virtualServer{Server: &servertest.Server{}, t: t, listener: pipelistener.New()}
	assignSlots(s)
	node := virtualtime.NewWorld(virtualtime.Config{}).StartNode(topology.Node{ID: 1})
	config.Clock, config.Topology = mono.NewSystemClock(), s
	config.PubSub = pubsub.New(pubsub.Config{Loop: node, Network: node, Topology: s})
	if config.Executor == nil {
		config.Executor = kvtest.NewExecutor(command.Machine{})
	}
	s.Server.Server = server.NewServer(config)
	go func() { _ = s.Serve(s.listener) }()
	t.Cleanup(func() { _ = s.Shutdown(context.Background()) })
	return s
}

func (s *virtualServer) assignOwners(barOwner, fooOwner topology.Node) {
	s.AssignRanges(splitSlots(barOwner, fooOwner)...)
}

// dial selects RESP3 and declares library, unless that is empty.
func (s *virtualServer) dial(library string) *resptest.Client {
	client := resptest.NewClient(s.t, s.listener.Dial())
	client.Call("HELLO", "3")
	if library != "" {
		client.Expect("CLIENT SETINFO LIB-NAME "+library, "+OK")
	}
	return client
}

// startPubSubServer starts a virtualServer whose subscriptions work.
func startPubSubServer(t *testing.T, node *servertest.Server) *virtualServer {
	return startServerWithExecutor(t, node, kvtest.NewExecutor(command.Machine{}))
}

func startServerWithExecutor(t *testing.T, node *servertest.Server, executor kv.Executor) *virtualServer {
	s := &virtualServer{Server: node, t: t, listener: pipelistener.New()}
	node.Server = server.NewServer(server.Config{
		Clock: mono.NewSystemClock(), Topology: node, PubSub: node.StartPubSub(t), Executor: executor,
	})
	go func() { _ = s.Serve(s.listener) }()
	t.Cleanup(func() { _ = s.Shutdown(context.Background()) })
	return s
}

var secondNode = topology.Node{ID: 1 << 40, ClientAddress: "127.0.0.1:2"}

// splitSlots returns one range for the shard bar, and one for the shard foo.
func splitSlots(barOwner, fooOwner topology.Node) []topology.SlotRange {
	slot := topology.ComputeSlot("foo")
	return []topology.SlotRange{{Last: slot - 1, Node: barOwner}, {First: slot, Last: topology.SlotCount - 1, Node: fooOwner}}
}
