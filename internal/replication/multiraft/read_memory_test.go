package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualcluster"
)

// heldCompletionLoop holds the completions of heldQueue while isHolding is set, as a long iteration does.
type heldCompletionLoop struct {
	eventloop.Loop
	heldQueue   eventloop.Queue
	isHolding   bool
	completions []func()
}

func (l *heldCompletionLoop) Submit(queue eventloop.Queue, work func() error, done func()) {
	if queue == l.heldQueue && l.isHolding && done != nil {
		l.Loop.Submit(queue, work, func() { l.completions = append(l.completions, done) })
	} else {
		l.Loop.Submit(queue, work, done)
	}
}

func TestResultsThatWaitForTheLoopAreBounded(t *testing.T) {
	const shardCount, maxResultCount = 40, 17
	for name, queue := range map[string]eventloop.Queue{"GET": eventloop.QueueRead, "GETEX": eventloop.QueueApply} {
		loop := &heldCompletionLoop{heldQueue: queue}
		c := virtualcluster.Start(t, virtualcluster.Options{Configure: func(config *services.Config) {
			if config.Self.Region == "tokyo" {
				loop.Loop, config.Loop = config.Loop, loop
			}
		}})
		tokyo, resultCount := c.Node("tokyo"), 0
		for shard := range shardCount {
			c.MustRun(tokyo, "SETRANGE", fmt.Sprintf("{%d}key", shard), "999999", "x")
		}
		loop.isHolding = true
		for shard := range shardCount {
			request := c.NewRequest(tokyo, name, fmt.Sprintf("{%d}key", shard))
			tokyo.Router.Submit(request, func(response kv.Response) {
				if resultCount++; len(response.Result) < 1e6 {
					t.Fatalf("%s returned %d bytes and %v", name, len(response.Result), response.Err)
				}
			})
		}
		for resultCount < shardCount {
			earlierCount, completions := resultCount, loop.completions
			loop.completions = nil
			for _, done := range completions {
				loop.Post(done)
			}
			c.RunFor(100 * time.Millisecond)
			if resultCount-earlierCount > maxResultCount {
				t.Fatalf("%d results of %s waited for the loop, expected at most %d", resultCount-earlierCount, name, maxResultCount)
			}
		}
	}
}
