// Package fanout_test measures publish and subscribe, and stream tails, on a development cluster with its real delays:
//
//	go test ./benchmarks/fanout -bench . -benchtime 1x
package fanout_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"sunkv/internal/testing/processcluster"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"
)

var (
	subscriberCount = flag.Int("subscribers", 10_000, "number of subscribers' connections, and of tails")
	duration        = flag.Duration("duration", 10*time.Second, "length of each measurement")
)

func TestMain(m *testing.M) { processcluster.Main(m) }

// latencies is safe for concurrent use. It has many histograms, so that its lock does not delay the receivers.
type latencies [64]struct {
	mutex     sync.Mutex
	histogram *hdrhistogram.Histogram
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 2) }

func newLatencies() *latencies {
	l := new(latencies)
	for index := range l {
		l[index].histogram = newHistogram()
	}
	return l
}

func (l *latencies) record(latency time.Duration) {
	part := &l[rand.N(len(l))]
	part.mutex.Lock()
	defer part.mutex.Unlock()
	_ = part.histogram.RecordValue(max(latency.Microseconds(), 1))
}

func (l *latencies) merge() *hdrhistogram.Histogram {
	merged := newHistogram()
	for index := range l {
		l[index].mutex.Lock()
		merged.Merge(l[index].histogram)
		l[index].mutex.Unlock()
	}
	return merged
}

func (l *latencies) report(b *testing.B, name string) {
	for _, percentile := range []float64{50, 99} {
		b.ReportMetric(float64(l.merge().ValueAtPercentile(percentile))/1000, fmt.Sprintf("%s-p%.0f-ms", name, percentile))
	}
}

// runConcurrently calls run for each index below count.
func runConcurrently(b *testing.B, count int, run func(index int) error) {
	var group errgroup.Group
	group.SetLimit(200)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
}
