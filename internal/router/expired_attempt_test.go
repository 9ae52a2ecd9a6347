package router

import (
	"testing"
	"time"
)

func TestAttemptIsNotExecutedAfterItsDeadline(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.nodes[1].Pause()
	f.waitForCalls(f.submitRead(5, "s"), f.submitWrites(5, "s", "a")[0])
	f.world.RunFor(time.Second)
	f.nodes[1].Resume()
	f.world.RunFor(time.Second)
	f.requireApplied(group)
	if len(group.readNodes) > 0 {
		t.Errorf("the read ran on the nodes %v, expected none", group.readNodes)
	}
}

func TestRequestsSucceedAfterSendersClockFellBehind(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.nodes[5].SetClockRate(0.99)
	f.world.RunFor(5 * time.Minute)
	f.requireSuccess(append(f.submitWrites(5, "s", "a", "b"), f.submitRead(5, "s"))...)
	f.requireApplied(group, "a", "b")
}
