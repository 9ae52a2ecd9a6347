package router

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

const (
	defaultDeadline, sharedExtension = 1800 * time.Millisecond, 2700 * time.Millisecond
	writeInterval                    = 50 * time.Millisecond
)

// submitClientWrite submits a write to the shard "s" at node 5, with the default command deadline and extension.
func (f *fixture) submitClientWrite(caller *fakeCaller, payload string, extension time.Duration) *call {
	submitted, now := new(call), f.nodes[5].Now()
	request := &kv.Request{Shard: "s", Write: true, Payload: []byte(payload), Caller: caller, Deadline: now.Add(defaultDeadline + extension), DeadlineExtension: extension}
	caller.inputTime = now
	f.routers[5].Submit(request, func(response kv.Response) { *submitted = call{Response: response, isDone: true} })
	return submitted
}

// stallNode withholds all messages from and to node 5 until resume is called, as TCP does in a partition.
func (f *fixture) stallNode() (resume func()) {
	var withheld []*virtualtime.Packet
	f.world.SetFilter(func(packet *virtualtime.Packet) bool {
		isWithheld := packet.From == 5 || packet.To == 5
		if isWithheld {
			withheld = append(withheld, packet)
		}
		return !isWithheld
	})
	return func() {
		f.world.SetFilter(nil)
		for _, packet := range withheld {
			f.world.Deliver(packet)
		}
	}
}

func newWritingFixture(t *testing.T) (*fixture, *fakeGroup) {
	f, group := newWarmFixture(t, 0)
	f.requireSuccess(f.submitWrites(5, "s", "warm")...)
	group.applied = nil
	return f, group
}

func TestNoWriteTakesEffectAfterTheBalancerHasClosedAnIsolatedNodesSession(t *testing.T) {
	for _, extension := range []time.Duration{0, sharedExtension} {
		for _, checkDelay := range []time.Duration{200 * time.Millisecond, 1200 * time.Millisecond} {
			f, group := newWritingFixture(t)
			caller, resume := &fakeCaller{isPlain: true}, f.stallNode()
			for index := 0; f.routers[5].config.Liveness.IsolatedFor() < IsolationTimeout+checkDelay; index++ {
				f.submitClientWrite(caller, fmt.Sprint(index), extension)
				f.world.RunFor(writeInterval)
			}
			resume()
			f.world.RunFor(writeInterval)
			caller.isClosed = true
			f.world.RunFor(5 * time.Second)
			f.requireApplied(group)
		}
	}
}

func TestWritesOfOpenConnectionsOutlastAnIsolation(t *testing.T) {
	f, group := newWritingFixture(t)
	resume := f.stallNode()
	f.world.RunFor(time.Second)
	write := f.submitClientWrite(&fakeCaller{isPlain: true}, "a", sharedExtension)
	f.world.RunFor(3 * time.Second)
	resume()
	if f.world.RunFor(2 * time.Second); !write.isDone || write.Err != nil {
		t.Errorf("the write ended with %+v, expected a success", *write)
	}
	f.requireApplied(group, "a")
}

// The balancer closes the sessions after 2.2 s, and the node does not learn of that.
func TestExtendedWriteTakesNoEffectAfterItsNodeWasCutOffFromItsRegion(t *testing.T) {
	for _, hasLaterInput := range []bool{false, true} {
		f, group := newWritingFixture(t)
		f.members = []topology.Node{describeNode(5), {ID: 6, Region: describeNode(5).Region}}
		caller, resume := new(fakeCaller), f.stallNode()
		write := f.submitClientWrite(caller, "a", sharedExtension)
		if f.world.RunFor(time.Second); hasLaterInput {
			caller.inputTime = f.nodes[5].Now()
		}
		f.world.RunFor(1200 * time.Millisecond)
		resume()
		f.world.RunFor(5 * time.Second)
		if isApplied := slices.Contains(group.applied, "a"); isApplied != hasLaterInput || (write.Err == nil) != hasLaterInput {
			t.Errorf("with hasLaterInput %t, the write is applied: %t, and has the error %v", hasLaterInput, isApplied, write.Err)
		}
	}
}

func TestExtendedDeadlineLetsNoLargeWriteStayInTransitForLonger(t *testing.T) {
	f, group := newWarmFixture(t, 10)
	f.settings.LinkMbitS = 10
	f.requireSuccess(f.submitWrites(5, "s", "warm")...)
	var timeouts []uint32
	f.world.SetFilter(func(packet *virtualtime.Packet) bool {
		if sent := new(Attempt); packet.Kind == kindAttempt && sent.UnmarshalVT(packet.Payload) == nil {
			timeouts = append(timeouts, sent.WriteTimeoutMs)
		}
		return true
	})
	write := f.submitClientWrite(new(fakeCaller), string(make([]byte, 1<<20)), sharedExtension)
	f.world.RunFor(5 * time.Second)
	if write.Err != nil || len(group.applied) != 2 || int64(slices.Max(timeouts)) > defaultDeadline.Milliseconds() {
		t.Errorf("the write has the error %v and attempts that are valid for %v ms, expected a success and at most %v", write.Err, timeouts, defaultDeadline)
	}
	write = f.submitClientWrite(new(fakeCaller), string(make([]byte, 2400<<10)), sharedExtension)
	if f.world.RunFor(5 * time.Second); !errors.Is(write.Err, kv.ErrUnavailable) {
		t.Errorf("a write that needs 2 s to its leader has the error %v, expected a refusal", write.Err)
	}
}

func TestWaiterTakesNoElementAfterItsNodeWasCutOffFromItsRegion(t *testing.T) {
	f, group := newWritingFixture(t)
	f.members = []topology.Node{describeNode(5), {ID: 6, Region: describeNode(5).Region}}
	waiter, resume := &fakeCaller{inputTime: f.nodes[5].Now()}, f.stallNode()
	f.world.RunFor(2200 * time.Millisecond)
	resume()
	f.world.RunFor(time.Second)
	pop := f.submitPop(waiter, "a")
	if f.waitForCalls(pop); !errors.Is(pop.Err, kv.ErrUnavailable) {
		t.Errorf("the pop has the error %v, expected a refusal", pop.Err)
	}
	f.requireApplied(group)
}
