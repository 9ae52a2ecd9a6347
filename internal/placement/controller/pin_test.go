package controller_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/kv"
	"sunkv/internal/placement/controller"
	"sunkv/internal/placement/demand"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/tools/netemu"
)

func TestBothRegionsReadLocallyThroughoutPinnedHandoffs(t *testing.T) {
	const roundTripCount = 20
	f := startFixture(t, virtualcluster.Options{Seed: 1})
	f.pin("tokyo", "frankfurt")
	f.waitForPlacement(10*time.Second, "tokyo [frankfurt] [frankfurt singapore tokyo]")
	isRunning, sentCount, doneCount := true, 0, 0
	f.repeat(time.Millisecond, func() bool {
		if !f.hasLocalRead("tokyo") || !f.hasLocalRead("frankfurt") {
			t.Fatalf("at %v, local reads are %v in tokyo and %v in frankfurt", f.Now(), f.hasLocalRead("tokyo"), f.hasLocalRead("frankfurt"))
		}
		return isRunning
	})
	f.repeat(50*time.Millisecond, func() bool {
		node := f.Nodes[sentCount%len(f.Nodes)]
		sentCount++
		node.Executor.Submit(f.NewRequest(node, "INCR", "{acme}counter"), func(response kv.Response) {
			if doneCount++; response.Err != nil {
				t.Errorf("write from %s at %v: %v", node.Self.Name, f.Now(), response.Err)
			}
		})
		return isRunning
	})
	for range roundTripCount {
		f.pin("frankfurt", "tokyo")
		f.waitForPlacement(10*time.Second, "frankfurt [tokyo] [frankfurt singapore tokyo]")
		f.pin("tokyo", "frankfurt")
		f.waitForPlacement(10*time.Second, "tokyo [frankfurt] [frankfurt singapore tokyo]")
	}
	isRunning = false
	f.RunFor(5 * time.Second)
	if reply, expected := f.MustRun(f.Node("oregon"), "INCR", "{acme}counter"), fmt.Sprintf(":%d\r\n", sentCount+1); reply != expected || doneCount != sentCount {
		t.Errorf("counter is %q after %d of %d replies: expected %q", reply, doneCount, sentCount, expected)
	}
	if handoffCount, voterChangeCount := f.sumMoves(); handoffCount != 2*roundTripCount || voterChangeCount != 1 {
		t.Errorf("counted %d handoffs and %d voter changes: expected %d and 1", handoffCount, voterChangeCount, 2*roundTripCount)
	}
}

func TestPinReplacesEveryVoterAndUnpinReturnsHome(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 2, Settings: `{"policy": "static"}`})
	f.pin("frankfurt", "mumbai", "virginia")
	description := f.waitForPlacement(30*time.Second, "frankfurt [mumbai virginia] [frankfurt mumbai virginia]")
	if description.HomeRegion != "tokyo" || !slices.Contains(description.RetainedRegions, "singapore") {
		t.Fatalf("expected the home tokyo and a retained copy in singapore: %+v", description)
	}
	f.mustAwait(func(done func(error)) { f.Node("oregon").Placement.SetPin("acme", nil, done) })
	f.WaitUntil("tokyo leads", 30*time.Second, func() bool { return f.FindLeader(f.id) == f.Node("tokyo") })
	f.RunFor(5 * time.Second)
	if len(f.describe().ReaderRegions) > 0 {
		t.Fatalf("read leases remain: %+v", f.describe())
	}
}

func TestPinWithFiveReadersUsesLearners(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 17, Settings: `{"policy": "static"}`})
	f.pin("tokyo", "singapore", "mumbai", "frankfurt", "virginia", "oregon")
	f.waitForPlacement(5*time.Second, "tokyo [frankfurt mumbai oregon singapore virginia] [oregon singapore tokyo]")
	f.RunFor(10 * time.Minute)
	for _, region := range netemu.DefaultRegions {
		if !f.hasLocalRead(region) {
			t.Errorf("%s does not read locally", region)
		}
	}
	if moves := f.Node("tokyo").Placement.ListMoves(); moves[0].LearnerChangeCount != 3 || moves[0].VoterChangeCount != 0 {
		t.Errorf("moves %+v: expected 3 learner changes and no voter change", moves)
	}
	f.mustAwait(func(done func(error)) { f.Node("oregon").Placement.SetPin("acme", nil, done) })
	if description := f.waitForPlacement(5*time.Second, "tokyo [] [oregon singapore tokyo]"); len(description.LearnerRegions) > 0 {
		t.Errorf("learners remain: %+v", description)
	}
}

func TestInvalidPinsAreRefused(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 3})
	setPin := func(name string, pin *controller.Pin) error {
		return f.await(func(done func(error)) { f.Node("oregon").Placement.SetPin(name, pin, done) })
	}
	for _, pin := range []*controller.Pin{
		{}, {LeaderRegion: "paris"}, {LeaderRegion: "tokyo", ReaderRegions: []string{"tokyo"}},
	} {
		if err := setPin("acme", pin); !errors.Is(err, controller.ErrInvalidCommand) {
			t.Errorf("pin %v gave %v: expected ErrInvalidCommand", pin, err)
		}
	}
	if err := setPin("missing", &controller.Pin{LeaderRegion: "tokyo"}); !errors.Is(err, demand.ErrNoShard) {
		t.Errorf("a missing shard gave %v: expected ErrNoShard", err)
	}
}

func TestSuccessorFinishesAMoveWheneverTheLeaderCrashes(t *testing.T) {
	for delay := time.Duration(0); delay < 4*time.Second; delay += 400 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{Seed: uint64(delay)})
			f.pin("frankfurt")
			f.RunFor(delay)
			faultyNode := f.FindLeader(f.id)
			if faultyNode == nil {
				faultyNode = f.Node("tokyo")
			}
			faultyNode.Crash()
			f.RunFor(6 * time.Second)
			f.Restart(faultyNode)
			f.WaitUntil("frankfurt leads beside virginia", time.Minute, func() bool {
				status, _ := f.Node("frankfurt").Host.Status(f.id)
				return status.IsLeader && len(status.Config.Members) == 3 && status.Config.FindNode(f.Node("virginia").ID()).IsVoter()
			})
		})
	}
}

func TestPinToARegionThatHasJustFailedIsBlockedAcrossAFailover(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 4})
	f.pin("singapore")
	f.waitForPlacement(30*time.Second, "singapore [] [mumbai singapore tokyo]")
	f.Kill(f.Node("frankfurt"))
	f.pin("frankfurt")
	expectBlocked := func(expected adminapi.LeaderChanges) {
		t.Helper()
		f.RunFor(6 * time.Second)
		description := f.describe()
		_, copies := f.FindLeader(f.id).Placement.SummarizeBlocked()
		if description.IsSettled || len(description.Blocked) != 1 || copies.Count != 1 || description.LastHour != expected {
			t.Fatalf("%d copies are blocked, expected one, a blocked pin and %+v: %+v", copies.Count, expected, description)
		}
	}
	expectBlocked(adminapi.LeaderChanges{HandoffCount: 1})
	f.Kill(f.Node("singapore"))
	expectBlocked(adminapi.LeaderChanges{HandoffCount: 1, FailoverCount: 1})
}

func TestPinRepeatsARequestThatABriefRestartLost(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 21, LinkMbitS: 5, Settings: `{"policy": "static"}`})
	f.fillShard(2e6)
	f.pin("frankfurt", "singapore", "tokyo")
	f.waitForPlacement(time.Minute, "frankfurt [singapore tokyo] [frankfurt singapore tokyo]")
	f.pin("frankfurt")
	f.RunFor(300 * time.Millisecond)
	if _, isStaging := f.Node("virginia").Staging.Progress(f.id); !isStaging {
		t.Fatal("virginia is not staging the shard")
	}
	f.Kill(f.Node("virginia"))
	f.Boot(f.Node("virginia"))
	f.waitForPlacement(30*time.Second, "frankfurt [] [frankfurt singapore virginia]")
}
