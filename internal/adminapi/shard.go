package adminapi

import "time"

// Shard is the reply to GET /v1/shard?name=NAME.
type Shard struct {
	Name            string   `json:"name"`
	SizeBytes       uint64   `json:"size_bytes"`
	LeaderRegion    string   `json:"leader_region"`
	ReaderRegions   []string `json:"reader_regions"`
	VoterRegions    []string `json:"voter_regions"`
	LearnerRegions  []string `json:"learner_regions"`
	CacheRegions    []string `json:"cache_regions"`
	RetainedRegions []string `json:"retained_regions"`
	// ID differs between two shards of one name. IsLoading reports an unfinished restore or recovery.
	ID        string `json:"id"`
	IsLoading bool   `json:"is_loading"`
	// AllowedRegions is empty if the shard may be in any region.
	AllowedRegions []string `json:"allowed_regions"`
	// VoterNodes names the voters' nodes, and LostVoterNodes those of them that must be rebuilt.
	VoterNodes     []string `json:"voter_nodes"`
	LostVoterNodes []string `json:"lost_voter_nodes"`
	// HomeRegion is where the shard was created, and where the static policies keep its leader.
	HomeRegion string `json:"home_region"`
	// Pin is nil unless the shard is pinned.
	Pin *Pin `json:"pin"`
	// IsSettled reports that the shard is placed as its plan or its pin requires at the moment.
	IsSettled bool `json:"is_settled"`
	// Blocked lists the operations that cannot finish in the current state of the cluster.
	Blocked []BlockedOperation `json:"blocked"`
	// LastHour and RecentReads are this shard's part of an Overview. RecentReads holds ShardDemand.ReadsPerHour by region.
	LastHour    LeaderChanges      `json:"last_hour"`
	RecentReads map[string]float64 `json:"recent_reads"`
	// NextMove is nil if no change of lease holders is expected within a day.
	NextMove *Move  `json:"next_move"`
	Reason   string `json:"reason"`
	// These are the moves of the last day that count against the daily limits.
	HandoffCount       int `json:"handoff_count"`
	VoterChangeCount   int `json:"voter_change_count"`
	LearnerChangeCount int `json:"learner_change_count"`
	// Forecast lists the regions with demand. It is empty under the static policy.
	Forecast []RegionForecast `json:"forecast"`
	// Hints lists the earliest of the HintCount pending hints in the regions that answered.
	Hints     []Hint `json:"hints"`
	HintCount int    `json:"hint_count"`
}

// Operation is a change of a shard that an operator or a failure has started.
type Operation string

// The operations that can be blocked. OperationRestore includes a recovery.
const (
	OperationPin         Operation = "pin"
	OperationRestriction Operation = "restriction"
	OperationDrain       Operation = "drain"
	OperationRepair      Operation = "repair"
	OperationRestore     Operation = "restore"
	// OperationSeparation moves the voters into different locations. It is reported while it runs, too.
	OperationSeparation Operation = "separation"
)

// BlockedOperation says why an operation cannot finish.
type BlockedOperation struct {
	Operation Operation `json:"operation"`
	Cause     string    `json:"cause"`
}

// LeaderChanges counts planned transfers of leadership, and elections after a failure.
type LeaderChanges struct {
	HandoffCount  int `json:"handoff_count"`
	FailoverCount int `json:"failover_count"`
}

// Move is a planned change of a shard's lease holders.
type Move struct {
	At            time.Time `json:"at"`
	LeaderRegion  string    `json:"leader_region"`
	ReaderRegions []string  `json:"reader_regions"`
}

// RegionForecast is the expected and the current demand for a shard from one region.
type RegionForecast struct {
	Region string `json:"region"`
	// Presence is the probability that users are at work, for each hour from Start on.
	Start        time.Time `json:"start"`
	Presence     []float64 `json:"presence"`
	ReadsPerHour []float64 `json:"reads_per_hour"`
	// LastRequest and the live rates describe the current session, if there is one.
	LastRequest       time.Time `json:"last_request,omitzero"`
	LiveReadsPerHour  float64   `json:"live_reads_per_hour"`
	LiveWritesPerHour float64   `json:"live_writes_per_hour"`
}

// Pin is the body of POST /v1/shard/pin. POST /v1/shard/unpin takes only Name.
type Pin struct {
	Name    string   `json:"name"`
	Leader  string   `json:"leader"`
	Readers []string `json:"readers"`
}
