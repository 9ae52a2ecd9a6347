package controller_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// startMajorityLocationFixture returns a cluster of three locations, and the nodes of the one that has most of its regions.
func startMajorityLocationFixture(t *testing.T) (f *fixture, zones []*virtualcluster.Node) {
	f = startZonedFixture(t, "static", "tokyo", "tokyo.b", "tokyo.c", "singapore", "mumbai")
	f.RunFor(10 * time.Second)
	return f, f.Nodes[:3]
}

func TestIsolatedLocationCreatesNoColocatedVoters(t *testing.T) {
	f, zones := startMajorityLocationFixture(t)
	f.forbidColocatedVoters()
	shardCount, successCount := 0, 0
	f.repeat(50*time.Millisecond, func() bool {
		shardCount++
		zones[1].Executor.Submit(f.NewRequest(zones[1], "SET", fmt.Sprintf("{new%d}key", shardCount), "value"), func(response kv.Response) {
			if response.Err == nil {
				successCount++
			}
		})
		return true
	})
	isInTokyo := func(id topology.NodeID) bool { return parseCity(f.FindNode(id).Self.Region) == "tokyo" }
	f.SetFilter(func(packet *virtualtime.Packet) bool { return isInTokyo(packet.From) == isInTokyo(packet.To) })
	f.RunFor(3 * time.Second)
	f.SetFilter(nil)
	successCount = 0
	f.RunFor(5 * time.Second)
	if successCount == 0 {
		t.Error("no shard was created after the partition")
	}
}

func TestClocksOfOneLocationExpireNoKey(t *testing.T) {
	f, zones := startMajorityLocationFixture(t)
	f.MustRun(f.Node("singapore"), "SET", "{s}key", "value", "EX", "3600")
	for _, step := range []struct {
		nodes    []*virtualcluster.Node
		expected string
	}{{zones, ":1\r\n"}, {f.Nodes[3:4], ":0\r\n"}} {
		for _, node := range step.nodes {
			node.StepWallClock(2 * time.Hour)
		}
		f.RunFor(10 * time.Second)
		if reply := f.MustRun(f.Node("singapore"), "EXISTS", "{s}key"); reply != step.expected {
			t.Fatalf("EXISTS returned %q after the clock step of %s, expected %q", reply, step.nodes[0].Self.Region, step.expected)
		}
	}
}

func TestNodeRestartsWhileALocationWithMostRegionsIsDown(t *testing.T) {
	f, zones := startMajorityLocationFixture(t)
	node := f.Node("singapore")
	f.CreateShard(node, "s")
	f.CutPower(zones...)
	f.RunFor(5 * time.Second)
	f.MustRun(node, "SET", "{s}key", "value")
	f.Kill(node)
	f.Boot(node)
	f.RunFor(15 * time.Second)
	knownbug.ExpectFailure(t, "journal/bugs/rollback/witnesses_count_colocated_regions.md", `cannot prove that its data directory is current`, func() error {
		_, err := f.Run(node, "SET", "{s}key", "value")
		return err
	})
}

// A location with most regions can recover a shard by itself, and a boot learns of that fence only from its witnesses.
func TestNoBootIsVerifiedWithoutAMajorityOfRegions(t *testing.T) {
	f := startZonedFixture(t, "static", "tokyo", "tokyo.b", "tokyo.c", "tokyo.d", "singapore", "mumbai", "oregon")
	f.RunFor(10 * time.Second)
	others := f.Nodes[4:]
	f.Kill(f.Nodes...)
	for _, node := range others {
		f.Boot(node)
	}
	f.RunFor(30 * time.Second)
	for _, node := range others {
		if node.Detector.IsDiskVerified([]topology.NodeID{others[0].ID(), others[1].ID(), others[2].ID()}) {
			t.Errorf("%s is verified by three of seven regions", node.Self.Name)
		}
	}
}

func TestWriteReachesTheSecondOfTwoLocations(t *testing.T) {
	f := startZonedFixture(t, "static", "tokyo", "tokyo.b", "mumbai")
	leader, remote := f.Node("tokyo"), f.Node("mumbai")
	f.CreateShard(leader, "s")
	f.RunFor(10 * time.Second)
	f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != remote.ID() })
	knownbug.ExpectFailure(t, "journal/bugs/placement/r44_two_voters_share_a_location.md", `^only one location`, func() error {
		if _, err := f.Run(leader, "SET", "{s}key", "value"); err == nil {
			return fmt.Errorf("only one location has an acknowledged write, expected it at %s too", remote.Self.Name)
		}
		return nil
	})
}

// writeStream records the acknowledged writes of a client.
type writeStream struct {
	acknowledgedCount   uint64
	lastAckTime, maxGap time.Duration
}

// startWriteStream sends a write to shard acme every 50 ms, while client runs.
func (f *fixture) startWriteStream(client *virtualcluster.Node) *writeStream {
	stream := &writeStream{lastAckTime: f.Now()}
	f.repeat(50*time.Millisecond, func() bool {
		if client.IsRunning() {
			client.Executor.Submit(f.NewRequest(client, "INCR", "{acme}count"), func(response kv.Response) {
				if response.Err == nil {
					stream.acknowledgedCount++
					stream.lastAckTime, stream.maxGap = f.Now(), max(stream.maxGap, f.Now()-stream.lastAckTime)
				}
			})
		}
		return client.IsRunning()
	})
	return stream
}

func TestSecondLocationHasEachAcknowledgedWrite(t *testing.T) {
	f := startZonedFixture(t, "static", "tokyo", "tokyo.b", "mumbai")
	remote := f.Node("mumbai")
	// The last acknowledgement of the remote voter before the writes is late.
	f.RunFor(10 * time.Second)
	f.Isolate(remote.ID())
	f.MustRun(f.Node("tokyo"), "SET", "{acme}key", "value")
	f.RunFor(time.Second)
	f.UnblockAll()
	f.RunFor(10 * time.Second)
	before, _ := remote.Host.Inspect(f.id)
	stream := f.startWriteStream(f.Node("tokyo.b"))
	f.WaitUntil("40 writes are acknowledged", 10*time.Second, func() bool {
		if current, _ := remote.Host.Inspect(f.id); current.LastIndex-before.LastIndex < stream.acknowledgedCount {
			t.Fatalf("mumbai has %d new entries, expected the %d acknowledged writes", current.LastIndex-before.LastIndex, stream.acknowledgedCount)
		}
		return stream.acknowledgedCount >= 40
	})
}

func TestWritesContinueWithoutTheSecondLocation(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture, *virtualcluster.Node){
		"crash": func(f *fixture, remote *virtualcluster.Node) { f.Kill(remote) },
		"stalled disk": func(_ *fixture, remote *virtualcluster.Node) {
			remote.SetQueueLatency(eventloop.QueueLog, 3*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startZonedFixture(t, "static", "tokyo", "tokyo.b", "mumbai")
			f.RunFor(10 * time.Second)
			stream := f.startWriteStream(f.Node("tokyo.b"))
			f.RunFor(time.Second)
			injectFault(f, f.Node("mumbai"))
			f.RunFor(10 * time.Second)
			if gap := max(stream.maxGap, f.Now()-stream.lastAckTime); gap > time.Second {
				t.Errorf("no write was acknowledged for %v, expected at most 1s", gap)
			}
		})
	}
}

func TestNewShardStartsWithAVoterInTheSecondOfTwoLocations(t *testing.T) {
	f := startZonedFixture(t, "static", "tokyo", "tokyo.b", "tokyo.c", "mumbai")
	f.RunFor(20 * time.Second)
	status, _ := f.Node("tokyo").Host.Status(f.CreateShard(f.Node("tokyo"), "s"))
	if !status.Config.FindNode(f.Node("mumbai").ID()).IsVoter() || status.Config.NextReplicaId != shard.VoterCount+1 {
		t.Errorf("the configuration is %v, expected a first voter in mumbai", status.Config)
	}
}

func TestShardGetsAVoterInTheSecondOfTwoLocations(t *testing.T) {
	f := startZonedFixture(t, "static", "tokyo", "tokyo.b", "tokyo.c", "mumbai")
	id, remote := f.id, f.Node("mumbai") // That shard is older than the locations.
	findConfig := func() *shard.Config {
		status, _ := f.Node("tokyo").Host.Status(id)
		return status.Config
	}
	f.WaitUntil("mumbai has a voter", time.Minute, func() bool { return findConfig().FindNode(remote.ID()).IsVoter() })
	f.RunFor(time.Minute)
	settledIndex := findConfig().MemberIndex
	f.RunFor(2 * time.Minute)
	if config := findConfig(); config.MemberIndex != settledIndex || !config.FindNode(remote.ID()).IsVoter() {
		t.Errorf("the configuration is %v, expected the member index %d and a voter in mumbai", config, settledIndex)
	}
}
