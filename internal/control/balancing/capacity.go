package balancing

import "sunkv/internal/platform/diskspace"

const (
	// usableHeadroomShare leaves space for the growth of the reserve with the data.
	usableHeadroomShare = 0.94
	// maxCapacityBytes is the capacity of a disk that is not measured.
	maxCapacityBytes = 1 << 50
)

// countDataBytes includes retained copies, which count as capacity, since they are evicted for replicas.
func (m *meter) countDataBytes() int64 {
	return int64(m.config.Host.ReplicaBytes() + m.config.CountCopyBytes())
}

// measureCapacity returns a Report without slots. Its HeadroomBytes is negative if other programs use the disk reserve.
func (m *meter) measureCapacity() *Report {
	disk, dataBytes := m.config.DiskSpace, m.countDataBytes()
	capacityBytes := int64(min(float64(dataBytes)+usableHeadroomShare*float64(disk.ComputeHeadroom(diskspace.OptionalCopyFactor)), maxCapacityBytes))
	return &Report{CapacityBytes: capacityBytes, HeadroomBytes: capacityBytes - dataBytes, CompressionRatio: disk.CompressionRatio()}
}

// sampleCapacity is measureCapacity with the space that compactions are expected to free.
func (m *meter) sampleCapacity() *Report {
	report := m.measureCapacity()
	diskBytes := int64(report.CompressionRatio * float64(m.countDataBytes()))
	pendingBytes := m.reclaim.recordSample(diskBytes, diskBytes+report.HeadroomBytes, m.config.Loop.Now())
	report.CapacityBytes, report.HeadroomBytes = max(report.CapacityBytes+pendingBytes, 0), report.HeadroomBytes+pendingBytes
	return report
}

// computeCapacityBytes returns the user data that the node can hold, if each further byte takes compressionRatio bytes of its disk.
func (r *Report) computeCapacityBytes(compressionRatio float64) int64 {
	return max(r.CapacityBytes+int64(float64(r.HeadroomBytes)*(1/compressionRatio-1)), 0)
}

// computeCompressionRatio returns the mean ratio of all reported data. With each node's own, an empty node would seem too small
// to replace another, and the shares of nearly empty disks would follow the differences between their data.
func (reports reportSet) computeCompressionRatio() float64 {
	// Integer sums do not depend on the order of the map.
	diskBytes, userBytes := int64(1), int64(1)
	for _, report := range reports {
		for _, usage := range report.Slots {
			if report.CompressionRatio > 0 {
				diskBytes, userBytes = diskBytes+int64(report.CompressionRatio*float64(usage.Bytes)), userBytes+usage.Bytes
			}
		}
	}
	return float64(diskBytes) / float64(userBytes)
}
