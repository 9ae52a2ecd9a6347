package adminapi

import (
	"time"

	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// Status is the reply to GET /v1/status: the whole cluster, as one node sees it.
type Status struct {
	// Node names the node that answered.
	Node string `json:"node"`
	// IsHealthy reports that Warnings is empty.
	IsHealthy   bool              `json:"healthy"`
	Warnings    []Warning         `json:"warnings"`
	ClusterTime time.Time         `json:"cluster_time"`
	Settings    topology.Settings `json:"settings"`
	Nodes       []NodeStatus      `json:"nodes"`
	Links       []Link            `json:"links"`
	// Staging sums the nodes' backlogs, except that EstimatedSeconds is their maximum and FirstLateSeconds their minimum.
	Staging Backlog `json:"staging"`
}

// Warning is a condition that needs an operator's attention. Its code is stable.
type Warning struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// NodeList is the reply to GET /v1/nodes.
type NodeList struct {
	Nodes []NodeStatus `json:"nodes"`
}

// NodeStatus describes one member.
type NodeStatus struct {
	topology.Node
	// Health is live, suspect, draining or lost.
	Health string `json:"health"`
	// Report is absent if the node did not answer.
	Report *NodeReport `json:"report,omitempty"`
	// Incompatibility is set instead if the node runs, but its versions keep it from connecting with the one that was asked.
	Incompatibility string `json:"incompatibility,omitempty"`
}

// NodeReport is what a node says about itself.
type NodeReport struct {
	Version  string       `json:"version"`
	Versions version.Info `json:"versions"`
	// Incompatibility describes the nodes whose versions keep them from connecting with this one.
	Incompatibility string `json:"incompatibility,omitempty"`
	// NotReadyReason is empty while the node serves.
	NotReadyReason string `json:"not_ready_reason,omitempty"`
	// LacksClusterTime reports that the node has not learned cluster time since it started.
	LacksClusterTime bool `json:"lacks_cluster_time,omitempty"`
	// HearsOverdueQuorums reports that Stats.OverdueLeaderCount is not 0, although too few voters of those shards are silent to end a quorum.
	HearsOverdueQuorums bool `json:"hears_overdue_quorums,omitempty"`
	// VMClockError says why the node cannot use its machine's VMClock device.
	VMClockError string `json:"vmclock_error,omitempty"`
	// ClockOffsetSeconds is the node's wall clock minus cluster time.
	ClockOffsetSeconds float64     `json:"clock_offset_seconds"`
	Stats              Stats       `json:"stats"`
	Staging            Backlog     `json:"staging"`
	Slots              SlotSummary `json:"slots"`
	// BoundedClock is absent unless the setting bounded_clocks is on.
	BoundedClock BoundedClock `json:"bounded_clock,omitzero"`
	// SentMbitS holds the recent traffic to each other region.
	SentMbitS map[string]ClassRates `json:"sent_mbit_s"`
	// Blocked holds the shards led here by the operation that they cannot finish. System shards count too.
	Blocked map[Operation]AffectedShards `json:"blocked,omitempty"`
	// UnreachableShards have no voter on a node that answers, and ReservedNameCount names wait for a restore. Both
	// cover the catalog records that this node leads.
	UnreachableShards AffectedShards `json:"unreachable_shards,omitzero"`
	ReservedNameCount int            `json:"reserved_name_count"`
	// OversizedCopyCount is the number of required copies to this node that do not fit on its disk.
	OversizedCopyCount int `json:"oversized_copy_count"`
	// JoiningNodes holds up to MaxJoiningNodeCount nodes that have recently asked this one to join.
	JoiningNodes []JoiningNode   `json:"joining_nodes,omitempty"`
	Lifecycle    LifecycleReport `json:"lifecycle,omitzero"`
	Timeouts     Timeouts        `json:"timeouts,omitzero"`
}

// Timeouts describes requests that have kept timing out for longer than a failover. Shard and Cause are the last one's.
type Timeouts struct {
	RequestCount int    `json:"request_count"`
	Shard        string `json:"shard"`
	Cause        string `json:"cause"`
}

// AffectedShards counts the shards in some condition. Name and Cause describe one of them.
type AffectedShards struct {
	Count int    `json:"count"`
	Name  string `json:"name"`
	Cause string `json:"cause,omitempty"`
}

// MaxJoiningNodeCount bounds a list of JoiningNode.
const MaxJoiningNodeCount = 64

// JoiningNode is a running node that is not a member.
type JoiningNode struct {
	topology.Node
	// Cause says why it is not admitted.
	Cause       string `json:"cause"`
	OrphanCount int    `json:"orphan_count"`
}

// ClassRates holds Mbit/s by traffic class: liveness, replication, read and bulk.
type ClassRates map[string]float64

// Link describes one direction of a region pair.
type Link struct {
	From string `json:"from"`
	To   string `json:"to"`
	// RoundTripMs is 0 if it was not measured.
	RoundTripMs float64    `json:"round_trip_ms"`
	MbitS       ClassRates `json:"mbit_s"`
}

// Backlog summarizes unfinished copies.
type Backlog struct {
	ShardCount     int    `json:"shard_count"`
	RemainingBytes uint64 `json:"remaining_bytes"`
	// BlockedShardCount is the number of copies that wait for a node in their region. The estimate leaves them out.
	BlockedShardCount int `json:"blocked_shard_count"`
	// LateShardCount is the number of copies that are expected to miss their deadline.
	LateShardCount int `json:"late_shard_count"`
	// FirstLateSeconds is the time until the earliest deadline of those copies, or 0 if it has passed.
	FirstLateSeconds float64 `json:"first_late_seconds"`
	BytesPerSecond   float64 `json:"bytes_per_second"`
	EstimatedSeconds float64 `json:"estimated_seconds"`
}

// RemoveNode is the body of POST /v1/node/remove and /v1/node/cancel-removal. It names one node or several.
type RemoveNode struct {
	Name  string   `json:"name,omitempty"`
	Names []string `json:"names,omitempty"`
}

// SlotSummary describes a node's share of its region.
type SlotSummary struct {
	// OwnedCount includes the IncomingCount slots whose replicas are moving to the node. Those of OutgoingCount slots are leaving it.
	OwnedCount    int `json:"owned_count"`
	IncomingCount int `json:"incoming_count"`
	OutgoingCount int `json:"outgoing_count"`
	// CapacityBytes is the user data that the node's replicas can hold.
	CapacityBytes int64 `json:"capacity_bytes"`
}
