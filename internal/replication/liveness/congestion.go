package liveness

import (
	"time"

	"sunkv/internal/topology"
)

// congestionDelay is the queueing delay on the way to a peer from which messages that no request waits for are held back.
const congestionDelay = 150 * time.Millisecond

// IsCongested reports whether node responds, and the last heartbeat to it was queued for congestionDelay.
func (m *Monitor) IsCongested(node topology.NodeID) bool {
	state := m.peers[node]
	return state != nil && state.isResponsive && state.roundTrip-state.baseRoundTrip >= congestionDelay
}
