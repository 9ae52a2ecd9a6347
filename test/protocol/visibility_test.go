package protocol

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/boundedclock"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/tools/history"
)

// visibilityFixture has bounded clocks, and leases on b, c, d and e.
type visibilityFixture struct {
	*fixture
	sources map[string]*virtualtime.TimeSource
}

// startWithVisibilityTimes calls configure for the time source of each boot, which has the widest bound and no error.
func startWithVisibilityTimes(t *testing.T, options virtualcluster.Options, configure func(region string, source *virtualtime.TimeSource)) visibilityFixture {
	f := visibilityFixture{sources: make(map[string]*virtualtime.TimeSource)}
	options.Settings, options.Configure = `{"bounded_clocks": true}`, func(config *services.Config) {
		source := &virtualtime.TimeSource{Node: config.Loop.(*virtualtime.Node), MaxError: boundedclock.MaxError, Interval: 250 * time.Millisecond}
		configure(config.Self.Region, source)
		config.TimeSource, f.sources[config.Self.Region] = source, source
	}
	f.fixture = startWithDistantReader(t, options)
	f.changeReaders(f.a, f.b, f.c, f.d, f.e)
	f.write(f.a, 0)
	f.WaitUntil("the write blocks reads at e", time.Second, func() bool { return !f.hasLocalRead(f.e) })
	f.await(f.read(f.e))
	f.RunFor(time.Second)
	return f
}

func keepTimeSource(string, *virtualtime.TimeSource) {}

// setExtremeErrors puts frankfurt as far ahead of all other regions as the bounds allow.
func setExtremeErrors(region string, source *virtualtime.TimeSource) {
	if source.Error = -source.MaxError; region == "frankfurt" {
		source.Error = source.MaxError
	}
}

// probeFor reads often enough to find a value that is stale for 1 ms.
func (f *fixture) probeFor(duration time.Duration) {
	for end := f.Now() + duration; f.Now() < end; f.RunFor(250 * time.Microsecond) {
		f.probe()
	}
}

// writeWithProbes reports whether its write at a got a visibility time.
func (f *fixture) writeWithProbes() (isTimed bool) {
	oldCount := f.a.Host.HotKeyStats().TimedWriteCount
	operation := f.write(f.a, 0)
	f.probeFor(600 * time.Millisecond)
	f.require(isAcknowledged(operation), "outage: write was not acknowledged: %v", operation)
	return f.a.Host.HotKeyStats().TimedWriteCount > oldCount
}

func (f *fixture) expectFallback(n *node, expectedCause string) {
	f.t.Helper()
	cause := n.DescribeBoundedClock().FallbackCause
	f.require(strings.Contains(cause, expectedCause) && (cause == "") == (expectedCause == ""), "%s has the fallback cause %q, expected %q", n.Self.Name, cause, expectedCause)
}

func TestTailReadsDoNotWaitWithVisibilityTimes(t *testing.T) {
	f := startWithVisibilityTimes(t, virtualcluster.Options{}, func(_ string, source *virtualtime.TimeSource) { source.MaxError = time.Millisecond })
	holders, reads := []*node{f.a, f.b, f.c, f.d, f.e}, make(map[*node][]*history.Operation)
	for index := range 200 {
		f.write(holders[index%len(holders)], 0)
		for _, n := range holders {
			f.After(f.RandomDuration(20*time.Millisecond), func() { reads[n] = append(reads[n], f.read(n)) })
		}
		f.RunFor(20 * time.Millisecond)
	}
	f.RunFor(time.Second)
	for n, operations := range reads {
		for _, read := range operations {
			f.require(isAcknowledged(read) && read.Return-read.Call < 10*time.Millisecond, "needless work: %s has a slow read: %v", n.Self.Name, read)
		}
	}
}

func TestVisibilityTimesLastWhileReadsOverlapWrites(t *testing.T) {
	f := startWithVisibilityTimes(t, virtualcluster.Options{}, keepTimeSource)
	runWrites := func(readKey string) {
		for range 600 {
			f.proposeCommands("INCR {s0}counter")
			f.RunFor(20 * time.Millisecond)
			f.TryRead(f.e, "GET", readKey)
		}
		f.RunFor(time.Second)
	}
	runWrites("{s0}counter")
	f.require(f.writeWithProbes(), "needless work: visibility times have ended although a holder's reads overlap writes")
	runWrites("{s0}other")
	f.require(!f.writeWithProbes(), "needless work: writes get visibility times although no read overlaps them")
}

func TestVisibilityTimeHoldsAtExtremeClockErrors(t *testing.T) {
	f := startWithVisibilityTimes(t, virtualcluster.Options{}, setExtremeErrors)
	f.require(f.writeWithProbes(), "the write got no visibility time")
}

// One long link makes the visibility time so late that a successor commits the entry long before it.
func TestVisibilityTimeBindsLaterTermsAndNodesWithoutBound(t *testing.T) {
	f := startWithVisibilityTimes(t, virtualcluster.Options{FindRoundTrip: func(from, to string) time.Duration {
		if roundTrip := virtualcluster.FindDefaultRoundTrip(from, to); roundTrip < 250*time.Millisecond {
			return roundTrip / 10
		}
		return 480 * time.Millisecond
	}}, keepTimeSource)
	f.sources[f.d.Self.Region].Failure = errors.New("no daemon")
	f.d.SetClockRate(1.05)
	f.RunFor(time.Second)
	f.expectFallback(f.d, "no daemon")
	index := f.readStatus(f.a).AppliedIndex + 1
	f.After(5*time.Millisecond, func() { f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID())) })
	f.After(300*time.Millisecond, func() { f.require(f.readStatus(f.d).CommitIndex > index, "the successor has not committed the write") })
	f.require(f.writeWithProbes(), "the write got no visibility time")
}

// The step is too small to contradict an earlier report or a heartbeat.
func TestWallClockStepCausesNoStaleRead(t *testing.T) {
	f := startWithVisibilityTimes(t, virtualcluster.Options{}, setExtremeErrors)
	f.sources["frankfurt"].MeasurementInterval = 2 * time.Second
	f.e.StepWallClock(8 * time.Millisecond)
	for range 2 {
		f.require(f.writeWithProbes(), "a write got no visibility time")
	}
	f.expectFallback(f.e, "has stepped by 8ms")
	f.RunFor(12 * time.Second)
	f.expectFallback(f.e, "")
}

func TestHeartbeatsEndContradictedBound(t *testing.T) {
	for _, clockError := range []time.Duration{-200 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(fmt.Sprint(clockError), func(t *testing.T) {
			f := startWithVisibilityTimes(t, virtualcluster.Options{}, func(region string, source *virtualtime.TimeSource) {
				if region == "frankfurt" {
					source.Error = clockError
				}
			})
			f.writeWithProbes()
			f.expectFallback(f.a, "peer frankfurt-1")
			f.expectFallback(f.e, "error bounds allow")
			f.sources["frankfurt"].Error = 0
			f.RunFor(boundedclock.ContradictionPenalty + time.Second)
			f.expectFallback(f.a, "")
			f.expectFallback(f.e, "")
		})
	}
}
