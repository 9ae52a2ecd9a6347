package scale_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// coldReadsPerSecond is the whole read rate of a node in production.
const coldReadsPerSecond = 5000

func (r *storageRun) evictTargetTables() {
	paths, _ := filepath.Glob(filepath.Join(r.directory, r.findNode(targetRegion).Name, "*.sst"))
	for _, path := range paths {
		if file, err := os.Open(path); err == nil { // A compaction may have deleted it.
			r.check(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			file.Close()
		}
	}
}

// measureColdArrival returns the p99 of reads at a fixed rate from copies that no cache holds. They choose messages
// uniformly, so that no hot record helps.
func (r *storageRun) measureColdArrival() time.Duration {
	const connectionCount = 256
	r.evictTargetTables()
	client := redis.NewClient(&redis.Options{Addr: r.findNode(targetRegion).ClientAddress, PoolSize: connectionCount, MinIdleConns: connectionCount})
	defer client.Close()
	var group errgroup.Group
	group.SetLimit(connectionCount)
	latencies, startTime := make([]time.Duration, 1+int(arrivalDuration.Seconds()*coldReadsPerSecond)), time.Now().Add(time.Second)
	for position := range latencies {
		dueTime := startTime.Add(time.Duration(position) * time.Second / coldReadsPerSecond)
		time.Sleep(time.Until(dueTime))
		group.Go(func() error {
			command, expected := r.buildRead(rand.IntN(len(r.names)), message{number: rand.IntN(r.messageCount)})
			reply, err := client.Do(r.Context(), command...).Result()
			if latencies[position] = time.Since(dueTime); fmt.Sprint(reply) != expected {
				return fmt.Errorf("%q = %.60q with error %w, expected %.60q", command, reply, err, expected)
			}
			return nil
		})
	}
	r.check(group.Wait())
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}
