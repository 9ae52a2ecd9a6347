package adminapi

import (
	"time"

	"sunkv/internal/topology"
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
}

// NodeReport is what a node says about itself.
type NodeReport struct {
	Version string `json:"version"`
	// NotReadyReason is empty while the node serves.
	NotReadyReason string `json:"not_ready_reason,omitempty"`
	// ClockOffsetSeconds is the node's wall clock minus cluster time.
	ClockOffsetSeconds float64 `json:"clock_offset_seconds"`
	Stats              Stats   `json:"stats"`
	Staging            Backlog `json:"staging"`
	// SentMbitS holds the recent traffic to each other region.
	SentMbitS map[string]ClassRates `json:"sent_mbit_s"`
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
	// LateShardCount is the number of copies that are expected to miss their deadline.
	LateShardCount int `json:"late_shard_count"`
	// FirstLateSeconds is the time until the earliest deadline of those copies, or 0 if it has passed.
	FirstLateSeconds float64 `json:"first_late_seconds"`
	BytesPerSecond   float64 `json:"bytes_per_second"`
	EstimatedSeconds float64 `json:"estimated_seconds"`
}

// RemoveNode is the body of POST /v1/node/remove.
type RemoveNode struct {
	Name string `json:"name"`
}
