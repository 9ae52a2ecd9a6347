package staging

import (
	"time"

	"sunkv/internal/platform/diskspace"
)

// Load describes how scarce the resources are that a further copy to this node needs.
type Load struct {
	// BytesPerSecond is the whole region's mean bulk budget on a link from another region, or 0 if it is not known yet.
	BytesPerSecond float64
	// Backlog is the time that the queued copies need at the full budget.
	Backlog time.Duration
	// DiskUsedShare is the share of the space for replicas that they fill.
	DiskUsedShare float64
	// IsDiskBusy reports that copies wait for compaction.
	IsDiskBusy bool
}

// MeasureLoad returns the present Load. Its cost does not depend on the number of shards.
func (s *Service) MeasureLoad() Load {
	if s.budget == nil {
		return Load{}
	}
	disk := s.config.DiskSpace
	replicaBytes, headroomBytes := disk.CompressionRatio()*float64(s.host.ReplicaBytes())+1, max(disk.ComputeHeadroom(diskspace.OptionalCopyFactor), 0)
	backlog := s.scheduler.backlog
	return Load{
		BytesPerSecond: s.budget.MeanRegionRate(), Backlog: convertSeconds(s.scheduler.busySeconds),
		DiskUsedShare: replicaBytes / (replicaBytes + float64(headroomBytes)), IsDiskBusy: s.scheduler.isOverloaded && backlog.ShardCount > 0,
	}
}
