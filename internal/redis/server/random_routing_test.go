package server_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/resptest"
)

// dialIoredis sends handshake, and then the name of ioredis 6.2.
func (s *virtualServer) dialIoredis(handshake ...string) *resptest.Client {
	client := resptest.NewClient(s.t, s.listener.Dial())
	for _, text := range append(handshake, "CLIENT SETINFO LIB-VER 6.2.0", "CLIENT SETINFO LIB-NAME ioredis") {
		client.Send(text)
		client.Receive()
	}
	return client
}

func (s *virtualServer) dialRefresher() *resptest.Client {
	return s.dialIoredis("CLIENT SETNAME ioredis-cluster(refresher)")
}

func TestOnlyIoredisClusterGetsAMapWithOneMaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPubSubServer(t, servertest.NewTopology("127.0.0.1:1"))
		s.assignOwners(secondNode, s.Self())
		ranges := s.dialRefresher().Call("CLUSTER", "SLOTS").Elements
		if foreign := ranges[0].Elements; len(foreign) != 4 || !foreign[2].Matches(`["" :0...`) || !foreign[3].Matches(`["127.0.0.1" :2...`) || len(ranges[1].Elements) != 3 {
			t.Errorf("the ranges are %v, expected the other node as a replica only", ranges)
		}
		oldVersion := s.dialRefresher()
		oldVersion.Expect("CLIENT SETINFO LIB-VER 5.11.1", "+OK")
		for _, client := range []*resptest.Client{oldVersion, s.dialIoredis(), s.dial("node-redis")} {
			client.Expect("CLUSTER SLOTS", `[[:0 :12181 ["127.0.0.1" :2...`)
		}
	})
}

func TestMasterRefusesBlockWhoseWatchWasOnALostConnection(t *testing.T) {
	for _, key := range []string{"{bar}k", "bar"} {
		for announcement, watchReply := range map[string]string{"CLUSTER INFO": "+OK", "READWRITE": "-MOVED 5061...", "HELLO 3": "+OK", "HELLO 2": "+OK"} {
			for _, hasSubstitute := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					s := startVirtualServer(t, server.Config{})
					s.dialRefresher().Call("CLUSTER", "SLOTS")
					client := s.dialIoredis(announcement)
					if announcement == "HELLO 2" {
						// The client opens this connection after a MOVED, repeats the command, and fetches the map.
						client.Call("GET", "{foo}k")
						s.dialRefresher().Call("CLUSTER", "SLOTS")
					}
					if hasSubstitute {
						s.assignOwners(thirdNode, s.Self())
					}
					time.Sleep(20 * time.Minute)
					s.dial("node-redis").Expect("WATCH k", "+OK")
					s.dialIoredis("READONLY").Call("WATCH", "{bar}k")
					client.Call("GET", key)
					time.Sleep(2 * time.Minute)
					expectBlockReply(client, key, "-UNAVAILABLE...")
					expectBlockReply(client, key, "[+OK]")
					client.Expect("WATCH "+key, watchReply)
				})
			}
		}
	}
}

func TestEachFetchOfTheMapRenewsTheCheckAtTheMaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		client := s.dialIoredis("READWRITE")
		s.dial("node-redis").Expect("WATCH bar", "+OK")
		for _, fetchMap := range []func(){func() {}, func() { s.dialRefresher().Call("CLUSTER", "SLOTS") }, func() { client.Call("READWRITE") }} {
			time.Sleep(time.Minute)
			fetchMap()
			expectBlockReply(client, "bar", "-UNAVAILABLE...")
			expectBlockReply(client, "bar", "[+OK]")
		}
	})
}

func TestMasterRunsTheWritesForAStoppedNodeInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		client := s.dialIoredis("READWRITE")
		s.assignOwners(thirdNode, s.Self())
		time.Sleep(2 * time.Second)
		client.Send("INCR {bar}k", "INCR {bar}k")
		client.ExpectReplies(":1", ":2")
	})
}

func TestStandaloneIoredisMayWatchAtAnyNode(t *testing.T) {
	for _, test := range []struct {
		handshake        []string
		hasClusterClient bool
	}{{[]string{"HELLO 3"}, false}, {nil, true}, {[]string{"CLUSTER INFO"}, true}, {[]string{"HELLO 3", "READONLY", "CLIENT MAINT_NOTIFICATIONS ON"}, true}} {
		synctest.Test(t, func(t *testing.T) {
			s := startVirtualServer(t, server.Config{})
			if test.hasClusterClient {
				s.dialRefresher().Call("CLUSTER", "SLOTS")
			}
			s.dialIoredis("READONLY").Call("WATCH", "{bar}k")
			time.Sleep(4 * time.Second)
			client := s.dialIoredis(test.handshake...)
			for range 30 {
				client.Expect("EXISTS {foo}k", ":0")
			}
			for range 2 {
				expectBlockReply(client, "{bar}k", "[+OK]")
				client.Expect("WATCH {bar}k", "+OK")
				expectBlockReply(client, "{bar}k", "[+OK]")
				expectBlockReply(client, "{bar}k", "[+OK]")
				s.assignOwners(thirdNode, s.Self())
			}
		})
	}
}

func TestLeftoverWatchOfAnotherShardCausesARetryableError(t *testing.T) {
	for _, isBlock := range []bool{false, true} {
		for hasMoved, expected := range map[bool]string{false: "-CROSSSLOT...", true: "-UNAVAILABLE..."} {
			synctest.Test(t, func(t *testing.T) {
				s := startVirtualServer(t, server.Config{})
				s.AssignAllSlots(s.Self())
				client := s.dialIoredis("READONLY")
				if client.Expect("WATCH {bar}k", "+OK"); hasMoved {
					s.assignOwners(secondNode, s.Self())
				}
				if time.Sleep(time.Second); !isBlock {
					client.Expect("WATCH {foo}k", expected)
					return
				}
				client.Send("MULTI", "SET {foo}k v", "EXEC")
				client.ExpectReplies("+OK", expected, "-EXECABORT...")
				expectBlockReply(client, "{foo}k", "[+OK]")
			})
		}
	}
}

func TestLeftoverWatchDoesNotHideALostOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		client := s.dialIoredis("READONLY")
		client.Expect("WATCH {foo}leftover", "+OK")
		s.assignOwners(s.Self(), secondNode)
		time.Sleep(time.Second)
		s.assignOwners(secondNode, s.Self())
		expectBlockReply(client, "{foo}k", "-UNAVAILABLE...")
	})
}

func TestStandaloneIoredisWithRESP2WorksBesideAFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		earlier := s.dialIoredis()
		s.dialRefresher().Call("CLUSTER", "SLOTS")
		for _, handshake := range []string{"CLUSTER INFO", "READONLY"} {
			client := s.dialIoredis(handshake)
			client.Expect("WATCH {bar}k", "+OK")
			expectBlockReply(client, "{bar}k", "[+OK]")
		}
		expectBlockReply(earlier, "{bar}k", "[+OK]")
	})
}

// callBlock returns the reply to the EXEC of a block that sets key.
func callBlock(client *resptest.Client, key string) string {
	client.Send("MULTI", "SET "+key+" v", "EXEC")
	client.ExpectReplies("+OK", "+QUEUED")
	return client.Receive().String()
}

// expectUncheckedBlock is knownbug.ExpectFailure for a block of client whose WATCH of key is on another connection.
func expectUncheckedBlock(t *testing.T, journalPath string, client *resptest.Client, key string) {
	knownbug.ExpectFailure(t, journalPath, func() error {
		if reply := callBlock(client, key); reply == "[+OK]" {
			return fmt.Errorf("the block for %s got %s without its WATCH", key, reply)
		}
		return nil
	})
}

func TestReconnectedClusterDoesNotRunABlockWithoutItsWatch(t *testing.T) {
	for _, key := range []string{"{foo}k", "foo"} {
		for _, handshake := range []string{"READONLY", "HELLO 3"} {
			// The node may not notice that the old connection has ended.
			for _, isClosed := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					s := startVirtualServer(t, server.Config{})
					s.dialRefresher().Call("CLUSTER", "SLOTS")
					time.Sleep(2 * time.Minute)
					previous := s.dialIoredis(handshake)
					if previous.Expect("WATCH "+key, "+OK"); isClosed {
						previous.Conn.Close()
					}
					time.Sleep(100 * time.Millisecond)
					client := s.dialIoredis(handshake)
					expectBlockReply(client, key, "-UNAVAILABLE...")
					client.Expect("WATCH "+key, "+OK")
					expectBlockReply(client, key, "[+OK]")
				})
			}
		}
	}
}

func TestNewClusterConnectionRunsBlocksAfterEachWatchHasEnded(t *testing.T) {
	for _, ending := range [][]string{{"UNWATCH"}, {"MULTI", "EXEC"}, {"MULTI", "DISCARD"}, {"RESET"}} {
		synctest.Test(t, func(t *testing.T) {
			s := startVirtualServer(t, server.Config{})
			previous := s.dialIoredis("READONLY")
			time.Sleep(2 * time.Minute)
			previous.Expect("WATCH {foo}k", "+OK")
			previous.Expect("WATCH {foo}other", "+OK")
			for _, name := range ending {
				previous.Call(name)
			}
			previous.Conn.Close()
			time.Sleep(100 * time.Millisecond)
			expectBlockReply(s.dialIoredis("READONLY"), "{foo}k", "[+OK]")
		})
	}
}

func TestReconnectedMasterWithRESP2DoesNotRunABlockWithoutItsWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		s.dialRefresher().Call("CLUSTER", "SLOTS")
		previous := s.dialIoredis("CLUSTER INFO")
		time.Sleep(2 * time.Minute)
		previous.Expect("WATCH {foo}k", "+OK")
		previous.Conn.Close()
		expectUncheckedBlock(t, "journal/bugs/clients/reconnecting_ioredis_cluster_loses_watch.md", s.dialIoredis(), "{foo}k")
	})
}

func TestClusterWithFewCommandsKeepsItsWatchAfterAStop(t *testing.T) {
	for _, key := range []string{"{bar}k", "bar"} {
		for _, isNewConnection := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				s := startVirtualServer(t, server.Config{})
				s.dialRefresher().Call("CLUSTER", "SLOTS")
				client := s.dialIoredis("HELLO 3")
				s.assignOwners(thirdNode, s.Self())
				s.dial("node-redis").Expect("WATCH "+key, "+OK")
				if time.Sleep(2 * time.Minute); isNewConnection {
					client = s.dialIoredis("HELLO 3")
				}
				expectBlockReply(client, key, "-UNAVAILABLE...")
				// The sole master gets both the next WATCH and its block.
				client.Expect("WATCH "+key, "+OK")
				expectBlockReply(client, key, "[+OK]")
			})
		}
	}
}

func TestClientWithFewSlotsMayWatchAfterItIgnoresAMoved(t *testing.T) {
	for _, key := range []string{"{bar}k", "bar"} {
		synctest.Test(t, func(t *testing.T) {
			s := startVirtualServer(t, server.Config{})
			client := s.dialWithFewSlots("CLUSTER INFO")
			client.Expect("WATCH "+key, "+OK")
			expectBlockReply(client, key, "[+OK]")
			expectBlockReply(client, key, "[+OK]")
			s.assignOwners(thirdNode, s.Self())
			client.Expect("WATCH "+key, "-MOVED 5061 127.0.0.1:3")
			time.Sleep(4 * time.Second)
			client.Expect("WATCH "+key, "+OK")
			expectBlockReply(client, key, "[+OK]")
		})
	}
}

func TestIoredis5WithFewCommandsKeepsItsWatchAfterAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		client := s.dialVersion5("PING")
		time.Sleep(2 * time.Minute)
		client.Expect("EXISTS {foo}k", ":0")
		s.assignOwners(thirdNode, s.Self())
		s.dial("node-redis").Expect("WATCH {bar}k", "+OK")
		time.Sleep(2 * time.Minute)
		expectUncheckedBlock(t, "journal/bugs/clients/ioredis_cluster_loses_watch_in_planned_restart.md", client, "{bar}k")
	})
}
