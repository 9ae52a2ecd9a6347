package faults

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/history"
	"sunkv/internal/tools/loadgen"
)

const (
	valueBytes = 100
	// progressTimeout is how long a wait for the cluster may last. It is a limit for the test, and not a promise.
	progressTimeout = 5 * time.Minute
	adminTimeout    = 10 * time.Second
)

// fixture is a cluster with shards, and the history of all requests to them.
type fixture struct {
	*testing.T
	// cluster is nil, and directory empty, if the nodes run elsewhere.
	cluster    *devcluster.Cluster
	directory  string
	nodes      []devcluster.Node
	regions    []string
	shardNames []string
	recorder   *loadgen.Recorder
	outcomes   outcomeCounts
	moves      moveCounts

	// activity ends the load and the moves, whose goroutines are in workers.
	activity    context.Context
	endActivity context.CancelFunc
	workers     sync.WaitGroup
	streamCount atomic.Uint64
}

// startFixture starts six regions with their real round trips.
func startFixture(t *testing.T, options devcluster.Options, shardCount int) *fixture {
	t.Helper()
	options.NodesPerRegion = cmp.Or(*nodesPerRegion, options.NodesPerRegion)
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	cluster := processcluster.StartCluster(t, options)
	f := connectFixture(t, cluster.Nodes(), shardCount)
	f.cluster, f.directory = cluster, options.Directory
	t.Cleanup(f.saveLogs)
	return f
}

func connectFixture(t *testing.T, nodes []devcluster.Node, shardCount int) *fixture {
	t.Helper()
	f := &fixture{T: t, nodes: nodes}
	for _, node := range nodes {
		if !slices.Contains(f.regions, node.Region) {
			f.regions = append(f.regions, node.Region)
		}
	}
	for index := range shardCount {
		f.shardNames = append(f.shardNames, fmt.Sprintf("seed%d-%d", *seed, index))
	}
	f.recorder = f.connectRecorder()
	f.activity, f.endActivity = context.WithCancel(t.Context())
	t.Cleanup(func() {
		f.stopActivity()
		f.recorder.Close()
	})
	return f
}

func (f *fixture) saveLogs() {
	paths, _ := filepath.Glob(filepath.Join(f.directory, "*.log"))
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil && *logDirectory != "" {
			name := strings.ReplaceAll(f.Name(), "/", "-") + "-" + filepath.Base(path)
			f.require(os.WriteFile(filepath.Join(*logDirectory, name), content, 0o600))
		}
	}
}

func (f *fixture) require(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// logEvent logs with the time of the history.
func (f *fixture) logEvent(format string, arguments ...any) {
	f.Helper()
	f.Logf("%6.1f s: %s", time.Since(f.recorder.Origin).Seconds(), fmt.Sprintf(format, arguments...))
}

// newRandom returns the next of the seed's independent streams. Only the test's own goroutine may call it.
func (f *fixture) newRandom() *rand.Rand { return rand.New(rand.NewPCG(*seed, f.streamCount.Add(1))) }

func pickRandom[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

// sleep returns false if the activity has ended.
func (f *fixture) sleep(delay time.Duration) bool {
	select {
	case <-f.activity.Done():
		return false
	case <-time.After(delay):
		return true
	}
}

func (f *fixture) stopActivity() {
	f.endActivity()
	f.workers.Wait()
}

// retryUntilSuccess returns the last error of attempt if it fails for progressTimeout.
func (f *fixture) retryUntilSuccess(attempt func() error) error {
	for deadline := time.Now().Add(progressTimeout); ; time.Sleep(100 * time.Millisecond) {
		if err := attempt(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// runOnShards calls attempt for each shard until it succeeds.
func (f *fixture) runOnShards(concurrency int, attempt func(shard int) error) error {
	return f.runForIndexes(len(f.shardNames), concurrency, attempt)
}

func (f *fixture) runForIndexes(count, concurrency int, attempt func(index int) error) error {
	group, ctx := errgroup.WithContext(f.Context())
	group.SetLimit(concurrency)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		group.Go(func() error { return f.retryUntilSuccess(func() error { return attempt(index) }) })
	}
	return group.Wait()
}

// writeShard appends to the shard's first stream, so the final read shows whether each such write survived.
func (f *fixture) writeShard(shard, region int) error {
	operation := f.recorder.NewOperation(history.Append, history.Key{Shard: uint32(shard)}, region)
	_, err := f.recorder.PerformOperation(&operation)
	return err
}

// createShards spreads the shards' homes over the regions.
func (f *fixture) createShards() {
	f.Helper()
	f.require(f.runOnShards(512, func(shard int) error { return f.writeShard(shard, shard%len(f.regions)) }))
}

func (f *fixture) injectFault(action, target string, value float64) (undo func()) {
	f.Helper()
	undo, err := f.cluster.InjectFault(devcluster.Fault{Action: action, Target: target, Value: value})
	f.require(err)
	f.logEvent("%s %s %v", action, target, value)
	return undo
}

// listNodesOutside returns the nodes that are not the named node and not in the named region.
func (f *fixture) listNodesOutside(name string) []devcluster.Node {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(node devcluster.Node) bool { return node.Region == name || node.Name == name })
}

func (f *fixture) callAdmin(node devcluster.Node, path string, reply any) error {
	ctx, cancel := context.WithTimeout(context.Background(), adminTimeout)
	defer cancel()
	return adminapi.NewClient(node.AdminAddress).Get(ctx, path, reply)
}

// sumStats adds the counts of nodes, and takes the maximum of MaxLeaderlessMs.
func (f *fixture) sumStats(nodes []devcluster.Node) (sum adminapi.Stats, err error) {
	replies := make([]adminapi.Stats, len(nodes))
	var group errgroup.Group
	for index, node := range nodes {
		group.Go(func() error { return f.callAdmin(node, "/v1/stats", &replies[index]) })
	}
	err = group.Wait()
	for _, stats := range replies {
		sum.ReplicaCount += stats.ReplicaCount
		sum.LeaderCount += stats.LeaderCount
		sum.JointCount += stats.JointCount
		sum.HandoffCount += stats.HandoffCount
		sum.LeaderlessCount += stats.LeaderlessCount
		sum.ExpiredNodeLeaseCount += stats.ExpiredNodeLeaseCount
		sum.MaxLeaderlessMs = max(sum.MaxLeaderlessMs, stats.MaxLeaderlessMs)
	}
	return sum, err
}

// waitForVoters waits until every shard has three voters on the given nodes. A system shard needs five if they span five regions.
func (f *fixture) waitForVoters(nodes []devcluster.Node) error {
	regions := make(map[string]bool)
	for _, node := range nodes {
		regions[node.Region] = true
	}
	names := slices.Concat(f.shardNames, catalog.ListSystemShardNames(catalog.MinRecordShardCount))
	isMissing := func(name string) bool {
		return !slices.ContainsFunc(nodes, func(node devcluster.Node) bool { return node.Name == name })
	}
	return f.runForIndexes(len(names), 64, func(index int) error {
		var shard adminapi.Shard
		if err := f.callAdmin(nodes[rand.IntN(len(nodes))], "/v1/shard?name="+url.QueryEscape(names[index]), &shard); err != nil {
			return err
		}
		expectedCount := 3
		if index >= len(f.shardNames) && len(regions) >= 5 {
			expectedCount = 5
		}
		if len(shard.VoterNodes) != expectedCount || len(shard.LostVoterNodes) > 0 || slices.ContainsFunc(shard.VoterNodes, isMissing) {
			return fmt.Errorf("expected %d voters on running nodes: %+v", expectedCount, shard)
		}
		return nil
	})
}

// waitForFullReplication waits until every shard has three voters on the given nodes, and accepts a write.
func (f *fixture) waitForFullReplication(nodes []devcluster.Node) {
	f.Helper()
	f.require(f.waitForVoters(nodes))
	f.require(f.runOnShards(512, func(shard int) error {
		return f.writeShard(shard, slices.Index(f.regions, nodes[shard%len(nodes)].Region))
	}))
	f.logEvent("every shard has three voters and accepts a write")
}

// checkHistory ends the activity, reads every written key again, and fails the test on any violation.
func (f *fixture) checkHistory() {
	f.Helper()
	f.stopActivity()
	result, err := f.recorder.CheckHistory(f.Context())
	f.logEvent("checked %d operations on %d keys: %d violations", result.OperationCount, result.KeyCount, len(result.Violations))
	if err != nil {
		f.Error(err)
	}
	f.outcomes.report(f.T)
}
