package protocol

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// startSlowLinks returns a cluster whose links have mbitS, which link_mbit_s states.
func startSlowLinks(t *testing.T, mbitS float64) *virtualcluster.Cluster {
	t.Parallel()
	return virtualcluster.Start(t, virtualcluster.Options{Seed: *seedOffset, LinkMbitS: mbitS, Settings: fmt.Sprintf(`{"link_mbit_s": %v}`, mbitS)})
}

// generateValue returns bytes that do not compress.
func generateValue(c *virtualcluster.Cluster, byteCount int) string {
	value := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", c.Rand().Uint64()))).Read(value)
	return string(value)
}

// startLoad submits a command at client after each interval, whatever the responses.
func startLoad(c *virtualcluster.Cluster, client *node, interval time.Duration, words ...string) {
	client.Executor.Submit(c.NewRequest(client, words...), func(kv.Response) {})
	c.After(interval, func() { startLoad(c, client, interval, words...) })
}

func TestBacklogOfNewLearnerDoesNotFillTheLink(t *testing.T) {
	c := startSlowLinks(t, 10)
	leader, learner := c.Node("tokyo"), c.Node("frankfurt")
	id := c.CreateShard(leader, "moved")
	for index := range 60 {
		c.MustRun(leader, "SET", fmt.Sprint("{moved}", index), generateValue(c, 100_000))
	}
	startLoad(c, leader, 20*time.Millisecond, "SET", "{moved}key", generateValue(c, 10_000))
	c.Change(id, func(leader *node, _ *shard.Config) error { return leader.Host.AddLearner(id, learner.Self) })
	var maxBacklog time.Duration
	c.WaitUntil("the learner is caught up", time.Minute, func() bool {
		maxBacklog = max(maxBacklog, c.LinkBacklog("tokyo", "frankfurt"))
		return leader.Host.Progress(id, learner.ID()).IsCaughtUp
	})
	if maxBacklog > 500*time.Millisecond {
		t.Errorf("the link's backlog reached %v, expected at most 500ms", maxBacklog)
	}
}

// expectTimelyWrites sends small writes to the shard "quiet" for duration.
func expectTimelyWrites(t *testing.T, c *virtualcluster.Cluster, client *node, duration, maxLatency time.Duration) {
	t.Helper()
	for endTime := c.Now() + duration; c.Now() < endTime; c.RunFor(50 * time.Millisecond) {
		startTime := c.Now()
		c.MustRun(client, "SET", "{quiet}key", "1")
		if c.Now()-startTime > maxLatency {
			t.Fatalf("a write took %v, expected at most %v", c.Now()-startTime, maxLatency)
		}
	}
}

func TestLargeResultsOfWritesDelayNoOtherShard(t *testing.T) {
	c := startSlowLinks(t, 20)
	leader, client := c.Node("tokyo"), c.Node("singapore")
	c.CreateShard(leader, "quiet")
	c.MustRun(leader, "SET", "{large}key", generateValue(c, 200_000))
	c.MustRun(client, "GETEX", "{large}key")
	c.SetClassRate("tokyo", "singapore", 20)
	successCount := 0
	for range 100 {
		request := c.NewRequest(client, "GET", "{large}key")
		request.Write = true // The Redis server does this for a read that a write follows.
		client.Executor.Submit(request, func(response kv.Response) {
			if response.Err == nil {
				successCount++
			}
		})
	}
	expectTimelyWrites(t, c, client, 3*time.Second, 500*time.Millisecond)
	c.MustRun(client, "GETEX", "{large}key")
	if successCount < 20 {
		t.Errorf("%d results arrived, expected at least 20", successCount)
	}
}

func TestWriteThatCannotCrossItsLinksInTimeIsRefused(t *testing.T) {
	c := startSlowLinks(t, 10)
	leader, client, value := c.Node("tokyo"), c.Node("frankfurt"), generateValue(c, 1_000_000)
	c.CreateShard(leader, "quiet")
	c.CreateShard(leader, "large")
	for _, sender := range []*node{client, leader} {
		_, err := c.Run(sender, "MSET", "{large}1", value, "{large}2", value, "{large}3", value, "{large}4", value)
		if !errors.Is(err, kv.ErrUnavailable) || !strings.Contains(err.Error(), "link_mbit_s 10") {
			t.Fatalf("MSET at %s returned %v, expected a refusal that names link_mbit_s", sender.Self.Name, err)
		}
		expectTimelyWrites(t, c, client, time.Second, time.Second)
		c.MustRun(sender, "SET", "{large}1", value)
	}
}

func TestFloodOnSlowLinksLeavesQuietShardWritable(t *testing.T) {
	c := startSlowLinks(t, 3)
	leader := c.Node("tokyo")
	id := c.CreateShard(leader, "quiet")
	for index := range 8 {
		c.CreateShard(leader, formatShardName(index))
	}
	for index := range 8 {
		startLoad(c, leader, 100*time.Millisecond, "SET", formatStreamKey(index), generateValue(c, 50_000))
	}
	c.RunFor(time.Second)
	expectTimelyWrites(t, c, c.Node("singapore"), 10*time.Second, 1800*time.Millisecond)
	if status, _ := leader.Host.Status(id); !status.IsLeader {
		t.Error("the flood has deposed the leader of the quiet shard")
	}
}

func TestLargeEntryDelaysNoOtherShard(t *testing.T) {
	c := startSlowLinks(t, 10)
	leader, value := c.Node("tokyo"), generateValue(c, 1_000_000)
	c.CreateShard(leader, "quiet")
	c.CreateShard(leader, "large")
	for _, other := range c.Nodes[1:] {
		c.SetClassRate("tokyo", other.Self.Region, 10)
	}
	isDone, appendCount := false, 0
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if len(packet.Payload) > len(value) {
			appendCount++
		}
		return true
	})
	leader.Executor.Submit(c.NewRequest(leader, "MSET", "{large}1", value, "{large}2", value), func(response kv.Response) { isDone = response.Err == nil })
	expectTimelyWrites(t, c, leader, 4*time.Second, 200*time.Millisecond)
	if !isDone || appendCount != 2 {
		t.Errorf("the large write succeeded: %v, and was sent %d times, expected once to each of 2 followers", isDone, appendCount)
	}
}

func TestLaterWritesFailNoForwardedPipeline(t *testing.T) {
	c := startSlowLinks(t, 5)
	client := c.Node("singapore")
	c.CreateShard(c.Node("tokyo"), "acme")
	c.MustRun(client, "SET", "{acme}small", "1")
	const writeCount = 480
	successCount := 0
	for index := range writeCount {
		request := c.NewRequest(client, "SET", fmt.Sprint("{acme}", index), generateValue(c, 1000))
		request.Deadline = client.Now().Add(1800 * time.Millisecond)
		client.Executor.Submit(request, func(response kv.Response) {
			if response.Err == nil {
				successCount++
			}
		})
	}
	c.RunFor(300 * time.Millisecond)
	startLoad(c, client, 50*time.Millisecond, "SET", "{acme}small", "1")
	c.RunFor(2 * time.Second)
	if successCount != writeCount {
		t.Errorf("%d writes of the pipeline succeeded, expected %d", successCount, writeCount)
	}
}

func TestBacklogThatAQuorumNeedsFollowsTheRealCapacity(t *testing.T) {
	for _, test := range []struct {
		mbitS       float64
		maxDuration time.Duration
	}{{1000, 5500 * time.Millisecond}, {10, 11 * time.Second}} {
		c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seedOffset, LinkMbitS: test.mbitS, Settings: `{"link_mbit_s": 10}`})
		leader := c.Node("tokyo")
		status, _ := leader.Host.Status(c.CreateShard(leader, "acme"))
		successor, lagging := c.Node(status.Config.Members[1].Region), c.Node(status.Config.Members[2].Region)
		c.RunFor(2 * time.Second)
		c.Kill(lagging)
		for index := range 70 {
			c.MustRun(leader, "SET", fmt.Sprint("{acme}", index), generateValue(c, 100_000))
		}
		c.Kill(leader)
		c.Restart(lagging)
		startTime, isWritten := c.Now(), false
		var submitWrite func()
		submitWrite = func() {
			successor.Executor.Submit(c.NewRequest(successor, "SET", "{acme}key", "1"), func(response kv.Response) {
				if isWritten = response.Err == nil; !isWritten {
					c.After(50*time.Millisecond, submitWrite)
				}
			})
		}
		submitWrite()
		var maxBacklog time.Duration
		c.WaitUntil("a write succeeds", time.Minute, func() bool {
			maxBacklog = max(maxBacklog, c.LinkBacklog(successor.Self.Region, lagging.Self.Region))
			return isWritten
		})
		if duration := c.Now() - startTime; duration > test.maxDuration || maxBacklog > 700*time.Millisecond {
			t.Errorf("at %v Mbit/s, the failover took %v and the link's backlog reached %v, expected at most %v and 700ms", test.mbitS, duration, maxBacklog, test.maxDuration)
		}
	}
}
