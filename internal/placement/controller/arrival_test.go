package controller_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

const arrivalLinkMbitS = 5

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

// measureArrival returns the time from the first request in region until its reads are local, beside 2 writes a second.
func (f *fixture) measureArrival(region string) time.Duration {
	node, start := f.findOwner(region), f.Now()
	for index := 1; !f.hasLocalRead(region) && f.Now() < start+time.Minute; index++ {
		node.Executor.Submit(f.NewRequest(node, "GET", "{acme}seed"), func(kv.Response) {})
		if index%50 == 0 {
			node.Executor.Submit(f.NewRequest(node, "INCR", "{acme}counter"), func(kv.Response) {})
		}
		f.RunFor(10 * time.Millisecond)
	}
	return f.Now() - start
}

func TestUnannouncedArrivalTakesLittleMoreThanItsCopy(t *testing.T) {
	for _, sizeBytes := range []int{30e3, 100e3, 200e3, 350e3, 1e6, 3e6} {
		for _, region := range []string{"mumbai", "virginia", "frankfurt"} {
			t.Run(fmt.Sprintf("%07d bytes to %s", sizeBytes, region), func(t *testing.T) {
				f := startFixture(t, virtualcluster.Options{Seed: 18, LinkMbitS: arrivalLinkMbitS, NodesPerRegion: 2, Settings: fmt.Sprintf(`{"link_mbit_s": %d}`, arrivalLinkMbitS)})
				f.fillShard(sizeBytes)
				f.RunFor(3 * time.Minute)
				t.Logf("RESULT %07d %s %v", sizeBytes, region, f.measureArrival(region).Milliseconds())
			})
		}
	}
}
