package multiraft_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

var flowFirstSeed = flag.Uint64("flow-first-seed", 1, "the seed of the first iteration of BenchmarkFlowControl")

// flowRun is one seed of a scenario in which a limit on traffic decides the result.
type flowRun struct {
	*virtualcluster.Cluster
	bytesPerSecond float64
	// sums holds each metric's sum over all seeds so far, by its unit.
	sums       map[string]float64
	maxBacklog time.Duration
}

// BenchmarkFlowControl compares control laws in virtual time, so the machine's load has no effect. Each iteration is one
// seed, and each metric is a mean. queue-ms is the longest queue on any link, and worst-queue-ms its maximum over the seeds.
func BenchmarkFlowControl(b *testing.B) {
	for _, scenario := range []struct {
		name string
		run  func(*flowRun)
	}{
		{"LocalWrites", func(r *flowRun) { r.runFlood("tokyo", "SET") }},
		{"ForwardedWrites", func(r *flowRun) { r.runFlood("frankfurt", "SET") }},
		{"ForwardedReads", func(r *flowRun) { r.runFlood("frankfurt", "GET") }},
		{"Resync", func(r *flowRun) { r.runReturn(1) }},
		{"Backlog", func(r *flowRun) { r.runReturn(0) }},
		{"ManyShards", (*flowRun).runReturnOfManyShards},
		{"Elections", (*flowRun).runElections},
	} {
		for _, link := range []struct{ mbitS, configuredMbitS float64 }{{10, 10}, {10, 0}, {100, 100}, {100, 0}, {100, 10}} {
			b.Run(fmt.Sprintf("%s/real=%v/configured=%v", scenario.name, link.mbitS, link.configuredMbitS), func(b *testing.B) {
				sums, seedCount, worstBacklog := make(map[string]float64), uint64(0), time.Duration(0)
				for ; b.Loop(); seedCount++ {
					r := startFlowRun(b, *flowFirstSeed+seedCount, link.mbitS, link.configuredMbitS, sums)
					scenario.run(r)
					sums["queue-ms"] += float64(r.maxBacklog.Milliseconds())
					worstBacklog = max(worstBacklog, r.maxBacklog)
				}
				b.ReportMetric(float64(worstBacklog.Milliseconds()), "worst-queue-ms")
				for unit, sum := range sums {
					b.ReportMetric(sum/float64(seedCount), unit)
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

func startFlowRun(t testing.TB, seed uint64, mbitS, configuredMbitS float64, sums map[string]float64) *flowRun {
	options := virtualcluster.Options{Seed: seed, LinkMbitS: mbitS, Settings: fmt.Sprintf(`{"link_mbit_s": %v}`, configuredMbitS)}
	return &flowRun{Cluster: virtualcluster.Start(t, options), bytesPerSecond: mbitS * 1e6 / 8, sums: sums}
}

func (r *flowRun) sampleBacklog() {
	for _, from := range r.Nodes {
		for _, to := range r.Nodes {
			r.maxBacklog = max(r.maxBacklog, r.LinkBacklog(from.Self.Region, to.Self.Region))
		}
	}
	r.After(10*time.Millisecond, r.sampleBacklog)
}

// runFlood sends command from region to a shard in tokyo at three times the link's capacity, beside the requests of a quiet shard.
func (r *flowRun) runFlood(region, command string) {
	const requestCount, interval = 3000, 5 * time.Millisecond
	client, leader := r.Node(region), r.Node("tokyo")
	words := []string{"SET", "{hot}key", strings.Repeat("x", int(3*r.bytesPerSecond*interval.Seconds()))}
	r.MustRun(leader, words...)
	r.MustRun(leader, "SET", "{quiet}key", "0")
	if command == "GET" {
		words = []string{command, words[1]}
	}
	r.sampleBacklog()
	r.sums["quiet-errors"] += 0
	for index := range requestCount {
		client.Executor.Submit(r.NewRequest(client, words...), func(response kv.Response) {
			if response.Err == nil {
				r.sums["successes"]++
			}
		})
		if sentAt := r.Now(); index%10 == 0 {
			client.Executor.Submit(r.NewRequest(client, "INCR", "{quiet}key"), func(response kv.Response) {
				r.sums["quiet-ms"] += float64((r.Now() - sentAt).Milliseconds()) / (requestCount / 10)
				if response.Err != nil {
					r.sums["quiet-errors"]++
				}
			})
		}
		r.RunFor(interval)
	}
	r.RunFor(virtualcluster.RequestTimeout)
}

// runReturn restarts a voter that has missed 3 s of the link's capacity, and then kills the member at killedIndex. Member 0 leads.
func (r *flowRun) runReturn(killedIndex int) {
	const valueBytes = 100_000
	leader := r.Node("tokyo")
	status, _ := leader.Host.Status(r.CreateShard(leader, "a"))
	findMember := func(index int) *virtualcluster.Node { return r.Node(status.Config.Members[index].Region) }
	r.RunFor(2 * time.Second)
	r.Kill(findMember(2))
	for range int(3 * r.bytesPerSecond / valueBytes) {
		r.MustRun(leader, "SET", "{a}key", strings.Repeat("x", valueBytes))
	}
	r.Restart(findMember(2))
	r.WaitUntil("the returned voter is ready", time.Minute, findMember(2).IsReady)
	r.Kill(findMember(killedIndex))
	r.sampleBacklog()
	r.sums["outage-ms"] += float64(measureWriteGap(r.Cluster, findMember(1-killedIndex), 1, 20*time.Second).Milliseconds())
}

// runReturnOfManyShards restarts a voter that has missed 3 s of the link's capacity, spread over many shards.
func (r *flowRun) runReturnOfManyShards() {
	const shardCount = 500
	leader := r.Node("tokyo")
	writeShards := func(value string) {
		for index := range shardCount {
			leader.Executor.Submit(r.NewRequest(leader, "SET", formatKey(index), value), func(kv.Response) {})
			r.RunFor(20 * time.Millisecond)
		}
		r.RunFor(3 * time.Second)
	}
	status, _ := leader.Host.Status(r.CreateShard(leader, "a"))
	returning := r.Node(status.Config.Members[2].Region)
	writeShards("")
	r.Kill(returning)
	writeShards(strings.Repeat("x", int(3*r.bytesPerSecond/shardCount)))
	startTime := r.Now()
	r.Restart(returning)
	r.sampleBacklog()
	r.WaitUntil("the voter has caught up", time.Minute, func() bool { return returning.Host.ReplicaBytes() == leader.Host.ReplicaBytes() })
	r.sums["catch-up-ms"] += float64((r.Now() - startTime).Milliseconds())
}

// runElections kills the leader of many idle shards, just after the links have lost nine tenths of their capacity.
func (r *flowRun) runElections() {
	const shardCount = 2000
	leader := r.Node("tokyo")
	for index := range shardCount {
		leader.Executor.Submit(r.NewRequest(leader, "INCR", formatKey(index)), func(kv.Response) {})
		r.RunFor(5 * time.Millisecond)
	}
	r.RunFor(5 * time.Second)
	for _, from := range r.Nodes {
		for _, to := range r.Nodes {
			r.SetLinkRate(from.Self.Region, to.Self.Region, r.bytesPerSecond*8/1e6/10)
		}
	}
	startTime := r.Now()
	r.Kill(leader)
	r.sampleBacklog()
	r.WaitUntil("every shard has a leader", time.Minute, func() bool {
		leaderCount := 0
		for _, node := range r.Nodes {
			if node != leader {
				leaderCount += node.Host.Stats().LeaderCount
			}
		}
		return leaderCount == shardCount
	})
	r.sums["outage-ms"] += float64((r.Now() - startTime).Milliseconds())
}
