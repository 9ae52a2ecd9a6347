package server_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/resptest"
)

// testWithStableMap runs test for a tagged and an untagged key of another node. addForeignMark stands for a WATCH there.
func testWithStableMap(t *testing.T, test func(t *testing.T, s *virtualServer, key string, addForeignMark func())) {
	for _, key := range []string{"{bar}k", "bar"} {
		synctest.Test(t, func(t *testing.T) {
			executor := kvtest.NewExecutor(command.Machine{})
			s := startVirtualServer(t, server.Config{Executor: executor})
			s.dialRefresher().Call("CLUSTER", "SLOTS")
			time.Sleep(command.WatchMarkLifetime)
			test(t, s, key, func() {
				executor.Submit(new(command.NewWatchMark(command.FindShardName([]byte(key)), uint64(secondNode.ID))), func(kv.Response) {})
				synctest.Wait()
			})
		})
	}
}

func TestWatchWithAStaleMapIsNotLostLongAfterTheChange(t *testing.T) {
	for _, key := range []string{"{foo}k", "foo"} {
		synctest.Test(t, func(t *testing.T) {
			config := server.Config{Executor: kvtest.NewExecutor(command.Machine{})}
			previousOwner, owner := startVirtualServer(t, config), startVirtualServer(t, config)
			owner.assignOwners(owner.Self(), secondNode)
			previousOwner.dialRefresher().Call("CLUSTER", "SLOTS")
			watcher, earlierClient := previousOwner.dialIoredis("READONLY"), owner.dialIoredis("READONLY")
			previousOwner.assignOwners(secondNode, secondNode)
			owner.AssignAllSlots(owner.Self())
			// The slot of this block has not moved.
			expectBlockReply(earlierClient, "bar", "[+OK]")
			time.Sleep(2 * command.WatchMarkLifetime)
			watcher.Expect("WATCH "+key, "+OK")
			expectBlockReply(earlierClient, key, "-UNAVAILABLE...")
			newClient := owner.dialIoredis("READONLY")
			for _, expected := range []string{"-UNAVAILABLE...", "[+OK]"} {
				newClient.Expect("WATCH "+key, "+OK")
				expectBlockReply(newClient, key, expected)
			}
		})
	}
}

func TestWatchFromBeforeAChangeIsNotLostAfterAMinute(t *testing.T) {
	testWithStableMap(t, func(_ *testing.T, s *virtualServer, key string, addForeignMark func()) {
		addForeignMark()
		s.assignOwners(s.Self(), secondNode)
		client := s.dial("node-redis")
		client.Expect("EXISTS "+key, ":0")
		time.Sleep(4 * time.Minute)
		expectBlockReply(s.dialIoredis("HELLO 3"), key, "-UNAVAILABLE...")
		expectBlockReply(client, key, "-UNAVAILABLE...")
		expectBlockReply(client, key, "[+OK]")
	})
}

func TestSecondWatchOfNodeRedisDoesNotHideALostWatch(t *testing.T) {
	for hasForeignWatch, firstReply := range map[bool]string{true: "-UNAVAILABLE...", false: "[+OK]"} {
		testWithStableMap(t, func(_ *testing.T, s *virtualServer, key string, addForeignMark func()) {
			if hasForeignWatch {
				addForeignMark()
			}
			s.assignOwners(s.Self(), secondNode)
			client := s.dial("node-redis")
			for _, expected := range []string{firstReply, "[+OK]"} {
				client.Expect("WATCH "+key, "+OK")
				expectBlockReply(client, key, expected)
			}
		})
	}
}

func TestWatchInANewClusterDoesNotRefuseAStandaloneClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		executor := kvtest.NewExecutor(command.Machine{})
		s := startServerWithSlots(t, server.Config{Executor: executor}, func(s *virtualServer) { s.assignOwners(secondNode, s.Self()) })
		time.Sleep(time.Second)
		for index, expected := range []string{"[+OK]", "-UNAVAILABLE..."} {
			// The second mark is that of an older node, which has not seen this one's start.
			executor.Submit(new(command.NewBackdatedWatchMark("foo", uint64(secondNode.ID), time.Duration(index)*10*time.Second)), func(kv.Response) {})
			client := s.dial("node-redis")
			client.Expect("WATCH {foo}k", "+OK")
			expectBlockReply(client, "{foo}k", expected)
		}
	})
}

func TestMarksThatFollowAChangeRefuseNoBlock(t *testing.T) {
	testWithStableMap(t, func(_ *testing.T, s *virtualServer, key string, addForeignMark func()) {
		s.assignOwners(s.Self(), secondNode)
		for range 6 {
			time.Sleep(2 * time.Minute)
			addForeignMark()
			expectBlockReply(s.dialIoredis("HELLO 3"), key, "[+OK]")
			expectBlockReply(s.dial("node-redis"), key, "[+OK]")
		}
	})
}

func TestLateReconnectDoesNotLoseAWatch(t *testing.T) {
	testWithStableMap(t, func(_ *testing.T, s *virtualServer, _ string, _ func()) {
		watcher := s.dialIoredis("HELLO 3")
		watcher.Expect("WATCH {foo}k", "+OK")
		watcher.Conn.Close()
		time.Sleep(2 * time.Minute)
		client := s.dialIoredis("HELLO 3")
		client.Expect("EXISTS {foo}k", ":0")
		time.Sleep(2 * time.Minute)
		expectBlockReply(client, "{foo}k", "-UNAVAILABLE...")
	})
}

func TestWatchThatOutlastsItsMarkIsNotLost(t *testing.T) {
	testWithStableMap(t, func(t *testing.T, s *virtualServer, key string, addForeignMark func()) {
		addForeignMark()
		time.Sleep(command.WatchMarkLifetime)
		s.assignOwners(s.Self(), secondNode)
		expectUncheckedBlock(t, "journal/bugs/clients/ioredis_cluster_loses_watch_after_late_map_refresh.md", s.dialIoredis("HELLO 3"), key)
	})
}

func TestLateConnectionOfNodeRedisDoesNotLoseAWatch(t *testing.T) {
	testWithStableMap(t, func(t *testing.T, s *virtualServer, key string, addForeignMark func()) {
		addForeignMark()
		s.assignOwners(s.Self(), secondNode)
		time.Sleep(5 * time.Second)
		expectUncheckedBlock(t, "journal/bugs/clients/node_redis_second_watch_hides_lost_watch.md", s.dial("node-redis"), key)
	})
}

// testWithMisroutedWatch runs test with the owner of {foo}k, after ioredis with handshake has watched that key at another node.
func testWithMisroutedWatch(t *testing.T, handshake []string, test func(t *testing.T, owner *virtualServer)) {
	synctest.Test(t, func(t *testing.T) {
		config := server.Config{Executor: kvtest.NewExecutor(command.Machine{})}
		watchNode, owner := startVirtualServer(t, config), startVirtualServer(t, config)
		watchNode.dialRefresher().Call("CLUSTER", "SLOTS")
		owner.dialRefresher().Call("CLUSTER", "SLOTS")
		watcher := watchNode.dialIoredis(handshake...)
		watchNode.assignOwners(watchNode.Self(), secondNode)
		time.Sleep(2 * command.WatchMarkLifetime)
		watcher.Expect("WATCH {foo}k", "+OK")
		test(t, owner)
	})
}

func TestMisroutedWatchRefusesOnlyBlocksWithItsProtocol(t *testing.T) {
	testWithMisroutedWatch(t, []string{"HELLO 3"}, func(_ *testing.T, owner *virtualServer) {
		expectBlockReply(owner.dialIoredis(), "{foo}k", "[+OK]")
		expectBlockReply(owner.dialIoredis("HELLO 3"), "{foo}k", "-UNAVAILABLE...")
	})
	testWithMisroutedWatch(t, []string{"READONLY"}, func(_ *testing.T, owner *virtualServer) {
		expectBlockReply(owner.dialIoredis("HELLO 3"), "{foo}k", "[+OK]")
		expectBlockReply(owner.dialIoredis("READONLY"), "{foo}k", "-UNAVAILABLE...")
	})
}

// expectRefusedBlock is knownbug.ExpectFailure for a block of client for {foo}k that has lost no WATCH.
func expectRefusedBlock(t *testing.T, journalPath string, client *resptest.Client) {
	knownbug.ExpectFailure(t, journalPath, func() error {
		if reply := callBlock(client, "{foo}k"); reply != "[+OK]" {
			return fmt.Errorf("the block for {foo}k got %s, expected [+OK]", reply)
		}
		return nil
	})
}

func TestMisroutedRESP2WatchDoesNotRefuseStandaloneBlock(t *testing.T) {
	testWithMisroutedWatch(t, []string{"READONLY"}, func(t *testing.T, owner *virtualServer) {
		expectRefusedBlock(t, "journal/bugs/clients/misrouted_watch_refuses_standalone_blocks.md", owner.dialIoredis())
	})
}

func TestStandaloneIoredisIsNotRefusedByOwnWatch(t *testing.T) {
	testWithMisroutedWatch(t, []string{"HELLO 3"}, func(t *testing.T, owner *virtualServer) {
		client := owner.dialIoredis("HELLO 3")
		client.Expect("WATCH {foo}k", "+OK")
		expectRefusedBlock(t, "journal/bugs/clients/standalone_ioredis_refused_by_own_watch.md", client)
	})
}
