package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

const fastRepair = `{"policy": "%s", "repair_after_seconds": 10, "region_repair_after_seconds": 20}`

func TestLostNodeIsReplacedAndGetsItsReplicasBack(t *testing.T) {
	for _, policy := range []string{"static", "predictive"} {
		t.Run(policy, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{Seed: 4, NodesPerRegion: 2, Settings: fmt.Sprintf(fastRepair, policy)})
			f.pin("tokyo", "singapore")
			faultyNode := f.findOwner("tokyo")
			faultyNode.Crash()
			f.RunFor(15 * time.Second)
			f.waitForRepair(time.Minute)
			f.waitForPlacement(10*time.Second, "tokyo [singapore] [oregon singapore tokyo]")
			f.Restart(faultyNode)
			f.WaitUntil("the node leads again", 3*time.Minute, func() bool { return f.FindLeader(f.id) == faultyNode })
			f.waitForRepair(time.Minute)
		})
	}
}

func TestLostRegionIsRebuiltElsewhere(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 5, Settings: fmt.Sprintf(fastRepair, "static")})
	f.Node("tokyo").Crash()
	f.RunFor(12 * time.Second)
	if description := f.describe(); !slices.Contains(description.VoterRegions, "tokyo") {
		t.Fatalf("a suspect region was replaced early: %+v", description)
	}
	f.RunFor(15 * time.Second)
	f.waitForRepair(time.Minute)
	f.Restart(f.Node("tokyo"))
	f.WaitUntil("the home region leads again", 3*time.Minute, func() bool { return f.FindLeader(f.id) == f.Node("tokyo") })
}

func TestRemovedNodeIsDrained(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 6, NodesPerRegion: 2, Settings: `{"policy": "static"}`})
	removed := f.findOwner("tokyo")
	f.mustAwait(func(done func(error)) { f.Node("mumbai").RemoveNode(removed.Self.Name, done) })
	f.RunFor(time.Second)
	f.waitForRepair(time.Minute)
	if description := f.waitForPlacement(10*time.Second, "tokyo [] [oregon singapore tokyo]"); slices.Contains(description.VoterNodes, removed.Self.Name) {
		t.Fatalf("the removed node still votes: %+v", description)
	}
}

func TestForbiddenRegionsLoseVotersAndCopies(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 7})
	f.pin("tokyo", "mumbai")
	f.waitForPlacement(10*time.Second, "tokyo [mumbai] [mumbai singapore tokyo]")
	f.Change(f.id, func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.AllowedRegions = []string{"frankfurt", "mumbai", "virginia"}
		return leader.Host.UpdateSettings(f.id, settings)
	})
	f.RunFor(30 * time.Second)
	description := f.describe()
	if fmt.Sprint(description.VoterRegions, description.LearnerRegions, description.RetainedRegions) != "[frankfurt mumbai virginia] [] []" {
		t.Fatalf("data remains in a forbidden region: %+v", description)
	}
}

func TestDrainReleasesEveryLeaseUntilTheRestart(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 8, Settings: `{"policy": "static"}`})
	for _, region := range []string{"tokyo", "singapore"} {
		f.pin("tokyo", "singapore")
		f.waitForPlacement(20*time.Second, "tokyo [singapore] [oregon singapore tokyo]")
		node, start := f.Node(region), f.Now()
		f.mustAwait(func(done func(error)) { node.Placement.Drain(func() { done(nil) }) })
		if elapsed := f.Now() - start; elapsed > 4*time.Second {
			t.Errorf("draining %s took %v", region, elapsed)
		}
		for range 2 {
			f.RunFor(time.Second)
			if f.hasLocalRead(region) || node.Host.Stats().LeaderCount > 0 {
				t.Fatalf("%s holds a lease after draining", region)
			}
			f.RunFor(10 * time.Second)
		}
		f.Restart(node)
	}
	f.waitForPlacement(20*time.Second, "tokyo [singapore] [oregon singapore tokyo]")
}

func TestOneNodeHandsOffThousandsOfShardsAMinuteWithinItsLimit(t *testing.T) {
	const shardCount, minHandoffsPerMinute, maxChangeCount = 800, 5000, 256
	f := startFixture(t, virtualcluster.Options{Seed: 14, Settings: `{"policy": "static"}`})
	tokyo := f.Node("tokyo")
	for index := range shardCount {
		tokyo.Executor.Submit(f.NewRequest(tokyo, "SET", fmt.Sprintf("{%d}key", index), "value"), func(kv.Response) {})
		f.RunFor(5 * time.Millisecond)
	}
	f.RunFor(10 * time.Second)
	start, isDone, peakChangeCount := f.Now(), false, 0
	tokyo.Placement.Drain(func() { isDone = true })
	for ; !isDone; f.RunFor(20 * time.Millisecond) {
		changing := slices.DeleteFunc(tokyo.Host.ListShards(), func(id shard.ID) bool {
			status, _ := tokyo.Host.Status(id)
			return !status.IsChanging
		})
		peakChangeCount = max(peakChangeCount, len(changing))
	}
	handoffCount, _ := f.sumMoves()
	rate := float64(handoffCount) / (f.Now() - start).Minutes()
	t.Logf("%d handoffs at %.0f a minute, with up to %d at once", handoffCount, rate, peakChangeCount)
	if handoffCount != shardCount+1 || rate < minHandoffsPerMinute || peakChangeCount > maxChangeCount {
		t.Errorf("expected %d handoffs, at least %d a minute and at most %d at once", shardCount+1, minHandoffsPerMinute, maxChangeCount)
	}
}
