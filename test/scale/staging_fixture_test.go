// Package staging_test measures copying on real processes. The benchmarks run only with -bench, and fail if they miss
// their targets. docs/internals/staging.md has the commands.
package scale_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

// Shards created in homeRegion have no replica in targetRegion, whose nearest source is nearRegion.
const (
	homeRegion   = "home"
	nearRegion   = "near"
	targetRegion = "target"
)

// testCluster is a development cluster or one on separate machines.
type testCluster struct {
	testing.TB
	listNodes func() []devcluster.Node
}

func startCluster(t testing.TB, nodesPerRegion int, policy string, nodeFlags ...string) (testCluster, *devcluster.Cluster) {
	cluster := processcluster.StartCluster(t, devcluster.Options{
		Regions:        []string{homeRegion, "middle", nearRegion, targetRegion},
		RTTMillis:      [][]float64{{0, 60, 60, 250}, {60, 0, 60, 160}, {60, 60, 0, 70}, {250, 160, 70, 0}},
		NodesPerRegion: nodesPerRegion, Policy: policy, NodeFlags: nodeFlags,
	})
	return testCluster{TB: t, listNodes: cluster.Nodes}, cluster
}

func (c testCluster) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// listRegionNodes returns at least one node.
func (c testCluster) listRegionNodes(region string) []devcluster.Node {
	nodes := slices.DeleteFunc(slices.Clone(c.listNodes()), func(node devcluster.Node) bool { return node.Region != region })
	if len(nodes) == 0 {
		c.Fatalf("region %q has no node", region)
	}
	return nodes
}

func (c testCluster) findNode(region string) devcluster.Node { return c.listRegionNodes(region)[0] }

func (c testCluster) newAdminClient(region string) *adminapi.Client {
	return adminapi.NewClient(c.findNode(region).AdminAddress)
}

func (c testCluster) patchSettings(settings map[string]any) {
	c.check(c.newAdminClient(homeRegion).Patch(c.Context(), "/v1/settings", settings, nil))
}

func (c testCluster) pinToTarget(names ...string) {
	var group errgroup.Group
	group.SetLimit(64)
	for _, name := range names {
		group.Go(func() error {
			return c.newAdminClient(homeRegion).Post(c.Context(), "/v1/shard/pin", adminapi.Pin{Name: name, Leader: targetRegion}, nil)
		})
	}
	c.check(group.Wait())
}

func (c testCluster) readStats(node devcluster.Node) (stats adminapi.Stats) {
	c.check(adminapi.NewClient(node.AdminAddress).Get(c.Context(), "/v1/stats", &stats))
	return stats
}

func generateValue(length int) []byte {
	value := make([]byte, length)
	_, _ = rand.Read(value) // It never fails.
	return value
}

// preload fills each shard from region with recordCount incompressible values.
func (c testCluster) preload(region string, names []string, recordCount, valueBytes int) {
	const batchBytes = 256 << 10
	var clients []*redis.Client
	for _, node := range c.listRegionNodes(region) {
		clients = append(clients, processcluster.NewRedisClient(c, node))
	}
	var group errgroup.Group
	group.SetLimit(64)
	for first := 0; first < recordCount; first += batchBytes / valueBytes {
		for index, name := range names {
			group.Go(func() (err error) {
				var pairs []any
				for number := first; number < min(first+batchBytes/valueBytes, recordCount); number++ {
					pairs = append(pairs, fmt.Sprintf("{%s}%08d", name, number), generateValue(valueBytes))
				}
				for range 10 {
					if err = clients[index%len(clients)].MSet(c.Context(), pairs...).Err(); err == nil {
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
