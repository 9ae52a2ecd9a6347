package node

import (
	"math"
	"time"

	"sunkv/internal/adminapi"
)

// sampleBackups describes the cluster's backups if this node coordinates them, and otherwise an empty status.
func (c nodeCollector) sampleBackups(s *samples) {
	status, isCoordinator := c.backupJobs.CoordinatedStatus()
	ageSeconds, intervalSeconds := math.NaN(), 0.0
	if start := status.LastCompleteStart; !start.IsZero() {
		ageSeconds = c.services.Liveness.ClusterTime().Sub(start).Seconds()
	}
	if status.Schedule != nil {
		intervalSeconds = status.Schedule.IntervalSeconds
	}
	s.add(gauge, "backup_coordinator", "Whether this node coordinates backups, and reports their metrics.", convertBool(isCoordinator))
	s.add(gauge, "backup_age_seconds", "Time since the start of the last complete backup to an object store, or NaN.", ageSeconds)
	s.add(gauge, "backup_interval_seconds", "Interval of the scheduled backups, or 0.", intervalSeconds)
	s.add(gauge, "backup_schedule_warning", "Whether the schedule must be set or deleted again after a loss of data.", convertBool(status.ScheduleWarning != ""))
	var pendingCount uint64
	var hasFailed bool
	// A backup can end after later ones. Only after a correction of the clocks does a later one start earlier.
	var lastStart, lastEnd time.Time
	for _, job := range status.Jobs {
		if job.State == adminapi.BackupJobRunning {
			pendingCount += job.ShardCount - job.SucceededCount - job.FailedCount
		} else if job.Kind == adminapi.BackupJobBackup && (!job.End.Before(lastEnd) || job.Start.Before(lastStart)) {
			hasFailed, lastStart, lastEnd = job.State != adminapi.BackupJobComplete, job.Start, job.End
		}
	}
	s.add(gauge, "backup_pending_shards", "Shards that running backup and restore jobs have yet to process.", float64(pendingCount))
	s.add(gauge, "backup_failed", "Whether the last backup that ended is not complete.", convertBool(hasFailed))
}
