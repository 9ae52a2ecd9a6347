package staging_test

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"sunkv/internal/admin/api"
	"sunkv/internal/clustertest"
	"sunkv/internal/devcluster"
)

var shardBytes = flag.Int("shard-bytes", 1e9, "size of the large shard")

const (
	largeName       = "large"
	largeValueBytes = 1000
	largeLinkMbitS  = 400
)

func (c testCluster) sumBytesToTarget() (total uint64) {
	for _, node := range c.Nodes() {
		if node.Region != targetRegion {
			total += c.LinkBytes(node.Region, targetRegion)
		}
	}
	return total
}

// readResidentBytes returns the memory of a node's process, or 0 while it is down.
func readResidentBytes(node devcluster.Node) int {
	output, _ := exec.Command("ps", "-o", "rss=", "-p", strconv.Itoa(node.PID)).Output()
	kibibytes, _ := strconv.Atoi(strings.TrimSpace(string(output)))
	return kibibytes << 10
}

func (c testCluster) isLedFromTarget() bool {
	var description api.Shard
	err := c.NewAdminClient(c.findNode("middle")).Get(c.b.Context(), "/v1/shard?name="+largeName, &description)
	return err == nil && description.LeaderRegion == targetRegion
}

// readSample returns the values of about 500 evenly spaced records.
func (c testCluster) readSample(region string, recordCount int) string {
	var keys []string
	for number := 0; number < recordCount; number += max(recordCount/500, 1) {
		keys = append(keys, fmt.Sprintf("{%s}%08d", largeName, number))
	}
	values, err := clustertest.NewRedisClient(c.b, c.findNode(region)).MGet(c.b.Context(), keys...).Result()
	c.check(err)
	return fmt.Sprint(values)
}

// BenchmarkLargeShard moves one shard under writes, and kills a node for 3 s when half of it is copied.
func BenchmarkLargeShard(b *testing.B) {
	for _, victim := range [][2]string{{"none", ""}, {"source", nearRegion}, {"target", targetRegion}, {"leader", homeRegion}} {
		b.Run(victim[0], func(b *testing.B) { moveLargeShard(startCluster(b, 1), victim[1]) })
	}
}

func moveLargeShard(c testCluster, victimRegion string) {
	recordCount := *shardBytes / largeValueBytes
	c.preload(homeRegion, []string{largeName}, recordCount, largeValueBytes)
	expected := c.readSample(homeRegion, recordCount)
	stats, err := c.readStats(c.findNode(homeRegion))
	c.check(err)
	c.limitLinks(largeLinkMbitS)
	ctx, cancel := context.WithCancel(c.b.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { c.runWrites(ctx, "middle", []string{largeName}, 300) })

	start, startBytes, peakResidentBytes := time.Now(), c.sumBytesToTarget(), 0
	c.pinToTarget(largeName)
	for ; !c.isLedFromTarget(); time.Sleep(100 * time.Millisecond) {
		if victimRegion != "" && c.sumBytesToTarget()-startBytes > stats.ReplicaBytes/2 {
			c.check(c.StartFault(devcluster.Fault{Action: "kill", Target: victimRegion, Duration: 3 * time.Second}))
			victimRegion = ""
		}
		if peakResidentBytes = max(peakResidentBytes, readResidentBytes(c.findNode(targetRegion))); time.Since(start) > 5*time.Minute {
			c.b.Fatal("the shard did not move within 5 minutes")
		}
	}
	linkRatio := float64(c.sumBytesToTarget()-startBytes) / float64(stats.ReplicaBytes)
	c.b.ReportMetric(0, "ns/op")
	c.b.ReportMetric(time.Since(start).Seconds(), "seconds")
	c.b.ReportMetric(linkRatio, "link-bytes/shard-byte")
	c.b.ReportMetric(float64(peakResidentBytes)/1e6, "target-MB")
	if linkRatio > 1.05 {
		c.b.Errorf("the links carried %.3f times the shard, expected at most 1.05", linkRatio)
	}
	if c.readSample(targetRegion, recordCount) != expected {
		c.b.Error("records differ after the move")
	}
}
