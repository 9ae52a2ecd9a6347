package catalog_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

func TestWriteThatChangesNothingCreatesNoShard(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	node := c.Node("frankfurt")
	for line, expected := range map[string]string{
		"DEL {s}key": ":0\r\n", "EXPIRE {s}key 10": ":0\r\n", "HDEL {s}key field": ":0\r\n", "SET {s}key value XX": "$-1\r\n",
		"XADD {s}key NOMKSTREAM * field value": "$-1\r\n", "INCRBY {s}key text": "-ERR",
	} {
		if reply, err := c.Run(node, strings.Fields(line)...); err != nil || !strings.HasPrefix(reply, expected) {
			t.Errorf("%s = %q, %v, expected %q", line, reply, err, expected)
		}
		if _, exists := node.Host.FindShard("s"); exists {
			t.Fatalf("%s created the shard", line)
		}
	}
}

func TestDeletionDoesNotPassTheWriteThatCreatesItsShard(t *testing.T) {
	for delay := time.Duration(0); delay < 600*time.Millisecond; delay += 100 * time.Millisecond {
		c := virtualcluster.Start(t, virtualcluster.Options{})
		node, replies := c.Node("frankfurt"), []string(nil)
		submit := func(words ...string) {
			node.Executor.Submit(c.NewRequest(node, words...), func(response kv.Response) { replies = append(replies, string(response.Result)) })
		}
		submit("DEL", "{s}key")
		c.RunFor(delay)
		submit("SET", "{s}key", "value")
		submit("DEL", "{s}key")
		if c.RunFor(3 * time.Second); !slices.Equal(replies, []string{":0\r\n", "+OK\r\n", ":1\r\n"}) {
			t.Errorf("replies with a delay of %v = %q, expected 0, OK and 1", delay, replies)
		}
	}
}
