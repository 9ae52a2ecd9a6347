package scale_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/respclient"
)

const writesPerSecond = 100

// write is one request. offset is the time from the start of the load until it was due.
type write struct{ offset, latency time.Duration }

// runWrites sends open-loop writes to region until ctx ends. A failure has a latency of 1 minute.
func (c testCluster) runWrites(ctx context.Context, region string, names []string, valueBytes int) (writes []write) {
	pool := respclient.NewPool(c.findNode(region).ClientAddress)
	defer pool.CloseIdle()
	_ = pool.OpenConnections(32) // After a failure, the writes fail too.
	var mutex sync.Mutex
	var group sync.WaitGroup
	start := time.Now()
	for _, due := range loadgen.PaceRequests(ctx, start, loadgen.NewPoissonSchedule(writesPerSecond, rand.New(rand.NewPCG(rand.Uint64(), 0)))) {
		group.Go(func() {
			var call respclient.Call
			call.AddWords("SET", "{"+names[rand.IntN(len(names))]+"}key", string(loadgen.AppendRandomBytes(nil, rand.Uint64(), 0, valueBytes)))
			err := pool.Do(&call)
			latency := time.Since(due)
			if err != nil {
				latency = time.Minute
			}
			mutex.Lock()
			defer mutex.Unlock()
			writes = append(writes, write{offset: due.Sub(start), latency: latency})
		})
	}
	group.Wait()
	return writes
}

// computePercentile returns a latency of the writes that were due within duration.
func computePercentile(writes []write, duration time.Duration, percent int) time.Duration {
	var latencies []time.Duration
	for _, write := range writes {
		if write.offset < duration {
			latencies = append(latencies, write.latency)
		}
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*percent/100].Round(100 * time.Microsecond)
}

// traffic holds bytes, or bytes per second, without the headers of TCP and IP.
type traffic struct{ live, bulk float64 }

// readTraffic sums the counters of nodes for peerRegion. direction is "sent" or "received".
func (c testCluster) readTraffic(direction, peerRegion string, nodes ...devcluster.Node) (total traffic) {
	pattern := regexp.MustCompile(`(?m)^sunkv_peer_` + direction + `_bytes_total\{class="(\w+)",peer_region="[^"]*",region="` + peerRegion + `"\} (\S+)$`)
	for _, node := range nodes {
		body, err := adminapi.NewClient(node.AdminAddress).Stream(c.Context(), http.MethodGet, "/metrics", "", nil)
		c.check(err)
		metrics, err := io.ReadAll(body)
		body.Close()
		c.check(err)
		matches := pattern.FindAllStringSubmatch(string(metrics), -1)
		if len(matches) == 0 {
			c.Fatalf("no metric of %s matches %s", node.Name, pattern)
		}
		for _, match := range matches {
			byteCount, err := strconv.ParseFloat(match[2], 64)
			c.check(err)
			if match[1] == "bulk" {
				total.bulk += byteCount
			} else {
				total.live += byteCount
			}
		}
	}
	return total
}
