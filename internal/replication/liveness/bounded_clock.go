package liveness

import (
	"fmt"
	"time"

	"sunkv/internal/platform/boundedclock"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// ClockContradiction is the cause for which heartbeats have suspended the bounded clock.
type ClockContradiction struct {
	Peer topology.NodeID
	// Excess is the least amount by which the two clocks together exceed their bounds.
	Excess time.Duration
}

func (c *ClockContradiction) Error() string {
	return fmt.Sprintf("its clock and that of a peer differ by %v more than their error bounds allow", c.Excess.Round(10*time.Microsecond))
}

// BoundedClock returns the node's bounded clock, which heartbeats check. It is safe for concurrent use.
func (m *Monitor) BoundedClock() *boundedclock.Clock { return &m.boundedClock }

func (m *Monitor) reportBoundedClock(response *HeartbeatResponse, now mono.Time) {
	if claim, hasClaim := m.boundedClock.ReadClaim(now); hasClaim {
		response.EarliestTimeNs, response.TimeRangeNs = claim.Earliest, claim.Latest-claim.Earliest
	}
}

// checkBoundedClock requires that the peer can have answered between the heartbeat's departure and now. Neither node can
// tell whose clock is wrong, and the peer's own heartbeats find the same contradiction.
func (m *Monitor) checkBoundedClock(peer topology.NodeID, response *HeartbeatResponse, now mono.Time) {
	departure, hadClaim := m.boundedClock.ReadClaim(mono.Time(response.SendTime))
	arrival, hasClaim := m.boundedClock.ReadClaim(now)
	if !hadClaim || !hasClaim || response.EarliestTimeNs == 0 {
		return
	}
	if excess := max(departure.Earliest-response.EarliestTimeNs-response.TimeRangeNs, response.EarliestTimeNs-arrival.Latest); excess > 0 {
		m.boundedClock.Contradict(now, &ClockContradiction{Peer: peer, Excess: time.Duration(excess)})
	}
}
