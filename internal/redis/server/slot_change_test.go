package server_test

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv/kvtest"
	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/pipelistener"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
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

// dial sends the handshake of the cluster client of library, unless that is empty.
func (s *virtualServer) dial(library string) *resptest.Client {
	client := resptest.NewClient(s.t, s.listener.Dial())
	if client.Call("HELLO", "3"); library != "" {
		client.Expect("CLIENT SETINFO LIB-NAME "+library, "+OK")
	}
	if library == "node-redis" {
		client.Expect("CLIENT MAINT_NOTIFICATIONS ON", "+OK")
	}
	return client
}

// dialWithoutRole returns a connection of an ioredis Cluster that only its many slots of this node identify.
func (s *virtualServer) dialWithoutRole() *resptest.Client {
	client := s.dial("ioredis")
	for index := range 400 {
		if shard := fmt.Sprint("team", index); topology.ComputeSlot(shard) >= topology.ComputeSlot("foo") {
			client.Expect("GET {"+shard+"}k", "_nil")
		}
	}
	return client
}

// dialVersion5 sends handshake, and then the name of an ioredis that gets no roles.
func (s *virtualServer) dialVersion5(handshake string) *resptest.Client {
	client := s.dialIoredis(handshake)
	client.Expect("CLIENT SETINFO LIB-VER 5.11.1", "+OK")
	return client
}

// dialWithFewSlots returns a connection without a role that has sent many requests for one slot of this node.
func (s *virtualServer) dialWithFewSlots(handshake string) *resptest.Client {
	client := s.dialVersion5(handshake)
	for range 30 {
		client.Expect("EXISTS {foo}k", ":0")
	}
	return client
}

// testWithoutRole runs test with a new server for each kind of connection of an ioredis Cluster that announces no role.
func testWithoutRole(t *testing.T, test func(s *virtualServer, client *resptest.Client)) {
	for name, dial := range map[string]func(*virtualServer) *resptest.Client{
		"many slots":                (*virtualServer).dialWithoutRole,
		"few slots and RESP3":       func(s *virtualServer) *resptest.Client { return s.dialWithFewSlots("HELLO 3") },
		"few slots and ready check": func(s *virtualServer) *resptest.Client { return s.dialWithFewSlots("CLUSTER INFO") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startVirtualServer(t, server.Config{})
				test(s, dial(s))
			})
		})
	}
}

func TestNewOwnerWaitsForCommandsAtThePreviousOwner(t *testing.T) {
	for _, isNewConnection := range []bool{false, true} {
		for _, commands := range [][]string{{"SET {bar}k second"}, {"MULTI", "SET {bar}k second", "EXEC"}} {
			synctest.Test(t, func(t *testing.T) {
				s := startVirtualServer(t, server.Config{})
				client, previousOwner := s.dial("ioredis"), s.dial("")
				client.Expect("SET {foo}k v", "+OK")
				if s.assignOwners(s.Self(), secondNode); isNewConnection {
					client = s.dial("ioredis")
				}
				client.Send(commands...)
				time.Sleep(600 * time.Millisecond)
				previousOwner.Expect("SET {bar}k first", "+OK")
				for range commands {
					client.Receive()
				}
				start := time.Now()
				if client.Expect("GET {bar}k", `"second"`); time.Since(start) > 0 {
					t.Errorf("the next command waited for %v", time.Since(start))
				}
			})
		}
	}
}

func TestUnreachableNodeClosesClusterConnectionsOfNodeRedis(t *testing.T) {
	for _, isIsolated := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := startVirtualServer(t, server.Config{})
			cluster, standalone := s.dial("node-redis"), s.dial("node-redis")
			cluster.Expect("SET {foo}k v", "+OK")
			standalone.Expect("SET {bar}k v", "+OK")
			standalone.Expect("SET {foo}k v", "+OK")
			if synctest.Wait(); isIsolated {
				s.IsIsolated.Store(true)
				s.AssignAllSlots(s.Self())
			} else {
				s.SimulatePause(time.Second, func() {})
			}
			time.Sleep(400 * time.Millisecond)
			expectClosed(t, cluster)
			standalone.Expect("SET {foo}k v", "+OK")
		})
	}
}

func TestResumedNodeRefusesWritesThatIoredisHasAbandoned(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs POLLRDHUP")
	}
	f := newIoredisFixture(t, 1)
	f.servesReads.Store(false)
	f.server.FenceConnections()
	f.client.Send("WATCH {foo}k", "SET {foo}k stale")
	// The probe and the mark precede the read of WATCH.
	f.execute(f.takeSubmission(true))
	f.execute(f.takeSubmission(true))
	watch := f.takeSubmission(false)
	if err := f.client.Conn.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	testwait.Until(t, "the FIN arrives", f.server.HasHalfClosedConnection)
	f.executeLaterSubmissions()
	f.execute(watch)
	f.client.ExpectReplies("+OK", "-UNAVAILABLE...")
}

func TestIoredisThatOnlyWritesGetsMovedForSlotOfStoppedNode(t *testing.T) {
	const moved = "-MOVED 5061 127.0.0.1:3"
	for _, test := range []struct {
		pipelineLength    int
		commands, replies []string
	}{
		{1, []string{"SET {bar}k v"}, []string{moved}},
		{1, []string{"MULTI", "ONCE {bar}k token", "SET {bar}k v", "EXEC"}, []string{"+OK", moved, moved, "-EXECABORT..."}},
		{2, []string{"SET {bar}k v", "SET {bar}k w"}, slices.Repeat([]string{"-MOVED 5061 127.0.0.1:2"}, 2)},
	} {
		testWithoutRole(t, func(s *virtualServer, client *resptest.Client) {
			for range 30 {
				client.Send(slices.Repeat([]string{"SET {foo}k v"}, test.pipelineLength)...)
				client.ExpectReplies(slices.Repeat([]string{"+OK"}, test.pipelineLength)...)
			}
			s.assignOwners(thirdNode, s.Self())
			time.Sleep(2 * time.Second)
			client.Send(test.commands...)
			client.ExpectReplies(test.replies...)
			time.Sleep(4 * time.Second)
			client.Expect("SETNX {bar}k v", ":1")
		})
	}
}

func TestBlockedReadOfNodeRedisEndsAfterAMigration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		cluster, standalone := s.dial("node-redis"), s.dial("node-redis")
		cluster.Send("XREAD BLOCK 0 STREAMS {foo}s 0")
		standalone.Send("XREAD BLOCK 0 STREAMS {bar}s 0")
		synctest.Wait()
		s.assignOwners(secondNode, thirdNode)
		cluster.ExpectReplies(`>["SMIGRATED"...`)
		start := time.Now()
		if cluster.ExpectReplies("_nil"); time.Since(start) > 3*time.Second {
			t.Errorf("the read ended %v after the push", time.Since(start))
		}
		time.Sleep(10 * time.Second)
		s.dial("").Expect("XADD {bar}s 1-0 f v", `"1-0"`)
		standalone.ExpectReplies(`>["SMIGRATED"...`, `{"{bar}s"...`)
	})
}

func TestRepeatedMigrationHasANewID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var silenceDigest atomic.Uint64
		s := startVirtualServer(t, server.Config{ReadSilenceDigest: silenceDigest.Load})
		client, ids := s.dial("node-redis"), make(map[string]bool)
		for range 2 {
			silenceDigest.Add(1)
			for _, owner := range []topology.Node{thirdNode, secondNode} {
				s.assignOwners(owner, s.Self())
				ids[client.Receive().Elements[1].Text] = true
			}
		}
		if len(ids) != 4 {
			t.Errorf("4 pushes have the ids %v", ids)
		}
	})
}

func TestBlockThatMayHaveLostItsWatchIsRefused(t *testing.T) {
	for _, isNewConnection := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			config := server.Config{Executor: kvtest.NewExecutor(command.Machine{})}
			previousOwner, s := startVirtualServer(t, config), startVirtualServer(t, config)
			s.assignOwners(s.Self(), secondNode)
			time.Sleep(2 * time.Minute)
			client := s.dial("ioredis")
			client.Expect("GET {bar}k", "_nil")
			previousOwner.dial("ioredis").Expect("WATCH {foo}k", "+OK")
			if s.AssignAllSlots(s.Self()); isNewConnection {
				client = s.dial("ioredis")
			}
			for _, step := range [][2]string{{"{foo}k", "-UNAVAILABLE..."}, {"{foo}k", "[+OK :1]"}, {"{bar}k", "[+OK :1]"}} {
				client.Send("MULTI", "ONCE "+step[0]+" token", "INCR "+step[0], "EXEC")
				client.ExpectReplies("+OK", "+QUEUED", "+QUEUED", step[1])
			}
		})
	}
}

func TestIdleConnectionWithManyWatchesFailsItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		client := s.dial("")
		client.Expect("WATCH"+strings.Repeat(" "+strings.Repeat("k", 1000), 20), "+OK")
		if time.Sleep(31 * time.Second); s.BufferedBytes() != 0 {
			t.Errorf("the connection still holds %d bytes", s.BufferedBytes())
		}
		client.Send("MULTI", "SET k v", "EXEC")
		client.ExpectReplies("+OK", "+QUEUED", "-EXECABORT...")
	})
}

func TestSubstituteDoesNotMistakeStandaloneIoredisForACluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		client := s.dial("ioredis")
		client.Call("HELLO", "2")
		for _, barOwner := range []topology.Node{s.Self(), secondNode} {
			s.assignOwners(barOwner, s.Self())
			time.Sleep(2 * time.Second)
			for index := range 200 {
				client.Expect(fmt.Sprintf("GET {team%d}k", index), "$nil")
			}
		}
	})
}

func TestAwaitedCommandMayReturnAfterAMovedToAStoppedNode(t *testing.T) {
	testWithoutRole(t, func(s *virtualServer, client *resptest.Client) {
		s.assignOwners(thirdNode, s.Self())
		time.Sleep(2 * time.Second)
		client.Expect("GET {bar}k", "-MOVED...")
		time.Sleep(time.Millisecond)
		client.Expect("EXISTS {bar}k", ":0")
	})
}

func expectBlockReply(client *resptest.Client, key, expected string) {
	client.Send("MULTI", "SET "+key+" v", "EXEC")
	client.ExpectReplies("+OK", "+QUEUED", expected)
}

func TestRandomNodeAcceptsNeitherWatchNorItsBlock(t *testing.T) {
	expectRefusals := func(client *resptest.Client, owner topology.Node) {
		client.Expect("WATCH {bar}k", "-MOVED 5061 "+owner.ClientAddress)
		for range 2 {
			expectBlockReply(client, "{foo}k", "[+OK]")
			expectBlockReply(client, "{bar}k", "-UNAVAILABLE...")
		}
	}
	testWithoutRole(t, func(s *virtualServer, client *resptest.Client) {
		s.assignOwners(thirdNode, s.Self())
		expectRefusals(client, thirdNode)
	})
	// This client has lost only its connection.
	synctest.Test(t, func(t *testing.T) {
		expectRefusals(startVirtualServer(t, server.Config{}).dialWithoutRole(), secondNode)
	})
}

func TestWatchWithoutAHashTagDoesNotEndTheCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		client := s.dial("ioredis")
		s.AssignAllSlots(s.Self())
		client.Expect("WATCH k", "+OK")
		for _, expected := range []string{"[+OK]", "-UNAVAILABLE...", "[+OK]"} {
			expectBlockReply(client, "k", expected)
		}
	})
}

func TestRefusedBlockSucceedsAfterBlocksInManyShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		s.dial("ioredis").Expect("WATCH {foo}k", "+OK")
		s.AssignAllSlots(s.Self())
		client := s.dial("ioredis")
		for index := range 1100 {
			expectBlockReply(client, fmt.Sprintf("{%d}k", index), "[+OK]")
		}
		expectBlockReply(client, "{foo}k", "-UNAVAILABLE...")
		expectBlockReply(client, "{foo}k", "[+OK]")
	})
}

func TestRestartedOnlyNodeRunsNoBlockWithoutItsWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := server.Config{Executor: kvtest.NewExecutor(command.Machine{})}
		assignAllSlots := func(s *virtualServer) { s.AssignAllSlots(s.Self()) }
		startServerWithSlots(t, config, assignAllSlots).dialIoredis("HELLO 3").Expect("WATCH {foo}k", "+OK")
		restarted := startServerWithSlots(t, config, assignAllSlots)
		client := restarted.dialIoredis("HELLO 3")
		expectBlockReply(client, "{foo}k", "-UNAVAILABLE...")
		expectBlockReply(client, "{foo}k", "[+OK]")
		expectBlockReply(client, "{bar}k", "[+OK]")
		time.Sleep(time.Minute)
		expectBlockReply(restarted.dialIoredis("HELLO 3"), "{foo}k", "-UNAVAILABLE...")
		time.Sleep(command.WatchMarkLifetime)
		expectBlockReply(restarted.dialIoredis("HELLO 3"), "{foo}k", "[+OK]")
	})
}
