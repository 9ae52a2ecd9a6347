package kv

// ReadCause classifies a read by what determines its latency. A read to which several causes apply has the greatest.
type ReadCause uint8

const (
	// CauseLocal is a read of this node's replica.
	CauseLocal ReadCause = iota
	// CauseCache is a read of this node's leased cache.
	CauseCache
	// CauseWriteWait is a read that this node could not answer at once, usually because of a write in flight.
	CauseWriteWait
	// CauseForwarded is a read that was sent to another node of this region.
	CauseForwarded
	// CauseRemote is a read that left the region, or found no replica to run at.
	CauseRemote
	// ReadCauseCount is the number of causes.
	ReadCauseCount
)

// String returns the label of the cause in metrics.
func (c ReadCause) String() string {
	return [ReadCauseCount]string{"local", "cache", "write_wait", "forwarded", "remote"}[c]
}
