package scale

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

// BenchmarkHotStream measures one stream that is led from tokyo, with and without bounded clocks. It reports the median of single
// writes from frankfurt, which also reads, and then each lease holder's share of tail reads of 10 ms or more at 50 writes a second.
func BenchmarkHotStream(b *testing.B) {
	const key, writeRate, readRate, loadDuration = "{hot}stream", 50, 100, 20 * time.Second
	holders := []string{"tokyo", "frankfurt", "virginia", "singapore"}
	for _, hasBoundedClocks := range []bool{false, true} {
		b.Run(fmt.Sprint("bounded_clocks=", hasBoundedClocks), func(b *testing.B) {
			cluster := processcluster.StartCluster(b, devcluster.Options{NodesPerRegion: 1, BoundedClocks: hasBoundedClocks})
			clients := make(map[string]*redis.Client)
			for _, node := range cluster.Nodes() {
				clients[node.Region] = redis.NewClient(&redis.Options{Addr: node.ClientAddress, PoolSize: 2 * readRate})
				defer clients[node.Region].Close()
			}
			appendEntry := func(region string) error {
				return clients[region].Do(b.Context(), "XADD", key, "*", "text", "hello").Err()
			}
			readTail := func(region string) error { return clients[region].XRevRangeN(b.Context(), key, "+", "-", 50).Err() }
			pinReaders := func(readers []string) {
				arguments := []string{"shard", "pin", "hot", "--wait", "--leader=tokyo", "--readers=" + strings.Join(readers, ","), "--admin=" + cluster.Nodes()[0].AdminAddress}
				if _, err := processcluster.RunCommand(b, arguments...); err != nil {
					b.Fatal(err)
				}
			}
			if err := appendEntry("tokyo"); err != nil {
				b.Fatal(err)
			}
			pinReaders(holders[1:2])
			var load sync.WaitGroup
			load.Go(func() { measureLatencies(b, 10, loadDuration/3, func() error { return readTail("frankfurt") }) })
			singleWrites := measureLatencies(b, 2, loadDuration/3, func() error { return appendEntry("frankfurt") })
			b.ReportMetric(singleWrites[len(singleWrites)/2].Seconds()*1000, "frankfurt-write-ms")
			pinReaders(holders[1:])
			reads := make([][]time.Duration, len(holders))
			for index, region := range holders {
				load.Go(func() {
					reads[index] = measureLatencies(b, readRate, loadDuration, func() error { return readTail(region) })
				})
			}
			writes := measureLatencies(b, writeRate, loadDuration, func() error { return appendEntry(holders[rand.IntN(len(holders))]) })
			load.Wait()
			b.ReportMetric(writes[len(writes)*99/100].Seconds()*1000, "write-p99-ms")
			for index, region := range holders {
				fastCount, _ := slices.BinarySearch(reads[index], 10*time.Millisecond)
				b.ReportMetric(100-100*float64(fastCount)/float64(len(reads[index])), region+"-slow-%")
			}
		})
	}
}

// measureLatencies starts requests at random times with a mean rate per second, and returns their sorted latencies.
func measureLatencies(b *testing.B, rate float64, duration time.Duration, request func() error) (latencies []time.Duration) {
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for next, end := time.Now(), time.Now().Add(duration); next.Before(end); next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
		time.Sleep(time.Until(next))
		requests.Go(func() {
			start := time.Now()
			if err := request(); err != nil {
				b.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(start))
		})
	}
	requests.Wait()
	slices.Sort(latencies)
	return latencies
}
