package router

import (
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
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

func TestFirstAttemptOfASenderIsNotExecutedAfterItsDeadline(t *testing.T) {
	f := newFixture(t, 0)
	group := f.addShard("s")
	withheld := f.withholdFirst(kindAttempt)
	f.submitWrites(5, "s", "a")
	f.world.RunUntil(time.Second, func() bool { return withheld.From != 0 })
	f.nodes[5].Pause()
	f.world.RunFor(2 * clientDeadline)
	f.routers[1].server.receiveAttempt(peer.Message{
		From: 5, FromBoot: f.nodes[5].Boot, Class: withheld.Class, Payload: withheld.Payload, ClockOffset: f.nodes[1].Now().Sub(f.nodes[5].Now()) + time.Millisecond,
	})
	f.requireApplied(group)
}

func TestRelayedAttemptIsNotExecutedAfterItsDeadline(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.requireSuccess(f.submitWrites(4, "s", "warm")...)
	sendThroughRelay := func(id uint64, payload string) {
		f.nodes[5].Send(4, peer.ClassReplication, kindAttempt, peer.Marshal(&Attempt{
			Id: id, ShardId: group.config.Id, RelayTo: 1, Write: &shard.Write{Sequence: id, Payload: []byte(payload)},
			SendTimeMs: uint64(time.Duration(f.nodes[5].Now()).Milliseconds()), WriteTimeoutMs: 800, ClusterOffsetMs: f.routers[5].computeClusterOffsetMs(),
		}))
		f.world.RunFor(3 * time.Second)
	}
	sendThroughRelay(1, "timely")
	f.world.SetExtraDelay(func(_, _ topology.NodeID) time.Duration { return 450 * time.Millisecond })
	sendThroughRelay(2, "late")
	f.requireApplied(group, "warm", "timely")
}

func TestRefusalOfAnExpiredAttemptExemptsNoLaterOne(t *testing.T) {
	f, group := newWritingFixture(t)
	caller := new(fakeCaller)
	for _, payload := range []string{"first", "second"} {
		withheld := f.withholdFirst(kindAttempt)
		caller.isClosed = false
		f.submitClientWrite(caller, payload, sharedExtension)
		f.world.RunUntil(time.Second, func() bool { return withheld.From != 0 })
		f.nodes[5].Pause()
		f.world.RunFor(3 * time.Second)
		f.world.Deliver(withheld)
		f.world.RunFor(time.Second)
		caller.isClosed = true
		f.routers[5].receiveReply(peer.Message{From: 1, Payload: peer.Marshal(&Reply{Id: f.routers[5].lastAttemptID, Outcome: uint32(shard.OutcomeOverloaded)})})
		f.nodes[5].Resume()
		f.world.RunFor(5 * time.Second)
	}
	f.requireApplied(group)
}
