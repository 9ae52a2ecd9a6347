package demand

import (
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
)

const (
	// diskBusyLifetime is how long the report of a busy disk counts.
	diskBusyLifetime = time.Minute
	// maxBacklogSeconds keeps a reported backlog within a time.Duration.
	maxBacklogSeconds = 1e9
)

// receivedLoad came with a demand report. The node that reports a shard's demand is the one that would receive its copy.
type receivedLoad struct {
	report     *LoadReport
	receivedAt mono.Time
}

func (s *Service) createReportBatch() *ReportBatch {
	load := s.config.MeasureLoad()
	return &ReportBatch{Load: &LoadReport{
		BytesPerSecond: float32(load.BytesPerSecond), BacklogSeconds: float32(load.Backlog.Seconds()),
		DiskUsedPercent: uint32(100 * load.DiskUsedShare), IsDiskBusy: load.IsDiskBusy,
	}}
}

// EstimateLoad returns what a region last reported, less the backlog that it has worked off since.
func (s *Service) EstimateLoad(region string) planner.CopyLoad {
	received, ok := s.loads[region]
	if !ok {
		return planner.CopyLoad{BytesPerSecond: float64(flow.ReadLinkRate(s.config.Topology))}
	}
	report, age := received.report, s.config.Loop.Now().Sub(received.receivedAt)
	backlog := time.Duration(min(sanitizeRate(report.GetBacklogSeconds()), maxBacklogSeconds) * float64(time.Second))
	return planner.CopyLoad{
		BytesPerSecond: sanitizeRate(report.GetBytesPerSecond()), Backlog: max(backlog-age, 0),
		DiskUsedShare: float64(report.GetDiskUsedPercent()) / 100, IsDiskBusy: report.GetIsDiskBusy() && age < diskBusyLifetime,
	}
}
