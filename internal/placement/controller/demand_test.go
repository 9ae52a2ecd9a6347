package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/tools/netemu"
)

// scenarioHour is the real duration of an hour on the scenario's clock.
const scenarioHour = 10 * time.Second

// scenarioOrigin is midnight at the start of a Tuesday.
var scenarioOrigin = time.Date(2030, time.January, 8, 0, 0, 0, 0, time.UTC)

// startScenario sets the scenario's clock to scenarioOrigin, and returns the world's time of that instant.
func (f *fixture) startScenario() time.Duration {
	origin := f.Now() + 2*time.Second
	f.updateSettings(fmt.Sprintf(`{"scenario_clock": {"real_origin": %q, "scenario_origin": %q, "day_seconds": %v}}`,
		virtualtime.WallOrigin.Add(origin).Format(time.RFC3339Nano), scenarioOrigin.Format(time.RFC3339), (24 * scenarioHour).Seconds()))
	return origin
}

// runShift sends 100 reads and 5 writes an hour from region, and adds the reads that were not local to remoteReadCount.
func (f *fixture) runShift(region string, start time.Duration, hourCount int, remoteReadCount *int) {
	node := f.findOwner(region)
	for index := range hourCount * 100 {
		f.After(start-f.Now()+time.Duration(index)*scenarioHour/100, func() {
			if !f.hasLocalRead(region) {
				*remoteReadCount++
			}
			node.Executor.Submit(f.NewRequest(node, "GET", "{acme}seed"), func(kv.Response) {})
			if index%20 == 0 {
				node.Executor.Submit(f.NewRequest(node, "INCR", "{acme}counter"), func(kv.Response) {})
			}
		})
	}
}

func TestLeasesArriveBeforeTheirUsers(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 9, LinkMbitS: 5})
	origin, history, remoteReadCount := f.startScenario(), demand.NewImport(f.Node("oregon").Topology), 0
	for day := -14; day <= 1; day++ {
		for index, region := range []string{"tokyo", "frankfurt", "virginia"} {
			startHour := 24*day + 1 + 7*index
			if day < 0 {
				history.AddRow(demandcsv.Row{Start: scenarioOrigin.Add(time.Duration(startHour) * time.Hour), Duration: 8 * time.Hour, Shard: "acme", Region: region, Reads: 800, Writes: 40})
			} else {
				f.runShift(region, origin+time.Duration(startHour)*scenarioHour, 8, &remoteReadCount)
			}
		}
	}
	f.mustAwait(func(done func(error)) { f.Node("oregon").Demand.Distribute(history, done) })
	var previous string
	for hour, expected := range []string{4: "tokyo", 12: "frankfurt", 20: "virginia", 28: "tokyo", 36: "frankfurt", 44: "virginia"} {
		f.RunFor(max(origin+time.Duration(hour)*scenarioHour-f.Now(), 0))
		if expected == "" {
			continue
		}
		if description := f.describe(); description.LeaderRegion != expected || slices.Contains(description.ReaderRegions, previous) || description.NextMove == nil {
			t.Errorf("at hour %d, expected %s to lead, the previous region to hold no lease, and a next move: %+v", hour, expected, description)
		}
		previous = expected
	}
	if handoffCount, _ := f.sumMoves(); remoteReadCount > 0 || handoffCount < 5 || handoffCount > 7 {
		// A region between two active ones may lead while their hours overlap.
		t.Errorf("%d remote reads and %d handoffs: expected 0, and 5 to 7", remoteReadCount, handoffCount)
	}
}

func TestUnannouncedDemandGetsALeaseWithinSeconds(t *testing.T) {
	for _, policy := range []string{"predictive", "reactive"} {
		t.Run(policy, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{Seed: 10, Settings: fmt.Sprintf(`{"policy": %q}`, policy)})
			origin, remoteReadCount := f.startScenario(), 0
			f.runShift("frankfurt", origin+scenarioHour, 3, &remoteReadCount)
			f.RunFor(5 * scenarioHour)
			t.Logf("%d remote reads", remoteReadCount)
			if remoteReadCount == 0 || remoteReadCount > 35 {
				t.Errorf("%d remote reads at 10 a second: expected 1 to 35", remoteReadCount)
			}
		})
	}
}

func TestReactiveKeepsTheReplicasOfRecentLeaseHolders(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 16, Settings: `{"policy": "reactive"}`})
	origin, remoteReadCount := f.startScenario(), 0
	for index, region := range []string{"tokyo", "frankfurt", "virginia"} {
		f.runShift(region, origin+time.Duration(1+7*index)*scenarioHour, 7, &remoteReadCount)
	}
	f.RunFor(21 * scenarioHour)
	if description := f.describe(); !slices.Contains(slices.Concat(description.VoterRegions, description.LearnerRegions), "tokyo") {
		t.Errorf("tokyo has no replica: %+v", description)
	}
	f.runShift("virginia", origin+44*scenarioHour, 4, &remoteReadCount)
	f.RunFor(26 * scenarioHour)
	f.waitForPlacement(scenarioHour, "virginia [] [frankfurt oregon virginia]")
	if description := f.describe(); len(description.LearnerRegions) > 0 {
		t.Errorf("a learner remains a day after its last lease: %+v", description)
	}
}

func TestAlternatingDemandStaysWithinTheMoveLimits(t *testing.T) {
	for name, regions := range map[string][]string{"two voters": {"tokyo", "singapore"}, "all regions": netemu.DefaultRegions} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{Seed: 12})
			origin := f.startScenario()
			for index := range 24 * 60 {
				// Writes change region every hour, while the first two regions read throughout.
				writer, reader := f.Node(regions[index/60%len(regions)]), f.Node(regions[index%2])
				f.After(origin-f.Now()+time.Duration(index)*scenarioHour/60, func() {
					writer.Executor.Submit(f.NewRequest(writer, "INCR", "{acme}counter"), func(kv.Response) {})
					for range 10 {
						reader.Executor.Submit(f.NewRequest(reader, "GET", "{acme}seed"), func(kv.Response) {})
					}
				})
			}
			f.RunFor(24 * scenarioHour)
			if handoffCount, voterChangeCount := f.sumMoves(); handoffCount == 0 || handoffCount > planner.MaxHandoffCount || voterChangeCount > planner.MaxSwapCount {
				t.Errorf("%d handoffs and %d voter changes in a day", handoffCount, voterChangeCount)
			}
		})
	}
}

func TestIdleShardSendsNoPlacementMessage(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 11})
	f.RunFor(10 * time.Second)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind >= peer.KindBasePlacement && packet.Kind < peer.KindBaseRollback {
			t.Errorf("message of kind %d at %v", packet.Kind, f.Now())
		}
		return true
	})
	f.RunFor(15 * time.Minute)
}
