package virtualfaults

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/testing/bounds"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// The density of a node at the peak of the scenario with 200,000 shards on 60 nodes.
const (
	peakShardCount  = 4000
	peakReadRate    = 2570
	peakWriteRate   = 130
	peakLinkMbitS   = 4
	peakValueBytes  = 300
	peakDaySeconds  = 720
	peakTickCount   = 100
	returningRegion = "frankfurt"
	// One in peakPageLength reads returns that many values.
	peakPageLength = 10
	// neighborRegion leads the shards of returningRegion while that is down, and has voters of its own shards there.
	neighborRegion = "virginia"
)

// peakShard has one key, whose value starts with its version.
type peakShard struct {
	name                        string
	node                        *virtualcluster.Node
	sentVersion, durableVersion int
}

// peakLoad sends open-loop requests of one region to its shards, a few of which get most of them.
type peakLoad struct {
	*virtualcluster.Cluster
	t                 *testing.T
	shards            []*peakShard
	cumulativeWeights []float64

	pendingCount, readCount, localReadCount, refusedReadCount, failedWriteCount int
	// lastRefusalAt is the virtual time at which a read last failed.
	lastRefusalAt time.Duration
	// lastFailedWriteStart is when the last write that has failed was sent.
	lastFailedWriteStart time.Duration
}

func createPeakLoad(t *testing.T, c *virtualcluster.Cluster, region string, shardCount int) *peakLoad {
	load, totalWeight := &peakLoad{Cluster: c, t: t}, 0.0
	for index := range shardCount {
		name := fmt.Sprintf("%s%d", region, index)
		owner, _ := c.Nodes[0].Topology.Node(c.Nodes[0].Topology.SlotOwner(region, topology.ComputeSlot(name)))
		totalWeight += math.Exp(1.4 * c.Rand().NormFloat64())
		load.shards = append(load.shards, &peakShard{name: name, node: c.Node(owner.Name)})
		load.cumulativeWeights = append(load.cumulativeWeights, totalWeight)
		c.WaitUntil("few creations are pending", time.Minute, func() bool { return load.pendingCount < 1000 })
		load.sendWrite(load.shards[index])
	}
	return load
}

// importHistory gives the shards two weeks of daily sessions around the present time, so that their reports carry forecasts.
func (l *peakLoad) importHistory(readRate int) {
	const sessionDuration = 8 * time.Hour
	node, previousWeight := l.shards[0].node, 0.0
	history, start := demand.NewImport(node.Topology), node.Liveness.ClusterTime().Add(-sessionDuration/2)
	for index, shard := range l.shards {
		share := (l.cumulativeWeights[index] - previousWeight) / l.cumulativeWeights[len(l.shards)-1]
		readCount := 1 + int64(share*float64(readRate)*peakDaySeconds*sessionDuration.Hours()/24)
		previousWeight = l.cumulativeWeights[index]
		for day := -14; day < 0; day++ {
			history.AddRow(demandcsv.Row{
				Start: start.AddDate(0, 0, day), Duration: sessionDuration, Shard: shard.name, Region: node.Self.Region, Reads: readCount, Writes: readCount / 20,
			})
		}
	}
	isImported := false
	node.Demand.Distribute(history, func(err error) { isImported = err == nil })
	l.WaitUntil("the history is imported", time.Minute, func() bool { return isImported })
}

// routeByServingRanges sends each shard's requests to the node that the slot map of source names.
func (l *peakLoad) routeByServingRanges(source *virtualcluster.Node) {
	ranges := source.Topology.ServingRanges()
	for _, shard := range l.shards {
		slot := topology.ComputeSlot(shard.name)
		shard.node = l.Node(ranges[slices.IndexFunc(ranges, func(served topology.SlotRange) bool { return slot <= served.Last })].Node.Name)
	}
}

func (l *peakLoad) sendWrite(shard *peakShard) {
	shard.sentVersion++
	l.pendingCount++
	version, startedAt := shard.sentVersion, l.Now()
	value := fmt.Sprintf("%08d", version) + strings.Repeat("v", peakValueBytes-8)
	shard.node.Executor.Submit(l.NewRequest(shard.node, "SET", "{"+shard.name+"}key", value), func(response kv.Response) {
		if l.pendingCount--; response.Err != nil {
			l.failedWriteCount, l.lastFailedWriteStart = l.failedWriteCount+1, max(l.lastFailedWriteStart, startedAt)
		} else {
			shard.durableVersion = max(shard.durableVersion, version)
		}
	})
}

func (l *peakLoad) sendRead(shard *peakShard) {
	minReply := fmt.Sprintf("$%d\r\n%08d", peakValueBytes, shard.durableVersion)
	words := []string{"GET", "{" + shard.name + "}key"}
	if l.readCount%peakPageLength == 0 {
		words = append([]string{"MGET"}, slices.Repeat(words[1:], peakPageLength)...)
		minReply = fmt.Sprintf("*%d\r\n", peakPageLength) + minReply
	}
	checkResponse := func(response kv.Response) {
		if response.Err != nil && !errors.Is(response.Err, kv.ErrUnavailable) || response.Err == nil && string(response.Result) < minReply {
			l.t.Fatalf("read of shard %s returned %.16q and error %v, expected a retryable error or at least %q", shard.name, response.Result, response.Err, minReply)
		}
		if response.Err != nil {
			l.refusedReadCount, l.lastRefusalAt = l.refusedReadCount+1, l.Now()
		}
	}
	l.readCount++
	request := l.NewRequest(shard.node, words...)
	if result, isLocal := shard.node.Executor.TryRead(request, nil); isLocal {
		l.localReadCount++
		checkResponse(kv.Response{Result: result})
	} else {
		shard.node.Executor.Submit(request, checkResponse)
	}
}

// startRequests calls send for rate shards a second, unless the shard's node is down.
func (l *peakLoad) startRequests(rate int, send func(*peakShard)) {
	l.After(time.Second/peakTickCount, func() { l.startRequests(rate, send) })
	for range int(float64(rate)/peakTickCount + l.Rand().Float64()) {
		index, _ := slices.BinarySearch(l.cumulativeWeights, l.Rand().Float64()*l.cumulativeWeights[len(l.shards)-1])
		if shard := l.shards[index]; shard.node.IsRunning() && shard.node.IsReady() {
			send(shard)
		}
	}
}

// runSeconds logs the reads of each second. It returns the local share in the last one, and the longest backlog of the
// link between the two regions.
func (l *peakLoad) runSeconds(secondCount int) (localShare float64, maxBacklog time.Duration) {
	for second := range secondCount {
		l.readCount, l.localReadCount, l.refusedReadCount = 0, 0, 0
		l.RunUntil(time.Second, func() bool {
			maxBacklog = max(maxBacklog, l.LinkBacklog(neighborRegion, returningRegion), l.LinkBacklog(returningRegion, neighborRegion))
			return false
		})
		var leaderCount int
		for _, node := range l.Nodes {
			if node.IsRunning() && node.Self.Region == returningRegion {
				leaderCount += node.Host.Stats().LeaderCount
			}
		}
		localShare = float64(l.localReadCount) / float64(max(l.readCount, 1))
		l.t.Logf("second %2d: %5d reads, %5.1f%% local, %5d refused; %5d leaders in the region", second+1, l.readCount, 100*localShare, l.refusedReadCount, leaderCount)
	}
	return localShare, maxBacklog
}

// TestRegionReturnsAtPeak kills a busy region for 20 s, in virtual time. What its replicas have missed takes the link
// several seconds, while its clients forward more reads than the link carries.
func TestRegionReturnsAtPeak(t *testing.T) {
	nodeCount := cmp.Or(*nodesPerRegion, 1)
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, NodesPerRegion: nodeCount, EnablePlanner: true})
	returning := createPeakLoad(t, c, returningRegion, nodeCount*peakShardCount)
	neighbor := createPeakLoad(t, c, neighborRegion, nodeCount*peakShardCount)
	returning.importHistory(nodeCount * peakReadRate)
	c.RunFor(3 * time.Second)
	capLinks(t, c, float64(nodeCount*peakLinkMbitS))
	returning.startRequests(nodeCount*peakReadRate, returning.sendRead)
	returning.startRequests(nodeCount*peakWriteRate, returning.sendWrite)
	neighbor.startRequests(nodeCount*peakWriteRate, neighbor.sendWrite)
	c.RunFor(3 * time.Second)

	failed := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool { return node.Self.Region != returningRegion })
	for _, node := range failed {
		node.Crash()
	}
	c.RunFor(20 * time.Second)
	for _, node := range failed {
		c.Restart(node)
	}
	expiredCount, restartedAt := countExpiredNodeLeases(c), c.Now()
	localShare, maxBacklog := returning.runSeconds(13)
	refusalDuration := max(returning.lastRefusalAt-restartedAt, 0)
	t.Logf("longest backlog of the link: %v; last refused read after %v; local reads after 12 s: %.1f%%", maxBacklog, refusalDuration, 100*localShare)

	if refusalDuration > bounds.MaxOutage {
		t.Errorf("%s refused a read %v after its restart, expected at most %v", returningRegion, refusalDuration, bounds.MaxOutage)
	}
	if maxBacklog >= liveness.SilenceTimeout {
		t.Errorf("the link had a backlog of %v, expected less than %v", maxBacklog, liveness.SilenceTimeout)
	}
	if count := countExpiredNodeLeases(c) - expiredCount; count > 0 {
		t.Errorf("%d promises expired after the restart, expected none", count)
	}
	if count := returning.failedWriteCount + neighbor.failedWriteCount; count > 0 {
		t.Errorf("%d writes failed, expected none", count)
	}
	if localShare < 0.9 {
		t.Errorf("%.1f%% of the reads in %s are local 12 s after its restart, expected at least 90%%", 100*localShare, returningRegion)
	}
}

// TestMachineReturnsAtPeak kills one machine of a busy region for 10 s, in virtual time.
func TestMachineReturnsAtPeak(t *testing.T) {
	nodeCount := cmp.Or(*nodesPerRegion, 2)
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, NodesPerRegion: nodeCount, EnablePlanner: true})
	load := createPeakLoad(t, c, returningRegion, nodeCount*peakShardCount)
	c.RunFor(3 * time.Second)
	capLinks(t, c, float64(nodeCount*peakLinkMbitS))
	load.startRequests(nodeCount*peakReadRate, load.sendRead)
	load.startRequests(nodeCount*peakWriteRate, load.sendWrite)
	c.RunFor(3 * time.Second)

	failed := load.shards[0].node
	survivor := load.shards[slices.IndexFunc(load.shards, func(shard *peakShard) bool { return shard.node != failed })].node
	// observe returns the time to the last refused read. Clients fetch the slot map after a second.
	observe := func(event string) time.Duration {
		startedAt := c.Now()
		c.RunFor(time.Second)
		load.routeByServingRanges(survivor)
		localShare, maxBacklog := load.runSeconds(9)
		bounds.ExpectAtMost(t, "longest backlog of the link after the "+event, maxBacklog, liveness.SilenceTimeout)
		bounds.ExpectAtMost(t, "forwarded reads 10 s after the "+event+", as a share of one machine's", (1-localShare)*float64(nodeCount), 0.2)
		return max(load.lastRefusalAt-startedAt, 0)
	}
	failed.Crash()
	bounds.ExpectAtMost(t, "last refused read after the failure", observe("failure"), bounds.MaxOutage)
	c.Restart(failed)
	bounds.ExpectAtMost(t, "last refused read after the restart", observe("restart"), bounds.MaxOutage)
}

// capLinks limits every link to mbitS, tells the cluster, and compresses its day to peakDaySeconds.
func capLinks(t *testing.T, c *virtualcluster.Cluster, mbitS float64) {
	first := c.Nodes[0]
	setLinkRates(c, mbitS)
	now := first.Liveness.ClusterTime().Format(time.RFC3339Nano)
	patch := fmt.Appendf(nil, `{"link_mbit_s": %v, "scenario_clock": {"real_origin": %q, "scenario_origin": %q, "day_seconds": %d}}`, mbitS, now, now, peakDaySeconds)
	first.UpdateSettings(patch, func(_ topology.Settings, err error) {
		if err != nil {
			t.Errorf("update the settings: %v", err)
		}
	})
}

func setLinkRates(c *virtualcluster.Cluster, mbitS float64) {
	regions := c.Nodes[0].Topology.Regions()
	for _, from := range regions {
		for _, to := range regions {
			if from != to {
				c.SetLinkRate(from, to, mbitS)
			}
		}
	}
}

func countExpiredNodeLeases(c *virtualcluster.Cluster) (count uint64) {
	for _, node := range c.Nodes {
		count += node.Liveness.ExpiredNodeLeaseCount()
	}
	return count
}
