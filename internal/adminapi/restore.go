package adminapi

// CanceledShard is an element of the body of POST /v1/restore/cancel, which has at most MaxBatchShardCount.
type CanceledShard struct {
	Name string `json:"name"`
	// OriginID and OriginIndex identify the shard's state in the backup.
	OriginID    uint64 `json:"origin_id,string"`
	OriginIndex uint64 `json:"origin_index"`
}
