package reads_test

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/platform/certs"
	"sunkv/internal/platform/socket"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/respclient"
)

const (
	retryTimeout = 30 * time.Second
	// A read is slow if it fails or takes slowReadLatency.
	slowReadLatency = 10 * time.Millisecond
)

// endpoint is the measured server.
type endpoint struct {
	address string
	pid     int
	// credentials is nil without TLS.
	credentials *certs.Caller
}

func failOnError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func retryUntilTimeout(attempt func() error) error {
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := attempt(); err == nil || time.Since(start) > retryTimeout {
			return err
		}
	}
}

func waitUntilListening(address string) error {
	return retryUntilTimeout(func() error {
		probe, err := net.Dial("tcp", address)
		if err == nil {
			probe.Close()
		}
		return err
	})
}

// runClients opens connectionCount connections, and then calls body on each concurrently. ctx ends at the first error.
func (e endpoint) runClients(b *testing.B, data *dataset, connectionCount int, body func(ctx context.Context, c *client, index int) error) {
	clients := make([]*client, connectionCount)
	for index := range clients {
		dialed, err := net.Dial("tcp", e.address)
		failOnError(b, err)
		defer dialed.Close()
		failOnError(b, dialed.(*net.TCPConn).SetLinger(0))
		c := &client{Conn: respclient.NewConn(socket.New(dialed, nil)), data: data, random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
		if e.credentials != nil {
			config := e.credentials.TLS.Clone()
			config.ServerName = loopbackHost
			c.Conn = respclient.NewConn(tls.Client(c.Conn.Conn, config))
			c.call.AddWords("AUTH", e.credentials.Password)
			failOnError(b, c.Exchange(&c.call))
			c.call.Reset()
		}
		clients[index] = c
	}
	group, ctx := errgroup.WithContext(b.Context())
	for index, c := range clients {
		group.Go(func() error { return body(ctx, c, index) })
	}
	failOnError(b, group.Wait())
}

func (e endpoint) preloadDataset(b *testing.B, data *dataset) {
	const connectionCount = 128
	e.runClients(b, data, connectionCount, func(_ context.Context, c *client, index int) (err error) {
		for shard := index; shard < data.shardCount && err == nil; shard += connectionCount {
			err = c.preloadShard(shard, retryUntilTimeout)
		}
		return err
	})
}

// load is a closed loop if rate is 0. Otherwise arrivals are a Poisson process, and take the idle connections in turn.
type load struct {
	data *dataset
	// mix lists equally likely commands.
	mix                            []commandKind
	connectionCount, pipelineDepth int
	rate                           float64
	warmUp, duration               time.Duration
	// observeWindow, unless it is nil, runs from the end of the warm-up, and must return after duration.
	observeWindow func() error
	// isPaused, unless it is nil, omits the arrivals for which it is true.
	isPaused func(due time.Time) bool
}

// requestCounts describes the requests that were scheduled in some period.
type requestCounts struct{ readCount, slowReadCount, writeCount, failedCount int }

func (c *requestCounts) add(other requestCounts) {
	*c = requestCounts{c.readCount + other.readCount, c.slowReadCount + other.slowReadCount, c.writeCount + other.writeCount, c.failedCount + other.failedCount}
}

func (c *requestCounts) computeSlowPercent() float64 {
	return 100 * float64(c.slowReadCount) / float64(max(c.readCount, 1))
}

// result describes the requests after the warm-up. Latency counts from the scheduled time, and includes the send delay.
type result struct {
	mutex                                    sync.Mutex
	readMicros, writeMicros, sendDelayMicros *hdrhistogram.Histogram
	completedCount                           int
	// seconds holds the pipelines of each second from start.
	start   time.Time
	seconds []requestCounts
	// refusals includes those of the warm-up.
	refusals []error
	cpuTime  time.Duration
}

func (r *result) computeCPUMicros() float64 {
	return float64(r.cpuTime.Microseconds()) / float64(r.completedCount)
}

func (e endpoint) runLoad(b *testing.B, l load) *result {
	newHistogram := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 2) }
	r := &result{readMicros: newHistogram(), writeMicros: newHistogram(), sendDelayMicros: newHistogram()}
	var start, end time.Time
	var startOnce sync.Once
	var observers errgroup.Group
	arrivals := make(chan time.Time)
	isInWindow := func(instant time.Time) bool { return instant.After(start) && instant.Before(end) }
	e.runClients(b, l.data, l.connectionCount, func(ctx context.Context, c *client, _ int) error {
		startOnce.Do(func() {
			start = time.Now().Add(l.warmUp)
			end = start.Add(l.duration)
			r.start, r.seconds = start, make([]requestCounts, l.duration/time.Second+1)
			go l.generateArrivals(ctx, end, arrivals)
			observers.Go(func() (err error) {
				r.cpuTime, err = measureCPUTime(e.pid, start, end)
				return err
			})
			if l.observeWindow != nil {
				observers.Go(func() error {
					time.Sleep(time.Until(start))
					return l.observeWindow()
				})
			}
		})
		err := c.SetReadDeadline(end.Add(retryTimeout))
		for err == nil && ctx.Err() == nil {
			due := time.Now()
			if l.rate > 0 {
				due = <-arrivals
			}
			if due.IsZero() || due.After(end) {
				break
			}
			sendDelay, kind := time.Since(due), l.mix[c.random.IntN(len(l.mix))]
			for range l.pipelineDepth {
				c.addRandomRequest(kind)
			}
			var refusals []error
			refusals, err = c.exchangeRequests()
			now := time.Now()
			r.mutex.Lock()
			if r.refusals = append(r.refusals, refusals...); isInWindow(now) {
				r.completedCount += l.pipelineDepth - len(refusals)
			}
			if isInWindow(due) {
				r.recordLatency(kind, sendDelay, now.Sub(due))
				r.countPipeline(kind, due, now.Sub(due), len(refusals) > 0)
			}
			r.mutex.Unlock()
		}
		return err
	})
	failOnError(b, observers.Wait())
	if len(r.refusals) > 0 {
		b.Logf("%d requests failed, the first with: %v", len(r.refusals), r.refusals[0])
	}
	return r
}

// recordLatency ignores the histograms' errors, because retryTimeout keeps the values within their range.
func (r *result) recordLatency(kind commandKind, sendDelay, latency time.Duration) {
	histogram := r.readMicros
	if kind.isWrite {
		histogram = r.writeMicros
	}
	_, _ = histogram.RecordValue(latency.Microseconds()), r.sendDelayMicros.RecordValue(sendDelay.Microseconds())
}

func (r *result) countPipeline(kind commandKind, due time.Time, latency time.Duration, hasFailed bool) {
	counts := &r.seconds[due.Sub(r.start)/time.Second]
	if hasFailed {
		counts.failedCount++
	}
	if kind.isWrite {
		counts.writeCount++
	} else if counts.readCount++; hasFailed || latency >= slowReadLatency {
		counts.slowReadCount++
	}
}

func (r *result) sumSeconds() (total requestCounts) {
	for _, counts := range r.seconds {
		total.add(counts)
	}
	return total
}

func (l load) generateArrivals(ctx context.Context, end time.Time, arrivals chan<- time.Time) {
	defer close(arrivals)
	for _, due := range loadgen.PaceRequestsPrecisely(ctx, time.Now(), loadgen.NewPoissonSchedule(l.rate, rand.New(rand.NewPCG(rand.Uint64(), 0)))) {
		if due.After(end) {
			return
		}
		if l.isPaused != nil && l.isPaused(due) {
			continue
		}
		select {
		case arrivals <- due:
		case <-ctx.Done():
		}
	}
}
