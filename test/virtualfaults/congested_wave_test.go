package virtualfaults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/testing/bounds"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// The tests of this file move many small shards at once over slow links, in virtual time. The messages of those moves need
// far more than the records.
const waveShardCount, waveLinkMbitS, waveWriteRate, waveDuration = 1500, 1, 40, 15 * time.Second

// startWaveLoad returns the writes of region to its shards, on capped links. isCapacityKnown sets link_mbit_s.
func startWaveLoad(t *testing.T, c *virtualcluster.Cluster, region string, isCapacityKnown bool) *peakLoad {
	home := createPeakLoad(t, c, region, waveShardCount)
	for index := range home.cumulativeWeights {
		home.cumulativeWeights[index] = float64(index + 1)
	}
	c.RunFor(3 * time.Second)
	setLinkRates(c, waveLinkMbitS)
	if isCapacityKnown {
		c.Nodes[0].UpdateSettings(fmt.Appendf(nil, `{"link_mbit_s": %v}`, waveLinkMbitS), func(_ topology.Settings, err error) {
			if err != nil {
				t.Errorf("set link_mbit_s: %v", err)
			}
		})
	}
	home.startRequests(waveWriteRate, home.sendWrite)
	c.RunFor(3 * time.Second)
	return home
}

// startVisitors sends readRate reads a second to the shards of home, through the slot map of source.
func startVisitors(home *peakLoad, source *virtualcluster.Node, readRate int) *peakLoad {
	visitors := &peakLoad{Cluster: home.Cluster, t: home.t, cumulativeWeights: home.cumulativeWeights}
	for _, visited := range home.shards {
		visitors.shards = append(visitors.shards, &peakShard{name: visited.name})
	}
	visitors.routeByServingRanges(source)
	visitors.startRequests(readRate, visitors.sendRead)
	return visitors
}

func TestWaveOfNewReadersFailsNoWrite(t *testing.T) {
	t.Parallel()
	waves := map[string]func(*peakLoad){
		"arrival": func(home *peakLoad) { startVisitors(home, home.Node(returningRegion), 80) },
		"wrong hints": func(home *peakLoad) {
			node := home.shards[0].node
			hints, start := demand.NewImport(node.Topology), node.Liveness.ClusterTime().Add(time.Minute)
			for _, hinted := range home.shards {
				hints.AddHint(demandcsv.Hint{Shard: hinted.name, Region: returningRegion, Start: start, End: start.Add(2 * time.Hour), ReadsPerHour: 100_000})
			}
			node.Demand.Distribute(hints, func(err error) {
				if err != nil {
					home.t.Errorf("import the hints: %v", err)
				}
			})
		},
	}
	for name, startWave := range waves {
		for _, isCapacityKnown := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, link_mbit_s set: %v", name, isCapacityKnown), func(t *testing.T) {
				t.Parallel()
				c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, EnablePlanner: true})
				home := startWaveLoad(t, c, "tokyo", isCapacityKnown)
				startWave(home)
				var maxBacklog time.Duration
				c.RunUntil(waveDuration, func() bool {
					maxBacklog = max(maxBacklog, c.LinkBacklog("tokyo", returningRegion))
					return false
				})
				bounds.ExpectAtMost(t, "failed writes", home.failedWriteCount, 0)
				bounds.ExpectAtMost(t, "expired node leases", countExpiredNodeLeases(c), 0)
				bounds.ExpectAtMost(t, "longest backlog of the link", maxBacklog, 1500*time.Millisecond)
				visited := c.Node(returningRegion).Host
				bounds.ExpectAtMost(t, "shards without a lease in "+returningRegion, waveShardCount-visited.Stats().ReadLeaseCount-visited.Caches.CacheStats().OpenCount, waveShardCount*9/10)
			})
		}
	}
}

// The replies alone nearly fill the direct link, which the caches and learners need too.
func TestArrivalOnLinksOfUnknownCapacityFailsNoRead(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, EnablePlanner: true})
	home := startWaveLoad(t, c, "tokyo", false)
	visitors := startVisitors(home, c.Node(returningRegion), 120)
	c.RunFor(waveDuration)
	bounds.ExpectAtMost(t, "refused reads", visitors.refusedReadCount, 0)
	bounds.ExpectAtMost(t, "failed writes", home.failedWriteCount, 0)
	bounds.ExpectAtMost(t, "expired node leases", countExpiredNodeLeases(c), 0)
}

// One reply above 8 KiB every 5 s ends the relayed reads that the previous test needs.
func TestArrivalWithLargeRepliesOnLinksOfUnknownCapacityFailsNoRead(t *testing.T) {
	t.Parallel()
	const largeReplyBytes, largeReplyInterval = 10 << 10, 5 * time.Second
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, EnablePlanner: true})
	home := startWaveLoad(t, c, "tokyo", false)
	visitors := startVisitors(home, c.Node(returningRegion), 120)
	for _, visited := range visitors.shards[:waveDuration/largeReplyInterval] {
		words := append([]string{"MGET"}, slices.Repeat([]string{"{" + visited.name + "}key"}, largeReplyBytes/peakValueBytes)...)
		visited.node.Executor.Submit(c.NewRequest(visited.node, words...), func(kv.Response) {})
		c.RunFor(largeReplyInterval)
	}
	bounds.ExpectAtMost(t, "failed writes", home.failedWriteCount, 0)
	knownbug.ExpectFailure(t, "journal/bugs/overload/arrival_on_unknown_links_fails_reads.md", `reads were refused`, func() error {
		if visitors.refusedReadCount > 0 {
			return fmt.Errorf("%d of %d reads were refused, expected 0", visitors.refusedReadCount, visitors.readCount)
		}
		return nil
	})
}

// TestSubstitutesLeaveTheLinkToWrites kills one of two nodes of a region that leads shards, and reads those of another.
func TestSubstitutesLeaveTheLinkToWrites(t *testing.T) {
	t.Parallel()
	t.Run("only home reads", func(t *testing.T) { checkWritesBesideSubstitutes(t, waveLinkMbitS, false) })
	t.Run("visitors", func(t *testing.T) { checkWritesBesideSubstitutes(t, 2*waveLinkMbitS, true) })
}

func checkWritesBesideSubstitutes(t *testing.T, linkMbitS float64, hasVisitors bool) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, NodesPerRegion: 2, EnablePlanner: true})
	home := createPeakLoad(t, c, returningRegion, 2*waveShardCount)
	visited, visitors := home, home
	if hasVisitors {
		visited = createPeakLoad(t, c, neighborRegion, waveShardCount)
	}
	c.RunFor(3 * time.Second)
	if hasVisitors {
		visitors = startVisitors(visited, c.Node(returningRegion), 300)
		home.startRequests(300, home.sendRead)
	} else {
		home.startRequests(600, home.sendRead)
	}
	home.startRequests(waveWriteRate, home.sendWrite)
	if hasVisitors {
		visited.startRequests(waveWriteRate, visited.sendWrite)
	}
	c.RunFor(12 * time.Second)
	capLinks(t, c, linkMbitS)
	c.RunFor(3 * time.Second)

	c.Kill(c.Node(returningRegion + "-1"))
	killedAt := c.Now()
	c.RunFor(time.Second)
	home.routeByServingRanges(c.Node(returningRegion + "-2"))
	visitors.routeByServingRanges(c.Node(returningRegion + "-2"))
	c.RunFor(bounds.MaxOutage - time.Second)
	expiredCount := countExpiredNodeLeases(c)
	localShare, _ := home.runSeconds(10)
	bounds.ExpectAtMost(t, "start of the last failed write after the failure", max(home.lastFailedWriteStart, visited.lastFailedWriteStart)-killedAt, bounds.MaxOutage)
	bounds.ExpectAtMost(t, "node leases that expired over 5 s after the failure", countExpiredNodeLeases(c)-expiredCount, 0)
	bounds.ExpectAtMost(t, "share of forwarded reads at the end", 1-localShare, 0.25)
}
