package protocol

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// runBlockedRead returns the response to one request of a blocked read.
func runBlockedRead(c *virtualcluster.Cluster, node *virtualcluster.Node, waitID uint64) kv.Response {
	const blockFor = 2 * time.Second
	request := c.NewRequest(node, "XREAD", "BLOCK", "0", "STREAMS", "{acme}events", "0")
	request.WaitID, request.BlockFor, request.Deadline = waitID, blockFor, request.Deadline.Add(blockFor)
	var response *kv.Response
	node.Executor.Submit(request, func(received kv.Response) { response = &received })
	c.WaitUntil("the read has a response", 2*blockFor, func() bool { return response != nil })
	return *response
}

func TestRenewalSeesEntryThatWasDeletedSinceThePreviousRequest(t *testing.T) {
	for _, region := range []string{"tokyo", "frankfurt"} {
		for _, test := range []struct {
			waitID       uint64
			delay        time.Duration
			expectsEntry bool
		}{{1, 0, true}, {2, 0, false}, {1, 3 * time.Second, false}} {
			c := virtualcluster.Start(t, virtualcluster.Options{})
			leader, reader := c.Node("tokyo"), c.Node(region)
			c.CreateShard(leader, "acme")
			for range 3 {
				if response := runBlockedRead(c, reader, 1); !response.Empty {
					t.Fatalf("the read of an empty stream returned %+v", response)
				}
			}
			c.MustRun(leader, "XADD", "{acme}events", "1-0", "f", "transient")
			c.MustRun(leader, "XDEL", "{acme}events", "1-0")
			c.RunFor(test.delay)
			if response := runBlockedRead(c, reader, test.waitID); response.Err != nil || strings.Contains(string(response.Result), "transient") != test.expectsEntry {
				t.Errorf("%+v in %s: the read returned %q and error %v", test, region, response.Result, response.Err)
			}
		}
	}
}

func TestUnrenewedReadsDoNotFillTheReplica(t *testing.T) {
	const maxShardRequestCount = 8192
	c := virtualcluster.Start(t, virtualcluster.Options{})
	leader := c.Node("tokyo")
	id := c.CreateShard(leader, "acme")
	emptyCount := 0
	for round := 1; round <= 2; round++ {
		for index := range maxShardRequestCount {
			request := c.NewRequest(leader, "XREAD", "BLOCK", "0", "STREAMS", "{acme}events", "0")
			request.WaitID, request.BlockFor = uint64(round*maxShardRequestCount+index), time.Second
			leader.Host.Read(id, request, func(outcome shard.Outcome, _ []byte) {
				if outcome == shard.OutcomeEmpty {
					emptyCount++
				}
			})
		}
		c.RunFor(1500 * time.Millisecond)
		if emptyCount != round*maxShardRequestCount {
			t.Fatalf("%d reads have an empty result after round %d, expected %d", emptyCount, round, round*maxShardRequestCount)
		}
	}
}

func TestRenewalSeesDeletedEntryBesideManyOtherReads(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	leader := c.Node("tokyo")
	id := c.CreateShard(leader, "acme")
	for range 100 {
		request := c.NewRequest(leader, "XREAD", "BLOCK", "0", "STREAMS", "{acme}other", "0")
		request.BlockFor = 30 * time.Second
		leader.Host.Read(id, request, func(shard.Outcome, []byte) {})
	}
	for range 3 {
		runBlockedRead(c, leader, 1)
		c.RunFor(100 * time.Millisecond)
	}
	c.MustRun(leader, "XADD", "{acme}events", "1-0", "f", "transient")
	c.MustRun(leader, "XDEL", "{acme}events", "1-0")
	if response := runBlockedRead(c, leader, 1); !strings.Contains(string(response.Result), "transient") {
		t.Errorf("the read returned %q and error %v, expected the deleted entry", response.Result, response.Err)
	}
}
