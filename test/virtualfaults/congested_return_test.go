package virtualfaults

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/replication/liveness"
	"sunkv/internal/testing/bounds"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/tools/netemu"
)

// regionReturn describes the first 26 s after a region's return.
type regionReturn struct {
	maxBacklog   time.Duration
	expiredCount uint64
	// forwardedShare is that of the region's reads in the last second.
	forwardedShare float64
	// refusalDuration is the time to the last refused read of the region's own shards.
	refusalDuration time.Duration
}

func TestRegionWithReadersReturnsAtPeak(t *testing.T) {
	t.Parallel()
	result := returnRegionWithReaders(t, 1.16)
	bounds.ExpectAtMost(t, "longest backlog of a link after the return", result.maxBacklog, liveness.SilenceTimeout)
	bounds.ExpectAtMost(t, "node leases that expired after the return", result.expiredCount, 0)
	bounds.ExpectAtMost(t, "share of forwarded reads 25 s after the return", result.forwardedShare, 0.1)
}

func TestRegionReturnsAtPeakOnSlowerLinks(t *testing.T) {
	t.Parallel()
	result := returnRegionWithReaders(t, 0.6)
	bounds.ExpectAtMost(t, "node leases that expired after the return", result.expiredCount, 0)
	bounds.ExpectAtMost(t, "share of forwarded reads 25 s after the return", result.forwardedShare, 0.1)
	t.Run("reads resume in time", func(t *testing.T) {
		knownbug.ExpectIntermittentFailure(t, "journal/bugs/overload/returning_region_sustains_lease_expiries.md", `refused a read`, func() error {
			if result.refusalDuration > bounds.MaxOutage {
				return fmt.Errorf("%s refused a read %v after its restart, expected at most %v", returningRegion, result.refusalDuration, bounds.MaxOutage)
			}
			return nil
		})
	})
}

// returnRegionWithReaders returns a region that leads shards and reads those of three others, in virtual time. Its forwarded
// reads need several times a link's capacity until it has leases again. See journal/return-congestion.md.
func returnRegionWithReaders(t *testing.T, nodeLinkMbitS float64) regionReturn {
	const nodeShardCount, nodeVisitedCount, nodeReadRate, nodeWriteRate = 2000, 400, 300, 40
	nodeCount := cmp.Or(*nodesPerRegion, 1)
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, NodesPerRegion: nodeCount, EnablePlanner: true})
	visits := [][2]string{{returningRegion, "mumbai"}, {"mumbai", returningRegion}, {"singapore", returningRegion}, {neighborRegion, returningRegion}}
	var homes []*peakLoad
	for _, visit := range visits {
		homes = append(homes, createPeakLoad(t, c, visit[0], nodeCount*nodeShardCount))
	}
	c.RunFor(3 * time.Second)
	capLinks(t, c, 100)
	for index, home := range homes {
		visitors := &peakLoad{Cluster: c, t: t, cumulativeWeights: home.cumulativeWeights[:nodeCount*nodeVisitedCount]}
		for _, visited := range home.shards[:nodeCount*nodeVisitedCount] {
			visitors.shards = append(visitors.shards, &peakShard{name: visited.name})
		}
		visitors.routeByServingRanges(c.Node(visits[index][1]))
		visitors.startRequests(nodeCount*nodeReadRate/2, visitors.sendRead)
		home.startRequests(nodeCount*nodeReadRate, home.sendRead)
		home.startRequests(nodeCount*nodeWriteRate, home.sendWrite)
	}
	c.RunFor(20 * time.Second)
	capLinks(t, c, float64(nodeCount)*nodeLinkMbitS)
	c.RunFor(4 * time.Second)

	failed := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool { return node.Self.Region != returningRegion })
	c.Kill(failed...)
	c.RunFor(24 * time.Second)
	for _, node := range failed {
		c.Boot(node)
	}
	expiredCount, restartedAt := countExpiredNodeLeases(c), c.Now()
	var maxBacklog time.Duration
	c.RunUntil(25*time.Second, func() bool {
		for _, region := range netemu.DefaultRegions {
			maxBacklog = max(maxBacklog, c.LinkBacklog(region, returningRegion))
		}
		return false
	})
	localShare, _ := homes[0].runSeconds(1)
	return regionReturn{maxBacklog, countExpiredNodeLeases(c) - expiredCount, 1 - localShare, max(homes[0].lastRefusalAt-restartedAt, 0)}
}
