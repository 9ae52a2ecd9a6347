package protocol

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

const popElementBytes = 2 << 20

// bufferingCaller is a client that reads no reply, at a node that starts pops while those take less than limitBytes.
type bufferingCaller struct {
	resultBytes, limitBytes, unknownCount int
	// onResult, if set, gets the first key of each pop that has succeeded, after resultBytes includes it.
	onResult func(key string)
}

func (*bufferingCaller) IsConnected() bool { return true }

func (*bufferingCaller) FindInputTime() mono.Time { return 0 }

func (*bufferingCaller) EncodeRefusal(cause error) []byte { return command.EncodeErrorReply(cause) }

func (c *bufferingCaller) CheckStart() error {
	if c.resultBytes >= c.limitBytes {
		return kv.ErrUnavailable
	}
	return nil
}

func (c *bufferingCaller) submitPops(cluster *virtualcluster.Cluster, client *node, count int, words ...string) {
	for range count {
		request := cluster.NewRequest(client, words...)
		request.IsPop, request.Caller, request.ResolveUntil = true, c, math.MaxInt64
		client.Executor.Submit(request, func(response kv.Response) {
			if c.resultBytes += len(response.Result); errors.Is(response.Err, kv.ErrOutcomeUnknown) {
				c.unknownCount++
			} else if response.Err == nil && c.onResult != nil {
				c.onResult(words[1])
			}
		})
	}
}

// startPolledQueue returns a cluster whose router expects small results, and whose list has an element of popElementBytes.
func startPolledQueue(t *testing.T, caller *bufferingCaller) (c *virtualcluster.Cluster, leader *node) {
	c = virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}})
	leader = c.Node("tokyo")
	c.CreateShard(leader, "s")
	c.MustRun(leader, "RPUSH", "{s}ring", strings.Repeat("x", popElementBytes))
	caller.submitPops(c, leader, 50, "LPOP", "{s}empty")
	c.RunFor(2 * time.Second)
	return c, leader
}

func TestLargePopsOutlastASlowCommit(t *testing.T) {
	t.Parallel()
	caller := &bufferingCaller{limitBytes: math.MaxInt}
	c, leader := startPolledQueue(t, caller)
	for range 24 {
		c.MustRun(leader, "RPUSH", "{s}ring", strings.Repeat("x", popElementBytes))
	}
	c.Node("singapore").Pause()
	c.Node("mumbai").Pause()
	caller.submitPops(c, leader, 25, "LPOP", "{s}ring")
	c.RunFor(4 * time.Second)
	c.Node("singapore").Resume()
	c.Node("mumbai").Resume()
	c.RunFor(10 * time.Second)
	expected := fmt.Sprintf(":%d\r\n", 25-caller.resultBytes/popElementBytes)
	if remaining := c.MustRun(leader, "LLEN", "{s}ring"); caller.unknownCount > 0 || remaining != expected || caller.resultBytes < popElementBytes {
		t.Errorf("%d pops have an unknown outcome, and the length is %q, expected 0 and %q", caller.unknownCount, remaining, expected)
	}
}

func TestLeaderBoundsTheResultsOfUnexpectedlyLargePops(t *testing.T) {
	t.Parallel()
	caller := &bufferingCaller{limitBytes: 1 << 20}
	c, leader := startPolledQueue(t, caller)
	caller.submitPops(c, leader, 200, "RPOPLPUSH", "{s}ring", "{s}ring")
	c.RunFor(5 * time.Second)
	if caller.unknownCount > 0 || caller.resultBytes < popElementBytes || caller.resultBytes > 64<<20+popElementBytes {
		t.Errorf("%d pops have an unknown outcome, and the results have %d bytes, expected 0 and at most 66 MiB", caller.unknownCount, caller.resultBytes)
	}
}

func TestPopThatMayNoLongerStartGetsItsElementOrARefusal(t *testing.T) {
	t.Parallel()
	for _, losesReply := range []bool{true, false} {
		c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai", "frankfurt"}})
		leader, client, caller := c.Node("tokyo"), c.Node("frankfurt"), &bufferingCaller{limitBytes: math.MaxInt}
		c.CreateShard(leader, "s")
		c.MustRun(client, "RPUSH", "{s}jobs", "a")
		expectedReply, expectedLength := "-request was not applied\r\n", ":1\r\n"
		if losesReply {
			expectedReply, expectedLength = "$1\r\na\r\n", ":0\r\n"
		}
		c.SetFilter(func(packet *virtualtime.Packet) bool {
			return losesReply && packet.To != client.Self.ID || !losesReply && packet.From != client.Self.ID
		})
		var response kv.Response
		request := c.NewRequest(client, "LPOP", "{s}jobs")
		request.IsPop, request.Caller, request.ResolveUntil = true, caller, math.MaxInt64
		client.Executor.Submit(request, func(result kv.Response) { response = result })
		c.RunFor(300 * time.Millisecond)
		client.Pause()
		c.RunFor(4 * time.Second)
		c.SetFilter(nil)
		caller.limitBytes = 0
		client.Resume()
		c.RunFor(5 * time.Second)
		if length := c.MustRun(leader, "LLEN", "{s}jobs"); string(response.Result) != expectedReply || length != expectedLength {
			t.Errorf("the pop got %q and %v, and the length is %q, expected %q and %q", response.Result, response.Err, length, expectedReply, expectedLength)
		}
	}
}

func TestPopWhoseReplyIsLostGetsItsElement(t *testing.T) {
	t.Parallel()
	for name, interfere := range map[string]func(c *virtualcluster.Cluster, id shard.ID){
		"move": func(c *virtualcluster.Cluster, id shard.ID) {
			c.ReplaceVoter(id, c.Node("mumbai"), c.Node("virginia"))
			c.TransferLeader(id, c.Node("virginia"))
		},
		"restart of the leader": func(c *virtualcluster.Cluster, id shard.ID) {
			c.RunFor(time.Minute)
			c.Kill(c.Node("tokyo"))
			c.Restart(c.Node("tokyo"))
			if c.RunFor(10 * time.Second); c.FindLeader(id) != c.Node("tokyo") {
				c.TransferLeader(id, c.Node("tokyo"))
			}
		},
		"evicted session": func(c *virtualcluster.Cluster, _ shard.ID) {
			for range 9 {
				c.Kill(c.Node("virginia"))
				c.Restart(c.Node("virginia"))
				c.RunFor(10 * time.Second)
				c.MustRun(c.Node("virginia"), "INCR", "{s}count")
			}
		},
		"other results": func(c *virtualcluster.Cluster, _ shard.ID) {
			c.MustRun(c.Node("tokyo"), "SET", "{s}large", strings.Repeat("x", popElementBytes))
			for range 20 {
				c.MustRun(c.Node("tokyo"), "GETEX", "{s}large", "PERSIST")
				c.MustRun(c.Node("tokyo"), "GETSET", "{s}large", strings.Repeat("x", popElementBytes))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai", "frankfurt", "virginia"}})
			client := c.Node("frankfurt")
			id := c.CreateShard(c.Node("tokyo"), "s")
			c.MustRun(client, "RPUSH", "{s}jobs", "a")
			c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != client.Self.ID })
			var response kv.Response
			request := c.NewRequest(client, "LPOP", "{s}jobs")
			request.IsPop, request.Caller, request.ResolveUntil = true, &bufferingCaller{limitBytes: math.MaxInt}, math.MaxInt64
			client.Executor.Submit(request, func(result kv.Response) { response = result })
			c.RunFor(time.Second)
			interfere(c, id)
			c.SetFilter(nil)
			if c.RunFor(10 * time.Second); string(response.Result) != "$1\r\na\r\n" {
				t.Errorf("the pop got %q and the error %v, expected a", response.Result, response.Err)
			}
		})
	}
}

func TestCostlyWritesDoNotStarvePops(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{
		Regions: []string{"tokyo", "singapore", "mumbai"}, Configure: func(config *services.Config) { config.MaxWorkWindowBytes = 16 << 20 },
	})
	leader := c.Node("tokyo")
	c.CreateShard(leader, "s")
	c.MustRun(leader, "RPUSH", "{s}jobs", "a", "b", "c")
	isStopped := false
	var runScript func()
	runScript = func() {
		leader.Executor.Submit(c.NewRequest(leader, "EVAL", "for index = 1, 50000 do end redis.call('INCR', KEYS[1])", "1", "{s}count"), func(kv.Response) {
			if !isStopped {
				c.After(0, runScript)
			}
		})
	}
	for range 6 {
		runScript()
		c.RunFor(10 * time.Millisecond)
	}
	defer func() { isStopped = true }()
	if reply, err := c.Run(c.Node("singapore"), "LPOP", "{s}jobs"); reply != "$1\r\na\r\n" {
		t.Errorf("the pop got %q and the error %v, expected a", reply, err)
	}
}

func TestBurstsOfCostlyWritesDoNotStarvePops(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{
		Regions: []string{"tokyo", "singapore", "mumbai"}, Configure: func(config *services.Config) { config.MaxWorkWindowBytes = 16 << 20 },
	})
	leader, remote := c.Node("tokyo"), c.Node("singapore")
	c.CreateShard(leader, "s")
	pendingCount, isStopped := 0, false
	defer func() { isStopped = true }()
	// The leader has no request for an instant between two bursts.
	var startBurst func()
	startBurst = func() {
		for pendingCount < 6 {
			pendingCount++
			leader.Executor.Submit(c.NewRequest(leader, "EVAL", "for index = 1, 50000 do end redis.call('INCR', KEYS[1])", "1", "{s}count"), func(kv.Response) {
				if pendingCount--; pendingCount == 0 && !isStopped {
					c.After(time.Millisecond, startBurst)
				}
			})
		}
	}
	startBurst()
	for range 10 {
		if _, err := c.Run(remote, "LPOP", "{s}empty"); err != nil {
			t.Fatalf("a remote pop got the error %v after %d further attempts", err, remote.Router.Stats().RetryCount)
		}
	}
	if count := remote.Router.Stats().RetryCount; count > 2 {
		t.Errorf("10 remote pops needed %d further attempts, expected at most 2", count)
	}
}

func TestShardsOfALeaderShareTheBoundOnUnexpectedlyLargePops(t *testing.T) {
	t.Parallel()
	const shardCount, elementBytes, popWindowBytes, bufferBytes = 16, 128 << 10, 4 << 20, 1 << 20
	// A pop's work is twice its result. A shard that answers before the caller's buffer is full repeats its refused pops with a whole window.
	const maxSharedBytes, maxRepeatedBytes = 2 * popWindowBytes, popWindowBytes / 2
	for seed := range uint64(10) {
		c := virtualcluster.Start(t, virtualcluster.Options{
			Seed: seed + *seedOffset, Regions: []string{"tokyo", "singapore", "mumbai"},
			Configure: func(config *services.Config) { config.MaxWorkWindowBytes = 8 * popWindowBytes },
		})
		leader, caller := c.Node("tokyo"), &bufferingCaller{limitBytes: bufferBytes}
		for index := range shardCount {
			c.CreateShard(leader, fmt.Sprint(index))
			c.MustRun(leader, "RPUSH", fmt.Sprintf("{%d}ring", index), strings.Repeat("x", elementBytes))
			caller.submitPops(c, leader, 50, "LPOP", fmt.Sprintf("{%d}empty", index))
		}
		c.RunFor(2 * time.Second)
		earlyShards := make(map[string]bool)
		caller.onResult = func(key string) {
			if caller.resultBytes < bufferBytes {
				earlyShards[key] = true
			}
		}
		for index := range shardCount {
			key := fmt.Sprintf("{%d}ring", index)
			caller.submitPops(c, leader, 40, "RPOPLPUSH", key, key)
		}
		c.RunFor(5 * time.Second)
		if maxBytes := maxSharedBytes + len(earlyShards)*maxRepeatedBytes; caller.unknownCount > 0 || caller.resultBytes > maxBytes {
			t.Errorf("seed %d: %d pops have an unknown outcome, and the results have %d bytes, expected 0 and at most %d", seed, caller.unknownCount, caller.resultBytes, maxBytes)
		}
	}
}

func TestLocalPopsBesideOtherShardsDoNotStarveARemotePop(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{
		Regions: []string{"tokyo", "singapore", "mumbai"}, Configure: func(config *services.Config) { config.MaxWorkWindowBytes = 32 << 20 },
	})
	leader, isStopped := c.Node("tokyo"), false
	defer func() { isStopped = true }()
	var repeatCommand func(words ...string)
	repeatCommand = func(words ...string) {
		leader.Executor.Submit(c.NewRequest(leader, words...), func(kv.Response) {
			if !isStopped {
				c.After(0, func() { repeatCommand(words...) })
			}
		})
	}
	for index := range 16 {
		c.CreateShard(leader, fmt.Sprint(index))
	}
	c.MustRun(leader, "RPUSH", "{0}ring", strings.Repeat("x", 20_000))
	for index := range 16 {
		repeatCommand("INCR", fmt.Sprintf("{%d}count", index))
		repeatCommand("RPOPLPUSH", "{0}ring", "{0}ring")
		c.RunFor(5 * time.Millisecond)
	}
	c.RunFor(500 * time.Millisecond)
	remote := c.Node("mumbai")
	for range 10 {
		c.MustRun(remote, "LPOP", "{0}empty")
	}
	if count := remote.Router.Stats().RetryCount; count > 2 {
		t.Errorf("10 remote pops needed %d further attempts, expected at most 2", count)
	}
}
