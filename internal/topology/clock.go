package topology

import (
	"time"
)

// maxRealDelay keeps the sum of a delay and a clock reading from overflowing.
const maxRealDelay = 365 * 24 * time.Hour

// Clock is the scenario's clock, which is cluster time unless the settings compress it. It can stand still and step.
type Clock struct {
	Topology    Topology
	ClusterTime func() time.Time
}

// Now returns the scenario time.
func (c Clock) Now() time.Time {
	return c.Topology.Settings().ScenarioClock.ToScenarioTime(c.ClusterTime())
}

// Speed returns the scenario time that passes in one unit of real time while the clock runs.
func (c Clock) Speed() float64 { return c.Topology.Settings().ScenarioClock.Speed() }

// IsRunning is false while a scenario waits for its start.
func (c Clock) IsRunning() bool { return c.computeStartDelay() == 0 }

// ComputeRealDelay returns the real time until the clock reads instant, or 0 if it has.
func (c Clock) ComputeRealDelay(instant time.Time) time.Duration {
	remaining := instant.Sub(c.Now())
	if remaining <= 0 {
		return 0
	}
	return c.computeStartDelay() + time.Duration(min(float64(remaining)/c.Speed(), float64(maxRealDelay))) + time.Microsecond
}

func (c Clock) computeStartDelay() time.Duration {
	settings := c.Topology.Settings().ScenarioClock
	if settings.DaySeconds == 0 {
		return 0
	}
	return min(max(settings.RealOrigin.Sub(c.ClusterTime()), 0), maxRealDelay)
}
