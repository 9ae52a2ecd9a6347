package warmup_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/placement/warmup"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	shardCount = 20
	kindProbe  = peer.KindBaseRouter + 2
)

// fixture has shardCount shards that tokyo leads, with voters in singapore and oregon. singapore is down.
type fixture struct {
	*virtualcluster.Cluster
	leader, restarted, third *virtualcluster.Node
	ids                      []shard.ID
	// withheld holds the nodes whose batches to restarted are dropped.
	withheld []topology.NodeID
	// These count what restarted sends for the shards of ids.
	searchCount, queryCount int
}

func formatKey(index int) string { return fmt.Sprintf("{team%d}seed", index) }

func decodeMessages(t *testing.T, packet *virtualtime.Packet) []*replica.Message {
	var batch replica.Batch
	if err := virtualcluster.DecodeBatch(packet.Payload, &batch); err != nil {
		t.Fatal(err)
	}
	return batch.Messages
}

// startFixture makes singapore a reader of the first readerCount shards.
func startFixture(t *testing.T, options virtualcluster.Options, readerCount int) *fixture {
	t.Parallel()
	f := &fixture{Cluster: virtualcluster.Start(t, options)}
	f.leader, f.restarted, f.third = f.Node("tokyo"), f.Node("singapore"), f.Node("oregon")
	isUserShard := make(map[uint64]bool)
	for index := range shardCount {
		f.ids = append(f.ids, f.CreateShard(f.leader, fmt.Sprint("team", index)))
		if isUserShard[uint64(f.ids[index])] = true; index < readerCount {
			f.SetReaders(f.ids[index], f.restarted)
		}
	}
	f.RunFor(time.Second)
	f.Kill(f.restarted)
	f.RunFor(3 * time.Second)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		switch {
		case packet.From != f.restarted.ID():
			return !slices.Contains(f.withheld, packet.From) || packet.To != f.restarted.ID() || packet.Kind != peer.KindBaseMultiraft
		case packet.Kind == peer.KindBaseWarmup:
			f.queryCount++
		case packet.Kind == kindProbe && bytes.Contains(packet.Payload, []byte("team")):
			f.searchCount++
		case packet.Kind == peer.KindBaseMultiraft:
			for _, message := range decodeMessages(t, packet) {
				if isUserShard[message.ShardId] && (message.Kind == replica.Kind_KIND_PRE_VOTE || message.Kind == replica.Kind_KIND_INQUIRY) {
					f.searchCount++
				}
			}
		}
		return true
	})
	return f
}

// readAllShards sends one read to each shard at the restarted node, and returns the number of successes so far.
func (f *fixture) readAllShards() (successCount *int) {
	successCount = new(int)
	for index := range shardCount {
		f.restarted.Executor.Submit(f.NewRequest(f.restarted, "GET", formatKey(index)), func(response kv.Response) {
			if response.Err == nil {
				*successCount++
			}
		})
	}
	return successCount
}

func TestSummaryReplacesProbesAndPreVotes(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{}, 0)
	f.withheld = []topology.NodeID{f.leader.ID()}
	f.Restart(f.restarted)
	f.RunFor(time.Millisecond)
	successCount := f.readAllShards()
	f.RunFor(5 * time.Second)
	if *successCount != shardCount || f.searchCount != 0 {
		t.Errorf("%d reads succeeded after %d probes, pre-votes and inquiries, expected %d after none", *successCount, f.searchCount, shardCount)
	}
	if f.queryCount == 0 || f.queryCount > 5 {
		t.Errorf("%d queries were sent, expected one or two to each of two voters, and one repeat", f.queryCount)
	}
}

func TestPreviousVersionGetsNoQuery(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Configure: func(config *services.Config) {
		config.Versions = version.NewGate(version.Range{Min: 6, Max: 6})
	}}, shardCount)
	f.withheld = []topology.NodeID{f.leader.ID()}
	f.Restart(f.restarted)
	successCount := f.readAllShards()
	f.RunFor(5 * time.Second)
	if *successCount != shardCount || f.searchCount == 0 || f.queryCount != 0 {
		t.Errorf("%d reads succeeded after %d searches and %d queries, expected %d after searches alone", *successCount, f.searchCount, f.queryCount, shardCount)
	}
	if !f.restarted.Warmup.IsComplete() {
		t.Error("the warm-up waits for summaries that cannot come")
	}
}

func TestElectionsFollowTheFailureOfAPresumedLeader(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{}, 0)
	f.withheld = []topology.NodeID{f.leader.ID()}
	f.Restart(f.restarted)
	f.RunFor(3 * time.Second)
	// Only the restarted node can win.
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.From != f.third.ID() || packet.Kind != peer.KindBaseMultiraft ||
			!slices.ContainsFunc(decodeMessages(t, packet), func(message *replica.Message) bool { return message.Kind.IsVoteRequest() })
	})
	f.Kill(f.leader)
	f.WaitUntil("the restarted node leads all shards", 10*time.Second, func() bool { return f.restarted.Host.Stats().LeaderCount == shardCount })
}

func TestReplicaLearnsOfARemovalAfterItsSummary(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{}, 0)
	f.withheld = []topology.NodeID{f.leader.ID()}
	f.Restart(f.restarted)
	f.WaitUntil("a summary names the leader", 2*time.Second, func() bool {
		leader, _, _ := f.restarted.Warmup.FindLeader(f.ids[0])
		return leader == f.leader.ID()
	})
	f.ReplaceVoter(f.ids[0], f.restarted, f.Node("mumbai"))
	f.WaitUntil("the replica is removed", 20*time.Second, func() bool { return f.restarted.Host.Stats().ReplicaCount == shardCount-1 })
}

func TestWarmupWaitsOnlyForTheLeasesThatAreDue(t *testing.T) {
	const readerCount = 4
	f := startFixture(t, virtualcluster.Options{}, readerCount)
	f.withheld = []topology.NodeID{f.leader.ID(), f.third.ID()}
	f.Restart(f.restarted)
	meter := f.restarted.Warmup
	if f.RunUntil(5*time.Second, func() bool { return meter.IsComplete() || meter.UnleasedShare() != 1 }) {
		t.Fatalf("without a lease, the unleased share is %v, expected 1 and an incomplete warm-up", meter.UnleasedShare())
	}
	f.withheld = nil
	f.WaitUntil("the warm-up is complete", 5*time.Second, meter.IsComplete)
	if leaseCount := f.restarted.Host.Stats().ReadLeaseCount; leaseCount != readerCount || meter.UnleasedShare() != 0 {
		t.Errorf("the warm-up ended with %d leases and an unleased share of %v, expected %d and 0", leaseCount, meter.UnleasedShare(), readerCount)
	}
	f.Kill(f.leader, f.third)
	if f.RunUntil(5*time.Second, func() bool { return !meter.IsComplete() }) {
		t.Error("the loss of the leases has reversed the warm-up")
	}
}

func TestMalformedQueryGetsAnEmptySummary(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{}, 0)
	client := f.StartNode(topology.Node{ID: 99, Name: "client", Region: "tokyo"})
	method := peer.NewMethod(client, client, peer.KindBaseWarmup, nil)
	for _, query := range [][]byte{
		{0xff}, peer.Marshal(&warmup.Query{ShardIds: []uint64{uint64(f.ids[0])}}),
		peer.Marshal(&warmup.Query{ShardIds: make([]uint64, 5000), DemandLevels: make([]byte, 5000)}),
	} {
		isAnswered := false
		method.Call(f.leader.ID(), peer.ClassReplication, query, time.Second, func(reply []byte, err error) { isAnswered = err == nil && len(reply) == 0 })
		f.WaitUntil("an empty summary arrives", time.Second, func() bool { return isAnswered })
	}
}
