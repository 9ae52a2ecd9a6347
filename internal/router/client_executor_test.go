package router

import (
	"errors"
	"testing"
	"time"

	"sunkv/internal/kv"
)

// A paused node stands for one whose event loop waits for its disk.
func TestClientsOfABlockedLoopGetRefusalsAtTheirDeadline(t *testing.T) {
	f, _ := newWarmFixture(t, 0)
	node, executor := f.nodes[5], ClientExecutor{f.routers[5]}
	node.Pause()
	var errs []error
	submitWrite := func() {
		request := &kv.Request{Shard: "s", Write: true, Payload: []byte("client"), Deadline: node.Now().Add(clientDeadline)}
		executor.Submit(request, func(response kv.Response) { errs = append(errs, response.Err) })
	}
	internal := f.submitWrites(5, "s", "internal")[0]
	submitWrite()
	f.world.RunFor(clientDeadline)
	submitWrite()
	executor.RefuseExpiredRequests()
	if len(errs) != 1 || !errors.Is(errs[0], kv.ErrUnavailable) || internal.isDone {
		t.Fatalf("the clients got %v and the internal write %+v, expected only ErrUnavailable for the expired write", errs, *internal)
	}
	node.Resume()
	f.world.RunFor(clientDeadline)
	if len(errs) != 2 || errs[1] != nil || !internal.isDone {
		t.Errorf("the clients got %v and the internal write %+v, expected a success of the second write, and an end of all", errs, *internal)
	}
}

func TestRequestThatABlockedLoopHasTakenEndsAtItsDeadline(t *testing.T) {
	f, _ := newWarmFixture(t, 0)
	node, executor := f.nodes[5], ClientExecutor{f.routers[5]}
	var errs []error
	executor.Submit(&kv.Request{Shard: "s", Write: true, Payload: []byte("client"), Deadline: node.Now().Add(clientDeadline)}, func(response kv.Response) { errs = append(errs, response.Err) })
	f.world.RunFor(time.Millisecond)
	node.Pause()
	f.world.RunFor(clientDeadline)
	if executor.RefuseExpiredRequests(); len(errs) != 1 || !errors.Is(errs[0], kv.ErrOutcomeUnknown) {
		t.Fatalf("the write got %v at its deadline, expected an unknown outcome", errs)
	}
	node.Resume()
	if f.world.RunFor(clientDeadline); len(errs) != 1 || executor.unanswered.last != nil {
		t.Errorf("the write got %v, expected one response and no remaining operation", errs)
	}
}
