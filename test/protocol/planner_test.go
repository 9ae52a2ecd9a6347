package protocol

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// Two regions share the demand 51 to 49, and change sides every hour. The imported history says the opposite, and
// every report of live demand arrives half an hour late.
func TestAlternatingDemandWithLateReportsStaysWithinMoveLimits(t *testing.T) {
	const hour, requestsPerHour, kindReports = 10 * time.Second, 100, peer.KindBasePlacement + 1
	f := startFixture(t, virtualcluster.Options{EnablePlanner: true})
	midnight, regions := virtualtime.WallOrigin.Add(24*time.Hour), []*node{f.a, f.d}
	pendingCount := 2
	finishSetup := func(err error) {
		f.require(err == nil, "set up the scenario: %v", err)
		pendingCount--
	}
	f.a.UpdateSettings(fmt.Appendf(nil, `{"scenario_clock": {"real_origin": %q, "scenario_origin": %q, "day_seconds": %v}}`,
		virtualtime.WallOrigin.Add(f.Now()+2*time.Second).Format(time.RFC3339Nano), midnight.Format(time.RFC3339), (24*hour).Seconds()),
		func(_ topology.Settings, err error) { finishSetup(err) })
	f.RunFor(2 * time.Second)
	rows := demand.NewImport(f.a.Topology)
	for hourIndex := -14 * 24; hourIndex < 0; hourIndex++ {
		rows.AddRow(demandcsv.Row{
			Start: midnight.Add(time.Duration(hourIndex) * time.Hour), Duration: time.Hour, Shard: formatShardName(0),
			Region: regions[(hourIndex+1)&1].Self.Region, Reads: requestsPerHour, Writes: requestsPerHour,
		})
	}
	f.a.Demand.Distribute(rows, finishSetup)
	f.WaitUntil("the scenario is set up", time.Minute, func() bool { return pendingCount == 0 })

	lateCount := 0
	f.addFilter(&filter{isDropping: true, matchesPacket: func(packet *virtualtime.Packet) bool {
		if packet.Kind == kindReports {
			lateCount++
			f.After(hour/2, func() { f.Deliver(packet) })
		}
		return packet.Kind == kindReports
	}})
	for index := range 24 * requestsPerHour {
		client := regions[(index/requestsPerHour+index%2)%2]
		if index%requestsPerHour == 1 {
			client = regions[index/requestsPerHour%2]
		}
		f.write(client, 0)
		f.read(client)
		f.RunFor(hour / requestsPerHour)
	}
	handoffCount, swapCount := 0, 0
	for _, n := range f.Nodes {
		for _, moves := range n.Placement.ListMoves() {
			handoffCount, swapCount = handoffCount+moves.HandoffCount, swapCount+moves.VoterChangeCount
		}
	}
	t.Logf("%d handoffs, %d swaps and %d late reports", handoffCount, swapCount, lateCount)
	f.require(lateCount > 0 && swapCount > 0, "no report was delayed, or the planner never acted")
	f.require(handoffCount <= planner.MaxHandoffCount && swapCount <= planner.MaxSwapCount, "%d handoffs and %d swaps in a day", handoffCount, swapCount)
}
