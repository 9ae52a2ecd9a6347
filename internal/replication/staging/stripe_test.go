package staging

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/testing/virtualtime"
)

func (n *testNode) requireNoStripes() {
	n.cluster.t.Helper()
	if r := &n.service.receiver; r.stripedBytes != 0 || r.unwrittenBytes != 0 || len(r.streams) != 0 {
		n.cluster.t.Fatalf("%d striped bytes, %d unwritten bytes and %d streams remain", r.stripedBytes, r.unwrittenBytes, len(r.streams))
	}
}

func TestUrgentCopyUsesEveryLink(t *testing.T) {
	// The largest shard exceeds maxStripedBytes.
	for _, recordCount := range []int{2600, 16_000, 64_000} {
		measureCopy := func(priority Priority) (elapsed time.Duration, stagedBytes uint64) {
			c, sources, target := startSlowCluster(t, Config{})
			s := c.createShard(1, recordCount, 300, sources...)
			target.stage(s.buildRequest(priority))
			elapsed = target.waitUntilReady(s)
			target.catchUp(s)
			target.requireNoStripes()
			return elapsed, target.service.Stats().StagedBytes
		}
		single, singleBytes := measureCopy(PriorityForecast)
		striped, stripedBytes := measureCopy(PriorityDemand)
		t.Logf("%d records: %v and %d bytes from one source, %v and %d bytes from three", recordCount, single, singleBytes, striped, stripedBytes)
		if 2*striped > single || stripedBytes > singleBytes+singleBytes/20 {
			t.Error("three sources must take at most half the time of one, and 5% more bytes")
		}
	}
}

// The sources disagree on keys in every range, and on the offsets, by less and by more than the overlap.
func TestStripesFromSourcesAtDifferentIndexesConverge(t *testing.T) {
	for _, changeCount := range []int{12, 600} {
		for newestIndex := range 3 {
			c, sources, target := startSlowCluster(t, Config{})
			s := c.createShard(1, 6000, 300, sources...)
			for change := range changeCount {
				key := fmt.Sprintf("key%06d", change*6000/changeCount)
				if change%3 == 0 {
					s.appendEntry(key, c.generateValue(300))
				} else {
					s.appendEntry(key, nil)
				}
			}
			s.applyAll(sources[newestIndex])
			target.stage(s.buildRequest(PriorityDemand))
			target.waitUntilReady(s)
			target.catchUp(s)
			target.requireNoStripes()
		}
	}
}

func TestCopySurvivesTheLossOfAnyStripe(t *testing.T) {
	for failedIndex := range 4 {
		c, sources, target := startSlowCluster(t, Config{})
		s := c.createShard(1, 16_000, 300, sources...)
		target.stage(s.buildRequest(PriorityDemand))
		c.world.RunFor(time.Second)
		if stripeCount := len(target.service.transfers[1].stripes); stripeCount != 3 {
			t.Fatalf("%d stripes, expected 3", stripeCount)
		}
		if failed := c.nodes[failedIndex]; failed == target {
			target.restart(1000)
			target.stage(s.buildRequest(PriorityDemand))
		} else {
			failed.loop.Crash()
		}
		if elapsed := target.waitUntilReady(s); elapsed > 8*time.Second {
			t.Errorf("the copy took %v after node %d failed", elapsed, failedIndex)
		}
		target.catchUp(s)
		target.requireNoStripes()
	}
}

func TestCancelledCopyReleasesItsStripes(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	target.stage(c.createShard(1, 16_000, 300, sources...).buildRequest(PriorityDemand))
	c.world.RunFor(time.Second)
	target.service.CancelStage(1)
	c.world.RunFor(time.Second)
	target.requireNoStripes()
}

func TestFirstPassKeepsItsLowestAndHighestIndex(t *testing.T) {
	cursor := &Cursor{}
	for _, chunk := range []*Chunk{
		{ShardId: 1, Index: 7, NextKey: []byte("k")},
		{ShardId: 1, Index: 9, StartKey: []byte("k"), NextKey: []byte("p")},
		{ShardId: 1, Index: 5, StartKey: []byte("p")},
	} {
		if err := cursor.checkContinues(1, chunk); err != nil {
			t.Fatal(err)
		}
		cursor = cursor.advance(chunk, 0)
	}
	if cursor.BaseIndex != 5 || cursor.HighIndex != 9 || cursor.isExact() {
		t.Errorf("cursor is %v: expected the base index 5 and the high index 9", cursor)
	}
}

func TestLargeUrgentCopyIsNoSlowerThanFromOneSource(t *testing.T) {
	measureCopy := func(priority Priority) time.Duration {
		world := virtualtime.Config{LinkMbitS: 400, RoundTrip: func(_, _ string) time.Duration { return 250 * time.Millisecond }}
		c := newTestCluster(t, clusterOptions{world: world})
		s, target := c.createShard(1, 1500, 50_000, c.nodes[:3]...), c.nodes[3]
		target.stage(s.buildRequest(priority))
		return target.waitUntilReady(s)
	}
	single, urgent := measureCopy(PriorityForecast), measureCopy(PriorityDemand)
	t.Logf("%v from one source, and %v if urgent", single, urgent)
	if urgent > single {
		t.Error("the urgent copy is slower")
	}
}
