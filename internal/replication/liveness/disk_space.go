package liveness

import "sunkv/internal/topology"

// SetDiskLow sets whether heartbeats report that this node's disk is nearly full. It tells the peers at once.
func (m *Monitor) SetDiskLow(isLow bool) {
	m.isDiskLow = isLow
	for _, state := range m.peerOrder {
		m.sendHeartbeat(state, Role_ROLE_UNPAIRED)
	}
}

// IsDiskLow reports whether node, which may be this one, is responsive and has a nearly full disk.
func (m *Monitor) IsDiskLow(node topology.NodeID) bool {
	if node == m.config.Self.ID {
		return m.isDiskLow
	}
	state := m.peers[node]
	return state != nil && state.isDiskLow && state.isResponsive
}
