package virtualtime

import (
	"errors"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// startPair starts nodes 1 and 2 in two regions, and records the first byte of each message that node 2 receives.
func startPair(config Config) (world *World, sender, receiver *Node, received *[]byte) {
	world = NewWorld(config)
	sender = world.StartNode(topology.Node{ID: 1, Region: "east"})
	receiver = world.StartNode(topology.Node{ID: 2, Region: "west"})
	received = new([]byte)
	receiver.Handle(0, func(message peer.Message) { *received = append(*received, message.Payload[0]) })
	return world, sender, receiver, received
}

func TestTimerFollowsClockRateAndLastReset(t *testing.T) {
	world, node, _, _ := startPair(Config{})
	var firedAt []time.Duration
	timer := node.NewTimer(func() { firedAt = append(firedAt, world.Now().Round(time.Millisecond)) })
	timer.Reset(8 * time.Second)
	timer.Reset(time.Second)
	timer.Reset(1500 * time.Millisecond)
	node.SetClockRate(3)
	world.RunFor(2 * time.Second)
	timer.Reset(time.Second)
	timer.Stop()
	world.RunFor(time.Minute)
	if !slices.Equal(firedAt, []time.Duration{500 * time.Millisecond}) {
		t.Fatalf("timer fired at %v, expected once at 500ms", firedAt)
	}
}

func TestClassesShareOneLinkQueue(t *testing.T) {
	world, sender, _, received := startPair(Config{LinkMbitS: 8})
	sender.Send(2, peer.ClassBulk, 0, make([]byte, 1_000_000))
	sender.Send(2, peer.ClassLiveness, 0, []byte{1})
	world.RunUntil(time.Minute, func() bool { return len(*received) == 2 })
	if arrival := world.Now().Round(time.Millisecond); arrival != 1050*time.Millisecond {
		t.Fatalf("small message arrived at %v, expected 1.05s", arrival)
	}
	if sender.QueuedBytes(2, peer.ClassBulk) != 1_000_000 {
		t.Fatal("QueuedBytes fell before the acknowledgment could return")
	}
	world.RunFor(50 * time.Millisecond)
	if queuedBytes := sender.QueuedBytes(2, peer.ClassBulk); queuedBytes != 0 {
		t.Fatalf("QueuedBytes = %d after a round trip, expected 0", queuedBytes)
	}
}

func TestSenderQueuesGetLaggingFairShares(t *testing.T) {
	const capacity = 1e6
	var shaper distributedShaper
	var now time.Duration
	// send offers each node's share of the capacity for duration, and returns the delays of their last packets.
	send := func(duration time.Duration, shares ...float64) (delays [2]time.Duration) {
		for end := now + duration; now < end; now += time.Millisecond {
			for index, share := range shares {
				delays[index] = shaper.enqueue(topology.NodeID(index+1), now, int(share*capacity/1000), capacity) - now
			}
		}
		return delays
	}
	const maxIdleDelay = 2 * time.Millisecond
	if delays := send(2*time.Second, 0.8, 0.1); max(delays[0], delays[1]) > maxIdleDelay {
		t.Errorf("steady rates within the capacity have the delays %v", delays)
	}
	if delays := send(150*time.Millisecond, 0.1, 0.8); delays[0] > maxIdleDelay || delays[1] < 50*time.Millisecond {
		t.Errorf("the delays are %v after the rates were exchanged, expected a queue at the second node only", delays)
	}
	if delays := send(2*time.Second, 0.1, 0.8); max(delays[0], delays[1]) > maxIdleDelay {
		t.Errorf("the delays are still %v after 2s", delays)
	}
}

func TestPauseDelaysMessagesAndPartitionLosesThem(t *testing.T) {
	world, sender, receiver, received := startPair(Config{})
	receiver.Pause()
	for index := range byte(4) {
		world.SetBlocked(1, 2, index == 2)
		sender.Send(2, peer.ClassRead, 0, []byte{index})
	}
	world.RunFor(time.Second)
	if len(*received) != 0 {
		t.Fatalf("paused node received %v", *received)
	}
	receiver.Resume()
	world.RunFor(0)
	if !slices.Equal(*received, []byte{0, 1, 3}) {
		t.Fatalf("received %v, expected [0 1 3]", *received)
	}
}

func TestDuplicateNeverReachesLaterBoot(t *testing.T) {
	world, sender, receiver, received := startPair(Config{})
	var withheld *Packet
	world.SetFilter(func(packet *Packet) bool { withheld = packet; return false })
	sender.Send(2, peer.ClassRead, 0, []byte{7})
	world.Deliver(withheld)
	world.RunFor(time.Second)
	world.StartNode(receiver.Self).Handle(0, func(peer.Message) { t.Error("duplicate reached a later boot") })
	world.Deliver(withheld)
	world.RunFor(time.Second)
	if len(*received) != 1 {
		t.Fatalf("first boot received %v, expected one message", *received)
	}
}

func TestOrderedQueueStallsAndStopsAtFailure(t *testing.T) {
	var failure error
	world, node, _, _ := startPair(Config{OnFail: func(_ *Node, err error) { failure = err }})
	errDisk := errors.New("disk error")
	var finished []int
	node.StallQueue(eventloop.QueueLog, time.Second)
	for index, err := range []error{nil, nil, nil, errDisk, nil} {
		node.Submit(eventloop.QueueLog, func() error { return err }, func() { finished = append(finished, index) })
	}
	world.RunFor(999 * time.Millisecond)
	if len(finished) != 0 {
		t.Fatalf("jobs %v finished during the stall", finished)
	}
	world.RunFor(time.Second)
	if !slices.Equal(finished, []int{0, 1, 2}) || !errors.Is(failure, errDisk) {
		t.Fatalf("finished = %v and failure = %v, expected [0 1 2] and the disk error", finished, failure)
	}
}

func TestSeedDeterminesMessageFaults(t *testing.T) {
	run := func(seed uint64) []byte {
		world, sender, _, received := startPair(Config{Seed: seed})
		world.SetMessageFaults(MessageFaults{LossRate: 0.2, DuplicateRate: 0.2, ReorderRate: 0.2, ReorderDelay: time.Second})
		for index := range byte(100) {
			sender.Send(2, peer.ClassRead, 0, []byte{index})
		}
		world.RunFor(time.Minute)
		return *received
	}
	if first := run(1); !slices.Equal(first, run(1)) || slices.Equal(first, run(2)) || slices.IsSorted(first) {
		t.Fatalf("seed 1 delivered %v: expected a reordering that depends on the seed alone", first)
	}
}
