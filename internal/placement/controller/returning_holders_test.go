package controller_test

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// startMovableClient sends 90 reads and 10 writes of acme a second, to the node that *target names at the time.
func (f *fixture) startMovableClient(target **virtualcluster.Node) {
	requestCount := 0
	f.repeat(10*time.Millisecond, func() bool {
		words, node := []string{"GET", "{acme}seed"}, *target
		if requestCount++; requestCount%10 == 0 {
			words = []string{"INCR", "{acme}counter"}
		}
		node.Executor.Submit(f.NewRequest(node, words...), func(kv.Response) {})
		return true
	})
}

// moveUsersFromTokyo kills tokyo, and sends the users of acme to the new leader for 20 s. *users names their node.
func (f *fixture) moveUsersFromTokyo() (tokyo, interim *virtualcluster.Node, users **virtualcluster.Node) {
	tokyo = f.Node("tokyo")
	f.RunFor(2 * time.Second)
	tokyo.Crash()
	f.WaitUntil("another voter leads", 5*time.Second, func() bool { interim = f.FindLeader(f.id); return interim != nil && interim != tokyo })
	users = new(interim)
	f.startMovableClient(users)
	f.RunFor(20 * time.Second)
	return tokyo, interim, users
}

func (f *fixture) readConfig() *shard.Config {
	status, _ := f.FindLeader(f.id).Host.Status(f.id)
	return status.Config
}

func TestReturningVoterHoldsAnUnusedLeaseForALimitedTime(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 61})
	tokyo, interim, _ := f.moveUsersFromTokyo()
	settingsVersion := f.readConfig().GetSettings().GetVersion()
	f.Restart(tokyo)
	f.WaitUntil("tokyo has a lease", 2*time.Second, func() bool { return f.hasLocalRead("tokyo") })
	if f.RunUntil(time.Minute, func() bool { return !f.hasLease(tokyo) || f.FindLeader(f.id) != interim }) {
		t.Fatalf("expected tokyo to keep its lease, and %s to lead: %+v", interim.Self.Name, f.describe())
	}
	if version := f.readConfig().GetSettings().GetVersion(); version != settingsVersion {
		t.Errorf("the settings have version %d, expected %d without a step", version, settingsVersion)
	}
	f.WaitUntil("the unused lease ends", 100*time.Second, func() bool { return !f.hasLease(tokyo) })
	if f.RunUntil(time.Minute, func() bool { return f.hasLease(tokyo) }) {
		t.Error("tokyo got another lease without users")
	}
}

func TestLeadershipFollowsUsersWhoReturnAfterTheirRegion(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 62})
	tokyo, interim, users := f.moveUsersFromTokyo()
	f.Restart(tokyo)
	f.RunFor(10 * time.Second)
	for range 10 {
		f.MustRun(tokyo, "GET", "{acme}seed")
		if f.RunUntil(time.Second, func() bool { return f.FindLeader(f.id) != interim }) {
			t.Fatal("one read a second has moved the leader away from 100 requests a second")
		}
	}
	*users = tokyo
	f.WaitUntil("tokyo leads", time.Second, func() bool { return f.FindLeader(f.id) == tokyo })
	if f.RunUntil(3*time.Minute, func() bool { return f.FindLeader(f.id) != tokyo }) {
		t.Errorf("the leadership has left tokyo again: %+v", f.describe())
	}
	if description := f.describe(); description.HandoffCount != 0 {
		t.Errorf("%d handoffs count against the daily limit, expected none", description.HandoffCount)
	}
}

func TestReturningLearnerHasItsLeaseBeforeItIsAReaderAgain(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 63})
	frankfurt := f.Node("frankfurt")
	f.pin("tokyo", "singapore", "oregon", "frankfurt")
	f.waitForPlacement(20*time.Second, "tokyo [frankfurt oregon singapore] [oregon singapore tokyo]")
	frankfurt.Crash()
	f.WaitUntil("frankfurt is no reader", 10*time.Second, func() bool { return !f.readConfig().IsReader(frankfurt.ID()) })
	f.MustRun(f.Node("tokyo"), "SET", "{acme}seed", "new")
	f.Restart(frankfurt)
	f.WaitUntil("frankfurt has the leader's grant", 3*time.Second, func() bool { return f.Node("tokyo").Host.Progress(f.id, frankfurt.ID()).HasGrant })
	f.WaitUntil("frankfurt has a lease", time.Second, func() bool { return f.hasLocalRead("frankfurt") })
	if f.RunUntil(3*time.Minute, func() bool { return !f.hasLease(frankfurt) }) || !f.readConfig().IsReader(frankfurt.ID()) {
		t.Errorf("expected frankfurt to keep its lease as a reader: %+v", f.describe())
	}
}

func TestExcludedRegionGetsNoLeaseAtItsReturn(t *testing.T) {
	for name, exclude := range map[string]func(f *fixture, tokyo, interim *virtualcluster.Node){
		"pin": func(f *fixture, _, interim *virtualcluster.Node) { f.pin(interim.Self.Region) },
		"restriction": func(f *fixture, _, _ *virtualcluster.Node) {
			f.Node("virginia").Crash() // The voter in tokyo cannot be replaced.
			f.Change(f.id, func(leader *virtualcluster.Node, config *shard.Config) error {
				settings := config.GetSettings().CloneVT()
				if settings == nil {
					settings = &shard.Settings{}
				}
				settings.AllowedRegions = []string{"oregon", "singapore", "virginia"}
				return leader.Host.UpdateSettings(f.id, settings)
			})
		},
		"third outage": func(f *fixture, tokyo, _ *virtualcluster.Node) {
			for range 2 {
				f.Restart(tokyo)
				f.RunFor(12 * time.Second)
				tokyo.Crash()
				f.RunFor(5 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{Seed: 64})
			tokyo, interim, _ := f.moveUsersFromTokyo()
			exclude(f, tokyo, interim)
			f.RunFor(time.Second)
			f.Restart(tokyo)
			hasCaughtUp := false
			if f.RunUntil(10*time.Second, func() bool {
				hasCaughtUp = hasCaughtUp || interim.Host.Progress(f.id, tokyo.ID()).IsCaughtUp
				return f.hasLease(tokyo)
			}) {
				t.Error("an excluded region holds a lease")
			} else if !hasCaughtUp {
				t.Error("tokyo has not caught up, so it could not have got a lease")
			}
		})
	}
}
