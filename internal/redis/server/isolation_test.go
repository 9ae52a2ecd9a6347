package server_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/redis/server"
)

func TestIsolatedNodeDoesNotAnnounceAllSlots(t *testing.T) {
	for _, hasLargeRegions := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var hasNoPeer atomic.Bool
			s := startVirtualServer(t, server.Config{HasNoResponsivePeer: hasNoPeer.Load})
			client := s.dial("")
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
