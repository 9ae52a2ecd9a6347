package scale

import (
	"fmt"
	"log"
	"testing"
	"time"

	"sunkv/internal/tools/devcluster"
)

const (
	idlePollInterval = 5 * time.Second
	idleTimeout      = 15 * time.Minute
	// maxIdleBytesPerSecond separates gossip and link reports from work on shards, such as the catalog's confirmations.
	maxIdleBytesPerSecond = 8 << 10
)

// describeActivity returns the work on shards that a node did between two samples, or "" if there was none. It ignores
// CPU time, which is what the benchmark measures.
func describeActivity(previous, current metrics) string {
	for _, name := range []string{"sunkv_leaderless_replicas", "sunkv_joint_replicas", "sunkv_staging_shards"} {
		if count, exists := current[name]; !exists {
			return "its event loop did not respond"
		} else if count > 0 {
			return fmt.Sprintf("%s is %.0f", name, count)
		}
	}
	computeIncrease := func(name string) float64 { return current[name] - previous[name] }
	for _, name := range []string{"sunkv_expired_promises_total", "sunkv_leaders", "sunkv_replicas"} {
		if increase := computeIncrease(name); increase != 0 {
			return fmt.Sprintf("%s changed by %.0f", name, increase)
		}
	}
	sentBytes := computeIncrease("sunkv_peer_sent_bytes_total") - computeIncrease("sunkv_peer_sent_bytes_total/liveness")
	if rate := sentBytes / computeIncrease("time"); rate > maxIdleBytesPerSecond {
		return fmt.Sprintf("it sent %.0f B/s besides heartbeats", rate)
	}
	return ""
}

// waitUntilIdle returns once every shard has a leader, and no node has worked on shards for -settle.
func waitUntilIdle(b *testing.B, cluster *devcluster.Cluster) {
	start, previous := time.Now(), readMetrics(b, cluster, false)
	lastActivityTime := start
	for time.Since(lastActivityTime) < *settleTime {
		time.Sleep(idlePollInterval)
		current, cause, leaderCount := readMetrics(b, cluster, false), "", 0
		for index, node := range cluster.Nodes() {
			leaderCount += int(current[index]["sunkv_leaders"])
			if activity := describeActivity(previous[index], current[index]); activity != "" {
				cause = node.Name + ": " + activity
			}
		}
		if cause == "" && leaderCount < *shardCount {
			cause = fmt.Sprintf("%d of %d shards have a leader", leaderCount, *shardCount)
		}
		if previous = current; cause == "" {
			continue
		}
		if lastActivityTime = time.Now(); time.Since(start) > idleTimeout {
			b.Fatalf("the cluster is not idle after %v: %s", idleTimeout, cause)
		}
		log.Print("the cluster is not idle: ", cause) // b.Log would print only after the run.
	}
	b.ReportMetric(lastActivityTime.Sub(start).Seconds(), "s-until-idle")
}
