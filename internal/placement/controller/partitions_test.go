package controller_test

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/placement/controller"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func TestLeaderLeavesACutLinkToItsUsers(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"late users":               func(*fixture) {},
		"pin":                      func(f *fixture) { f.pin("tokyo", "singapore", "frankfurt") },
		"pin without their region": func(f *fixture) { f.pin("tokyo", "singapore", "oregon") },
		"static pin": func(f *fixture) {
			f.updateSettings(`{"policy": "static"}`)
			f.pin("tokyo", "singapore", "frankfurt")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{Seed: 1})
			tokyo, frankfurt := f.Node("tokyo"), f.Node("frankfurt")
			prepare(f)
			f.startClient(tokyo)
			f.RunFor(15 * time.Second)
			f.SetBlocked(tokyo.ID(), frankfurt.ID(), true)
			f.SetBlocked(frankfurt.ID(), tokyo.ID(), true)
			f.RunFor(3 * time.Second)
			f.startClient(frankfurt)
			f.RunFor(10 * time.Second)
			if f.RunUntil(time.Minute, func() bool { return f.FindLeader(f.id) == tokyo }) {
				t.Fatalf("tokyo leads without a link to frankfurt: %+v", f.describe())
			}
		})
	}
}

// delayLink raises the round trip between first and second by roundTrip, without a gap between heartbeats.
func (f *fixture) delayLink(first, second *virtualcluster.Node, roundTrip time.Duration) {
	startedAt := f.Now()
	f.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
		if from == first.ID() && to == second.ID() || from == second.ID() && to == first.ID() {
			return min((f.Now()-startedAt)/5, roundTrip/2)
		}
		return 0
	})
	f.RunFor(10 * time.Second)
}

func TestHandoffCrossesASlowLink(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 1, Regions: []string{"tokyo", "singapore", "mumbai"}})
	singapore := f.Node("singapore")
	f.delayLink(f.Node("tokyo"), singapore, 750*time.Millisecond)
	f.repeat(100*time.Millisecond, func() bool {
		request := f.NewRequest(singapore, "INCR", "{acme}counter")
		request.Deadline = singapore.Now().Add(1800 * time.Millisecond)
		singapore.Executor.Submit(request, func(response kv.Response) {
			if response.Err != nil {
				t.Errorf("a write failed at %v: %v", f.Now(), response.Err)
			}
		})
		return true
	})
	f.pin("singapore")
	f.WaitUntil("singapore leads", 10*time.Second, func() bool { return f.FindLeader(f.id) == singapore })
	if f.RunUntil(time.Minute, func() bool { return f.FindLeader(f.id) != singapore }) {
		t.Fatal("singapore has lost the leadership")
	}
}

func TestHandoffCrossesASlowLinkWithoutAThirdVoter(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 1, Regions: []string{"tokyo", "singapore", "mumbai"}})
	tokyo, singapore := f.Node("tokyo"), f.Node("singapore")
	f.Kill(f.Node("mumbai"))
	f.delayLink(tokyo, singapore, 750*time.Millisecond)
	f.mustAwait(func(done func(error)) {
		tokyo.Placement.SetPin("acme", &controller.Pin{LeaderRegion: "singapore"}, done)
	})
	f.WaitUntil("singapore leads", 10*time.Second, func() bool { return f.FindLeader(f.id) == singapore })
}

func TestStoppingLeaderAvoidsAVoterBehindASlowLink(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 1, Regions: []string{"tokyo", "singapore", "mumbai"}})
	tokyo := f.Node("tokyo")
	f.delayLink(tokyo, f.Node("singapore"), 1600*time.Millisecond)
	f.pin("singapore")
	tokyo.Placement.Drain(func() {})
	f.WaitUntil("mumbai leads", 5*time.Second, func() bool { return f.FindLeader(f.id) == f.Node("mumbai") })
}

// The swap would replace mumbai by frankfurt, so its joint configuration would have a quorum on neither side.
func TestNoSwapStartsInAnUndetectedSplit(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 1})
	tokyo, frankfurt := f.Node("tokyo"), f.Node("frankfurt")
	var continueSwap func()
	isVerified := false
	tokyo.Placement.VerifyLearner = func(_ shard.ID, _ topology.NodeID, done func()) bool {
		continueSwap = done
		return isVerified
	}
	f.pin("tokyo", "singapore", "frankfurt")
	f.WaitUntil("the swap is due", time.Minute, func() bool { return continueSwap != nil })
	f.RunFor(time.Second)
	for _, from := range []*virtualcluster.Node{tokyo, f.Node("mumbai")} {
		f.SetBlocked(from.ID(), f.Node("singapore").ID(), true)
		f.SetBlocked(from.ID(), frankfurt.ID(), true)
	}
	f.RunFor(200 * time.Millisecond)
	isVerified = true
	continueSwap()
	f.RunFor(5 * time.Second)
	f.MustRun(tokyo, "SET", "{acme}key", "value")
}

// Only neighbors in a chain reach each other, and a request can pass only one relay. The ends of the long chain are silent for most regions.
func TestLeaderMovesWithinOneRelayOfItsUsers(t *testing.T) {
	shortChain := []string{"tokyo", "singapore", "mumbai", "frankfurt"}
	for name, test := range map[string]struct {
		chain           []string
		hasEarlierUsers bool
	}{
		"earlier users": {shortChain, true},
		"new users":     {shortChain, false},
		"long chain":    {append([]string{"virginia"}, shortChain...), true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{Seed: 1, Regions: test.chain})
			frankfurt := f.Node("frankfurt")
			f.pin("tokyo", "singapore", "mumbai")
			if test.hasEarlierUsers {
				f.MustRun(frankfurt, "SET", "{acme}key", "value")
			}
			f.RunFor(2 * time.Second)
			for fromIndex, from := range test.chain {
				for toIndex, to := range test.chain {
					f.SetBlocked(f.Node(from).ID(), f.Node(to).ID(), max(fromIndex-toIndex, toIndex-fromIndex) > 1)
				}
			}
			for endTime := f.Now() + 5*time.Second; f.Now() < endTime; {
				_, _ = f.Run(frankfurt, "SET", "{acme}key", "value") // It fails until the leader has moved.
			}
			for endTime := f.Now() + 2*time.Minute; f.Now() < endTime; {
				for _, client := range f.Nodes {
					f.MustRun(client, "SET", "{acme}key", "value")
				}
			}
		})
	}
}
