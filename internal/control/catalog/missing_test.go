package catalog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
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
		c.RunFor(3 * time.Second)
		if !slices.Equal(replies, []string{":0\r\n", "+OK\r\n", ":1\r\n"}) {
			t.Errorf("replies with a delay of %v = %q, expected 0, OK and 1", delay, replies)
		}
	}
}

func TestReadOfAMissingShardIsLocalAndSeesItsCreation(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
	c.RunFor(10 * time.Second)
	measure := func(node *virtualcluster.Node, expected string, words ...string) time.Duration {
		start := c.Now()
		if reply := c.MustRun(node, words...); reply != expected {
			t.Fatalf("%q at %s = %q, expected %q", words, node.Self.Name, reply, expected)
		}
		return c.Now() - start
	}
	var firstReads, repeatedReads, creations []time.Duration
	for index := range 3 * len(c.Nodes) * len(c.Nodes) {
		reader, writer, key := c.Nodes[index%len(c.Nodes)], c.Nodes[index/len(c.Nodes)%len(c.Nodes)], fmt.Sprintf("{s%d}key", index)
		firstReads = append(firstReads, measure(reader, "$-1\r\n", "GET", key))
		repeatedReads = append(repeatedReads, measure(reader, "$-1\r\n", "GET", key))
		creations = append(creations, measure(writer, "+OK\r\n", "SET", key, "v"))
		measure(reader, "$1\r\nv\r\n", "GET", key)
	}
	for name, durations := range map[string][]time.Duration{"first read": firstReads, "repeated read": repeatedReads, "creation": creations} {
		slices.Sort(durations)
		t.Logf("%s: median %v, maximum %v", name, durations[len(durations)/2], slices.Max(durations))
	}
	if slowest := slices.Max(slices.Concat(firstReads, repeatedReads)); slowest > 10*time.Millisecond {
		t.Errorf("the slowest read took %v, expected no round trip between regions", slowest)
	}
}

func TestIsolatedRegionDoesNotMissACreation(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
	c.RunFor(10 * time.Second)
	isolated := c.Node("frankfurt")
	c.MustRun(isolated, "GET", "{s}key")
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return (packet.From == isolated.ID()) == (packet.To == isolated.ID())
	})
	for start := c.Now(); ; {
		if _, err := c.Run(c.Node("tokyo"), "SET", "{s}key", "value"); c.Now()-start > 5*time.Second {
			t.Fatalf("the creation took over 5s: %v", err)
		} else if err == nil {
			t.Log(c.Now() - start)
			break
		}
	}
	if reply, err := c.Run(isolated, "GET", "{s}key"); err == nil {
		t.Fatalf("the isolated region served %q", reply)
	}
}
