package router

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualtime"
)

type fakeCaller struct {
	isClosed bool
	// isPlain makes CheckStart ignore isClosed. refusal is its result otherwise.
	isPlain   bool
	refusal   error
	inputTime mono.Time
}

func (c *fakeCaller) FindInputTime() mono.Time { return c.inputTime }

func (*fakeCaller) EncodeRefusal(error) []byte { return []byte("refusal") }

func (c *fakeCaller) IsConnected() bool { return !c.isClosed }

func (c *fakeCaller) CheckStart() error {
	if c.isClosed && !c.isPlain {
		return errCallerGone
	}
	return c.refusal
}

// submitPop submits a pop to the shard "s" at node 5. Its result is its payload.
func (f *fixture) submitPop(caller *fakeCaller, payload string) *call {
	return f.submit(5, &kv.Request{Shard: "s", Write: true, Payload: []byte(payload), IsPop: true, Caller: caller, ResolveUntil: math.MaxInt64})
}

func (f *fixture) dropMessages(isDropped func(packet *virtualtime.Packet) bool) {
	f.world.SetFilter(func(packet *virtualtime.Packet) bool { return !isDropped(packet) })
}

func TestPopIsResolvedBeyondItsDeadline(t *testing.T) {
	for name, isDropped := range map[string]func(*virtualtime.Packet) bool{
		"attempts": func(packet *virtualtime.Packet) bool { return packet.Kind == kindAttempt },
		"replies":  func(packet *virtualtime.Packet) bool { return packet.Kind == kindReply },
	} {
		t.Run(name, func(t *testing.T) {
			f, group := newWarmFixture(t, 0)
			f.dropMessages(isDropped)
			pop := f.submitPop(new(fakeCaller), "a")
			f.world.RunFor(20 * time.Second)
			f.world.SetFilter(nil)
			f.world.RunFor(5 * time.Second)
			if string(pop.Result) != "a" {
				t.Errorf("the pop has the result %q and the error %v, expected a", pop.Result, pop.Err)
			}
			f.requireApplied(group, "a")
		})
	}
}

func TestPopOfDisconnectedCallerIsNotRepeated(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.dropMessages(func(packet *virtualtime.Packet) bool { return packet.Kind == kindAttempt })
	caller := new(fakeCaller)
	pop := f.submitPop(caller, "a")
	f.world.RunFor(500 * time.Millisecond)
	caller.isClosed = true
	f.world.SetFilter(nil)
	f.world.RunFor(5 * time.Second)
	if !errors.Is(pop.Err, kv.ErrOutcomeUnknown) {
		t.Errorf("the pop has the error %v, expected an unknown outcome", pop.Err)
	}
	f.requireSuccess(f.submitWrites(5, "s", "b")...)
	f.requireApplied(group, "b")
}

func TestWriteThatWaitedInTheInboxDuringAPauseChecksItsCaller(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	caller := new(fakeCaller)
	f.nodes[5].Pause()
	pop := f.submitPop(caller, "a")
	f.world.RunFor(time.Second)
	caller.isClosed = true
	f.nodes[5].Resume()
	if f.waitForCalls(pop); !errors.Is(pop.Err, kv.ErrUnavailable) {
		t.Errorf("the pop has the error %v, expected a refusal", pop.Err)
	}
	f.requireApplied(group)
}

func TestQueuedPopOfDisconnectedCallerDoesNotStart(t *testing.T) {
	f := newFixture(t, 0)
	group, caller := f.addShard("s"), new(fakeCaller)
	f.electLeader(group, 0)
	pop := f.submitPop(caller, "a")
	f.world.RunFor(500 * time.Millisecond)
	caller.isClosed = true
	f.electLeader(group, 1)
	if f.waitForCalls(pop); !errors.Is(pop.Err, kv.ErrUnavailable) {
		t.Errorf("the pop has the error %v, expected a refusal", pop.Err)
	}
	f.requireApplied(group)
}

func TestAppliedPopsReturnResultsThatExceedTheLink(t *testing.T) {
	for _, linkMbitS := range []float64{0, 20} {
		f, group := newWarmFixture(t, linkMbitS)
		f.settings.LinkMbitS, group.writeResultBytes = linkMbitS, 3<<20
		var pops []*call
		for index := range 64 {
			pops = append(pops, f.submitPop(new(fakeCaller), fmt.Sprint(index)))
		}
		f.world.RunFor(2 * time.Minute)
		var delivered []string
		for index, pop := range pops {
			if len(pop.Result) == group.writeResultBytes {
				delivered = append(delivered, fmt.Sprint(index))
			} else if !errors.Is(pop.Err, kv.ErrUnavailable) {
				t.Errorf("at %v Mbit/s, pop %d has the error %v, expected a result or a refusal", linkMbitS, index, pop.Err)
			}
		}
		if len(delivered)*group.writeResultBytes < popWindowBytes {
			t.Errorf("at %v Mbit/s, only the pops %s were delivered", linkMbitS, strings.Join(delivered, " "))
		}
		f.requireApplied(group, delivered...)
	}
}

func TestShardsShareOneWindowOfPops(t *testing.T) {
	const shardCount = 20
	f := newFixture(t, 0)
	for index := range shardCount {
		f.addShard(fmt.Sprint(index))
		f.requireSuccess(f.submitRead(5, fmt.Sprint(index)))
	}
	var pops []*call
	for index := range 16 * shardCount {
		pops = append(pops, f.submit(5, &kv.Request{Shard: fmt.Sprint(index % shardCount), Write: true, Payload: []byte("a"), IsPop: true}))
	}
	f.world.RunFor(regionSpacing)
	if count := f.routers[5].Stats().ForwardedWriteCount; count < shardCount || count > shardCount+nodePopWindowBytes/initialPopResultBytes {
		t.Errorf("%d pops are in flight, expected one per shard and at most the node's window more", count)
	}
	if f.requireSuccess(pops...); f.routers[5].popBytes != 0 {
		t.Errorf("%d bytes remain in the window, expected 0", f.routers[5].popBytes)
	}
}

func TestSmallPipelinedPopsTakeTwoRoundTrips(t *testing.T) {
	f, _ := newWarmFixture(t, 0)
	var pops []*call
	for range 1000 {
		pops = append(pops, f.submitPop(new(fakeCaller), "a"))
	}
	if f.requireSuccess(pops...); pops[len(pops)-1].latency > 450*time.Millisecond {
		t.Errorf("the last pop took %v, expected two round trips of 200 ms", pops[len(pops)-1].latency)
	}
}

func TestLargePopsOfOtherShardsDelayNoSmallPops(t *testing.T) {
	f, _ := newWarmFixture(t, 0)
	f.requireSuccess(f.submitPop(new(fakeCaller), "a"))
	f.routers[5].popBytes += nodePopWindowBytes
	var pops []*call
	for range 100 {
		pops = append(pops, f.submitPop(new(fakeCaller), "a"))
	}
	if f.requireSuccess(pops...); pops[len(pops)-1].latency > 450*time.Millisecond {
		t.Errorf("the last pop took %v, expected at most two round trips of 200 ms", pops[len(pops)-1].latency)
	}
}

func TestLostAttemptsOfPopsLeaveTheWriteWindow(t *testing.T) {
	f, _ := newWarmFixture(t, 4)
	f.settings.LinkMbitS = 4
	f.dropMessages(func(packet *virtualtime.Packet) bool { return packet.Kind == kindAttempt })
	pop := f.submitPop(new(fakeCaller), strings.Repeat("a", 40_000))
	f.world.RunFor(3 * time.Minute)
	if count := len(f.routers[5].attempts); count > 100 {
		t.Errorf("the router tracks %d attempts, expected those of one minute", count)
	}
	f.world.SetFilter(nil)
	if f.world.RunFor(5 * time.Second); !pop.isDone || pop.Err != nil {
		t.Errorf("the pop has ended: %t, with the error %v, expected its result", pop.isDone, pop.Err)
	}
}

func TestPopWithALostAttemptEndsWithoutSpaceOrSession(t *testing.T) {
	for _, outcome := range []shard.Outcome{shard.OutcomeShardFull, shard.OutcomeDiskFull, shard.OutcomeStaleBase} {
		f, group := newWarmFixture(t, 0)
		f.withholdFirst(kindAttempt)
		pop := f.submitPop(new(fakeCaller), "a")
		if f.world.RunFor(500 * time.Millisecond); outcome == shard.OutcomeStaleBase {
			group.evictedIndex = 100
		} else {
			group.forcedOutcomes = []shard.Outcome{outcome}
		}
		f.world.RunFor(5 * time.Second)
		if !pop.isDone || slices.Contains(group.applied, "a") {
			t.Errorf("after outcome %d, the pop has ended: %t, and %q are applied, expected a refusal", outcome, pop.isDone, group.applied)
		}
		f.requireSuccess(f.submitWrites(5, "s", "b")...)
	}
}

func TestResultBacklogOfOneShardRefusesNoSmallPopOfAnother(t *testing.T) {
	f, group := newWarmFixture(t, 200)
	other := f.addShard("other")
	submitSmallPop := func() *call {
		return f.submit(5, &kv.Request{Shard: "other", Write: true, Payload: []byte("small"), IsPop: true})
	}
	f.requireSuccess(submitSmallPop())
	group.writeResultBytes = 3 << 20
	for range 8 {
		f.submitPop(new(fakeCaller), "large")
	}
	f.world.RunFor(regionSpacing)
	pop := submitSmallPop()
	f.world.RunFor(3 * regionSpacing)
	f.requireApplied(other, "small", "small")
	f.requireSuccess(pop)
}

func TestPopWhoseResultIsGoneEndsSoonAfterAPartition(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.dropMessages(func(packet *virtualtime.Packet) bool { return packet.To == 5 })
	pop := f.submitPop(new(fakeCaller), "a")
	f.world.RunFor(20 * time.Second)
	group.forcedOutcomes = slices.Repeat([]shard.Outcome{shard.OutcomeResultLost}, 100)
	f.world.SetFilter(nil)
	if f.world.RunFor(4 * time.Second); !errors.Is(pop.Err, kv.ErrOutcomeUnknown) {
		t.Errorf("the pop has ended: %t, with the error %v, expected an unknown outcome", pop.isDone, pop.Err)
	}
}

func TestPopOfAnEvictedSessionWaitsForASlowHolder(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.withholdFirst(kindAttempt)
	pop := f.submitPop(new(fakeCaller), "a")
	f.world.RunFor(500 * time.Millisecond)
	group.evictedIndex = 100
	var slowReply Reply
	f.dropMessages(func(packet *virtualtime.Packet) bool {
		return packet.Kind == kindReply && packet.From == 2 && slowReply.UnmarshalVT(packet.Payload) == nil
	})
	f.world.RunFor(10 * time.Second)
	f.world.SetFilter(nil)
	f.nodes[2].Send(5, peer.ClassLargeWrite, kindReply, peer.Marshal(&Reply{Id: slowReply.Id, Outcome: uint32(shard.OutcomeDone), Result: []byte("a")}))
	if f.world.RunFor(time.Second); string(pop.Result) != "a" {
		t.Errorf("the pop has the result %q and the error %v, expected a", pop.Result, pop.Err)
	}
}

func TestSilentFollowerEndsNoWaitForTheLeadersReply(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.nodes[3].Crash()
	f.world.RunFor(5 * time.Second)
	withheld := f.withholdFirst(kindReply)
	pop := f.submitPop(new(fakeCaller), "a")
	f.world.RunUntil(time.Second, func() bool { return withheld.From != 0 })
	group.forcedOutcomes = slices.Repeat([]shard.Outcome{shard.OutcomeResultLost}, 100)
	f.world.RunFor(15 * time.Second)
	f.world.Deliver(withheld)
	if f.world.RunFor(time.Second); string(pop.Result) != "a" {
		t.Errorf("the pop has the result %q and the error %v, expected a", pop.Result, pop.Err)
	}
}

func TestPopsWaitForResultsThatNeedMinutesOfTheirLink(t *testing.T) {
	for _, isCached := range []bool{true, false} {
		f, group := newWarmFixture(t, 0)
		f.world.SetClassRate(f.nodes[1].Self.Region, f.nodes[5].Self.Region, 1)
		group.writeResultBytes = 2 << 20
		var pops []*call
		for index := range 8 {
			pops = append(pops, f.submitPop(new(fakeCaller), fmt.Sprint(index)))
		}
		if f.world.RunFor(500 * time.Millisecond); !isCached {
			group.forcedOutcomes = slices.Repeat([]shard.Outcome{shard.OutcomeResultLost}, 1000)
		}
		f.world.RunFor(140 * time.Second)
		for index, pop := range pops {
			if len(pop.Result) != group.writeResultBytes {
				t.Errorf("with isCached %t, pop %d has %d bytes and the error %v, expected its result", isCached, index, len(pop.Result), pop.Err)
			}
		}
	}
}

func TestPopWaitsForOneResultThatNeedsOverAMinuteOfItsLink(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.world.SetClassRate(f.nodes[1].Self.Region, f.nodes[5].Self.Region, 0.4)
	group.writeResultBytes = 4 << 20
	pop := f.submitPop(new(fakeCaller), "a")
	if f.world.RunFor(90 * time.Second); len(pop.Result) != group.writeResultBytes {
		t.Errorf("the pop has %d bytes and the error %v, expected its result", len(pop.Result), pop.Err)
	}
}

func TestRepeatsOfAPopQueueNoCopyOfItsResult(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.world.SetClassRate(f.nodes[1].Self.Region, f.nodes[5].Self.Region, 0.25)
	// The link needs 134.2 s for the first result, and 6.4 s for the second.
	for _, step := range []struct {
		resultBytes int
		timeout     time.Duration
	}{{4 << 20, 136 * time.Second}, {200_000, 8 * time.Second}} {
		group.writeResultBytes = step.resultBytes
		pop := f.submitPop(new(fakeCaller), "a")
		if f.world.RunUntil(step.timeout, func() bool { return pop.isDone }); len(pop.Result) != step.resultBytes {
			t.Fatalf("after %v, the pop has %d bytes and the error %v, expected %d bytes", step.timeout, len(pop.Result), pop.Err, step.resultBytes)
		}
	}
	f.requireApplied(group, "a", "a")
}

func TestLostResultOfAPopIsSentAgainOnALinkThatNeverDrains(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.world.SetClassRate(f.nodes[1].Self.Region, f.nodes[5].Self.Region, 8)
	group.writeResultBytes = 2 << 20
	withheld := f.withholdFirst(kindReply)
	pop := f.submitPop(new(fakeCaller), "a")
	f.world.RunUntil(time.Second, func() bool { return withheld.From != 0 })
	// Other messages of the class arrive at the rate of the link.
	for step := 0; step < 300 && !pop.isDone; step++ {
		f.world.RunFor(100 * time.Millisecond)
		f.nodes[1].Send(5, peer.ClassLargeWrite, kindReply, peer.Marshal(&Reply{Result: make([]byte, 100_000)}))
	}
	if len(pop.Result) != group.writeResultBytes {
		t.Errorf("after 30 s, the pop has %d bytes and the error %v, expected its result", len(pop.Result), pop.Err)
	}
}

func TestPopWithATokenOutlastsItsDeadlineOnlyWhileItsResultIsInTransit(t *testing.T) {
	const resultBytes = 3 << 20
	startPops := func(t *testing.T, caller *fakeCaller) (*fixture, []*call) {
		f, group := newWarmFixture(t, 0)
		f.world.SetClassRate(f.nodes[1].Self.Region, f.nodes[5].Self.Region, 4)
		group.writeResultBytes = resultBytes
		var pops []*call
		for _, payload := range []string{"a", "b"} {
			pops = append(pops, f.submit(5, &kv.Request{Shard: "s", Write: true, Payload: []byte(payload), HasToken: true, Caller: caller}))
		}
		return f, pops
	}
	t.Run("slow link", func(t *testing.T) {
		f, pops := startPops(t, &fakeCaller{isPlain: true})
		f.world.RunFor(15 * time.Second)
		for index, pop := range pops {
			if len(pop.Result) != resultBytes {
				t.Errorf("pop %d has %d bytes and the error %v, expected its result", index, len(pop.Result), pop.Err)
			}
		}
	})
	for name, injectFault := range map[string]func(*fixture, *fakeCaller){
		"silent leader": func(f *fixture, _ *fakeCaller) { f.dropMessages(func(*virtualtime.Packet) bool { return true }) },
		"closed client": func(_ *fixture, caller *fakeCaller) { caller.isClosed = true },
	} {
		t.Run(name, func(t *testing.T) {
			caller := &fakeCaller{isPlain: true}
			f, pops := startPops(t, caller)
			f.world.RunFor(3 * time.Second)
			injectFault(f, caller)
			f.world.RunFor(resolutionInterval + 200*time.Millisecond)
			for index, pop := range pops {
				if !errors.Is(pop.Err, kv.ErrOutcomeUnknown) {
					t.Errorf("pop %d has the error %v, expected an unknown outcome", index, pop.Err)
				}
			}
		})
	}
}

func TestBurstOfPopsWithATokenStaysWithinTheLink(t *testing.T) {
	const popCount, resultBytes = 32, 1_500_000
	f, group := newWarmFixture(t, 0)
	f.world.SetClassRate(f.nodes[1].Self.Region, f.nodes[5].Self.Region, 10)
	f.settings.LinkMbitS, group.writeResultBytes = 10, resultBytes
	var pops []*call
	for index := range popCount {
		pops = append(pops, f.submit(5, &kv.Request{Shard: "s", Write: true, Payload: fmt.Append(nil, index), HasToken: true, Caller: &fakeCaller{isPlain: true}}))
	}
	f.world.RunFor(time.Second)
	if byteCount := f.nodes[1].QueuedBytes(5, peer.ClassLargeWrite); byteCount == 0 || byteCount > 4*resultBytes {
		t.Errorf("the leader has queued %d bytes of results, expected 1 to %d", byteCount, 4*resultBytes)
	}
	f.world.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "journal/bugs/commands/once_pop_loses_elements_on_slow_link.md", `pops were applied without a result`, func() error {
		if lost := slices.DeleteFunc(pops, func(pop *call) bool { return !errors.Is(pop.Err, kv.ErrOutcomeUnknown) }); len(lost) > 0 {
			return fmt.Errorf("%d of %d pops were applied without a result, expected 0", len(lost), popCount)
		}
		return nil
	})
}

func TestLateResultsWithATokenShareTheLinkWithPops(t *testing.T) {
	const blockCount, resultBytes, linkMbitS = 16, 1_500_000, 2.5
	for name, test := range map[string]struct {
		popCount, expectedCount int
		hasToken                bool
	}{
		"limited by the credit":            {popCount: 4, expectedCount: 4, hasToken: true},
		"limited by maxResultTransferTime": {popCount: 10, expectedCount: 2, hasToken: true},
		"without a token":                  {popCount: 4},
	} {
		t.Run(name, func(t *testing.T) {
			f, group := newWarmFixture(t, 0)
			f.world.SetClassRate(f.nodes[1].Self.Region, f.nodes[5].Self.Region, linkMbitS)
			f.settings.LinkMbitS, group.writeResultBytes = linkMbitS, resultBytes
			submitWrites := func(count int, template kv.Request) (calls []*call) {
				for index := range count {
					request := template
					request.Shard, request.Write, request.Payload = "s", true, fmt.Append(nil, index)
					calls = append(calls, f.submit(5, &request))
				}
				f.world.RunFor(500 * time.Millisecond)
				return calls
			}
			countResults := func(calls []*call) int {
				return len(slices.DeleteFunc(calls, func(write *call) bool { return len(write.Result) != resultBytes }))
			}
			pops := submitWrites(test.popCount, kv.Request{IsPop: true, ResolveUntil: math.MaxInt64, Caller: &fakeCaller{}})
			blocks := submitWrites(blockCount, kv.Request{HasToken: test.hasToken, Caller: &fakeCaller{isPlain: true}})
			if count := f.nodes[1].QueuedBytes(5, peer.ClassLargeWrite) / resultBytes; count != test.popCount+test.expectedCount {
				t.Errorf("the leader has queued %d results, expected %d", count, test.popCount+test.expectedCount)
			}
			f.world.RunFor(maxResultTransferTime)
			if count := countResults(pops); count != test.popCount {
				t.Errorf("%d pops have their results, expected %d", count, test.popCount)
			}
			if count := countResults(blocks); count != test.expectedCount {
				t.Errorf("%d blocks have their results, expected %d", count, test.expectedCount)
			}
		})
	}
}
