package controller_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

// startRequests makes region send a command 20 times a second.
func (f *fixture) startRequests(region string, words ...string) {
	node := f.findOwner(region)
	f.repeat(50*time.Millisecond, func() bool {
		node.Executor.Submit(f.NewRequest(node, words...), func(kv.Response) {})
		return true
	})
}

func TestHandoffWaitsForTheCopyOfAnArrivingRegion(t *testing.T) {
	for name, test := range map[string]struct {
		sizeBytes  int
		hasReplica bool
	}{"small shard": {3e6, true}, "shard that stays in a cache": {12e6, false}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{Seed: 48, LinkMbitS: arrivalLinkMbitS, Settings: fmt.Sprintf(`{"link_mbit_s": %d}`, arrivalLinkMbitS)})
			f.fillShard(test.sizeBytes)
			f.RunFor(3 * time.Minute)
			f.startRequests("mumbai", "GET", "{acme}1")
			f.WaitUntil("mumbai has a cache", time.Second, func() bool { return len(f.findOwner("tokyo").Host.Caches.ListCaches(f.id)) == 1 })
			f.startRequests("singapore", "INCR", "{acme}counter")
			f.WaitUntil("singapore leads", 8*time.Second, func() bool { return f.FindLeader(f.id) == f.findOwner("singapore") })
			if hasReplica := f.hasReplica(f.findOwner("mumbai")); hasReplica != test.hasReplica {
				t.Errorf("mumbai has a replica at the handoff: %v, expected %v", hasReplica, test.hasReplica)
			}
		})
	}
}
