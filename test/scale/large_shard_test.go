package scale_test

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

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

var shardBytes = flag.Int("shard-bytes", 1e9, "size of the large shard")

const (
	largeName       = "large"
	largeValueBytes = 1000
	largeLinkMbitS  = 400
)

func sumBytesToTarget(cluster *devcluster.Cluster) (total uint64) {
	for _, node := range cluster.Nodes() {
		if node.Region != targetRegion {
			total += cluster.LinkBytes(node.Region, targetRegion)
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
	var description adminapi.Shard
	err := c.newAdminClient("middle").Get(c.Context(), "/v1/shard?name="+largeName, &description)
	return err == nil && description.LeaderRegion == targetRegion
}

// readSample returns the values of about 500 evenly spaced records.
func (c testCluster) readSample(region string, recordCount int) string {
	var keys []string
	for number := 0; number < recordCount; number += max(recordCount/500, 1) {
		keys = append(keys, fmt.Sprintf("{%s}%08d", largeName, number))
	}
	values, err := processcluster.NewRedisClient(c, c.findNode(region)).MGet(c.Context(), keys...).Result()
	c.check(err)
	return fmt.Sprint(values)
}

// BenchmarkLargeShard moves one shard under writes, and kills a node for 3 s when half of it is copied.
func BenchmarkLargeShard(b *testing.B) {
	for _, fault := range [][2]string{{"none", ""}, {"source", nearRegion}, {"target", targetRegion}, {"leader", homeRegion}} {
		b.Run(fault[0], func(b *testing.B) { moveLargeShard(b, fault[1]) })
	}
}

func moveLargeShard(b *testing.B, faultyRegion string) {
	c, cluster := startCluster(b, 1, "static")
	recordCount := *shardBytes / largeValueBytes
	c.preload(homeRegion, []string{largeName}, recordCount, largeValueBytes)
	expected := c.readSample(homeRegion, recordCount)
	stats := c.readStats(c.findNode(homeRegion))
	cluster.SetLinkMbitS(largeLinkMbitS)
	c.patchSettings(map[string]any{"link_mbit_s": largeLinkMbitS})
	ctx, cancel := context.WithCancel(c.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { c.runWrites(ctx, "middle", []string{largeName}, 300) })

	start, startBytes, peakResidentBytes := time.Now(), sumBytesToTarget(cluster), 0
	c.pinToTarget(largeName)
	for ; !c.isLedFromTarget(); time.Sleep(100 * time.Millisecond) {
		if faultyRegion != "" && sumBytesToTarget(cluster)-startBytes > stats.ReplicaBytes/2 {
			c.check(cluster.StartFault(devcluster.Fault{Action: "kill", Target: faultyRegion, Duration: 3 * time.Second}))
			faultyRegion = ""
		}
		if peakResidentBytes = max(peakResidentBytes, readResidentBytes(c.findNode(targetRegion))); time.Since(start) > 5*time.Minute {
			b.Fatal("the shard did not move within 5 minutes")
		}
	}
	linkRatio := float64(sumBytesToTarget(cluster)-startBytes) / float64(stats.ReplicaBytes)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(time.Since(start).Seconds(), "seconds")
	b.ReportMetric(linkRatio, "link-bytes/shard-byte")
	b.ReportMetric(float64(peakResidentBytes)/1e6, "target-MB")
	if linkRatio > 1.05 {
		b.Errorf("the links carried %.3f times the shard, expected at most 1.05", linkRatio)
	}
	if c.readSample(targetRegion, recordCount) != expected {
		b.Error("records differ after the move")
	}
}
