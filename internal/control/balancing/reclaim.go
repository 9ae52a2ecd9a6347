package balancing

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
)

// reclaimTimeout is how long deleted data counts as capacity. It can free less space than the compression ratio predicts.
const reclaimTimeout = 10 * time.Minute

// reclaimEstimator estimates the space that deleted data takes until a compaction. Without it, a node that has given up slots
// would seem smaller, and give up more.
type reclaimEstimator struct {
	// dataBytes and capacityBytes are those of the last sample, in disk space.
	dataBytes, capacityBytes int64
	// pending is sorted by expiryTime.
	pending []pendingReclaim
}

type pendingReclaim struct {
	byteCount  int64
	expiryTime mono.Time
}

// recordSample returns the estimate. Capacity that fell together with the data is pending until it rises again.
func (e *reclaimEstimator) recordSample(dataBytes, capacityBytes int64, now mono.Time) (pendingBytes int64) {
	if byteCount := min(e.dataBytes-dataBytes, e.capacityBytes-capacityBytes); byteCount > 0 {
		e.pending = append(e.pending, pendingReclaim{byteCount, now.Add(reclaimTimeout)})
	}
	if capacityBytes < dataBytes {
		e.pending = nil // A disk that is full now must not wait for a compaction.
	}
	e.pending = slices.DeleteFunc(e.pending, func(entry pendingReclaim) bool { return entry.byteCount == 0 || now >= entry.expiryTime })
	freedBytes := max(capacityBytes-e.capacityBytes, 0)
	for index := range e.pending {
		entry := &e.pending[index]
		reclaimedBytes := min(entry.byteCount, freedBytes)
		entry.byteCount, freedBytes = entry.byteCount-reclaimedBytes, freedBytes-reclaimedBytes
		pendingBytes += entry.byteCount
	}
	e.dataBytes, e.capacityBytes = dataBytes, capacityBytes
	return pendingBytes
}
