package router

import (
	"errors"
	"testing"
	"time"

	"sunkv/internal/kv"
)

func TestWriteThatFindsItsLeaderLateHasDefiniteOutcome(t *testing.T) {
	for delay := clientDeadline - time.Second; delay < clientDeadline; delay += 20 * time.Millisecond {
		f := newFixture(t, 0)
		group := f.addShard("s")
		f.electLeader(group, 0)
		write := f.submitWrites(5, "s", "a")[0]
		f.world.RunFor(delay)
		f.electLeader(group, 1)
		f.waitForCalls(write)
		f.world.RunFor(time.Second)
		switch {
		case write.Err == nil:
			f.requireApplied(group, "a")
		case errors.Is(write.Err, kv.ErrUnavailable) && delay > clientDeadline-800*time.Millisecond:
			f.requireApplied(group)
		default:
			t.Errorf("with an election after %v: %v", delay, write.Err)
		}
	}
}

func TestWriteWithShortDeadlineIsSent(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	request := &kv.Request{Shard: "s", Write: true, Payload: []byte("a"), Deadline: f.nodes[1].Now().Add(50 * time.Millisecond)}
	group.applied = nil
	f.routers[1].Submit(request, func(kv.Response) {})
	f.world.RunFor(time.Second)
	f.requireApplied(group, "a")
}
