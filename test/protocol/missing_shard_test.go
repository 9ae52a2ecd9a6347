package protocol

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualcluster"
)

func TestLargeRequestsForAMissingShardRunOnAWorker(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}})
	node := c.Nodes[0]
	c.MustRun(node, "GET", "{missing}key")
	node.StallQueue(eventloop.QueueLongApply, time.Second)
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
