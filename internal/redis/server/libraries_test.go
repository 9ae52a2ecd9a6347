package server_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/server"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/topology"
)

var (
	sharingLibraries = []string{"ioredis", "node-redis", "ioredis(bullmq_v5)", "node-redis(keyv)"}
	otherLibraries   = []string{"go-redis(,go1.26)", "redis-py", "ioredis-fork", "wrapper(ioredis)"}
)

// testLibraries runs test with a connection of each library, in a region whose second node has the slot of the shard bar.
func testLibraries(t *testing.T, libraries []string, test func(t *testing.T, f *fixture)) {
	for _, library := range libraries {
		t.Run(library, func(t *testing.T) {
			f := newFixture(t)
			f.servesReads.Store(true)
			f.server.SetOtherMembers(topology.Node{ID: secondNode.ID, Region: "tokyo"})
			f.server.AssignRanges(splitSlots(secondNode, f.server.Self())...)
			f.client.Expect("CLIENT SETINFO LIB-NAME "+library, "+OK")
			test(t, f)
		})
	}
}

func expectErrorWith(t *testing.T, reply resptest.Reply, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !reply.Matches("-ERR ...") || !strings.Contains(reply.String(), expected) {
			t.Errorf("the reply is %v, expected an error with %q", reply, expected)
		}
	}
}

func TestWatchOfASharedConnectionIsRefused(t *testing.T) {
	testLibraries(t, sharingLibraries, func(t *testing.T, f *fixture) {
		f.executeLaterSubmissions()
		for _, key := range []string{"{foo}k", "{bar}k"} {
			expectErrorWith(t, f.client.Call("WATCH", "{foo}k"), "REQUIRE", "--allow-shared-watch")
			expectBlockReply(f.client, key, "-EXECABORT...")
			f.client.Expect("EXISTS "+key, ":0")
			expectBlockReply(f.client, key, "[+OK]")
			f.client.Expect("RESET", "+RESET")
		}
	})
}

func expectWatchWorks(_ *testing.T, f *fixture) {
	f.executeLaterSubmissions()
	f.client.Expect("WATCH {bar}k", "+OK")
	f.applyCommand("SET {bar}k other")
	expectBlockReply(f.client, "{bar}k", "*nil")
	f.client.Expect("WATCH {bar}k", "+OK")
	expectBlockReply(f.client, "{bar}k", "[+OK]")
}

func TestOtherLibrariesMayWatch(t *testing.T) { testLibraries(t, otherLibraries, expectWatchWorks) }

func TestSettingAllowsWatchOfASharedConnection(t *testing.T) {
	testLibraries(t, sharingLibraries, func(t *testing.T, f *fixture) {
		f.server.SetSettings(topology.Settings{AllowSharedWatch: true})
		expectWatchWorks(t, f)
	})
}

var balancedSettings = topology.Settings{RegionalAddresses: map[string]string{"singapore": "other:1", "tokyo": "balancer:6379"}}

func TestSharedConnectionGetsAConstantSlotMap(t *testing.T) {
	const nodeID = "0000000000000000000000000000000034982408"
	testLibraries(t, sharingLibraries, func(_ *testing.T, f *fixture) {
		f.server.SetSettings(balancedSettings)
		for _, owner := range []topology.Node{secondNode, f.server.Self()} {
			f.client.Expect("CLUSTER SLOTS", `[[:0 :16383 ["balancer" :6379 "`+nodeID+`"]]]`)
			f.client.Expect("CLUSTER NODES", `"`+nodeID+` balancer:6379@0 myself,master - 0 0 0 connected 0-16383\n"`)
			f.client.Expect("CLUSTER MYID", `"`+nodeID+`"`)
			f.server.AssignAllSlots(owner)
			f.clock.advance(time.Second)
			f.client.Expect("GET {foo}k", "$nil")
		}
	})
}

func TestSlotMapOfASharedConnectionSurvivesANewRegionalAddress(t *testing.T) {
	f := newFixture(t)
	f.client.Expect("CLIENT SETINFO LIB-NAME ioredis", "+OK")
	f.server.SetSettings(balancedSettings)
	before := f.client.Call("CLUSTER", "SLOTS").String()
	f.server.SetSettings(topology.Settings{RegionalAddresses: map[string]string{"tokyo": "successor:6379"}})
	knownbug.ExpectFailure(t, "journal/bugs/clients/r91_new_regional_address_reorders_commands.md", `slot map has changed`, func() error {
		if after := f.client.Call("CLUSTER", "SLOTS").String(); after != before {
			return fmt.Errorf("the slot map has changed from %s to %s, so the client continues on a second connection", before, after)
		}
		return nil
	})
}

func TestOtherLibrariesGetTheExactSlotMap(t *testing.T) {
	testLibraries(t, otherLibraries, func(_ *testing.T, f *fixture) {
		f.server.SetSettings(balancedSettings)
		f.client.Expect("CLUSTER SLOTS", `[[:0 :12181 ["127.0.0.1" :2 ...`)
		f.server.AssignAllSlots(secondNode)
		f.clock.advance(time.Second)
		f.client.Expect("GET {foo}k", "-MOVED 12182 127.0.0.1:2")
	})
}

func TestSeveralNodesNeedARegionalAddress(t *testing.T) {
	testLibraries(t, sharingLibraries, func(t *testing.T, f *fixture) {
		// The second node is silent, and would change the map when it returns.
		f.server.AssignAllSlots(f.server.Self())
		for _, subcommand := range []string{"SLOTS", "NODES"} {
			expectErrorWith(t, f.client.Call("CLUSTER", subcommand), "--regional-address", "standalone client")
		}
		f.client.Expect("GET {bar}k", "$nil")
		f.server.SetOtherMembers(topology.Node{ID: secondNode.ID, Region: "virginia"})
		f.client.Expect("CLUSTER SLOTS", `[[:0 :16383 ["127.0.0.1" `+strings.TrimPrefix(f.server.Address, "127.0.0.1")+" ...")
	})
}

func TestSharedConnectionGetsNoTryAgain(t *testing.T) {
	testLibraries(t, sharingLibraries, func(_ *testing.T, f *fixture) {
		f.client.Send("SET {foo}k v")
		failed := f.takeSubmission(true)
		f.clock.advance(failed.request.Deadline.Sub(f.clock.Now()))
		failed.done(kv.Response{Err: kv.ErrUnavailable})
		f.client.ExpectReplies("-UNAVAILABLE...")
	})
}

func TestSharedConnectionOutlastsAFailoverWhileItIsOpen(t *testing.T) {
	testLibraries(t, sharingLibraries, func(t *testing.T, f *fixture) {
		f.client.Send("SET {foo}k v")
		write := f.takeSubmission(true)
		defer f.execute(write)
		if timeout := write.request.Deadline.Sub(f.clock.Now()); timeout != 4500*time.Millisecond {
			t.Fatalf("the write has %v, expected 4.5 s", timeout)
		}
		f.client.Conn.Close()
		testwait.Until(t, "the close has arrived", f.server.HasClosedConnection)
		if err := write.request.Caller.CheckStart(); err != nil {
			t.Errorf("within the node's deadline, the write is refused: %v", err)
		}
		if f.clock.advance(server.DefaultDeadline); write.request.Caller.CheckStart() == nil {
			t.Error("after the node's deadline, the write of a closed connection may start")
		}
	})
}

func TestBlockingReadOfSharedConnectionOutlastsAFailover(t *testing.T) {
	testLibraries(t, sharingLibraries, func(t *testing.T, f *fixture) {
		f.servesReads.Store(false)
		f.applyCommand("XADD s 1 f v")
		f.client.Send("XREAD BLOCK 5000 STREAMS s 0")
		read := f.takeSubmission(false)
		if timeout := read.request.Deadline.Sub(f.clock.Now()); timeout != 4500*time.Millisecond {
			t.Errorf("the first read has %v, expected 4.5 s", timeout)
		}
		f.execute(read)
		f.client.Receive()
	})
}

func TestWriteWithAnExtendedDeadlineIsNotSentAfterAPause(t *testing.T) {
	for _, text := range []string{"SET {foo}k v", "SET {foo}k v GET"} {
		f := newFixture(t)
		f.client.Expect("CLIENT SETINFO LIB-NAME ioredis", "+OK")
		f.client.Send(text)
		write := f.takeSubmission(true)
		f.clock.Suspend(3500 * time.Millisecond)
		for _, state := range []string{"before", "after"} {
			if caller := write.request.Caller; caller.CheckStart() == nil {
				t.Errorf("%s may be sent %s the node has recorded the pause", text, state)
			}
			f.server.SimulatePause(3500*time.Millisecond, func() {})
		}
		f.execute(write)
	}
}

func TestSlotChangeDoesNotAffectASharedConnection(t *testing.T) {
	for _, library := range sharingLibraries {
		synctest.Test(t, func(t *testing.T) {
			s := startVirtualServer(t, server.Config{})
			client, reader := s.dial(library), s.dial(library)
			s.dial("").Expect("WATCH {bar}k", "+OK")
			reader.Send("XREAD BLOCK 0 STREAMS {foo}s 0")
			s.assignOwners(s.Self(), secondNode)
			startTime := time.Now()
			for _, key := range []string{"{foo}k", "{bar}k", "k"} {
				expectBlockReply(client, key, "[+OK]")
				s.dial(library).Expect("GET "+key, `"v"`)
			}
			if delay := time.Since(startTime); delay > 0 {
				t.Errorf("the commands of %s waited for %v", library, delay)
			}
			time.Sleep(10 * time.Second)
			client.Expect("XADD {foo}s 1-0 f v", `"1-0"`)
			reader.ExpectReplies(`{"{foo}s" [["1-0"...`)
		})
	}
}

func TestPlainDBSizeIsRefusedOnceASummingLibraryHasFetchedTheSlotMap(t *testing.T) {
	testLibraries(t, []string{"go-redis(,go1.26)", "GlideJS"}, func(t *testing.T, f *fixture) {
		f.client.Expect("DBSIZE", ":0")
		other := resptest.Dial(t, f.server.Address)
		other.Expect("CLIENT SETINFO LIB-NAME go-redis", "+OK")
		other.Call("CLUSTER", "SLOTS")
		expectErrorWith(t, f.client.Call("DBSIZE"), "DBSIZE SHARD default")
		f.client.Expect("DBSIZE SHARD default", ":0")
		other.Expect("CLIENT SETINFO LIB-NAME redis-py", "+OK")
		other.Expect("DBSIZE", ":0")
	})
}

func TestPlainDBSizeOfAnUnnamedClusterClientIsRefused(t *testing.T) {
	f := newFixture(t)
	f.servesReads.Store(true)
	f.server.AssignRanges(splitSlots(secondNode, f.server.Self())...)
	resptest.Dial(t, f.server.Address).Call("CLUSTER", "SLOTS")
	knownbug.ExpectFailure(t, "journal/bugs/clients/cluster_clients_multiply_dbsize.md", `each node answers`, func() error {
		if reply := f.client.Call("DBSIZE"); reply.Type != '-' {
			return fmt.Errorf("each node answers with %v, which the client adds up", reply)
		}
		return nil
	})
}
