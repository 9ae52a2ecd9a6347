package adminapi

import "time"

// BackupJobKind is what a BackupJob does.
type BackupJobKind string

// At most one backup, one check, and one restore or its cancellation run at a time.
const (
	BackupJobBackup  BackupJobKind = "backup"
	BackupJobRestore BackupJobKind = "restore"
	// BackupJobCheck reads and verifies a backup.
	BackupJobCheck BackupJobKind = "check"
	// BackupJobCancelRestore releases the names of a backup, and drops the shards that its restore has not completed.
	BackupJobCancelRestore BackupJobKind = "cancel-restore"
)

// BackupRequest is the body of POST /v1/backups/start and of POST /v1/backups/schedule.
type BackupRequest struct {
	Kind BackupJobKind `json:"kind"`
	// Destination is s3://BUCKET/PREFIX or file:///DIRECTORY.
	Destination string `json:"destination"`
	// RegionDestinations holds, by region, the destinations of restricted shards.
	RegionDestinations map[string]string `json:"region_destinations,omitempty"`
	// MaxMBPerSecond limits the records that each node processes. 0 selects DefaultBackupMBPerSecond.
	MaxMBPerSecond float64 `json:"max_mb_per_second,omitempty"`
	// RetrySeconds is how long a failing step is repeated. 0 selects DefaultBackupRetryTimeout.
	RetrySeconds float64 `json:"retry_seconds,omitempty"`

	// IsFull makes a backup use no object of an earlier one.
	IsFull bool `json:"full,omitempty"`
	// KeepCount, unless it is 0, makes a backup delete those before that many complete ones.
	KeepCount int `json:"keep_count,omitempty"`
	// IntervalSeconds is the period of a schedule.
	IntervalSeconds float64 `json:"interval_seconds,omitempty"`
	// ConfirmedURLRegions lets a backup change the URLs of these regions, because the layers at the former ones are moved or deleted.
	ConfirmedURLRegions []string `json:"confirmed_url_regions,omitempty"`

	// BackupID selects the backup that the other kinds read. The default is the newest, which must be complete and, except in a check, confirmed.
	BackupID string `json:"backup_id,omitempty"`
	// ShardNames selects up to MaxBatchShardCount of its shards. The default is all.
	ShardNames []string `json:"shard_names,omitempty"`
	// IsPartial lets a restore load shards although some partitions of the backup, and so their names, are unreadable.
	IsPartial bool `json:"partial,omitempty"`
	RestoreOptions
}

const (
	// DefaultBackupMBPerSecond leaves a node's disk and processors to its clients, and saves 600 GB in 50 minutes.
	DefaultBackupMBPerSecond = 200
	// DefaultBackupRetryTimeout outlasts the restart of a node.
	DefaultBackupRetryTimeout = 5 * time.Minute
)

// BackupTotals counts the shards of a job or a backup.
type BackupTotals struct {
	ShardCount     uint64 `json:"shard_count"`
	SucceededCount uint64 `json:"succeeded_count"`
	FailedCount    uint64 `json:"failed_count"`
	// SizeBytes is the size of the keys and values of the shards that succeeded.
	SizeBytes uint64 `json:"size_bytes"`
	// TransferredBytes is the size of the layers that were written or read.
	TransferredBytes uint64 `json:"transferred_bytes"`
	// ReadBytes is what a backup has read from the nodes' stores.
	ReadBytes uint64 `json:"read_bytes"`
}

// BackupJobState is the state of a BackupJob.
type BackupJobState string

// The values of BackupJob.State.
const (
	BackupJobRunning  BackupJobState = "running"
	BackupJobComplete BackupJobState = "complete"
	// BackupJobIncomplete has processed all shards but those in its Failures.
	BackupJobIncomplete BackupJobState = "incomplete"
	// BackupJobFailed has ended with its Error, or was canceled.
	BackupJobFailed BackupJobState = "failed"
)

// BackupJob is a job of the cluster, and the reply to POST /v1/backups/start.
type BackupJob struct {
	ID          string         `json:"id"`
	Kind        BackupJobKind  `json:"kind"`
	Destination string         `json:"destination"`
	BackupID    string         `json:"backup_id"`
	State       BackupJobState `json:"state"`
	Start       time.Time      `json:"start"`
	End         time.Time      `json:"end,omitzero"`
	IsEncrypted bool           `json:"encrypted"`
	// IsReserving reports a restore that has yet to reserve its names. Clients must not be admitted meanwhile.
	IsReserving bool `json:"reserving,omitempty"`
	BackupTotals
	Error string `json:"error,omitempty"`
	// Replacement is the result of RestoreOptions.Replace.
	Replacement Restored `json:"replacement,omitzero"`
	// Failures describes the first 100 shards and partitions that failed.
	Failures []string `json:"failures"`
	// Warnings describes failures that affect no shard's records.
	Warnings []string `json:"warnings"`
}

// BackupStatus is the reply to GET /v1/backups/status.
type BackupStatus struct {
	// Jobs holds the running jobs and the last that have ended, oldest first.
	Jobs []BackupJob `json:"jobs"`
	// Schedule is null if there is none.
	Schedule  *BackupRequest `json:"schedule"`
	NextStart time.Time      `json:"next_start,omitzero"`
	// ScheduleWarning, unless it is empty, says why an operator must set or delete the schedule again.
	ScheduleWarning string `json:"schedule_warning,omitempty"`
	// LastCompleteStart is when the newest complete backup began.
	LastCompleteStart time.Time `json:"last_complete_start,omitzero"`
}

// BackupSelection is the body of POST /v1/backups/cancel, with JobID, and of POST /v1/backups/list, with Destination.
type BackupSelection struct {
	// JobID defaults to that of the running backup.
	JobID       string `json:"job_id,omitempty"`
	Destination string `json:"destination,omitempty"`
}

// ListedBackup is an element of the reply to POST /v1/backups/list, which is sorted newest first.
type ListedBackup struct {
	ID          string `json:"id"`
	IsComplete  bool   `json:"complete"`
	IsEncrypted bool   `json:"encrypted"`
	// IsUnconfirmed reports a backup that a restore selects only by its id, because it may be from a clone or follow a loss.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
	BackupTotals
	// Error is set if the backup's summary is unreadable.
	Error string `json:"error,omitempty"`
}
