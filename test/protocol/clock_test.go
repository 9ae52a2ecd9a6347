package protocol

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// encodeBlock encodes the commands in texts as one MULTI block for node.
func encodeBlock(t *testing.T, node *virtualcluster.Node, texts ...string) *kv.Request {
	t.Helper()
	var block command.Transaction
	for _, text := range texts {
		words := bytes.Fields([]byte(text))
		if err := block.AddCommand(command.FindSpec(words[0]), words); err != nil {
			t.Fatal(err)
		}
	}
	request := block.Finish(resp.RESP2)
	request.Deadline = node.Now().Add(virtualcluster.RequestTimeout)
	return &request
}

func runBlock(t *testing.T, c *virtualcluster.Cluster, node *virtualcluster.Node, texts ...string) *kv.Response {
	t.Helper()
	var response *kv.Response
	node.Executor.Submit(encodeBlock(t, node, texts...), func(received kv.Response) { response = &received })
	c.WaitUntil("the block has a response", time.Minute, func() bool { return response != nil })
	return response
}

// expectIncrementOnce runs a block that increments a counter, always with the same token.
func expectIncrementOnce(t *testing.T, c *virtualcluster.Cluster, node *virtualcluster.Node, expectedCount string) {
	t.Helper()
	response := runBlock(t, c, node, "ONCE {s}n token", "INCR {s}n")
	if string(response.Result) != "*2\r\n+OK\r\n:"+expectedCount+"\r\n" {
		t.Fatalf("the block returned %q and error %v, expected the count %s", response.Result, response.Err, expectedCount)
	}
}

func TestTwoWrongClocksAndAPartitionExpireNothing(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo := c.Node("tokyo")
	c.CreateShard(tokyo, "s")
	c.MustRun(tokyo, "SET", "{s}k", "v", "EX", "3600")
	for _, node := range c.Nodes[:2] {
		node.StepWallClock(2 * time.Hour)
	}
	for _, node := range c.Nodes[3:] {
		c.SetBlocked(node.ID(), tokyo.ID(), true)
	}
	for range 2 {
		c.RunFor(5 * time.Second)
		c.MustRun(tokyo, "SET", "{s}other", "v")
		if reply := c.MustRun(tokyo, "EXISTS", "{s}k"); reply != ":1\r\n" {
			t.Fatalf("EXISTS returned %q, expected 1", reply)
		}
		c.Restart(tokyo)
		tokyo.StepWallClock(2 * time.Hour)
	}
}

func TestTokenOutlivesAStepOfAllClocks(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo := c.Node("tokyo")
	id := c.CreateShard(tokyo, "s")
	expectIncrementOnce(t, c, tokyo, "1")
	for _, node := range c.Nodes {
		node.StepWallClock(2 * time.Hour)
	}
	c.RunFor(5 * time.Second)
	c.TransferLeader(id, c.Node("singapore"))
	c.RunFor(spec.TokenRetention)
	expectIncrementOnce(t, c, tokyo, "1")
	c.RunFor(3 * time.Minute)
	expectIncrementOnce(t, c, tokyo, "2")
}

func TestLeaderWithoutClusterTimeRefusesOnlyRelativeExpiry(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo := c.Node("tokyo")
	c.CreateShard(tokyo, "s")
	c.MustRun(tokyo, "SET", "{s}k", "v", "EX", "3600")
	c.RunFor(5 * time.Second)
	c.CutPower(c.Nodes...)
	// The last two regions confirm the others' disks, and exchange no heartbeats.
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.Kind != peer.KindBaseLiveness || !slices.ContainsFunc(c.Nodes[4:], func(node *virtualcluster.Node) bool {
			return node.ID() == packet.From || node.ID() == packet.To
		})
	})
	for index, node := range c.Nodes {
		c.Boot(node)
		if index < 2 {
			node.StepWallClock(2 * time.Hour)
		}
	}
	c.RunFor(10 * time.Second)
	if reply := c.MustRun(tokyo, "APPEND", "{s}k", "w"); reply != ":2\r\n" {
		t.Errorf("APPEND returned %q, expected 2", reply)
	}
	if reply := c.MustRun(tokyo, "EXPIRE", "{s}k", "60"); !strings.HasPrefix(reply, "-UNAVAILABLE") {
		t.Errorf("EXPIRE returned %q, expected UNAVAILABLE", reply)
	}
	c.SetFilter(nil)
	c.RunFor(3 * time.Second)
	if reply := c.MustRun(tokyo, "EXPIRE", "{s}k", "60"); reply != ":1\r\n" {
		t.Errorf("with all regions, EXPIRE returned %q, expected 1", reply)
	}
}

func TestShardFollowsACorrectionOfAllClocks(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		c := virtualcluster.Start(t, virtualcluster.Options{})
		tokyo := c.Node("tokyo")
		id := c.CreateShard(tokyo, "s")
		expectReply := func(expected string, words ...string) {
			t.Helper()
			if reply := c.MustRun(tokyo, words...); !strings.HasPrefix(reply, expected) {
				t.Errorf("%q returned %q, expected %q", words, reply, expected)
			}
		}
		c.MustRun(tokyo, "SET", "{s}expired", "v", "EX", "3600")
		c.MustRun(tokyo, "SET", "{s}late", "v", "EX", "999999")
		for _, step := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
			for _, node := range c.Nodes {
				node.StepWallClock(step)
			}
			c.RunFor(5 * time.Second)
			expectReply(":0", "EXISTS", "{s}expired")
		}
		if changesLeader {
			c.TransferLeader(id, c.Node("singapore"))
		}
		expectReply(":9999", "TTL", "{s}late")
		c.MustRun(tokyo, "SET", "{s}lock", "v", "PX", "1000")
		c.MustRun(tokyo, "SET", "{s}invite", "v", "EXAT", fmt.Sprint(tokyo.WallTime().Add(time.Hour).Unix()))
		c.RunFor(2 * time.Second)
		expectReply(":0", "EXISTS", "{s}lock", "{s}expired")
		expectReply(":2", "EXISTS", "{s}invite", "{s}late")
	}
}

// Both clocks of one region change their rate while only two regions run. Neither region can tell which one is right.
func TestDriftBetweenTwoRegionsExpiresNoKeyEarly(t *testing.T) {
	const driftDuration, lifetime, tolerance = 40 * time.Second, 20 * time.Second, 400 * time.Millisecond
	for _, region := range []string{"tokyo", "singapore"} {
		for _, rate := range []float64{0.95, 1.05} {
			t.Run(fmt.Sprint(region, " at ", rate), func(t *testing.T) {
				c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "oregon"}})
				leader, stopped := c.Node("tokyo"), c.Node("oregon")
				c.CreateShard(leader, "s")
				expectKeyUntil := func(key string, end time.Duration) {
					t.Helper()
					c.RunFor(end - tolerance - c.Now())
					if reply := c.MustRun(leader, "EXISTS", key); reply != ":1\r\n" {
						t.Errorf("EXISTS %s returned %q %v before the expiry, expected 1", key, reply, tolerance)
					}
				}
				firstEnd := c.Now() + driftDuration
				c.MustRun(leader, "SET", "{s}before", "v", "PX", fmt.Sprint(driftDuration.Milliseconds()))
				c.Kill(stopped)
				c.Node(region).SetClockRate(rate)
				expectKeyUntil("{s}before", firstEnd)

				secondEnd := c.Now() + lifetime
				c.MustRun(leader, "SET", "{s}during", "v", "PX", fmt.Sprint(lifetime.Milliseconds()))
				c.Boot(stopped)
				expectKeyUntil("{s}during", secondEnd)
				c.RunFor(driftDuration/20 + 2*tolerance)
				if reply := c.MustRun(leader, "EXISTS", "{s}before", "{s}during"); reply != ":0\r\n" {
					t.Errorf("EXISTS returned %q after the expiry and the difference between the clocks, expected 0", reply)
				}
			})
		}
	}
}

func TestDriftDuringAnInterruptionOfTwoRegionsExpiresNoKeyEarly(t *testing.T) {
	const interruption, lifetime, tolerance = 60 * time.Second, 68 * time.Second, 400 * time.Millisecond
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "oregon"}})
	leader, follower := c.Node("tokyo"), c.Node("singapore")
	c.CreateShard(leader, "s")
	end := c.Now() + lifetime
	c.MustRun(leader, "SET", "{s}key", "v", "PX", fmt.Sprint(lifetime.Milliseconds()))
	c.Kill(c.Node("oregon"))
	leader.SetClockRate(1.05)
	c.SetBlocked(leader.ID(), follower.ID(), true)
	c.SetBlocked(follower.ID(), leader.ID(), true)
	c.RunFor(interruption)
	c.UnblockAll()
	c.RunFor(end - tolerance - c.Now())
	if reply := c.MustRun(leader, "EXISTS", "{s}key"); reply != ":1\r\n" {
		t.Errorf("EXISTS returned %q %v before the expiry, expected 1", reply, tolerance)
	}
}
