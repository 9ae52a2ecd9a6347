package server_test

import (
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/topology"
)

func TestClusterWithFewCommandsKeepsItsWatchAfterAStop(t *testing.T) {
	for _, key := range []string{"{bar}k", "bar"} {
		for _, isNewConnection := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				s := startVirtualServer(t, server.Config{})
				client := s.dial("ioredis")
				s.assignOwners(thirdNode, s.Self())
				s.dial("node-redis").Expect("WATCH "+key, "+OK")
				if time.Sleep(2 * time.Minute); isNewConnection {
					client = s.dial("ioredis")
				}
				for range 2 {
					expectBlockReply(client, key, "-UNAVAILABLE...")
				}
				client.Expect("WATCH "+key, "-MOVED 5061 127.0.0.1:3")
				// Only a standalone client ignores MOVED.
				time.Sleep(4 * time.Second)
				client.Expect("WATCH "+key, "+OK")
			})
		}
	}
}

func TestStandaloneIoredisMayWatchAfterAStop(t *testing.T) {
	for _, evidence := range []string{"GET {bar}k", "HELLO 2", "CLIENT MAINT_NOTIFICATIONS ON"} {
		synctest.Test(t, func(t *testing.T) {
			s := startVirtualServer(t, server.Config{})
			client := s.dial("ioredis")
			client.Send(evidence)
			client.Receive()
			time.Sleep(4 * time.Second)
			s.assignOwners(thirdNode, s.Self())
			client.Expect("WATCH {bar}k", "+OK")
			expectBlockReply(client, "{bar}k", "[+OK]")
		})
	}
}

func TestClusterKeepsItsWatchBeforeACrashIsDetected(t *testing.T) {
	for _, isBlock := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := startVirtualServer(t, server.Config{})
			client := s.dial("ioredis")
			s.dial("node-redis").Expect("WATCH bar", "+OK")
			time.AfterFunc(900*time.Millisecond, func() { s.assignOwners(thirdNode, s.Self()) })
			if isBlock {
				expectBlockReply(client, "bar", "-UNAVAILABLE...")
			} else {
				client.Expect("WATCH bar", "-MOVED 5061 127.0.0.1:3")
			}
		})
	}
}

func TestIoredisWithFewSlotsMayWatchAtAnyNodeWithoutAStop(t *testing.T) {
	for _, hasThirdNode := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := startVirtualServer(t, server.Config{})
			if ranges := splitSlots(secondNode, s.Self()); hasThirdNode {
				ranges[0].First = 1
				s.AssignRanges(topology.SlotRange{Node: thirdNode}, ranges[0], ranges[1])
			}
			client := s.dial("ioredis")
			for range 30 {
				client.Expect("GET {foo}k", "_nil")
			}
			client.Expect("WATCH {bar}k", "+OK")
			if expectBlockReply(client, "{bar}k", "[+OK]"); hasThirdNode {
				// The WATCH of this block may be at the third node.
				expectBlockReply(client, "{bar}k", "-UNAVAILABLE...")
				client.Expect("WATCH {bar}k", "-MOVED 5061 127.0.0.1:2")
			} else {
				expectBlockReply(client, "{bar}k", "[+OK]")
			}
			client.Expect("WATCH {bar}k", "+OK")
		})
	}
}
