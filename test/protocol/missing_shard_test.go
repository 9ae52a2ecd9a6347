package protocol

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/testing/virtualcluster"
)

func TestLargeRequestsForAMissingShardRunOnAWorker(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}})
	node := c.Nodes[0]
	c.MustRun(node, "GET", "{missing}key")
	node.StallQueue(eventloop.QueueDryRun, time.Second)
	var replies []string
	for _, words := range [][]string{
		append([]string{"ZADD", "{missing}key", "XX"}, slices.Repeat([]string{"5e-324", "member"}, 500)...),
		append([]string{"EXISTS"}, slices.Repeat([]string{"{other}key"}, 500)...),
	} {
		node.Executor.Submit(c.NewRequest(node, words...), func(response kv.Response) { replies = append(replies, string(response.Result)) })
	}
	c.RunFor(900 * time.Millisecond)
	if len(replies) > 0 {
		t.Fatalf("got the replies %q while the workers were stalled", replies)
	}
	c.RunFor(time.Second)
	if !slices.Equal(replies, []string{":0\r\n", ":0\r\n"}) {
		t.Errorf("the replies are %q, expected 0 twice", replies)
	}
	if _, exists := node.Host.FindShard("missing"); exists {
		t.Error("a write without an effect created its shard")
	}
}

func TestScriptsForAMissingShardReturnEachLargeResultBeforeTheNextRuns(t *testing.T) {
	const scriptCount = 8
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}})
	node := c.Nodes[0]
	// The workers of existing shards are not needed.
	node.StallQueue(eventloop.QueueLongApply, time.Minute)
	replyTimes, suffixes := make(map[mono.Time]bool), make(map[string]bool)
	for range scriptCount {
		request := c.NewRequest(node, "EVAL", "redis.call('DEL', KEYS[1]) return string.rep('m', 2e6) .. math.random(1e9)", "1", "{missing}key")
		node.Executor.Submit(request, func(response kv.Response) {
			if len(response.Result) < 2e6 {
				t.Fatalf("a script returned %q and the error %v", response.Result, response.Err)
			}
			replyTimes[node.Now()], suffixes[string(response.Result[2e6:])] = true, true
		})
	}
	c.RunFor(virtualcluster.RequestTimeout)
	if len(replyTimes) != scriptCount || len(suffixes) != scriptCount {
		t.Errorf("%d scripts returned at %d times, with %d distinct random numbers", scriptCount, len(replyTimes), len(suffixes))
	}
	if _, exists := node.Host.FindShard("missing"); exists {
		t.Error("a script without an effect created its shard")
	}
}
