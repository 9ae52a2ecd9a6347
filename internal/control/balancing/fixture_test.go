package balancing_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/membership"
	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/tools/history"
	"sunkv/internal/tools/netemu"
	"sunkv/internal/topology"
)

var firstSeed = flag.Uint64("first-seed", 1, "seed of the tests in virtual time")

const (
	// A disk of this size reserves half, and so has a capacity of about 22 MiB.
	defaultDiskBytes  = 64 << 20
	defaultValueBytes = 16 << 10
	slowReadDuration  = 10 * time.Millisecond
	pollInterval      = 250 * time.Millisecond
	settleTimeout     = 5 * time.Minute
)

type node = virtualcluster.Node

type options struct {
	// nodeCounts is indexed like netemu.DefaultRegions, which begins with tokyo, singapore and mumbai.
	nodeCounts []int
	zoneCount  int
	linkMbitS  float64
	diskBytes  int64
	valueBytes int
	policy     string
	seed       uint64
	// delaysCompactions keeps the largest size of each node's data in use.
	delaysCompactions bool
	// compressionRatio, unless it is 0, is the disk space per byte of user data. A node without data cannot report it.
	compressionRatio float64
}

// fixture is a cluster whose disks hold the user data of their replicas and copies, and foreignBytes.
type fixture struct {
	*virtualcluster.Cluster
	t            testing.TB
	options      options
	foreignBytes map[string]int64
	// lowDiskNames holds the nodes that have ever been below their disk reserve.
	lowDiskNames map[string]bool
	shardNames   []string
}

func startFixture(t testing.TB, o options) *fixture {
	f := &fixture{t: t, options: o, foreignBytes: make(map[string]int64), lowDiskNames: make(map[string]bool)}
	world := virtualtime.Config{Seed: cmp.Or(o.seed, *firstSeed), LinkMbitS: o.linkMbitS, RoundTrip: virtualcluster.FindDefaultRoundTrip}
	f.Cluster = virtualcluster.New(t, world, virtualcluster.Options{EnablePlanner: true, ExpectedFailure: membership.ErrRemoved, Configure: f.configureBoot})
	for index, nodeCount := range o.nodeCounts {
		for range nodeCount {
			f.addNode(netemu.DefaultRegions[index])
		}
	}
	f.RunFor(10 * time.Second)
	settings := fmt.Appendf(nil, `{"repair_after_seconds": 10, "link_mbit_s": %v, "policy": %q}`, o.linkMbitS, cmp.Or(o.policy, "predictive"))
	f.requireSuccess(func(done func(error)) { f.Nodes[0].Init(settings, done) })
	f.pollUntil("all nodes are ready", time.Minute, func() bool { return !slices.ContainsFunc(f.Nodes, func(n *node) bool { return !n.IsReady() }) })
	f.RunFor(5 * time.Second)
	return f
}

func (f *fixture) configureBoot(config *services.Config) {
	n := f.Node(config.Self.Name)
	var usedBytes int64
	config.MeasureDisk = func() (diskspace.Usage, error) {
		if storedBytes := countStoredBytes(n); storedBytes > usedBytes || !f.options.delaysCompactions {
			usedBytes = storedBytes
		}
		sizeBytes := cmp.Or(f.options.diskBytes, defaultDiskBytes)
		diskBytes := int64(cmp.Or(f.options.compressionRatio, 1) * float64(usedBytes))
		usage := diskspace.Usage{SizeBytes: sizeBytes, AvailableBytes: sizeBytes - f.foreignBytes[n.Self.Name] - diskBytes}
		if usedBytes > 1<<20 {
			usage.CompressionRatio = f.options.compressionRatio
		}
		if usage.AvailableBytes < usage.ComputeReserveBytes(0) {
			f.lowDiskNames[n.Self.Name] = true
		}
		return usage, nil
	}
}

func countStoredBytes(n *node) int64 {
	if n.Services == nil {
		return 0
	}
	return int64(n.Host.ReplicaBytes() + n.Staging.Stats().RetainedBytes)
}

// limitCapacity fills the disk of the node with name, so that about capacityBytes remain for its data.
func (f *fixture) limitCapacity(name string, capacityBytes int64) {
	f.foreignBytes[name] = defaultDiskBytes - diskspace.OptionalCopyFactor*defaultDiskBytes/2 - capacityBytes
}

func (f *fixture) addNode(region string) *node {
	index := len(slices.DeleteFunc(slices.Clone(f.Nodes), func(n *node) bool { return n.Self.Region != region }))
	n := f.AddNode(fmt.Sprint(region, "-", index+1), region, "tokyo-1", "singapore-1", "mumbai-1")
	if f.options.zoneCount > 0 {
		n.Description.Zone = fmt.Sprint("zone-", index%f.options.zoneCount)
	}
	f.Boot(n)
	return n
}

func (f *fixture) listRunningNodes(region string) []*node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(n *node) bool { return region != "" && n.Self.Region != region || !n.IsRunning() })
}

// findAdmin returns a node of mumbai, which no test stops.
func (f *fixture) findAdmin() *node { return f.Node("mumbai") }

func (f *fixture) pollUntil(description string, timeout time.Duration, condition func() bool) {
	f.t.Helper()
	for deadline := f.Now() + timeout; !condition(); f.RunFor(pollInterval) {
		if f.Now() >= deadline {
			f.t.Fatalf("timed out after %v waiting until %s:%s", timeout, description, f.describeNodes())
		}
	}
}

func (f *fixture) describeNodes() string {
	var description strings.Builder
	for _, n := range f.listRunningNodes("") {
		fmt.Fprintf(&description, "\n%s: %d replicas, %d bytes, %+v", n.Self.Name, n.Host.Stats().ReplicaCount, countStoredBytes(n), n.Balancing.DescribeSlots())
	}
	return description.String()
}

func (f *fixture) awaitResult(start func(done func(error))) (result error) {
	f.t.Helper()
	isDone := false
	start(func(err error) { result, isDone = err, true })
	f.WaitUntil("the operation ends", time.Minute, func() bool { return isDone })
	return result
}

func (f *fixture) requireSuccess(start func(done func(error))) {
	f.t.Helper()
	if err := f.awaitResult(start); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) updateSettings(patch string) {
	f.t.Helper()
	f.requireSuccess(func(done func(error)) {
		f.findAdmin().UpdateSettings([]byte(patch), func(_ topology.Settings, err error) { done(err) })
	})
}

// chooseShardNames returns shardCount unused names, whose slots belong to owner unless that is nil.
func (f *fixture) chooseShardNames(shardCount int, owner *node) (names []string) {
	for len(names) < shardCount {
		name := strconv.FormatUint(f.Rand().Uint64(), 36)
		if owner == nil || owner.Topology.SlotOwner(owner.Self.Region, topology.ComputeSlot(name)) == owner.ID() {
			names = append(names, name)
		}
	}
	return names
}

func (f *fixture) findServingNode(ranges []topology.SlotRange, shardName string) *node {
	slot := topology.ComputeSlot(shardName)
	return f.Node(ranges[slices.IndexFunc(ranges, func(served topology.SlotRange) bool { return slot <= served.Last })].Node.Name)
}

// createShards writes chooseValueCount incompressible values to each shard, from region.
func (f *fixture) createShards(region string, names []string, chooseValueCount func() int) {
	f.t.Helper()
	random, pendingCount := rand.NewChaCha8([32]byte{}), len(names)
	var writeValue func(name string, remainingCount int)
	writeValue = func(name string, remainingCount int) {
		value, n := make([]byte, cmp.Or(f.options.valueBytes, defaultValueBytes)), f.findServingNode(f.Node(region).Topology.ServingRanges(), name)
		_, _ = random.Read(value)
		n.Executor.Submit(f.NewRequest(n, "SET", fmt.Sprintf("{%s}%d", name, remainingCount), string(value)), func(response kv.Response) {
			switch {
			case response.Err != nil:
				f.After(pollInterval, func() { writeValue(name, remainingCount) })
			case remainingCount > 1:
				writeValue(name, remainingCount-1)
			default:
				pendingCount--
			}
		})
	}
	for _, name := range names {
		writeValue(name, chooseValueCount())
	}
	f.shardNames = append(f.shardNames, names...)
	f.pollUntil("all values are written", time.Hour, func() bool { return pendingCount == 0 })
}

func returnCount(count int) func() int { return func() int { return count } }

// isSettled reports whether no slot is moving, and every shard has a leader and all its voters on their slot's owners.
func (f *fixture) isSettled() bool {
	leaderCount := 0
	for _, n := range f.listRunningNodes("") {
		if !n.IsReady() || n.Topology.Health(n.ID()) != topology.Live || n.Balancing.DescribeSlots().OutgoingCount > 0 || n.Membership.Version() != f.findAdmin().Membership.Version() {
			return false
		}
		for _, id := range n.Host.ListShards() {
			status, _ := n.Host.Status(id)
			if !status.IsLeader || topology.IsSystemShard(string(status.Config.Name)) {
				continue
			}
			leaderCount++
			for _, member := range status.Config.Members {
				if member.IsVoter() && n.Topology.SlotOwner(member.Region, topology.ComputeSlot(string(status.Config.Name))) != member.Node() {
					return false
				}
			}
		}
	}
	return leaderCount == len(f.shardNames)
}

func (f *fixture) waitUntilSettled() {
	f.t.Helper()
	f.pollUntil("all replicas have moved", settleTimeout, f.isSettled)
}

// measureDeviation returns the largest relative difference between the stored bytes of a node of region and their mean.
func (f *fixture) measureDeviation(region string) (deviation float64) {
	nodes, meanBytes := f.listRunningNodes(region), 0.0
	for _, n := range nodes {
		meanBytes += float64(countStoredBytes(n)) / float64(len(nodes))
	}
	for _, n := range nodes {
		deviation = max(deviation, math.Abs(float64(countStoredBytes(n))/meanBytes-1))
	}
	return deviation
}

// requireStableBalance waits until the nodes of region are within 15% of their mean, and until the slot map stays as it is.
func (f *fixture) requireStableBalance(region string) {
	f.t.Helper()
	const stableDuration = 70 * time.Second
	initialDeviation, startTime, changeTime, version := f.measureDeviation(region), f.Now(), f.Now(), uint64(0)
	f.pollUntil("the nodes stay in balance", settleTimeout, func() bool {
		if current := f.findAdmin().Membership.Version(); current != version || f.measureDeviation(region) > 0.15 {
			version, changeTime = current, f.Now()
		}
		return f.Now()-changeTime >= stableDuration && f.isSettled()
	})
	f.t.Logf("the deviation went from %.3f to %.3f within %v", initialDeviation, f.measureDeviation(region), changeTime-startTime)
}

func (f *fixture) requireNoLowDisk() {
	f.t.Helper()
	if len(f.lowDiskNames) > 0 {
		f.t.Errorf("these nodes have been below their disk reserve: %v%s", f.lowDiskNames, f.describeNodes())
	}
}

// load is the cluster clients of some regions. Like real ones, they learn of a new slot map within a second.
type load struct {
	f         *fixture
	log       history.Log
	ranges    map[string][]topology.SlotRange
	lastValue uint64
	isStopped bool
	counts    requestCounts
}

type requestCounts struct{ readCount, slowReadCount, writeCount, failureCount int }

// startLoad reads two keys of each shard in each of regions, and writes the first key in the first region. Only reads of the
// second key count as slow, since they never wait for a write.
func (f *fixture) startLoad(regions ...string) *load {
	const readInterval, writeInterval = 100 * time.Millisecond, 2 * time.Second
	l := &load{f: f, ranges: make(map[string][]topology.SlotRange)}
	for _, region := range regions {
		refreshRanges := func() {
			if nodes := slices.DeleteFunc(f.listRunningNodes(region), func(n *node) bool { return !n.IsReady() }); len(nodes) > 0 {
				l.ranges[region] = nodes[f.Rand().IntN(len(nodes))].Topology.ServingRanges()
			}
		}
		refreshRanges()
		l.repeatAction(time.Second/2, refreshRanges)
		for index := range f.shardNames {
			l.repeatAction(readInterval, func() {
				l.sendRequest(region, history.Operation{Kind: history.Get, Key: history.Key{Shard: uint32(index), Index: f.Rand().Uint32N(2)}})
			})
		}
	}
	for index := range f.shardNames {
		l.repeatAction(writeInterval, func() {
			l.lastValue++
			l.sendRequest(regions[0], history.Operation{Kind: history.Set, Key: history.Key{Shard: uint32(index)}, Value: l.lastValue})
		})
	}
	f.RunFor(20 * time.Second)
	l.counts = requestCounts{}
	return l
}

func (l *load) repeatAction(meanInterval time.Duration, act func()) {
	l.f.After(l.f.RandomDuration(2*meanInterval), func() {
		if !l.isStopped {
			act()
			l.repeatAction(meanInterval, act)
		}
	})
}

func (l *load) sendRequest(region string, operation history.Operation) {
	f, name := l.f, l.f.shardNames[operation.Key.Shard]
	n, words := f.findServingNode(l.ranges[region], name), []string{"GET", fmt.Sprintf("{%s}key%d", name, operation.Key.Index)}
	if operation.Kind == history.Set {
		words = []string{"SET", words[1], strconv.FormatUint(operation.Value, 10)}
	}
	isAnswered := false
	finishRequest := func(response kv.Response) {
		if !isAnswered {
			isAnswered = true
			l.recordResponse(operation, response)
		}
	}
	if operation.Call = f.Now(); !n.IsRunning() {
		finishRequest(kv.Response{Err: kv.ErrUnavailable})
		return
	}
	n.Executor.Submit(f.NewRequest(n, words...), finishRequest)
	if operation.Kind == history.Set {
		f.After(2*virtualcluster.RequestTimeout, func() { finishRequest(kv.Response{Err: kv.ErrOutcomeUnknown}) })
	}
}

func (l *load) recordResponse(operation history.Operation, response kv.Response) {
	operation.Return = l.f.Now()
	switch {
	case errors.Is(response.Err, kv.ErrUnavailable):
		operation.Outcome = history.Refused
		l.counts.failureCount++
	case response.Err != nil:
		operation.Outcome = history.Unknown
		l.counts.failureCount++
	case operation.Kind == history.Set:
		l.counts.writeCount++
	default:
		// A missing key has no second line, which yields history.Absent.
		operation.Value, _ = strconv.ParseUint(strings.Split(string(response.Result), "\r\n")[1], 10, 64)
		if l.counts.readCount++; operation.Key.Index == 1 && operation.Return-operation.Call >= slowReadDuration {
			l.counts.slowReadCount++
		}
	}
	l.log.Add(operation)
}

// checkHistory stops the load, and requires a linearizable history without a lost write.
func (l *load) checkHistory() requestCounts {
	f := l.f
	f.t.Helper()
	l.isStopped = true
	f.RunFor(2 * virtualcluster.RequestTimeout)
	counts, admin := l.counts, f.findAdmin()
	l.ranges[admin.Self.Region] = admin.Topology.ServingRanges()
	for index := range f.shardNames {
		l.sendRequest(admin.Self.Region, history.Operation{Kind: history.Get, Key: history.Key{Shard: uint32(index)}, Final: true})
	}
	f.RunFor(virtualcluster.RequestTimeout)
	f.t.Logf("%+v", counts)
	if err := history.Check(history.Options{RequireFinalReads: true}, &l.log).Err(); err != nil || counts.readCount == 0 || counts.writeCount == 0 {
		f.t.Errorf("the history of %+v: %v", counts, err)
	}
	return counts
}

// requireUndisturbed is checkHistory, and also requires that no request has failed and no read was slow.
func (l *load) requireUndisturbed() {
	l.f.t.Helper()
	if counts := l.checkHistory(); counts.slowReadCount+counts.failureCount > 0 {
		l.f.t.Errorf("%d reads were slow and %d requests failed, expected none", counts.slowReadCount, counts.failureCount)
	}
}
