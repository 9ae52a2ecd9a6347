// Package staging_test measures copying on real processes. The benchmarks run only with -bench, and fail if they miss
// their targets. docs/staging.md has the commands.
package staging_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/admin/api"
	"sunkv/internal/clustertest"
	"sunkv/internal/devcluster"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// Shards created in homeRegion have no replica in targetRegion, whose nearest source is nearRegion.
const (
	homeRegion   = "home"
	nearRegion   = "near"
	targetRegion = "target"
)

type testCluster struct {
	*devcluster.Cluster
	b *testing.B
}

func startCluster(b *testing.B, nodesPerRegion int, nodeFlags ...string) testCluster {
	return testCluster{b: b, Cluster: clustertest.StartCluster(b, devcluster.Options{
		Regions:        []string{homeRegion, "middle", nearRegion, targetRegion},
		RTTMillis:      [][]float64{{0, 60, 60, 250}, {60, 0, 60, 160}, {60, 60, 0, 70}, {250, 160, 70, 0}},
		NodesPerRegion: nodesPerRegion, Policy: "static", NodeFlags: nodeFlags,
	})}
}

func (c testCluster) check(err error) {
	c.b.Helper()
	if err != nil {
		c.b.Fatal(err)
	}
}

func (c testCluster) findNode(region string) devcluster.Node {
	for _, node := range c.Nodes() {
		if node.Region == region {
			return node
		}
	}
	c.b.Fatalf("region %q has no node", region)
	return devcluster.Node{}
}

func (c testCluster) limitLinks(mbitS float64) {
	c.SetLinkMbitS(mbitS)
	c.check(c.NewAdminClient(c.findNode(homeRegion)).Patch(c.b.Context(), "/v1/settings", map[string]any{"link_mbit_s": mbitS}, nil))
}

func (c testCluster) pinToTarget(name string) {
	c.check(c.NewAdminClient(c.findNode(homeRegion)).Post(c.b.Context(), "/v1/shard/pin", api.Pin{Name: name, Leader: targetRegion}, nil))
}

func (c testCluster) readStats(node devcluster.Node) (stats api.Stats, err error) {
	return stats, c.NewAdminClient(node).Get(c.b.Context(), "/v1/stats", &stats)
}

func generateValue(length int) []byte {
	value := make([]byte, length)
	_, _ = rand.Read(value) // It never fails.
	return value
}

// preload fills each shard from region with recordCount incompressible values.
func (c testCluster) preload(region string, names []string, recordCount, valueBytes int) {
	const batchBytes = 256 << 10
	client := clustertest.NewRedisClient(c.b, c.findNode(region))
	var group errgroup.Group
	group.SetLimit(24)
	for first := 0; first < recordCount; first += batchBytes / valueBytes {
		for _, name := range names {
			group.Go(func() (err error) {
				var pairs []any
				for number := first; number < min(first+batchBytes/valueBytes, recordCount); number++ {
					pairs = append(pairs, fmt.Sprintf("{%s}%08d", name, number), generateValue(valueBytes))
				}
				for range 10 {
					if err = client.MSet(c.b.Context(), pairs...).Err(); err == nil {
						break
					}
					time.Sleep(time.Second)
				}
				return err
			})
		}
	}
	c.check(group.Wait())
}

func generateNames(prefix string, count int) (names []string) {
	for number := range count {
		names = append(names, fmt.Sprint(prefix, number))
	}
	return names
}
