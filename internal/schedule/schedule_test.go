package schedule

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/cluster"
	"sunkv/internal/virtual"
)

func TestKeysRunOnceAtTheirEarliestTime(t *testing.T) {
	world := virtual.NewWorld(virtual.Config{})
	var order []int
	s := New(world.StartNode(cluster.Node{ID: 1, Region: "a"}), func(key int) { order = append(order, key) })
	s.Add(1, 3*time.Second)
	s.Add(2, 2*time.Second)
	s.Add(3, 2*time.Second)
	s.Add(1, time.Second)
	s.Add(2, time.Hour)
	s.Remove(3)
	world.RunFor(1500 * time.Millisecond)
	if !slices.Equal(order, []int{1}) {
		t.Fatalf("ran %v after 1.5 s: expected [1]", order)
	}
	world.RunFor(2 * time.Hour)
	if !slices.Equal(order, []int{1, 2}) || s.Len() != 0 {
		t.Fatalf("ran %v with %d left: expected [1 2]", order, s.Len())
	}
}

func TestLongDelaysShareWakeUps(t *testing.T) {
	world := virtual.NewWorld(virtual.Config{})
	start, runTimes := world.Now(), map[time.Duration]bool{}
	s := New(world.StartNode(cluster.Node{ID: 1, Region: "a"}), func(delay time.Duration) {
		runTimes[world.Now()] = true
		if lateness := world.Now() - start - delay; lateness < 0 || lateness > Resolution {
			t.Errorf("the key with the delay %v ran %v late: expected 0 to %v", delay, lateness, Resolution)
		}
	})
	for delay := 8 * Resolution; delay < 16*Resolution; delay += Resolution / 10 {
		s.Add(delay, delay)
	}
	if world.RunFor(time.Minute); s.Len() != 0 || len(runTimes) > 9 {
		t.Fatalf("%d wake-ups left %d keys: expected at most 9 and none", len(runTimes), s.Len())
	}
}

func TestBurstYieldsToOtherEvents(t *testing.T) {
	world := virtual.NewWorld(virtual.Config{})
	runCount := 0
	s := New(world.StartNode(cluster.Node{ID: 1, Region: "a"}), func(int) { runCount++ })
	for key := range 10 * maxKeysPerTurn {
		s.Add(key, 0)
	}
	if world.RunUntil(time.Second, func() bool { return runCount > 0 }); runCount != maxKeysPerTurn {
		t.Fatalf("the first turn ran %d keys: expected %d", runCount, maxKeysPerTurn)
	}
	if world.RunFor(time.Second); runCount != 10*maxKeysPerTurn {
		t.Fatalf("%d keys ran: expected all", runCount)
	}
}

type settingsTopology struct {
	cluster.Topology
	settings cluster.Settings
}

func (t settingsTopology) Settings() cluster.Settings { return t.settings }

func TestDelayIncludesTheWaitForTheScenarioToStart(t *testing.T) {
	now, origin := time.Unix(1000, 0), time.Unix(5000, 0)
	scenarioClock := cluster.ScenarioClock{RealOrigin: now.Add(time.Minute), ScenarioOrigin: origin, DaySeconds: 24}
	clock := Clock{Topology: settingsTopology{settings: cluster.Settings{ScenarioClock: scenarioClock}}, ClusterTime: func() time.Time { return now }}
	if delay := clock.ComputeRealDelay(origin.Add(2 * time.Hour)).Round(time.Millisecond); delay != 62*time.Second || clock.IsRunning() {
		t.Fatalf("delay %v, running %v: expected 62 s on a stopped clock", delay, clock.IsRunning())
	}
	now = now.Add(61 * time.Second)
	if delay := clock.ComputeRealDelay(origin.Add(2 * time.Hour)).Round(time.Millisecond); delay != time.Second || !clock.IsRunning() {
		t.Fatalf("delay %v, running %v: expected 1 s on a running clock", delay, clock.IsRunning())
	}
}
