package controller_test

import (
	"flag"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

var withdrawalSeedCount = flag.Uint64("withdrawal.seeds", 3, "number of seeds in the test of brief suspicions")

// startLargeCopy returns once frankfurt is staging acme for a hint. The planner takes the shard to have sizeBytes, and no
// fragment arrives, so that the copy stays unfinished.
func startLargeCopy(t *testing.T, seed, sizeBytes uint64) (f *fixture, log *strings.Builder) {
	log = new(strings.Builder)
	f = startFixture(t, virtualcluster.Options{
		Seed: seed, Settings: `{"link_mbit_s": 10000}`,
		Configure: func(config *services.Config) { config.Logger = slog.New(slog.NewTextHandler(log, nil)) },
	})
	f.RunFor(30 * time.Second)
	for _, node := range f.Nodes {
		node.Placement.OverrideShardBytes(f.id, sizeBytes)
	}
	f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Kind != peer.KindBaseStaging+1 })
	tokyo := f.findOwner("tokyo")
	hints, start := demand.NewImport(tokyo.Topology), virtualtime.WallOrigin.Add(f.Now()+2*time.Hour)
	hints.AddHint(demandcsv.Hint{Shard: "acme", Region: "frankfurt", Start: start, End: start.Add(2 * time.Hour)})
	f.mustAwait(func(done func(error)) { tokyo.Demand.Distribute(hints, done) })
	f.WaitUntil("frankfurt stages a copy", time.Minute, f.isStagingInFrankfurt)
	f.RunFor(f.RandomDuration(10 * time.Second))
	return f, log
}

func (f *fixture) isStagingInFrankfurt() bool {
	_, ok := f.Node("frankfurt").Staging.Progress(f.id)
	return ok
}

func (f *fixture) requireStagingFor(duration time.Duration) {
	f.t.Helper()
	if start := f.Now(); f.RunUntil(duration, func() bool { return !f.isStagingInFrankfurt() }) {
		f.t.Fatalf("the copy was withdrawn after %v, expected it to continue for %v", f.Now()-start, duration)
	}
}

func TestLargeCopyContinuesThroughBriefSuspicions(t *testing.T) {
	for index := range *withdrawalSeedCount {
		sizeBytes := []uint64{300e6, 3e9, 30e9}[index%3]
		for _, pair := range [][2]string{{"frankfurt", "tokyo"}, {"tokyo", "frankfurt"}} {
			t.Run(fmt.Sprintf("%s suspects %s, %d bytes, seed %d", pair[0], pair[1], sizeBytes, index), func(t *testing.T) {
				f, log := startLargeCopy(t, index, sizeBytes)
				endSuspicion := f.Node(pair[0]).Placement.SuspectNode(f.Node(pair[1]).ID())
				f.requireStagingFor(time.Second + f.RandomDuration(3*time.Second))
				endSuspicion()
				f.requireStagingFor(20 * time.Second)
				if strings.Contains(log.String(), "withdrew") {
					t.Errorf("a withdrawal was logged:\n%s", log)
				}
			})
		}
	}
}

func TestCopyThatThePlanDropsIsWithdrawnAfterADelayAndLogged(t *testing.T) {
	f, log := startLargeCopy(t, 1, 3e9)
	// This policy ignores the hint.
	f.updateSettings(`{"policy": "reactive"}`)
	f.requireStagingFor(14 * time.Minute)
	f.WaitUntil("the copy is withdrawn", 2*time.Minute, func() bool { return !f.isStagingInFrankfurt() })
	if expected := `shard=acme target=frankfurt-1 reason="the plan no longer needs it"`; !strings.Contains(log.String(), expected) {
		t.Errorf("the log lacks %q:\n%s", expected, log)
	}
}

func TestPinWithdrawsAForecastCopyAtOnce(t *testing.T) {
	f, _ := startLargeCopy(t, 2, 3e9)
	f.pin("tokyo")
	f.WaitUntil("the copy is withdrawn", 2*time.Second, func() bool { return !f.isStagingInFrankfurt() })
}
