package budget

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/testing/testwait"
)

const testWriteBytes = 64 << 10

// steppingClock advances by 1 ns with every reading.
type steppingClock struct {
	mono.Clock
	now mono.Time
}

func (c *steppingClock) Now() mono.Time {
	c.now++
	return c.now
}

// fillShard reserves writes for shard until one would have to wait.
func fillShard(a *Admission, shard string) (reservations []Reservation) {
	for {
		reserved, ok := a.TryReserve(shard, testWriteBytes)
		if !ok {
			return reservations
		}
		reservations = append(reservations, reserved)
	}
}

func releaseAll(a *Admission, reservations []Reservation, response kv.Response) {
	for _, reserved := range reservations {
		a.Release(reserved, response)
	}
}

func TestAdmissionLeavesCapacityForEveryShard(t *testing.T) {
	a := NewAdmission(&steppingClock{}, mono.SystemTimers{})
	if hotBytes := len(fillShard(a, "hot")) * testWriteBytes; hotBytes != initialAdmissionBytes/2 {
		t.Errorf("one shard reserved %d bytes, expected half of %d", hotBytes, initialAdmissionBytes)
	}
	for index := range 100 {
		if writeCount := len(fillShard(a, fmt.Sprint(index))); writeCount == 0 || index > 10 && writeCount > 1 {
			t.Fatalf("shard %d reserved %d writes with %d bytes in flight", index, writeCount, a.window.Used)
		}
	}
}

func TestAdmissionLimitFollowsCongestion(t *testing.T) {
	clock := &steppingClock{}
	a := NewAdmission(clock, mono.SystemTimers{})
	expectLimit := func(event string, expected int) {
		t.Helper()
		if limitBytes := a.LimitBytes(); limitBytes != expected || a.window.Used != 0 || len(a.shards) != 0 {
			t.Fatalf("after %s the limit is %d and %d bytes are in flight, expected %d and 0", event, limitBytes, a.window.Used, expected)
		}
	}
	releaseAll(a, fillShard(a, "s"), kv.Response{Err: kv.ErrUnavailable})
	expectLimit("failures without congestion", initialAdmissionBytes)
	single, _ := a.TryReserve("s", testWriteBytes)
	a.Release(single, kv.Response{})
	expectLimit("a success far below the limit", initialAdmissionBytes)
	releaseAll(a, fillShard(a, "s"), kv.Response{IsCongested: true})
	expectLimit("one round of congestion", initialAdmissionBytes/2)
	for range 10 {
		releaseAll(a, fillShard(a, "s"), kv.Response{IsCongested: true})
	}
	expectLimit("lasting congestion", minAdmissionBytes)
	for range 300 {
		releaseAll(a, fillShard(a, "s"), kv.Response{})
	}
	expectLimit("lasting success", maxAdmissionBytes)
	clock.now = clock.now.Add(admissionResetDelay)
	releaseAll(a, fillShard(a, "s"), kv.Response{Err: kv.ErrUnavailable})
	expectLimit("an idle period", initialAdmissionBytes)
}

func TestAdmissionWakesAWaiterAndForgetsOneThatTimedOut(t *testing.T) {
	a := NewAdmission(&steppingClock{}, mono.SystemTimers{})
	reservations := fillShard(a, "s")
	if _, ok := a.Reserve("s", testWriteBytes, 0, time.Millisecond); ok {
		t.Fatal("a full shard got a Reservation")
	}
	granted := make(chan Reservation)
	go func() {
		reserved, _ := a.Reserve("s", testWriteBytes, 0, time.Hour)
		granted <- reserved
	}()
	testwait.Until(t, "the write waits", func() bool { return a.CountWaiters() == 1 })
	releaseAll(a, reservations, kv.Response{})
	a.Release(testwait.Receive(t, granted), kv.Response{})
	if a.window.Used != 0 || len(a.shards) != 0 {
		t.Errorf("%d bytes of %d shards are still reserved", a.window.Used, len(a.shards))
	}
}

func TestStalledShardsLeaveTheirAdmissionToOthers(t *testing.T) {
	clock := &steppingClock{}
	a := NewAdmission(clock, mono.SystemTimers{})
	var stalled []Reservation
	for index := range 10 {
		stalled = append(stalled, fillShard(a, fmt.Sprint(index))...)
	}
	clock.now = clock.now.Add(stallDelay)
	healthy := fillShard(a, "healthy")
	if byteCount := len(healthy) * testWriteBytes; byteCount != initialAdmissionBytes/2 {
		t.Errorf("the healthy shard reserved %d bytes, expected half of %d", byteCount, initialAdmissionBytes)
	}
	if releaseAll(a, append(stalled, healthy...), kv.Response{}); a.window.Used != 0 {
		t.Errorf("%d bytes remain in flight, expected 0", a.window.Used)
	}
}
