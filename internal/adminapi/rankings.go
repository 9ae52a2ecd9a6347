package adminapi

import (
	"cmp"
	"slices"
)

// Rankings holds the top lists of a node or a region. Each has at most MaxListedShardCount entries, in descending order.
type Rankings struct {
	// SlowReads counts the reads of the last 30 to 60 s that failed or took more than 10 ms, by shard and cause.
	SlowReads []RankedShard `json:"slow_reads"`
	// Writes counts clients' writes in the same period.
	Writes []RankedShard `json:"writes"`
	// Sizes holds the bytes of user data.
	Sizes []RankedShard `json:"sizes"`
}

// RankedShard is an entry of Rankings.
type RankedShard struct {
	Shard string `json:"shard"`
	Cause string `json:"cause,omitempty"`
	Value uint64 `json:"value"`
}

// NodeDisk is the disk usage of a node.
type NodeDisk struct {
	Node           string  `json:"node"`
	UsedShare      float64 `json:"used_share"`
	AvailableBytes int64   `json:"available_bytes"`
}

// RankShards sorts entries in place, and returns a copy of the MaxListedShardCount greatest. The result is never nil.
func RankShards(entries []RankedShard) []RankedShard {
	slices.SortFunc(entries, func(a, b RankedShard) int {
		return cmp.Or(cmp.Compare(b.Value, a.Value), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Cause, b.Cause))
	})
	return append([]RankedShard{}, entries[:min(len(entries), MaxListedShardCount)]...)
}
