package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// StagingImpact compares the measured writes during bulk copying with the others. It covers only shards with demand
// from one region, because the latency of the rest also depends on where their leases are.
type StagingImpact struct {
	With    WriteSummary `json:"with"`
	Without WriteSummary `json:"without"`
}

// WriteSummary describes a set of writes.
type WriteSummary struct {
	WriteCount int64       `json:"write_count"`
	WriteMs    Percentiles `json:"write_ms"`
}

// writeBucket identifies the writes that were scheduled in one second of the replay and have one rounded latency.
type writeBucket struct {
	Second, LatencyMs int32
}

func findWriteBucket(write *sample) writeBucket {
	return writeBucket{int32(write.scheduled / time.Second), int32(write.countedLatency().Round(time.Millisecond).Milliseconds())}
}

// computeStagingImpact counts a write as during copying if any node staged bytes between the samples around it.
func computeStagingImpact(writeCounts map[writeBucket]int64, stagingSeconds map[int32]bool) StagingImpact {
	histograms := map[bool]*hdrhistogram.Histogram{true: newHistogram(), false: newHistogram()}
	for bucket, count := range writeCounts {
		_ = histograms[stagingSeconds[bucket.Second]].RecordValues(int64(bucket.LatencyMs)*1000, count) // A request times out long before the maximum.
	}
	summarize := func(histogram *hdrhistogram.Histogram) WriteSummary {
		return WriteSummary{histogram.TotalCount(), computePercentiles(histogram.Export())}
	}
	return StagingImpact{With: summarize(histograms[true]), Without: summarize(histograms[false])}
}
