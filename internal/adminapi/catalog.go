package adminapi

// CatalogPlan is the reply to GET /v1/catalog/recovery and to POST /v1/catalog/recover.
type CatalogPlan struct {
	// Shards holds the catalog's shards that have no quorum, or whose recovery is unfinished.
	Shards []LostCatalogShard `json:"shards"`
	// SilentNodes are the members that do not answer, and JoiningNodes the nodes that wait for the catalog to admit them.
	SilentNodes  []string `json:"silent_nodes"`
	JoiningNodes []string `json:"joining_nodes"`
	// Backups holds the jobs and the schedule in the newest copy of the cluster shard, if that is in Shards and is readable.
	Backups *BackupStatus `json:"backups,omitempty"`
	// ReservedNameCount is the number of shards that a recovery has found only in a backup, and whose names it has reserved.
	ReservedNameCount int `json:"reserved_name_count,omitempty"`
	// BackupError is why that recovery could not read all names of the backups.
	BackupError string `json:"backup_error,omitempty"`
}

// LostCatalogShard is an entry of a CatalogPlan.
type LostCatalogShard struct {
	Name string `json:"name"`
	ID   string `json:"id"`
	// SourceNode holds its newest copy. It is empty if no copy is left.
	SourceNode string `json:"source_node"`
}

// RecoverCatalog is the body of POST /v1/catalog/recover.
type RecoverCatalog struct {
	// IDs confirms the shards of a CatalogPlan.
	IDs []string `json:"ids"`
	// IsForced accepts that shards which only silent nodes know of read as empty.
	IsForced bool `json:"force,omitempty"`
}

// CatalogVoters describes one node's part in the catalog.
type CatalogVoters struct {
	// ShardCount is the number of the catalog's shards.
	ShardCount int `json:"shard_count"`
	// LeaderCount is the number of those that the node serves as their leader.
	LeaderCount int `json:"leader_count"`
	// Indexes lists those of which the node has a voter that is not being recovered.
	Indexes []int `json:"indexes,omitempty"`
	// QuorumSizes holds the number of voters that a quorum of each of Indexes needs.
	QuorumSizes []int `json:"quorum_sizes,omitempty"`
}
