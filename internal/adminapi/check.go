package adminapi

// CheckRequest is the body of POST /v1/shard/check, which starts to compare and repair a shard's replicas.
type CheckRequest struct {
	Name string `json:"name"`
	// KeepNode, if set, names the node whose records replace those of every replica that differs from it.
	KeepNode string `json:"keep_node"`
}

// CheckResult is the state of a check.
type CheckResult string

// The values of CheckResult. CheckIncomplete means that no difference was found, but not every voter was compared.
// CheckUnverified means that all voters agree, but may have copied their records from one replica.
const (
	CheckRunning    CheckResult = "running"
	CheckEqual      CheckResult = "equal"
	CheckRepaired   CheckResult = "repaired"
	CheckDifferent  CheckResult = "different"
	CheckIncomplete CheckResult = "incomplete"
	CheckUnverified CheckResult = "unverified"
)

// CheckReport is the reply to GET /v1/shard/check?name=NAME, at the node that started the check.
type CheckReport struct {
	Name   string      `json:"name"`
	Result CheckResult `json:"result"`
	// Reason explains CheckDifferent, CheckIncomplete and CheckUnverified.
	Reason string `json:"reason,omitempty"`
	// CheckedBytes is the progress of the current pass over the shard's SizeBytes.
	CheckedBytes uint64 `json:"checked_bytes"`
	SizeBytes    uint64 `json:"size_bytes"`
	// Replicas describes the last finished pass, and Index is the log index at which that read its last records.
	Index    uint64           `json:"index"`
	Replicas []CheckedReplica `json:"replicas"`
	// RebuiltNodes names the nodes that were asked to replace their records.
	RebuiltNodes []string `json:"rebuilt_nodes"`
}

// CheckedReplica describes the live records of one replica. Checksum is empty if the replica was not compared.
type CheckedReplica struct {
	Node      string `json:"node"`
	IsVoter   bool   `json:"is_voter"`
	Checksum  string `json:"checksum"`
	SizeBytes uint64 `json:"size_bytes"`
	// IsDamaged reports that the records contradict what the replica itself has written.
	IsDamaged bool `json:"is_damaged"`
}

// ChecksumStats describes the checks that one node has coordinated since it started.
type ChecksumStats struct {
	CheckedBytes uint64 `json:"checked_bytes"`
	// DifferenceCount counts the shards that were found to differ. DivergentCount of them, such as DivergentName, still do.
	DifferenceCount uint64 `json:"difference_count"`
	DivergentCount  int    `json:"divergent_count"`
	DivergentName   string `json:"divergent_name,omitempty"`
	// UnsummedCount is the number of the node's replicas whose record sum is not established yet.
	UnsummedCount int `json:"unsummed_count"`
	// UnverifiedCount of the node's voters, such as that of UnverifiedName, stay unverified until an operator keeps a replica.
	UnverifiedCount int    `json:"unverified_count"`
	UnverifiedName  string `json:"unverified_name,omitempty"`
}
