package adminapi

// Resources describes how near a node is to its limits.
type Resources struct {
	DiskAvailableBytes int64 `json:"disk_available_bytes"`
	DiskSizeBytes      int64 `json:"disk_size_bytes"`
	DiskReserveBytes   int64 `json:"disk_reserve_bytes"`
	// IsDiskLow reports that less than the reserve is available, so that shards with a replica here refuse growth.
	IsDiskLow bool `json:"is_disk_low"`
	// LongestApplyMs is the age of the oldest running application of a shard's log entries.
	LongestApplyMs int64 `json:"longest_apply_ms"`
	// From MaxClientConnectionCount, the node refuses new clients.
	ClientConnectionCount    int   `json:"client_connection_count"`
	MaxClientConnectionCount int   `json:"max_client_connection_count"`
	ClientBufferBytes        int64 `json:"client_buffer_bytes"`
	// AreClientBuffersScarce reports that connections with unread replies are paused.
	AreClientBuffersScarce bool `json:"are_client_buffers_scarce"`
	// DroppedLogRecordCount counts the records that a closed or blocked standard error did not accept.
	DroppedLogRecordCount uint64 `json:"dropped_log_record_count"`
}
