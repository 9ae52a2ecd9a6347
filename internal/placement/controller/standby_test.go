package controller_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func TestLimitBelowTheVotersIsRejected(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 15})
	err := f.await(func(done func(error)) {
		f.Node("mumbai").UpdateSettings([]byte(`{"max_copies": 0.15}`), func(_ topology.Settings, err error) { done(err) })
	})
	if err == nil || !strings.Contains(err.Error(), "max_copies is 0.15") {
		t.Fatalf("error %v: expected one that names max_copies and its value", err)
	}
}

func TestShardWithoutCapacityForCopiesKeepsItsUsersAsVoters(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 14, LinkMbitS: 5, Settings: `{"max_copies": 3.15, "repair_after_seconds": 5}`})
	f.MustRun(f.Node("tokyo"), "SET", "{acme}document", strings.Repeat("x", 100_000))
	origin, history, remoteReadCount := f.startScenario(), demand.NewImport(f.Node("oregon").Topology), 0
	for day := -14; day <= 1; day++ {
		for index, region := range []string{"tokyo", "frankfurt", "virginia"} {
			startHour := 24*day + 2 + 7*index
			if day < 0 {
				history.AddRow(demandcsv.Row{Start: scenarioOrigin.Add(time.Duration(startHour) * time.Hour), Duration: 8 * time.Hour, Shard: "acme", Region: region, Reads: 800, Writes: 40})
			} else {
				f.runShift(region, origin+time.Duration(startHour)*scenarioHour, 8, &remoteReadCount)
			}
		}
	}
	f.mustAwait(func(done func(error)) { f.Node("oregon").Demand.Distribute(history, done) })
	for hour := 5; hour < 48; hour += 4 {
		f.RunFor(origin + time.Duration(hour)*scenarioHour - f.Now())
		if description := f.describe(); fmt.Sprint(description.VoterRegions, description.RetainedRegions) != "[frankfurt tokyo virginia] []" {
			t.Fatalf("at hour %d, expected voters in the three regions with users, and no copy: %+v", hour, description)
		}
	}
	if _, voterChangeCount := f.sumMoves(); remoteReadCount > 0 || voterChangeCount != 2 {
		t.Errorf("%d remote reads and %d voter changes: expected 0 and 2", remoteReadCount, voterChangeCount)
	}
	f.updateSettings(`{"max_copies": 0}`)
	f.runShift("tokyo", origin+50*scenarioHour, 6, &remoteReadCount)
	f.RunFor(origin + 54*scenarioHour - f.Now())
	f.waitForPlacement(scenarioHour, "tokyo [] [singapore tokyo virginia]")
}
