package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/testwait"
)

const bulkMessageBytes = 128 << 10

// sendBulkRange queues the messages numbered from first up to end in one loop iteration, so that they overflow a lane.
func (n *testNode) sendBulkRange(t *testing.T, first, end uint32) {
	n.runOnLoop(func() {
		for number := first; number < end; number++ {
			payload := make([]byte, bulkMessageBytes)
			binary.BigEndian.PutUint32(payload, number)
			if !n.Send(2, peer.ClassBulk, testKind, payload) {
				t.Errorf("message %d was refused", number)
			}
		}
	})
}

// requireBulkRange ignores the messages before first.
func (n *testNode) requireBulkRange(t *testing.T, first, end uint32) {
	t.Helper()
	for expected := first; expected < end; {
		switch number := binary.BigEndian.Uint32(testwait.Receive(t, n.received).Payload); {
		case number == expected:
			expected++
		case number >= first:
			t.Fatalf("received message %d: expected %d", number, expected)
		}
	}
}

func (n *testNode) waitUntilLanesClose(t *testing.T) {
	t.Helper()
	testwait.Until(t, "all lanes are closed", func() (isClosed bool) {
		n.runOnLoop(func() {
			isClosed = !slices.ContainsFunc(n.remotes[2].lanes.senders, func(lane *sender) bool {
				lane.mutex.Lock()
				defer lane.mutex.Unlock()
				return lane.isRunning
			})
		})
		return isClosed
	})
}

// checkBulkOverflow reports false if a lane fails, as it does after a stall of one second. The transport may then lose messages.
func checkBulkOverflow(t *testing.T) bool {
	const messageCount = (maxLaneCount + 2) * laneBytes / bulkMessageBytes
	a, b := startPair(t, Config{})
	defer a.stop()
	defer b.stop()
	var lanes *laneSet
	a.runOnLoop(func() { lanes = &a.remotes[2].lanes })
	hasFailed := func() bool { return lanes.endedEpochCount.Load() > 0 }
	for _, step := range []struct{ first, end, laneCount uint32 }{{0, 4, 1}, {4, messageCount, maxLaneCount}} {
		a.sendBulkRange(t, step.first, step.end)
		testwait.Until(t, "all messages have arrived", func() bool { return hasFailed() || len(b.received) >= int(step.end-step.first) })
		var connectionCount int
		b.runOnLoop(func() {
			if sender := b.remotes[1]; sender != nil {
				connectionCount = len(sender.receivers)
			}
		})
		if hasFailed() {
			return false
		}
		b.requireBulkRange(t, step.first, step.end)
		if connectionCount != int(step.laneCount) {
			t.Errorf("%d messages used %d connections: expected %d", step.end, connectionCount, step.laneCount)
		}
	}
	return true
}

func TestBulkMessagesOverflowIntoLanesAndStayInOrder(t *testing.T) {
	const maxAttemptCount = 10
	for range maxAttemptCount {
		if checkBulkOverflow(t) {
			return
		}
		t.Log("a lane has failed, so the attempt shows nothing")
	}
	t.Errorf("a lane has failed in each of %d attempts, expected one without a failure", maxAttemptCount)
}

func TestBulkMessagesResumeAfterALaneFails(t *testing.T) {
	a, b := startPair(t, Config{IdleTimeout: 100 * time.Millisecond})
	unblock := make(chan struct{})
	b.runOnLoop(func() {
		b.Handle(testKind+1, func(peer.Message) {
			b.remotes[1].receivers[connectionKey{class: peer.ClassBulk}].close()
			<-unblock
		})
	})
	a.runOnLoop(func() { a.Send(2, peer.ClassBulk, testKind+1, nil) })
	a.sendBulkRange(t, 0, 60)
	testwait.Until(t, "a lane has closed", func() (hasClosed bool) {
		a.runOnLoop(func() { hasClosed = a.remotes[2].lanes.endedEpochCount.Load() > 0 })
		return hasClosed
	})
	close(unblock)
	a.waitUntilLanesClose(t)
	a.sendBulkRange(t, 60, 70)
	b.requireBulkRange(t, 60, 70)
}

func TestBulkMessagesReachAPeerThatRestartedWhileIdle(t *testing.T) {
	a, b := startPair(t, Config{IdleTimeout: 20 * time.Millisecond})
	a.sendBulkRange(t, 0, 3)
	b.requireBulkRange(t, 0, 3)
	a.waitUntilLanesClose(t)
	b.stop()
	restarted := startNode(t, 2, Config{})
	a.runOnLoop(func() { a.AddNode(restarted.self) })
	a.sendBulkRange(t, 3, 6)
	restarted.requireBulkRange(t, 3, 6)
}

func TestLaneMergerBoundsTheMessagesBehindAGap(t *testing.T) {
	merger, payload, dispatchedCount := laneMerger{held: map[uint64]frame{}}, make([]byte, 1<<20), 0
	for sequence := range uint64(100) {
		merger.add(position{1, 1 + sequence}, frame{payload: payload}, func(frame) { dispatchedCount++ })
		if sequence == 50 && dispatchedCount > 0 {
			t.Fatalf("%d messages overtook the first", dispatchedCount)
		}
	}
	if dispatchedCount != 100 || merger.heldBytes != 0 {
		t.Errorf("dispatched %d messages and held %d bytes: expected 100 and 0", dispatchedCount, merger.heldBytes)
	}
}

func TestOnlyAFailureOrAnIdleFirstLaneEndsTheEpoch(t *testing.T) {
	for _, test := range []struct {
		laneIndex     uint8
		isIdle        bool
		expectedCount uint64
	}{{0, true, 1}, {1, true, 0}, {1, false, 1}} {
		lane := &sender{remote: &remote{}, class: peer.ClassBulk, laneIndex: test.laneIndex}
		lane.enqueueAt(position{1, 0}, testKind, nil)
		if lane.pending = nil; !test.isIdle {
			lane.dropQueue()
		} else if err := lane.handleDeadline(); !errors.Is(err, errIdle) {
			t.Fatalf("handleDeadline returned %v: expected errIdle", err)
		}
		if count := lane.remote.lanes.endedEpochCount.Load(); count != test.expectedCount {
			t.Errorf("%+v: %d epochs ended", test, count)
		}
		// The loop may have read the epoch before the connection ended.
		lane.enqueueAt(position{1, 1}, testKind, nil)
		if frames, _ := new(frameDecoder).decode(nil, lane.pending); frames[0].kind != kindPosition {
			t.Errorf("%+v: the next connection starts without a position", test)
		}
	}
}

func TestHeldMessagesAreFreedWithTheLastLane(t *testing.T) {
	a, b := startPair(t, Config{})
	a.sendBulkRange(t, 0, 1)
	b.requireBulkRange(t, 0, 1)
	a.runOnLoop(func() { a.remotes[2].lanes.next.Sequence++ })
	a.sendBulkRange(t, 2, 4)
	waitUntilHeld := func(expectedCount int) {
		testwait.Until(t, fmt.Sprint(expectedCount, " messages are held"), func() (isEqual bool) {
			b.runOnLoop(func() { isEqual = len(b.remotes[1].merger.held) == expectedCount })
			return isEqual
		})
	}
	waitUntilHeld(2)
	a.stop()
	waitUntilHeld(0)
}
