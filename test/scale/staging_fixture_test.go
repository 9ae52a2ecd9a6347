// Package scale_test measures copying on real processes. The benchmarks run only with -bench, and fail if they miss
// their targets. docs/internals/staging.md has the commands.
package scale_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/respclient"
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

// preload fills each shard from region with recordCount incompressible values.
func (c testCluster) preload(region string, names []string, recordCount, valueBytes int) {
	const batchBytes = 256 << 10
	var pools []*respclient.Pool
	for _, node := range c.listRegionNodes(region) {
		pool := respclient.NewPool(node.ClientAddress)
		defer pool.CloseIdle()
		pools = append(pools, pool)
	}
	c.check(loadgen.StringPreload{
		ShardCount: len(names), KeysPerShard: recordCount, BatchLength: batchBytes / valueBytes, Concurrency: 64,
		AppendPair: func(key, value []byte, shard, index int) ([]byte, []byte) {
			return fmt.Appendf(key, "{%s}%08d", names[shard], index), loadgen.AppendRandomBytes(value, rand.Uint64(), 0, valueBytes)
		},
		Send: func(shard int, call *respclient.Call) error { return pools[shard%len(pools)].Do(call) },
	}.Run(c.Context()))
}

func generateNames(prefix string, count int) (names []string) {
	for number := range count {
		names = append(names, fmt.Sprint(prefix, number))
	}
	return names
}
