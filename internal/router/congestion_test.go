package router

import (
	"errors"
	"slices"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

func TestOverloadIsReportedAndRefusedEarly(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	group.forcedOutcomes = []shard.Outcome{shard.OutcomeOverloaded}
	delayed := f.submitWrites(5, "s", "a")[0]
	f.requireSuccess(delayed)
	later := f.submitWrites(5, "s", "b")[0]
	f.requireSuccess(later)
	if !delayed.IsCongested || later.IsCongested {
		t.Errorf("IsCongested is %t for the delayed write and %t for a later one, expected true and false", delayed.IsCongested, later.IsCongested)
	}
	group.forcedOutcomes = slices.Repeat([]shard.Outcome{shard.OutcomeOverloaded}, 100)
	refused := f.submitWrites(5, "s", "c")[0]
	f.waitForCalls(refused)
	if !errors.Is(refused.Err, kv.ErrUnavailable) || !refused.IsCongested || refused.latency > clientDeadline*3/4 {
		t.Errorf("got %+v, expected ErrUnavailable and IsCongested well before the deadline", *refused)
	}
}
