package controller_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

func TestSmallShardServesMostReadsBeforeItsCopy(t *testing.T) {
	const readInterval = 20 * time.Millisecond
	for _, sizeBytes := range []int{50e3, 300e3, 1e6, 3e6} {
		for _, region := range []string{"mumbai", "frankfurt"} {
			t.Run(fmt.Sprintf("%07d bytes to %s", sizeBytes, region), func(t *testing.T) {
				f := startFixture(t, virtualcluster.Options{Seed: 47, LinkMbitS: arrivalLinkMbitS, Settings: fmt.Sprintf(`{"link_mbit_s": %d}`, arrivalLinkMbitS)})
				f.fillShard(sizeBytes)
				keys := rand.NewZipf(rand.New(rand.NewPCG(47, 0)), 1.01, 1, uint64(sizeBytes/300-1))
				readKey := func(node *virtualcluster.Node) (isLocal bool) {
					key := fmt.Sprint("{acme}", keys.Uint64()+1)
					if _, isLocal = f.TryRead(node, "GET", key); !isLocal {
						node.Executor.Submit(f.NewRequest(node, "GET", key), func(kv.Response) {})
					}
					f.RunFor(readInterval)
					return isLocal
				}
				for range sizeBytes / 1000 {
					readKey(f.findOwner("tokyo"))
				}
				f.RunFor(time.Minute)
				node, start := f.findOwner(region), f.Now()
				var remoteDuration time.Duration
				for !f.hasLease(node) && f.Now() < start+time.Minute {
					if !readKey(node) {
						remoteDuration += readInterval
					}
				}
				copyDuration := f.Now() - start
				t.Logf("%07d bytes to %s: %d remote reads, and a replica after %v", sizeBytes, region, remoteDuration/readInterval, copyDuration)
				// No read of the first round trip can be local.
				roundTrip := node.Topology.RoundTrip("tokyo", region)
				if limit := roundTrip + 2*readInterval + (copyDuration-roundTrip)/2; remoteDuration > limit || copyDuration > 4*time.Second {
					t.Errorf("the reads of %v were remote, and the copy took %v: expected at most %v and 4s", remoteDuration, copyDuration, limit)
				}
			})
		}
	}
}
