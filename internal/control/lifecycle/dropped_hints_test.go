package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func TestLateDropNoticeDeletesOnlyEarlierHints(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
	owner := f.Node("frankfurt")
	importHint := func(name string) {
		rows, start := demand.NewImport(owner.Topology), owner.ScenarioClock().Now().Add(20*time.Hour)
		rows.AddHint(demandcsv.Hint{Shard: name, Region: "frankfurt", Start: start, End: start.Add(time.Hour)})
		owner.Demand.Distribute(rows, f.requireSuccess)
		f.RunFor(time.Second)
	}
	importHint("dropped")
	f.crashRegions("frankfurt")
	for _, name := range []string{"dropped", "recreated"} {
		f.CreateShard(f.Node("tokyo"), name)
		f.dropShard("tokyo", name)
	}
	f.CreateShard(f.Node("tokyo"), "recreated")
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != owner.ID() || packet.Kind != peer.KindBaseLifecycle
	})
	f.Restart(owner)
	f.RunFor(3 * time.Second)
	importHint("recreated")
	f.Restart(owner)
	f.SetFilter(nil)
	f.RunFor(10 * time.Second)
	for name, isExpected := range map[string]bool{"dropped": false, "recreated": true} {
		if reads := owner.Demand.EstimateReads(name); (reads > 0) != isExpected {
			t.Errorf("shard %q has %v forecast reads, expected a hint: %t", name, reads, isExpected)
		}
	}
}
