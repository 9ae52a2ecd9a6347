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

// testWithOpenWatch runs test with a Cluster's connection that has sent a WATCH of key, 2 minutes after the server's start.
func testWithOpenWatch(t *testing.T, key string, test func(t *testing.T, s *virtualServer, watcher *resptest.Client)) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		s.dialRefresher().Call("CLUSTER", "SLOTS")
		time.Sleep(2 * time.Minute)
		watcher := s.dialIoredis("HELLO 3")
		watcher.Expect("WATCH "+key, "+OK")
		test(t, s, watcher)
	})
}

func TestSecondWatchDoesNotHideALostWatch(t *testing.T) {
	for _, key := range []string{"{foo}k", "foo"} {
		for _, isClosed := range []bool{false, true} {
			testWithOpenWatch(t, key, func(_ *testing.T, s *virtualServer, watcher *resptest.Client) {
				if isClosed {
					watcher.Conn.Close()
				}
				synctest.Wait()
				client := s.dialIoredis("HELLO 3")
				time.Sleep(2 * time.Minute)
				for _, expected := range []string{"-UNAVAILABLE...", "[+OK]"} {
					client.Expect("WATCH "+key+":second", "+OK")
					expectBlockReply(client, key, expected)
				}
			})
		}
	}
}

func TestRestartAffectsOnlyShardsWithAnEarlierWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := server.Config{Executor: kvtest.NewExecutor(command.Machine{})}
		assignAllSlots := func(s *virtualServer) { s.AssignAllSlots(s.Self()) }
		startServerWithSlots(t, config, assignAllSlots).dialIoredis("HELLO 3").Expect("WATCH {foo}k", "+OK")
		restarted := startServerWithSlots(t, config, assignAllSlots)
		client := restarted.dialIoredis("HELLO 3")
		for key, expected := range map[string]string{"{foo}k": "-UNAVAILABLE...", "{bar}k": "[+OK]"} {
			client.Expect("WATCH "+key+":second", "+OK")
			expectBlockReply(client, key, expected)
			expectBlockReply(restarted.dialIoredis("HELLO 3"), key, expected)
		}
	})
}

func TestSecondWatchDoesNotHideAWatchAtThePreviousOwner(t *testing.T) {
	for _, key := range []string{"{bar}k", "bar"} {
		for _, change := range []string{"moved slot", "new connection", "lost owner"} {
			for hasForeignWatch, firstReply := range map[bool]string{true: "-UNAVAILABLE...", false: "[+OK]"} {
				t.Run(fmt.Sprint(key, ",", change, ",", hasForeignWatch), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						executor := kvtest.NewExecutor(command.Machine{})
						s := startVirtualServer(t, server.Config{Executor: executor})
						s.dialRefresher().Call("CLUSTER", "SLOTS")
						time.Sleep(2 * time.Minute)
						client := s.dialIoredis("HELLO 3")
						if client.Expect("EXISTS {foo}k", ":0"); hasForeignWatch {
							executor.Submit(new(command.NewWatchMark(command.FindShardName([]byte(key)), uint64(secondNode.ID))), func(kv.Response) {})
						}
						if synctest.Wait(); change != "lost owner" {
							s.assignOwners(s.Self(), s.Self())
						}
						if change == "new connection" {
							client = s.dialIoredis("READONLY")
						}
						// A transaction for a slot that has not moved does not show that the client has the new map.
						client.Expect("WATCH foo", "+OK")
						callBlock(client, "foo")
						for _, expected := range []string{firstReply, "[+OK]", "[+OK]"} {
							client.Expect("WATCH "+key, "+OK")
							client.Expect("WATCH "+key, "+OK")
							expectBlockReply(client, key, expected)
						}
					})
				})
			}
		}
	}
}

func TestOpenWatchAffectsOnlyItsShard(t *testing.T) {
	testWithOpenWatch(t, "{foo}k", func(_ *testing.T, s *virtualServer, watcher *resptest.Client) {
		watcher.Expect("WATCH foo", "-CROSSSLOT...")
		watcher.Expect("WATCH foo", "+OK")
		client := s.dialIoredis("HELLO 3")
		expectBlockReply(client, "{foo}k", "[+OK]")
		expectBlockReply(client, "foo", "-UNAVAILABLE...")
	})
}

func TestWatchThatEndsAfterAConnectionStartsIsNotLost(t *testing.T) {
	for _, ending := range []string{"UNWATCH", "QUIT"} {
		testWithOpenWatch(t, "{foo}k", func(_ *testing.T, s *virtualServer, watcher *resptest.Client) {
			client := s.dialIoredis("HELLO 3")
			watcher.Expect(ending, "+OK")
			synctest.Wait()
			s.dialIoredis("HELLO 3").Expect("WATCH {foo}later", "+OK")
			expectBlockReply(client, "{foo}k", "[+OK]")
		})
	}
}

func TestNewClusterRunsABlockInTheShardOfAnotherClientsWatch(t *testing.T) {
	testWithOpenWatch(t, "{foo}k", func(t *testing.T, s *virtualServer, _ *resptest.Client) {
		knownbug.ExpectFailure(t, "journal/bugs/clients/open_watch_fails_new_cluster_clients.md", func() error {
			if reply := callBlock(s.dialIoredis("HELLO 3"), "{foo}other"); reply != "[+OK]" {
				return fmt.Errorf("the block got %s, expected [+OK]", reply)
			}
			return nil
		})
	})
}
