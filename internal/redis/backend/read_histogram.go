package backend

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/cpu"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/slowlog"
)

const readStripeCount = 64

var (
	readBucketBounds = [...]time.Duration{
		time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
		200 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond, time.Second,
	}
	readDescription = prometheus.NewDesc("sunkv_read_seconds",
		"Time from receipt to result of clients' reads, without the wait of a blocking read. A failed read counts with at least the deadline.", []string{"cause"}, nil)
)

// readHistogram collects sunkv_read_seconds. Unlike prometheus.Histogram, it takes a batch of equal samples at the cost of
// one, and writers of different stripes share no cache line.
type readHistogram [readStripeCount]struct {
	causes [kv.ReadCauseCount]struct {
		sumMicroseconds atomic.Uint64
		bucketCounts    [len(readBucketBounds) + 1]atomic.Uint64
	}
	_ cpu.CacheLinePad
}

// Describe implements prometheus.Collector.
func (*readHistogram) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- readDescription }

// Collect implements prometheus.Collector.
func (h *readHistogram) Collect(metrics chan<- prometheus.Metric) {
	for cause := range kv.ReadCauseCount {
		var count, sumMicroseconds uint64
		buckets := make(map[float64]uint64, len(readBucketBounds))
		for bucketIndex := range len(readBucketBounds) + 1 {
			for stripeIndex := range h {
				count += h[stripeIndex].causes[cause].bucketCounts[bucketIndex].Load()
			}
			if bucketIndex < len(readBucketBounds) {
				buckets[readBucketBounds[bucketIndex].Seconds()] = count
			}
		}
		for stripeIndex := range h {
			sumMicroseconds += h[stripeIndex].causes[cause].sumMicroseconds.Load()
		}
		metrics <- prometheus.MustNewConstHistogram(readDescription, count, float64(sumMicroseconds)/1e6, buckets, cause.String())
	}
}

func (h *readHistogram) addSamples(stripeKey uint32, cause kv.ReadCause, latency time.Duration, count uint64) {
	series, bucketIndex := &h[stripeKey%readStripeCount].causes[cause], 0
	for bucketIndex < len(readBucketBounds) && latency > readBucketBounds[bucketIndex] {
		bucketIndex++
	}
	series.bucketCounts[bucketIndex].Add(count)
	series.sumMicroseconds.Add(count * uint64(max(latency+time.Microsecond/2, 0).Microseconds()))
}

// ObserveRead records one read that was received at receiptTime and ends now. A failure takes at least Deadline, so that it counts as slow.
func (b *Backend) ObserveRead(request *kv.Request, cause kv.ReadCause, receiptTime mono.Time, err error) {
	now := b.Clock.Now()
	latency, causeName := now.Sub(receiptTime), cause.String()
	if err != nil {
		latency, causeName = max(latency, b.Deadline), "failed"
	}
	if latency > slowlog.ReadThreshold {
		b.SlowLog.RecordSlowReads(now, request, causeName, latency, 1)
	}
	b.readSeconds.addSamples(uint32(receiptTime), cause, latency, 1)
}
