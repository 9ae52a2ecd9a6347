package status

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/forecast"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

var testRegions = []string{"a", "b", "c", "d", "e", "f"}

// testCluster has nodes that each lead 2,000 shards, and report lists of the greatest length.
type testCluster struct {
	topology.Topology
	t            *testing.T
	world        *virtualtime.World
	members      []topology.Node
	nodes        []*virtualtime.Node
	services     []*Service
	healthByNode map[topology.NodeID]topology.Health
	reportCount  int
}

type testTopology struct {
	*testCluster
	self topology.Node
}

func (t testTopology) Self() topology.Node                       { return t.self }
func (c *testCluster) Nodes() []topology.Node                    { return c.members }
func (c *testCluster) Regions() []string                         { return testRegions }
func (c *testCluster) Settings() topology.Settings               { return topology.Settings{} }
func (c *testCluster) RoundTrip(_, _ string) time.Duration       { return 0 }
func (c *testCluster) Health(id topology.NodeID) topology.Health { return c.healthByNode[id] }

func (c *testCluster) Locations() (confirmed, provisional topology.Locations) { return nil, nil }

func startTestCluster(t *testing.T, nodesPerRegion int) *testCluster {
	c := &testCluster{t: t, world: virtualtime.NewWorld(virtualtime.Config{Seed: 1}), healthByNode: map[topology.NodeID]topology.Health{}}
	for index := range len(testRegions) * nodesPerRegion {
		self := topology.Node{ID: topology.NodeID(index + 1), Name: fmt.Sprint("node-", index), Region: testRegions[index/nodesPerRegion]}
		node := c.world.StartNode(self)
		c.members, c.nodes = append(c.members, self), append(c.nodes, node)
		c.services = append(c.services, New(Config{
			Loop: node, Network: node, Topology: testTopology{c, self}, ClusterTime: node.WallTime, BuildActivity: buildTestActivity,
			ReadRequestTotals: func() demand.RequestTotals { return demand.RequestTotals{} },
			FindCutRegions:    func() map[topology.NodeID][]string { return nil },
			BuildReport: func() adminapi.NodeReport {
				c.reportCount++
				return adminapi.NodeReport{Stats: adminapi.Stats{LeaderCount: 2000, OverdueLeaderCount: 1}}
			},
		}))
	}
	c.world.RunFor(trafficSamplePeriod)
	return c
}

func buildTestActivity() adminapi.Activity {
	return adminapi.Activity{
		Demand:         adminapi.DemandSeries{ActualReads: slices.Repeat([]uint64{12345}, 97), ForecastReads: slices.Repeat([]float32{12345.678}, 193)},
		BusiestShards:  slices.Repeat([]adminapi.ShardDemand{{Shard: "workspace-1234567"}}, adminapi.MaxListedShardCount),
		RecentHandoffs: slices.Repeat([]adminapi.Handoff{{Shard: "workspace-1234567", To: "b"}}, adminapi.MaxListedShardCount),
		HandoffCounts:  map[string]int{"b": 1}, DueCopies: slices.Repeat([]adminapi.DueCopies{{Count: 1, Bytes: 1e9}}, 24),
	}
}

// collectOverviews asks the nodes with the given indexes at the same time.
func (c *testCluster) collectOverviews(indexes ...int) (overviews []adminapi.Overview) {
	for _, index := range indexes {
		c.services[index].CollectOverview(func(overview adminapi.Overview) { overviews = append(overviews, overview) })
	}
	if !c.world.RunUntil(time.Minute, func() bool { return len(overviews) == len(indexes) }) {
		c.t.Fatalf("%d of %d overviews arrived", len(overviews), len(indexes))
	}
	return overviews
}

func TestOverviewOfAThousandNodesIsBounded(t *testing.T) {
	const nodesPerRegion = 167
	c := startTestCluster(t, nodesPerRegion)
	overview := c.collectOverviews(0, 0, 500, 1000)[0]
	c.world.RunFor(5 * time.Second)
	c.collectOverviews(0, 700)
	encoded, _ := json.Marshal(overview)
	t.Logf("the overview has %d bytes", len(encoded))
	if c.reportCount != len(c.nodes) || len(encoded) > 64<<10 {
		t.Errorf("six requests caused %d reports and a reply of %d bytes, expected one per node and at most 64 KiB", c.reportCount, len(encoded))
	}
	region := overview.Regions[5]
	actual := fmt.Sprint(region.LeaderCount, region.Demand.ActualReads[0], region.HandoffCounts["b"], region.DueCopies[23].Count, overview.WarningCount)
	if expected := fmt.Sprint(2000*nodesPerRegion, 12345*nodesPerRegion, nodesPerRegion, nodesPerRegion, len(c.nodes)); actual != expected {
		t.Errorf("sums are %s, expected %s", actual, expected)
	}
	c.world.RunFor(10 * time.Second)
	c.collectOverviews(0)
	if c.reportCount != 2*len(c.nodes) {
		t.Errorf("%d reports after the cache expired, expected %d", c.reportCount, 2*len(c.nodes))
	}
}

func TestOverviewWithFailedNodes(t *testing.T) {
	c := startTestCluster(t, 2)
	// Region b loses its first delegate unnoticed, region c both nodes unnoticed, and region d both nodes noticed.
	for _, index := range []int{2, 4, 5, 6, 7} {
		c.nodes[index].Crash()
	}
	c.healthByNode[c.members[6].ID], c.healthByNode[c.members[7].ID] = topology.Suspect, topology.Lost
	var answerCounts []int
	var codes []string
	overview := c.collectOverviews(0)[0]
	for _, region := range overview.Regions {
		answerCounts = append(answerCounts, region.AnswerCount)
	}
	for _, warning := range overview.Regions[3].Warnings {
		codes = append(codes, warning.Code)
	}
	if actual, expected := fmt.Sprint(answerCounts, codes), "[2 1 0 0 2 2] [node_unreachable node_lost]"; actual != expected {
		t.Errorf("answers and warnings are %s, expected %s", actual, expected)
	}
}

func TestStatusTellsACutLinkFromAFailedRegion(t *testing.T) {
	for isCrashed, expected := range map[bool]string{false: "[link_down node_unreachable]", true: "[node_unreachable]"} {
		c := startTestCluster(t, 1)
		observer, silent := c.members[0], c.members[3]
		c.world.SetBlocked(observer.ID, silent.ID, true)
		if isCrashed {
			c.nodes[3].Crash()
		}
		service := c.services[0]
		service.config.Topology = testTopology{&testCluster{members: c.members, healthByNode: map[topology.NodeID]topology.Health{silent.ID: topology.Suspect}}, observer}
		var codes []string
		service.Collect(func(status adminapi.Status) {
			for _, warning := range status.Warnings {
				if warning.Code == codeLinkDown || warning.Code == "node_unreachable" {
					codes = append(codes, warning.Code)
				}
			}
		})
		c.world.RunFor(regionTimeout + time.Second)
		if fmt.Sprint(codes) != expected {
			t.Errorf("with isCrashed %t, the warnings are %v, expected %s", isCrashed, codes, expected)
		}
	}
}

func TestSeriesAreAlignedByTheirStart(t *testing.T) {
	sum := sumSeries([]adminapi.Activity{
		{Demand: adminapi.DemandSeries{Start: virtualtime.WallOrigin, ActualReads: []uint64{1, 2, 3}}},
		{Demand: adminapi.DemandSeries{Start: virtualtime.WallOrigin.Add(forecast.Step), ActualReads: []uint64{20, 30, 40}}},
		{},
	})
	if expected := []uint64{22, 33, 40}; !slices.Equal(sum.ActualReads, expected) {
		t.Errorf("sum is %v, expected %v", sum.ActualReads, expected)
	}
}
