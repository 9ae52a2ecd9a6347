package server_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
)

func TestIsolatedNodeDoesNotAnnounceAllSlots(t *testing.T) {
	for _, hasLargeRegions := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var hasNoPeer atomic.Bool
			s := startVirtualServer(t, server.Config{HasNoResponsivePeer: hasNoPeer.Load})
			client := s.dial("node-redis")
			hasNoPeer.Store(hasLargeRegions)
			s.IsIsolated.Store(!hasLargeRegions)
			s.AssignAllSlots(s.Self())
			time.Sleep(5 * time.Second)
			client.Expect("PING", "+PONG")
			ranges := client.Call("CLUSTER", "SLOTS").Elements
			if len(ranges) != 2 || !ranges[0].Elements[2].Matches(`["127.0.0.1" :2...`) || !ranges[1].Elements[2].Matches(`["127.0.0.1" :2...`) {
				t.Errorf("the ranges are %v, expected only the other node", ranges)
			}
		})
	}
}

func TestUnjoinedNodeAnnouncesNoSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		s.IsUnjoined.Store(true)
		client := s.dial("")
		client.Expect("CLUSTER SLOTS", "-UNAVAILABLE ...")
		client.Expect("CLUSTER NODES", "-UNAVAILABLE ...")
		s.IsUnjoined.Store(false)
		client.Expect("CLUSTER SLOTS", "[[:0 ...")
	})
}

func TestResumedNodeOmitsMessagesThatNodeRedisMayGetElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPubSubServer(t, servertest.NewTopology(""))
		s.assignOwners(secondNode, s.Self())
		nodeRedis, other := s.dial("node-redis"), s.dial("")
		nodeRedis.Call("SUBSCRIBE", "{foo}c")
		other.Call("SUBSCRIBE", "{foo}c")
		time.Sleep(time.Second)
		synctest.Wait()
		s.SimulatePause(1400*time.Millisecond, func() {})
		for _, payload := range []string{"early", "late"} {
			s.dial("").Call("PUBLISH", "{foo}c", payload)
			other.ExpectReplies(`>["message" "{foo}c" "` + payload + `"]`)
			time.Sleep(time.Second)
		}
		nodeRedis.ExpectReplies(`>["message" "{foo}c" "late"]`)
	})
}
