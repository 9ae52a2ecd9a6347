package adminapi

import "time"

// Residency is the body of POST /v1/shard/create and POST /v1/shard/restrict.
type Residency struct {
	Name string `json:"name"`
	// Regions holds at least three regions, or none to allow all.
	Regions []string `json:"regions"`
	// Home is the region that first leads a new shard, or empty for that of the node.
	Home string `json:"home,omitempty"`
}

// ShardPage is the reply to GET /v1/shards?cursor=CURSOR. A page can be empty without being the last.
type ShardPage struct {
	Shards []ListedShard `json:"shards"`
	// NextCursor is empty after the last page.
	NextCursor string `json:"next_cursor"`
}

// ListedShard is an entry of a ShardPage.
type ListedShard struct {
	Name string `json:"name"`
	ID   string `json:"id"`
	// IsReserved reports a name that a restore has not reached. Its id is 0.
	IsReserved bool `json:"reserved,omitempty"`
}

// MaxReservationCount limits the names of one Reservation.
const MaxReservationCount = 1000

// These limit the shards in the body of POST /v1/restore/batch, and their size, both compressed and not.
const (
	MaxBatchShardCount = 256
	MaxBatchBytes      = 16 << 20
)

// BatchResult is an element of the reply to POST /v1/restore/batch, which has one for each shard, in order.
type BatchResult struct {
	Restored
	// Error and StatusCode are set if the shard was not restored.
	Error      string `json:"error,omitempty"`
	StatusCode int    `json:"status_code,omitempty"`
}

// Reservation is the body of POST /v1/restore/reserve.
type Reservation struct {
	Names []string `json:"names"`
	// IsReserved is false to release the names.
	IsReserved bool `json:"reserved"`
}

// ReservationResult is the reply to POST /v1/restore/reserve.
type ReservationResult struct {
	// ExistingCount of the names have a shard, and so are not reserved. It is 0 after a release.
	ExistingCount int `json:"existing_count"`
}

// The values of Copy.Kind.
const (
	CopyKindReplica  = "replica"
	CopyKindRetained = "retained"
	// CopyKindOrphan is a replica that is out of service, because its node has given up the id under which it voted.
	CopyKindOrphan = "orphan"
	// CopyKindArchive holds the former records of a replica that differed from the others.
	CopyKindArchive = "archive"
	// CopyKindQuarantined is a replica whose records may be wrong, according to checksums.
	CopyKindQuarantined = "quarantined"
	// CopyKindIncomplete is being staged or deleted, and is not the state of the shard at any one index.
	CopyKindIncomplete = "incomplete"
)

// Copy is what one node holds of a shard.
type Copy struct {
	Node   string `json:"node"`
	Region string `json:"region"`
	Kind   string `json:"kind"`
	// ArchiveID is set for CopyKindArchive, for CopyKindQuarantined and with IsDamaged. It selects the copy as the source of a backup or a recovery.
	ArchiveID string `json:"archive_id,omitempty"`
	// PredecessorID is set if the copy belongs to an earlier shard of the same name, and is the id of that shard.
	PredecessorID string `json:"predecessor_id,omitempty"`
	// Index is that of the last log entry in the copy, and ChangedAt the cluster time of its last applied change.
	Index     uint64    `json:"index"`
	ChangedAt time.Time `json:"changed_at,omitzero"`
	SizeBytes uint64    `json:"size_bytes"`
	// IsDamaged reports that the records are known not to match their record sum.
	IsDamaged bool `json:"is_damaged,omitempty"`
	// IsMovable reports that an archive leaves an excluded region without an operator.
	IsMovable bool `json:"is_movable,omitempty"`
}

// Copies is the reply to GET /v1/shard/copies?name=NAME and to POST /v1/shard/drop.
type Copies struct {
	Name   string `json:"name"`
	ID     string `json:"id"`
	Copies []Copy `json:"copies"`
	// SilentNodes did not answer, and may hold a copy.
	SilentNodes []string `json:"silent_nodes"`
	// PresumedCopies lists what SilentNodes would keep after their return: a replica if the node is still a voter, and
	// otherwise an archive if the shard has had a quarantine or an uncompared voter. Only Node, Region and Kind are set.
	PresumedCopies []Copy `json:"presumed_copies,omitempty"`
	// DetachedNames are the shards that hold replaced data of Name, or a backup that is to replace it.
	DetachedNames []string `json:"detached_names,omitempty"`
}

// Drop is the body of POST /v1/shard/drop.
type Drop struct {
	Name string `json:"name"`
	// ID, if set, must be the shard's, so that a repeated request cannot drop a new shard of the same name.
	ID string `json:"id"`
	// PredecessorIDs holds values of Copy.PredecessorID, whose shards are deleted too. The name need not have a shard then.
	PredecessorIDs []string `json:"predecessor_ids,omitempty"`
	// IsForced also drops a shard without a quorum.
	IsForced bool `json:"force"`
}

// ArchiveDeletion is the body of POST /v1/shard/delete-archive, whose reply is the deleted Copy.
type ArchiveDeletion struct {
	Name      string `json:"name"`
	ArchiveID string `json:"archive_id"`
}

// RecoveryPlan is the reply to GET /v1/shard/recovery?name=NAME. The optional parameter archive=ID selects the source.
type RecoveryPlan struct {
	Copies
	// Source is the newest copy.
	Source Copy `json:"source"`
	// BackupID, unless it is empty, is a backup that is later than Source, and replaces it if their records differ.
	BackupID string `json:"backup_id,omitempty"`
	// BackupConflict, unless it is empty, describes a backup that may be later than Source, and that the recovery cannot use.
	BackupConflict string `json:"backup_conflict,omitempty"`
}

// Recover is the body of POST /v1/shard/recover. ID and SourceNode confirm a RecoveryPlan.
type Recover struct {
	Name       string `json:"name"`
	ID         string `json:"id"`
	SourceNode string `json:"source_node"`
	// ArchiveID is that of the plan's source.
	ArchiveID string `json:"archive_id,omitempty"`
	// Regions replaces the allowed regions unless it is null.
	Regions []string `json:"regions"`
	// IgnoresBackups recovers from the source even if a backup has writes that it lacks, or is unreadable.
	IgnoresBackups bool `json:"ignore_backups,omitempty"`
}

// ClusterPlan is the reply to GET /v1/recovery.
type ClusterPlan struct {
	// ReplacedNodes run on another data directory than one that some node waits for.
	ReplacedNodes []string    `json:"replaced_nodes"`
	Catalog       CatalogPlan `json:"catalog"`
	// ShardNames lists the shards that no node leads, and that some node holds or an audit of the catalog has found missing.
	ShardNames []string `json:"shard_names"`
	// MissingNames are those of ShardNames that an audit has found missing.
	MissingNames []string `json:"missing_names,omitempty"`
	// IsAuditPending reports that an audit may still add to MissingNames, although the catalog needs no recovery.
	IsAuditPending bool `json:"is_audit_pending,omitempty"`
	// CatalogWait describes a rollback wait that blocks the responding quorum of a catalog shard, if there is one.
	CatalogWait string `json:"catalog_wait,omitempty"`
}

// IsEmpty reports whether the cluster needs no recovery.
func (p ClusterPlan) IsEmpty() bool {
	return len(p.ReplacedNodes)+len(p.Catalog.Shards)+len(p.ShardNames) == 0 && p.CatalogWait == ""
}

// RecoverIfLost is the body of POST /v1/shard/recover-if-lost.
type RecoverIfLost struct {
	Name string `json:"name"`
	// IsForced also recovers while a member is silent, or although checksums have found differences.
	IsForced bool `json:"force"`
	// IgnoresBackups is that of Recover.
	IgnoresBackups bool `json:"ignore_backups,omitempty"`
}

// Restored is the reply to POST /v1/restore and to a recovery.
type Restored struct {
	Name      string `json:"name"`
	ID        string `json:"id"`
	SizeBytes uint64 `json:"size_bytes"`
	// WasComplete reports that an earlier run had restored the shard, and that nothing was changed.
	WasComplete bool `json:"was_complete"`
	// IsReserved reports that a recovery found only an unfinished restore, and has reserved the name for its repetition.
	IsReserved bool `json:"is_reserved,omitempty"`
	// BackupID is the backup from which a recovery has loaded the shard, if any.
	BackupID string `json:"backup_id,omitempty"`
	// ArchiveName is, after a replacement, the shard that holds the replaced data.
	ArchiveName string `json:"archive_name,omitempty"`
}

// LifecycleReport is the part of a NodeReport about recoveries and the node's removal.
type LifecycleReport struct {
	// FencedShards have a replica here that a recovery has stopped, and that nothing deletes yet.
	FencedShards AffectedShards `json:"fenced_shards,omitzero"`
	// AwaitedNodes are silent, and keep a catalog shard that the node leads from being reconciled after an accepted loss.
	AwaitedNodes []string `json:"awaited_nodes,omitempty"`
	// ForkCheckNodes are silent or commit no entry, and keep replicas on the node from starting after an accepted loss.
	ForkCheckNodes []string `json:"fork_check_nodes,omitempty"`
	// ExcludedShards do not allow the node's region, and have a copy or an archive here that may be the last one.
	ExcludedShards AffectedShards `json:"excluded_shards,omitzero"`
	// RemovalWait says which copy or archive keeps the draining node in the cluster.
	RemovalWait string `json:"removal_wait,omitempty"`
}
