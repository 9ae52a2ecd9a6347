package scale_test

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/respclient"

	"golang.org/x/sync/errgroup"
)

// coldReadsPerSecond is the whole read rate of a node in production.
const coldReadsPerSecond = 5000

// measureColdArrival returns the p99 of reads at a fixed rate from copies that no cache holds. They choose messages
// uniformly, so that no hot record helps.
func (r *storageRun) measureColdArrival() time.Duration {
	const connectionCount = 256
	r.check(processcluster.EvictFiles(filepath.Join(r.directory, r.findNode(targetRegion).Name, "*.sst")))
	pool := respclient.NewPool(r.findNode(targetRegion).ClientAddress)
	defer pool.CloseIdle()
	r.check(pool.OpenConnections(connectionCount))
	var group errgroup.Group
	group.SetLimit(connectionCount)
	latencies, startTime := make([]time.Duration, 1+int(arrivalDuration.Seconds()*coldReadsPerSecond)), time.Now().Add(time.Second)
	for position, dueTime := range loadgen.PaceRequests(r.Context(), startTime, loadgen.NewFixedSchedule(time.Second/coldReadsPerSecond, len(latencies))) {
		group.Go(func() error {
			err := r.readBlock(pool, rand.IntN(len(r.names)), message{number: rand.IntN(r.messageCount)})
			latencies[position] = time.Since(dueTime)
			return err
		})
	}
	r.check(group.Wait())
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}
