package server_test

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/server"
	"sunkv/internal/topology"
)

var (
	secondNode = topology.Node{ID: 1 << 40, ClientAddress: "127.0.0.1:2"}
	thirdNode  = topology.Node{ID: 1 << 41, ClientAddress: "127.0.0.1:3"}
)

// changeSlotMap replaces the slot map, and lets all nodes learn of that.
func (f *fixture) changeSlotMap(ranges ...topology.SlotRange) {
	f.server.AssignRanges(ranges...)
	f.server.ObserveSlotMap()
	f.clock.advance(time.Second)
}

// splitSlots returns one range for the shard bar, and one for the shard foo.
func splitSlots(barOwner, fooOwner topology.Node) []topology.SlotRange {
	slot := topology.ComputeSlot("foo")
	return []topology.SlotRange{{Last: slot - 1, Node: barOwner}, {First: slot, Last: topology.SlotCount - 1, Node: fooOwner}}
}

func (f *fixture) assignOwners(barOwner, fooOwner topology.Node) {
	f.changeSlotMap(splitSlots(barOwner, fooOwner)...)
}

// newIoredisFixture returns an old connection of an ioredis Cluster that has sent readCount reads of the shard foo.
func newIoredisFixture(t *testing.T, readCount int) *fixture {
	f := newFixture(t)
	f.servesReads.Store(true)
	f.assignOwners(secondNode, f.server.Self())
	f.client.Call("HELLO", "3")
	f.client.Call("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
	for range readCount {
		f.client.Expect("GET {foo}k", "_nil")
	}
	f.clock.advance(time.Minute)
	return f
}

func TestIoredisGetsNoMovedBeforeALaterCommandOfTheShard(t *testing.T) {
	f := newIoredisFixture(t, 30)
	f.assignOwners(f.server.Self(), secondNode)
	f.client.Send("SET {bar}k v", "GET {foo}k")
	earlier := f.takeSubmission(true)
	f.client.Send("SET {foo}k v")
	for isWrite := false; !isWrite; {
		taken := <-f.submissions
		isWrite = taken.request.Write
		f.execute(taken)
	}
	f.execute(earlier)
	f.client.ExpectReplies("+OK", "_nil", "+OK")
}

func TestIoredisThatPipelinesWithinAShardLeavesOnlyARemovedNode(t *testing.T) {
	f := newIoredisFixture(t, 30)
	f.executeLaterSubmissions()
	f.client.Send("GET {foo}k", "DEL {foo}k")
	f.client.ExpectReplies("_nil", ":0")
	f.assignOwners(f.server.Self(), secondNode)
	f.client.Expect("GET {foo}k", "_nil")
	f.assignOwners(secondNode, secondNode)
	f.client.Expect("GET {foo}k", "-MOVED...")
}

func TestCommandsThatCrossAMovedAreRefused(t *testing.T) {
	f := newIoredisFixture(t, 30)
	f.executeLaterSubmissions()
	f.assignOwners(f.server.Self(), secondNode)
	f.client.Expect("GET {foo}k", "-MOVED 12182 127.0.0.1:2")
	f.client.Send("SET {foo}k v", "MULTI", "SET {foo}k v", "EXEC", "SET {bar}k v")
	f.client.ExpectReplies("-UNAVAILABLE...", "+OK", "+QUEUED", "-UNAVAILABLE...", "+OK")
	f.assignOwners(secondNode, f.server.Self())
	f.client.Expect("GET {foo}k", "_nil")
}

func TestIoredisGetsMovedForSlotOfStoppedNode(t *testing.T) {
	for hasReturned, expected := range map[bool]string{false: "-MOVED 5061 127.0.0.1:3", true: "-MOVED 5061 127.0.0.1:2"} {
		for _, readCount := range []int{0, 30} {
			f := newIoredisFixture(t, readCount)
			if readCount == 0 {
				f.client.Call("CLIENT", "SETINFO", "LIB-VER", "6.2.0")
				f.client.Call("READWRITE")
			}
			f.executeLaterSubmissions()
			// The client notices the stop before the slot map changes.
			f.client.Expect("GET {bar}k", "_nil")
			if f.assignOwners(thirdNode, f.server.Self()); hasReturned {
				f.assignOwners(secondNode, f.server.Self())
			}
			f.client.Expect("GET {bar}k", expected)
		}
	}
}

func TestTargetOfAMovedFollowsLaterChanges(t *testing.T) {
	for _, readCount := range []int{1, 30} {
		f := newIoredisFixture(t, readCount)
		f.executeLaterSubmissions()
		f.assignOwners(thirdNode, f.server.Self())
		f.client.Send("GET {bar}k", "PING")
		f.client.ExpectReplies("_nil", "+PONG")
		for range 30 {
			f.client.Expect("GET {foo}k", "_nil")
		}
		f.assignOwners(thirdNode, secondNode)
		f.client.Expect("GET {foo}k", "-MOVED...")
	}
}

func TestIoredisGetsNoTryAgain(t *testing.T) {
	f := newIoredisFixture(t, 0)
	f.client.Send("SET {foo}k v")
	failed := f.takeSubmission(true)
	f.clock.advance(server.DefaultDeadline)
	failed.done(kv.Response{Err: kv.ErrUnavailable})
	f.client.ExpectReplies("-UNAVAILABLE...")
}
