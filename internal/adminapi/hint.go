package adminapi

import "time"

// Hint announces demand for a shard from a region.
type Hint struct {
	Shard  string    `json:"shard"`
	Region string    `json:"region"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	// ReadsPerHour is 0 if the volume follows from the shard's own rates.
	ReadsPerHour float64 `json:"reads_per_hour"`
}

// Hints is the reply to GET and DELETE /v1/hints. The parameters name, region and start select pending hints.
type Hints struct {
	// Hints lists the earliest of the TotalCount hints that were found or removed.
	Hints      []Hint `json:"hints"`
	TotalCount int    `json:"total_count"`
	// UnreachableNodes may hold further hints.
	UnreachableNodes []string `json:"unreachable_nodes"`
}
