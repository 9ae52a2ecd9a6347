// Package adminapi holds the JSON types of the admin HTTP API and a client for it.
package adminapi

// Stats is the reply to GET /v1/stats: one node's counters since its process started. System shards are left out.
type Stats struct {
	Node   string `json:"node"`
	BootID uint64 `json:"boot_id,string"`
	// StagedBytes counts the bytes of bulk copying that this node received from other regions.
	StagedBytes uint64 `json:"staged_bytes"`
	// ReplicaBytes, LeaderBytes and RetainedBytes are the user data in all replicas, in the replicas that lead, and
	// in retained or partly staged copies.
	ReplicaBytes  uint64 `json:"replica_bytes"`
	LeaderBytes   uint64 `json:"leader_bytes"`
	RetainedBytes uint64 `json:"retained_bytes"`
	ReplicaCount  int    `json:"replica_count"`
	LeaderCount   int    `json:"leader_count"`
	// ReadLeaseCount is the number of replicas that serve reads without leading.
	ReadLeaseCount int `json:"read_lease_count"`
	// JointCount is the number of replicas in a joint configuration.
	JointCount int `json:"joint_count"`
	// HandoffCount is the number of leaders that are handing off their shard.
	HandoffCount int `json:"handoff_count"`
	// LeaderlessCount is the number of voters that know no leader.
	LeaderlessCount int `json:"leaderless_count"`
	// DegradedCount is the number of shards led here that have a voter on a lost node. System shards count too.
	DegradedCount int `json:"degraded_count"`
	// OrphanCount is the number of replicas that are kept out of service until a quorum has their data. System shards count too.
	OrphanCount int `json:"orphan_count"`
	// Archives includes system shards.
	Archives ArchiveStats `json:"archives"`
	// OverdueLeaderCount is the number of voters that have known no leader for longer than a handoff takes.
	OverdueLeaderCount int `json:"overdue_leader_count"`
	// StoppedReplicaCount is the number of replicas that have stopped at a log entry that the binary does not know.
	StoppedReplicaCount int `json:"stopped_replica_count"`
	// MaxLeaderlessMs is the longest time that a voter here knew no leader, while a quorum of its shard was
	// responsive, before it won the election.
	MaxLeaderlessMs int64 `json:"max_leaderless_ms"`
	// ElectionCounts is a histogram of that time over the elections won here. A key is a bucket's upper bound in ms.
	ElectionCounts map[int64]int `json:"election_counts,omitempty"`
	// FailoverCount counts the elections won here, other than handoffs and creations. System shards count too.
	// LastFailoverAgeMs is the time since the last of them, on the node's monotonic clock.
	FailoverCount     int   `json:"failover_count"`
	LastFailoverAgeMs int64 `json:"last_failover_age_ms"`
	// ExpiredNodeLeaseCount counts the node leases of peers that expired.
	ExpiredNodeLeaseCount uint64 `json:"expired_promise_count"`
	// DiskCheckWait says which silent node the rollback detector waits for, if that keeps replicas out of service.
	DiskCheckWait string `json:"disk_check_wait,omitempty"`
	// MissingShardCount is the number of shards without a voter on any working node, among the catalog records that
	// this node leads, and MissingShardName one of them.
	MissingShardCount int    `json:"missing_shard_count"`
	MissingShardName  string `json:"missing_shard_name,omitempty"`
	// Checksums includes system shards.
	Checksums ChecksumStats `json:"checksums"`
	Catalog   CatalogVoters `json:"catalog"`
	Resources Resources     `json:"resources"`
	// Moves lists the shards that this node moved as their leader. It is filled only for ?moves=true.
	Moves []ShardMoves `json:"moves,omitempty"`
}

// ArchiveStats describes the records that a node keeps of replicas that differed.
type ArchiveStats struct {
	Count     int    `json:"count"`
	SizeBytes uint64 `json:"size_bytes"`
	// ID and ShardName identify one of the archives.
	ID        string `json:"id,omitempty"`
	ShardName string `json:"shard_name,omitempty"`
}

// ShardMoves counts one shard's completed, planned leader transfers and voter swaps.
type ShardMoves struct {
	Shard            string `json:"shard"`
	HandoffCount     int    `json:"handoff_count"`
	VoterChangeCount int    `json:"voter_change_count"`
	// LearnerChangeCount counts added learners. Each is later promoted or removed.
	LearnerChangeCount int `json:"learner_change_count"`
}

// SlotList is the reply to GET /v1/slots: the slots that the node owns. Unlike CLUSTER SLOTS, it leaves out those that
// the node serves for a suspect one.
type SlotList struct {
	Slots []uint16 `json:"slots"`
}
