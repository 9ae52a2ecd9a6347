package flow

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/mono"
)

var testLaw = Law{MinLimit: 100, MaxLimit: 4000, Decrease: 0.5, Increase: 2}

func TestWindowFollowsItsLaw(t *testing.T) {
	const targetDelay = 100 * time.Millisecond
	w := NewWindow(testLaw, 1000)
	for _, step := range []struct {
		name          string
		run           func()
		expectedLimit int
	}{
		{"half a limit was delivered", func() { w.Grow(500) }, 1500},
		{"a part of the limit caused congestion", func() { w.Shrink(1200) }, 600},
		{"more than the limit caused congestion", func() { w.ShrinkOnce(9000, 1, 5) }, 300},
		{"an operation from before that decrease", func() { w.ShrinkOnce(300, 4, 6) }, 300},
		{"an operation from after that decrease", func() { w.ShrinkOnce(300, 5, 7) }, 150},
		{"a decrease below the minimum", func() { w.Shrink(150) }, 100},
		{"a round near the target", func() { w.FinishRound(1000, 125*time.Millisecond, targetDelay) }, 800},
		{"a round far beyond the target", func() { w.FinishRound(800, time.Minute, targetDelay) }, 400},
		{"a round with a negative delay", func() { w.FinishRound(400, -time.Millisecond, targetDelay) }, 800},
		{"an increase beyond the maximum", func() { w.Grow(9000) }, 4000},
	} {
		step.run()
		if w.Limit() != step.expectedLimit {
			t.Fatalf("after %s, the limit is %d, expected %d", step.name, w.Limit(), step.expectedLimit)
		}
	}
}

func TestFairQueueKeepsAShareForEachClass(t *testing.T) {
	for _, test := range []struct {
		quietBytes, busyBytes, maxLimitBytes int
		admitsQuiet, admitsBusy              bool
	}{{0, 9000, 4000, true, false}, {9000, 0, 4000, false, true}, {1000, 1000, 4000, false, false}, {0, 500, 500, true, false}} {
		q := FairQueue{Window: NewWindow(testLaw, 1000)}
		q.AddBytes(Quiet, test.quietBytes)
		q.AddBytes(Busy, test.busyBytes)
		if admitsQuiet, admitsBusy := q.CanAdmit(Quiet, test.maxLimitBytes), q.CanAdmit(Busy, test.maxLimitBytes); admitsQuiet != test.admitsQuiet || admitsBusy != test.admitsBusy {
			t.Errorf("admitsQuiet is %t and admitsBusy is %t, expected %+v", admitsQuiet, admitsBusy, test)
		}
	}
}

func TestFairQueueGrantsInOrderAndSkipsCanceledWaiters(t *testing.T) {
	var grantedIDs []uint64
	q := FairQueue{Window: NewWindow(testLaw, 1000), OnGrant: func(shardID uint64) { grantedIDs = append(grantedIDs, shardID) }}
	for shardID := range uint64(4) {
		waiter := &Waiter{ShardID: shardID, Class: Busy, ByteCount: 600, MaxLimitBytes: testLaw.MaxLimit}
		q.Enqueue(waiter)
		if shardID == 1 {
			waiter.Cancel()
		}
	}
	if q.CanAdmit(Busy, testLaw.MaxLimit) {
		t.Error("a shard was admitted ahead of the waiters")
	}
	q.GrantWaiters()
	if expected := []uint64{0, 2}; !slices.Equal(grantedIDs, expected) || q.Used != 1200 {
		t.Errorf("the shards %v were granted %d bytes, expected %v and 1200", grantedIDs, q.Used, expected)
	}
}

func TestForwardedBytesLowerTheMinimumWriteLimitOfASlowLink(t *testing.T) {
	for _, test := range []struct{ shardWindowBytes, forwardedBytes, expectedLimit int }{
		{80_000, 0, 40_000}, {80_000, 20_000, 30_000}, {80_000, 900_000, 10_000}, {800_000, 900_000, 400_000},
	} {
		w := NewWriteWindow(nil)
		w.ForwardedBytes = test.forwardedBytes
		w.AddBytes(Quiet, test.shardWindowBytes)
		for now := mono.Time(0); now < mono.Time(time.Minute); now = now.Add(time.Second) {
			w.RecordWrite(100, test.shardWindowBytes, now, now.Add(time.Second), 100*time.Millisecond)
		}
		if w.Limit() != test.expectedLimit {
			t.Errorf("the limit is %d after a minute of late writes, expected %+v", w.Limit(), test)
		}
	}
}

func TestTransferTime(t *testing.T) {
	for rate, expected := range map[Rate]time.Duration{0: 0, 4e6: 250 * time.Millisecond, 1e-300: maxTransferTime} {
		if actual := rate.ComputeTransferTime(1e6); actual != expected {
			t.Errorf("1 MB takes %v at %v bytes per second, expected %v", actual, rate, expected)
		}
	}
}
