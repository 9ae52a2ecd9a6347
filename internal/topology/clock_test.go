package topology

import (
	"testing"
	"time"
)

type settingsTopology struct {
	Topology
	settings Settings
}

func (t settingsTopology) Settings() Settings { return t.settings }

func TestDelayIncludesTheWaitForTheScenarioToStart(t *testing.T) {
	now, origin := time.Unix(1000, 0), time.Unix(5000, 0)
	scenarioClock := ScenarioClock{RealOrigin: now.Add(time.Minute), ScenarioOrigin: origin, DaySeconds: 24}
	clock := Clock{Topology: settingsTopology{settings: Settings{ScenarioClock: scenarioClock}}, ClusterTime: func() time.Time { return now }}
	if delay := clock.ComputeRealDelay(origin.Add(2 * time.Hour)).Round(time.Millisecond); delay != 62*time.Second || clock.IsRunning() {
		t.Fatalf("delay %v, running %v: expected 62 s on a stopped clock", delay, clock.IsRunning())
	}
	now = now.Add(61 * time.Second)
	if delay := clock.ComputeRealDelay(origin.Add(2 * time.Hour)).Round(time.Millisecond); delay != time.Second || !clock.IsRunning() {
		t.Fatalf("delay %v, running %v: expected 1 s on a running clock", delay, clock.IsRunning())
	}
}
