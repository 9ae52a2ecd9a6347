package liveness

import (
	"math"

	"sunkv/internal/topology"
)

// diskReport is a node's last measurement of its disk. It is zero if the space is unlimited or unknown.
type diskReport struct{ availableBytes, reserveBytes int64 }

func (m *Monitor) findDiskReport(node topology.NodeID) diskReport {
	if disk := m.config.DiskSpace; disk != nil && node == m.config.Self.ID {
		return diskReport{availableBytes: disk.Usage().AvailableBytes, reserveBytes: disk.ReserveBytes()}
	}
	if state := m.peers[node]; state != nil && state.isResponsive {
		return state.disk
	}
	return diskReport{}
}

// ComputeDiskHeadroom returns the available bytes of node, which may be this one, beyond reserveFactor times its
// reserve. It can be negative, and is math.MaxInt64 for a node that is not responsive.
func (m *Monitor) ComputeDiskHeadroom(node topology.NodeID, reserveFactor float64) int64 {
	if node == m.config.Self.ID {
		return m.config.DiskSpace.ComputeHeadroom(reserveFactor)
	}
	disk := m.findDiskReport(node)
	if disk.reserveBytes == 0 {
		return math.MaxInt64
	}
	return disk.availableBytes - int64(reserveFactor*float64(disk.reserveBytes))
}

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

// CanAcknowledge reports whether node is responsive, is not silent or slow for leader, and is above its disk reserve.
func (m *Monitor) CanAcknowledge(leader, node topology.NodeID) bool {
	return m.IsResponsive(node) && !m.IsUnhealthyFor(leader, node) && !m.IsDiskLow(node)
}
