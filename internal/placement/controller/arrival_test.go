package controller_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

const (
	arrivalLinkMbitS = 5
	// The push to a cache precedes the copy by a round trip and pushMargin.
	pushMargin = 150 * time.Millisecond
	// maxCacheDelay bounds the time until a leased cache serves the reads, at any shard size.
	maxCacheDelay = time.Second
)

// fillShard stores sizeBytes of incompressible values of 300 bytes.
func (f *fixture) fillShard(sizeBytes int) {
	random, value, words := rand.NewChaCha8([32]byte{}), make([]byte, 300), []string{"MSET"}
	for index := sizeBytes / len(value); index > 0; index-- {
		_, _ = random.Read(value)
		if words = append(words, fmt.Sprint("{acme}", index), string(value)); index%500 == 1 {
			f.MustRun(f.findOwner("tokyo"), words...)
			words = words[:1]
		}
	}
}

// checkArrival requires that reads in region stay local from maxCacheDelay after its first request, and that only the push delays its
// replica's lease beyond limit. Besides 100 small reads and 2 writes a second, the region reads values at readShare of a link's rate.
func (f *fixture) checkArrival(t *testing.T, region string, readShare float64, limit time.Duration) {
	node, start := f.findOwner(region), f.Now()
	var remoteDuration time.Duration
	for index := 1; !f.hasLease(node) && f.Now() < start+time.Minute; index++ {
		_, isLocal := f.TryRead(node, "GET", "{acme}seed")
		node.Executor.Submit(f.NewRequest(node, "GET", "{acme}seed"), func(kv.Response) {})
		for range int(readShare * arrivalLinkMbitS * 1e6 / 8 / 330 / 100) {
			node.Executor.Submit(f.NewRequest(node, "GET", "{acme}1"), func(kv.Response) {})
		}
		if index%50 == 0 {
			node.Executor.Submit(f.NewRequest(node, "INCR", "{acme}counter"), func(kv.Response) {})
		}
		f.RunFor(10 * time.Millisecond)
		if !isLocal {
			remoteDuration = f.Now() - start
		}
	}
	if !f.hasLocalRead(region) {
		t.Error("the replica serves no local read")
	}
	copyDuration, copyLimit := f.Now()-start, limit+node.Topology.RoundTrip("tokyo", region)+pushMargin
	t.Logf("reads are local after %v, and the replica has a lease after %v", remoteDuration, copyDuration)
	if remoteDuration > maxCacheDelay || copyDuration > copyLimit {
		t.Errorf("expected at most %v and %v", maxCacheDelay, copyLimit)
	}
}

func TestUnannouncedArrivalTakesLittleMoreThanItsCopy(t *testing.T) {
	for _, sizeBytes := range []int{30e3, 100e3, 200e3, 350e3, 1e6, 3e6} {
		for _, region := range []string{"mumbai", "virginia", "frankfurt"} {
			t.Run(fmt.Sprintf("%07d bytes to %s", sizeBytes, region), func(t *testing.T) {
				f := startFixture(t, virtualcluster.Options{Seed: 18, LinkMbitS: arrivalLinkMbitS, NodesPerRegion: 2, Settings: fmt.Sprintf(`{"link_mbit_s": %d}`, arrivalLinkMbitS)})
				f.fillShard(sizeBytes)
				f.RunFor(3 * time.Minute)
				// Three links carry the copy, and bulk traffic gets over 70% of each.
				limit := time.Second + time.Duration(float64(sizeBytes)*8/(3*0.7*arrivalLinkMbitS*1e6)*float64(time.Second))
				f.checkArrival(t, region, 0, limit)
			})
		}
	}
}

func TestBusyArrivalIsCopiedOverTheLinksWithoutItsReads(t *testing.T) {
	const sizeBytes = 3_000_000
	for _, region := range []string{"mumbai", "virginia", "frankfurt"} {
		t.Run(region, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{Seed: 18, LinkMbitS: arrivalLinkMbitS, NodesPerRegion: 2, Settings: fmt.Sprintf(`{"link_mbit_s": %d}`, arrivalLinkMbitS)})
			f.fillShard(sizeBytes)
			f.RunFor(3 * time.Minute)
			// Two links are free.
			limit := time.Second/2 + time.Duration(sizeBytes*8*10/(2*7*arrivalLinkMbitS))*time.Microsecond
			f.checkArrival(t, region, 0.8, limit)
		})
	}
}

func TestHintSoonAfterAnImportHasItsLeaseInRealTime(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 19})
	tokyo := f.findOwner("tokyo")
	for index := range 20_000 {
		tokyo.Executor.Submit(f.NewRequest(tokyo, "SET", fmt.Sprint("{acme}", index), "value"), func(kv.Response) {})
		if index%200 == 0 {
			f.RunFor(200 * time.Millisecond)
		}
	}
	hints, start := demand.NewImport(tokyo.Topology), virtualtime.WallOrigin.Add(f.Now()+30*time.Second)
	hints.AddHint(demandcsv.Hint{Shard: "acme", Region: "frankfurt", Start: start, End: start.Add(2 * time.Hour)})
	f.mustAwait(func(done func(error)) { tokyo.Demand.Distribute(hints, done) })
	for range 60 {
		f.RunFor(30 * time.Second)
		if !f.hasLocalRead("frankfurt") {
			t.Fatalf("frankfurt has no lease at %v: %+v", f.Now(), f.describe())
		}
	}
}
