package adminapi

// HeldShards is the reply to GET /v1/shards/held, which needs no catalog.
type HeldShards struct {
	// Names are the sorted names of the shards of which a responding node holds data.
	Names       []string `json:"names"`
	SilentNodes []string `json:"silent_nodes"`
	// IsExhaustive reports that no shard can have all of its voters on silent nodes.
	IsExhaustive bool `json:"is_exhaustive"`
}
