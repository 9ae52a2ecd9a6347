package router

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/knownbug"
)

// delayNextWrite delivers the next write of node 5 to node 1 only after its deadline. editAttempt can change it.
func (f *fixture) delayNextWrite(editAttempt func(*Attempt)) {
	withheld := f.withholdFirst(kindAttempt)
	f.submitWrites(5, "s", "late")
	f.world.RunUntil(time.Second, func() bool { return withheld.From != 0 })
	f.nodes[5].Pause()
	f.world.RunFor(2 * clientDeadline)
	sent := new(Attempt)
	if err := sent.UnmarshalVT(withheld.Payload); err != nil || sent.Write == nil {
		f.t.Fatalf("withheld %v with the error %v, expected a write", sent, err)
	}
	editAttempt(sent)
	// The connection's hello has waited as long.
	helloOffset := time.Duration(f.nodes[1].Now()) - time.Duration(sent.SendTimeMs)*time.Millisecond
	f.routers[1].server.receiveAttempt(peer.Message{From: 5, FromBoot: f.nodes[5].Boot, Class: withheld.Class, Payload: peer.Marshal(sent), ClockOffset: helloOffset})
	f.nodes[5].Resume()
	f.world.RunFor(time.Second)
}

func TestAttemptThatIsDelayedWithItsHelloIsNotExecuted(t *testing.T) {
	for _, editAttempt := range []func(*Attempt){func(*Attempt) {}, func(sent *Attempt) { sent.ClusterOffsetMs = 0 }} {
		f := newFixture(t, 0)
		group := f.addShard("s")
		f.delayNextWrite(editAttempt)
		f.requireSuccess(f.submitWrites(5, "s", "timely")...)
		f.requireApplied(group, "timely")
	}
}

func TestFirstAttemptIsNotExecutedAfterItsDeadlineIfClusterTimesDiffer(t *testing.T) {
	f := newFixture(t, 0)
	group := f.addShard("s")
	// The sender's cluster time is ahead by the length of the stall.
	f.delayNextWrite(func(sent *Attempt) { sent.ClusterOffsetMs += (2 * clientDeadline).Milliseconds() })
	knownbug.ExpectFailure(t, "journal/bugs/clients/first_write_relies_on_cluster_time.md", `applied \["?late`, func() error {
		if len(group.applied) > 0 {
			return fmt.Errorf("the shard has applied %q after the deadline", group.applied)
		}
		return nil
	})
}

func TestAttemptIsNotExecutedAfterItsDeadlineIfAnIdleSendersClockRanAhead(t *testing.T) {
	f, group := newWritingFixture(t)
	f.requireSuccess(f.submitWrites(5, "s", "first")...)
	f.nodes[5].SetClockRate(1.01)
	f.world.RunFor(10 * time.Minute)
	f.delayNextWrite(func(*Attempt) {})
	f.requireApplied(group, "first")
}

func TestFirstWriteWithClusterTimeTakesOneRoundTrip(t *testing.T) {
	f, _ := newWarmFixture(t, 0)
	writes := f.submitWrites(5, "s", "a")
	if f.requireSuccess(writes...); writes[0].latency != 4*regionSpacing {
		t.Errorf("the write took %v, expected %v", writes[0].latency, 4*regionSpacing)
	}
}

func TestClockExchangeCorrectsASenderThatFellBehind(t *testing.T) {
	f, group := newWritingFixture(t)
	f.nodes[5].SetClockRate(0.99)
	f.world.RunFor(5 * time.Minute)
	f.requireSuccess(f.submitRead(5, "s"))
	f.world.RunFor(5 * time.Minute)
	f.requireSuccess(f.submitWrites(5, "s", "a", "b")...)
	f.requireApplied(group, "a", "b")
}
