package adminapi

import "time"

// Overview is the reply to GET /v1/overview, which the dashboard polls. Its size depends on the number of regions only.
type Overview struct {
	// Node names the node that answered, and Region its region.
	Node   string `json:"node"`
	Region string `json:"region"`
	// Time is on the scenario's clock, like every other time here. That clock runs at Speed times real time.
	Time  time.Time `json:"time"`
	Speed float64   `json:"speed"`
	// RefreshSeconds is how long this reply is cached.
	RefreshSeconds float64          `json:"refresh_seconds"`
	Policy         string           `json:"policy"`
	LinkMbitS      float64          `json:"link_mbit_s"`
	Regions        []RegionOverview `json:"regions"`
	// Warnings holds the first of WarningCount warnings.
	Warnings     []Warning `json:"warnings"`
	WarningCount int       `json:"warning_count"`
}

// RegionOverview sums the reports of the AnswerCount nodes of a region that answered.
type RegionOverview struct {
	Name        string `json:"name"`
	NodeCount   int    `json:"node_count"`
	AnswerCount int    `json:"answer_count"`
	// Warnings holds the first of WarningCount warnings about the region's nodes.
	Warnings     []Warning `json:"warnings"`
	WarningCount int       `json:"warning_count"`

	LeaderCount    int    `json:"leader_count"`
	ReadLeaseCount int    `json:"read_lease_count"`
	ReplicaCount   int    `json:"replica_count"`
	ReplicaBytes   uint64 `json:"replica_bytes"`
	RetainedBytes  uint64 `json:"retained_bytes"`
	// RoundTripMs and SentMbitS are keyed by the other region.
	RoundTripMs map[string]float64    `json:"round_trip_ms"`
	SentMbitS   map[string]ClassRates `json:"sent_mbit_s"`
	Staging     Backlog               `json:"staging"`
	// FullestNodes is sorted by descending disk usage.
	FullestNodes []NodeDisk `json:"fullest_nodes"`
	Activity
}

// Activity describes the demand and the moves of one node, or their sum over a region.
type Activity struct {
	Requests RequestRates `json:"requests"`
	Demand   DemandSeries `json:"demand"`
	Rankings Rankings     `json:"rankings"`
	// BusiestShards is sorted by falling reads, and RecentHandoffs from the newest on.
	BusiestShards  []ShardDemand `json:"busiest_shards"`
	RecentHandoffs []Handoff     `json:"recent_handoffs"`
	// HandoffCounts holds the handoffs of the last hour by target region.
	HandoffCounts map[string]int `json:"handoff_counts"`
	// FailoverCount is the number of leaderships taken over from a failed node in the last hour.
	FailoverCount int `json:"failover_count"`
	// DueCopies divides the staging backlog by the whole hours until the deadline. The last entry holds all later ones.
	DueCopies []DueCopies `json:"due_copies"`
}

// RequestRates holds the recent client requests per real second. Reads includes ForwardedReads.
type RequestRates struct {
	Reads          float64 `json:"reads"`
	ForwardedReads float64 `json:"forwarded_reads"`
	Writes         float64 `json:"writes"`
}

// DemandSeries holds reads per quarter of an hour, from Start on. ActualReads ends with the current, incomplete step.
// For a step that has begun, ForecastReads is the last forecast before it began.
type DemandSeries struct {
	Start         time.Time `json:"start"`
	ActualReads   []uint64  `json:"actual_reads"`
	ForecastReads []float32 `json:"forecast_reads"`
}

// ShardDemand is the moving average, over about an hour, of a region's reads of a shard.
type ShardDemand struct {
	Shard        string  `json:"shard"`
	ReadsPerHour float64 `json:"reads_per_hour"`
}

// Handoff is a completed transfer of a shard's leadership between two regions' nodes, or a failover.
type Handoff struct {
	Shard      string    `json:"shard"`
	From       string    `json:"from"`
	To         string    `json:"to"`
	At         time.Time `json:"at"`
	IsFailover bool      `json:"is_failover,omitempty"`
}

// DueCopies describes the unfinished copies with a deadline in one hour. The totals include the late copies.
type DueCopies struct {
	Count     int    `json:"count"`
	Bytes     uint64 `json:"bytes"`
	LateCount int    `json:"late_count"`
	LateBytes uint64 `json:"late_bytes"`
}

// Add returns the sum of d and other.
func (d DueCopies) Add(other DueCopies) DueCopies {
	return DueCopies{d.Count + other.Count, d.Bytes + other.Bytes, d.LateCount + other.LateCount, d.LateBytes + other.LateBytes}
}

// MaxListedShardCount bounds the lists of shards in an Activity.
const MaxListedShardCount = 8
