package server_test

import (
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/topology"
)

func TestFailedWatchAbortsOnlyABlockInItsShards(t *testing.T) {
	for key, expected := range map[string]string{"{a}k": "-EXECABORT...", "{b}other": "-EXECABORT...", "{c}k": "[+OK]"} {
		synctest.Test(t, func(t *testing.T) {
			client := startVirtualServer(t, server.Config{}).dial("")
			client.Expect("WATCH {a}k {b}k", "-CROSSSLOT...")
			expectBlockReply(client, key, expected)
		})
	}
}

func TestLateConnectionOfNodeRedisIsNotChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		s.dial("node-redis").Expect("WATCH {foo}k", "+OK")
		s.AssignAllSlots(s.Self())
		time.Sleep(2 * time.Second)
		early := s.dial("node-redis")
		time.Sleep(2 * time.Second)
		expectBlockReply(s.dial("node-redis"), "{foo}k", "[+OK]")
		time.Sleep(30 * time.Second)
		expectBlockReply(early, "{foo}k", "-UNAVAILABLE...")
		expectBlockReply(s.dialIoredis("READONLY"), "{foo}k", "-UNAVAILABLE...")
	})
}

func TestFormerSubstituteChecksTheBlockOfALaggingClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		client := s.dial("node-redis")
		client.Expect("GET {foo}k", "_nil")
		s.dialIoredis("READONLY").Call("WATCH", "{bar}k")
		for range 2 {
			for _, owner := range []topology.Node{s.Self(), secondNode} {
				s.assignOwners(owner, s.Self())
				time.Sleep(time.Second)
				client.ExpectReplies(`>["SMIGRATED"...`)
			}
			expectBlockReply(client, "{bar}k", "-UNAVAILABLE...")
			expectBlockReply(client, "{bar}k", "[+OK]")
		}
	})
}

func TestRestartedNodeChecksBlocksBeforeItHearsItsRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := servertest.NewTopology("")
		node.OtherMembers = []topology.Node{{ID: secondNode.ID, Region: node.Self().Region}}
		s := startPubSubServer(t, node)
		s.dial("node-redis").Expect("WATCH {foo}k", "+OK")
		expectBlockReply(s.dial("node-redis"), "{foo}k", "-UNAVAILABLE...")
	})
}
