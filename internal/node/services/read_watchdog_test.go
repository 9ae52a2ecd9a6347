package services

import (
	"errors"
	"testing"
	"time"

	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

type diskReadCounts struct{ startedCount, finishedCount, oldestRead uint64 }

func (c *diskReadCounts) FindOldestDiskRead() uint64 { return c.oldestRead }

func (c *diskReadCounts) CountDiskReads() (startedCount, finishedCount uint64) {
	return c.startedCount, c.finishedCount
}

func TestOnlyReadsWithoutProgressCountAsAStall(t *testing.T) {
	var failure error
	world := virtualtime.NewWorld(virtualtime.Config{OnFail: func(_ *virtualtime.Node, err error) { failure = err }})
	counts, isStalled := new(diskReadCounts), false
	watchDiskReads(world.StartNode(topology.Node{ID: 1}), counts, func(next bool) { isStalled = next })
	expectStall := func(duration time.Duration, expected bool) {
		t.Helper()
		if world.RunFor(duration); isStalled != expected || failure != nil {
			t.Fatalf("with %+v, isStalled is %t and the failure %v, expected %t and none", *counts, isStalled, failure, expected)
		}
	}
	expectStall(time.Minute, false)
	for counts.startedCount = 100; counts.finishedCount < 99; counts.finishedCount++ {
		expectStall(maxReadStall*9/10, false)
	}
	expectStall(maxReadStall+readWatchInterval, true)
	counts.finishedCount++
	expectStall(readWatchInterval, false)
	counts.startedCount++
	if world.RunFor(MaxDiskStall + readWatchInterval); !errors.Is(failure, errReadStalled) {
		t.Fatalf("failure = %v, expected errReadStalled", failure)
	}
}

func TestOneStalledReadStopsTheNodeWhileOthersFinish(t *testing.T) {
	var failure error
	world := virtualtime.NewWorld(virtualtime.Config{OnFail: func(_ *virtualtime.Node, err error) { failure = err }})
	counts := &diskReadCounts{startedCount: 1}
	watchDiskReads(world.StartNode(topology.Node{ID: 1}), counts, func(bool) {})
	finishOtherReads := func(duration time.Duration) {
		for counts.oldestRead = counts.startedCount; duration > 0; duration -= readWatchInterval {
			counts.startedCount, counts.finishedCount = counts.startedCount+1, counts.finishedCount+1
			world.RunFor(readWatchInterval)
		}
	}
	for range 3 {
		if finishOtherReads(MaxDiskStall - time.Second); failure != nil {
			t.Fatalf("failure = %v, expected none", failure)
		}
	}
	if finishOtherReads(MaxDiskStall + time.Second); !errors.Is(failure, errReadStalled) {
		t.Fatalf("failure = %v, expected errReadStalled", failure)
	}
}
