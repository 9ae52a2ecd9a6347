package multiraft_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// writer increments a counter at a fixed interval.
type writer struct {
	isStopped                bool
	successCount, errorCount int
	lastSuccess, longestGap  time.Duration
}

func startWriter(c *virtualcluster.Cluster, node *virtualcluster.Node, key string, interval time.Duration) *writer {
	w := &writer{lastSuccess: c.Now()}
	var write func()
	write = func() {
		if w.isStopped {
			return
		}
		c.After(interval, write)
		node.Executor.Submit(c.NewRequest(node, "INCR", key), func(response kv.Response) {
			if response.Err != nil {
				w.errorCount++
				return
			}
			w.successCount++
			w.longestGap, w.lastSuccess = max(w.longestGap, c.Now()-w.lastSuccess), c.Now()
		})
	}
	write()
	return w
}

func encodeBulk(value string) string { return fmt.Sprintf("$%d\r\n%s\r\n", len(value), value) }

func TestHandoffKeepsBothLeasesAndFailsNoWrite(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo, frankfurt := c.Node("tokyo"), c.Node("frankfurt")
	id := c.CreateShard(tokyo, "s")
	c.ReplaceVoter(id, c.Node("oregon"), frankfurt)
	c.SetReaders(id, tokyo, frankfurt)
	writers := []*writer{startWriter(c, tokyo, "{s}a", 20*time.Millisecond), startWriter(c, frankfurt, "{s}a", 20*time.Millisecond)}
	var check func()
	check = func() {
		for _, node := range []*virtualcluster.Node{tokyo, frankfurt} {
			if reply, ok := c.TryRead(node, "GET", "{s}seed"); !ok || reply != encodeBulk("seed") {
				t.Fatalf("local read in %s at %v returned %q, %v", node.Self.Region, c.Now(), reply, ok)
			}
		}
		c.After(time.Millisecond, check)
	}
	check()
	for range 10 {
		c.TransferLeader(id, frankfurt)
		c.TransferLeader(id, tokyo)
	}
	total := 0
	for _, w := range writers {
		w.isStopped = true
	}
	c.RunFor(3 * time.Second)
	for _, w := range writers {
		t.Logf("longest gap between writes: %v", w.longestGap)
		if total += w.successCount; w.errorCount > 0 || w.longestGap > time.Second {
			t.Errorf("%d writes failed and the longest gap was %v, expected none and at most 1s", w.errorCount, w.longestGap)
		}
	}
	if reply := c.MustRun(c.Node("mumbai"), "GET", "{s}a"); reply != encodeBulk(strconv.Itoa(total)) {
		t.Errorf("counter is %q after %d increments", reply, total)
	}
}

func TestIdleShardSendsNothing(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo := c.Node("tokyo")
	c.SetReaders(c.CreateShard(tokyo, "s"), c.Node("singapore"))
	c.RunFor(3 * time.Second)
	batchCount := 0
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == peer.KindBaseMultiraft {
			batchCount++
		}
		return true
	})
	c.RunFor(2 * time.Minute)
	if batchCount != 0 {
		t.Errorf("idle shards sent %d batches", batchCount)
	}
	if _, ok := c.TryRead(c.Node("singapore"), "GET", "{s}seed"); !ok {
		t.Error("the idle reader lost its lease")
	}
	c.MustRun(tokyo, "SET", "{s}a", "1")
	if batchCount == 0 {
		t.Error("a write sent no batch, so the filter counts the wrong kind")
	}
}

func TestWritesResumeAfterFault(t *testing.T) {
	blockOneWay := func(isOutgoing bool) func(*virtualcluster.Cluster, *virtualcluster.Node) {
		return func(c *virtualcluster.Cluster, node *virtualcluster.Node) {
			for _, other := range c.Nodes {
				if isOutgoing {
					c.SetBlocked(node.ID(), other.ID(), other != node)
				} else {
					c.SetBlocked(other.ID(), node.ID(), other != node)
				}
			}
		}
	}
	faults := map[string]func(*virtualcluster.Cluster, *virtualcluster.Node){
		"crash":          func(_ *virtualcluster.Cluster, node *virtualcluster.Node) { node.Crash() },
		"restart":        func(c *virtualcluster.Cluster, node *virtualcluster.Node) { c.Restart(node) },
		"pause":          func(_ *virtualcluster.Cluster, node *virtualcluster.Node) { node.Pause() },
		"isolate":        func(c *virtualcluster.Cluster, node *virtualcluster.Node) { c.Isolate(node.ID()) },
		"cannot send":    blockOneWay(true),
		"cannot receive": blockOneWay(false),
		"disk stall": func(_ *virtualcluster.Cluster, node *virtualcluster.Node) {
			node.StallQueue(eventloop.QueueLog, time.Minute)
		},
	}
	for name, inject := range faults {
		for _, region := range []string{"tokyo", "frankfurt", "singapore"} {
			t.Run(name+" in "+region, func(t *testing.T) {
				var longestGap time.Duration
				for seed := range uint64(8) {
					c := virtualcluster.Start(t, virtualcluster.Options{Seed: seed})
					id := c.CreateShard(c.Node("tokyo"), "s")
					c.ReplaceVoter(id, c.Node("oregon"), c.Node("frankfurt"))
					c.SetReaders(id, c.Node("frankfurt"))
					w := startWriter(c, c.Node("virginia"), "{s}a", 100*time.Millisecond)
					c.RunFor(time.Second + c.RandomDuration(time.Second))
					inject(c, c.Node(region))
					c.RunFor(15 * time.Second)
					longestGap = max(longestGap, w.longestGap, c.Now()-w.lastSuccess)
				}
				t.Logf("longest gap between writes: %v", longestGap)
				if longestGap > 5*time.Second {
					t.Error("writes did not resume within 5s")
				}
			})
		}
	}
}

func TestLaggingVoterCatchesUpWithoutLog(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Configure: func(config *services.Config) { config.MaxLogEntryCount = 8 }})
	tokyo, oregon := c.Node("tokyo"), c.Node("oregon")
	id := c.CreateShard(tokyo, "s")
	oregon.Crash()
	for index := range 50 {
		c.MustRun(tokyo, "SET", "{s}"+strconv.Itoa(index), "value")
	}
	c.MustRun(tokyo, "DEL", "{s}seed")
	c.Restart(oregon)
	c.SetReaders(id, oregon)
	if reply, _ := c.TryRead(oregon, "EXISTS", "{s}seed", "{s}0", "{s}49"); reply != ":2\r\n" {
		t.Errorf("EXISTS at the lagging voter returned %q, expected 2", reply)
	}
}

func TestRemovedReplicaThatMissedItsRemovalIsCollected(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo, oregon := c.Node("tokyo"), c.Node("oregon")
	id := c.CreateShard(tokyo, "s")
	c.Isolate(oregon.ID())
	c.ReplaceVoter(id, oregon, c.Node("mumbai"))
	c.ReplaceVoter(id, c.Node("singapore"), c.Node("frankfurt"))
	c.TransferLeader(id, c.Node("mumbai"))
	c.ReplaceVoter(id, tokyo, c.Node("virginia"))
	c.UnblockAll()
	c.WaitUntil("the orphan is deleted", 2*time.Minute, func() bool {
		_, found := oregon.Host.Status(id)
		return !found
	})
	c.Restart(oregon)
	if state, err := shard.LoadState(oregon.Engine, id); state != nil || err != nil {
		t.Errorf("stored state of the deleted replica is %v, %v", state, err)
	}
}

func TestLogStaysBounded(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo := c.Node("tokyo")
	c.CreateShard(tokyo, "s")
	w := startWriter(c, tokyo, "{s}a", 5*time.Millisecond)
	c.RunFor(10 * time.Second)
	w.isStopped = true
	c.RunFor(2 * time.Second)
	for _, node := range c.Nodes {
		entryCount := 0
		err := node.Engine.Scan([]byte{storage.PrefixLog}, []byte{storage.PrefixLog + 1}, false, func(_, _ []byte) bool {
			entryCount++
			return true
		})
		if err != nil || entryCount > 100 {
			t.Errorf("%s stores %d entries after %d writes (error %v)", node.Self.Name, entryCount, w.successCount, err)
		}
	}
}

func TestInvalidMemberChangesAreRefused(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{NodesPerRegion: 2})
	id := c.CreateShard(c.Node("tokyo"), "s")
	leader := c.FindLeader(id)
	status, _ := leader.Host.Status(id)
	var neighbor *virtualcluster.Node
	for _, node := range c.Nodes {
		if node.Self.Region == "tokyo" && node != leader {
			neighbor = node
		}
	}
	c.Change(id, func(*virtualcluster.Node, *shard.Config) error { return leader.Host.AddLearner(id, neighbor.Self) })
	c.WaitUntil("the learner is caught up", 10*time.Second, func() bool { return leader.Host.Progress(id, neighbor.ID()).IsCaughtUp })
	if err := leader.Host.SwapVoter(id, neighbor.ID(), status.Config.Members[1].Node()); err == nil {
		t.Error("a second voter in tokyo was accepted")
	}
	if err := leader.Host.AddLearner(id, neighbor.Self); err == nil {
		t.Error("a second replica on one node was accepted")
	}
}
