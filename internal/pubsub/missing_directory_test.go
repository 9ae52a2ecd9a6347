package pubsub_test

import (
	"testing"
	"time"

	"sunkv/internal/topology"
)

func TestPauseOfBothDirectoriesLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("tokyo-1", "tokyo-2")
	first, second := f.Node("tokyo-2"), f.Node("tokyo-3")
	first.Pause()
	second.Pause()
	f.publishFor(5 * time.Second)
	first.Resume()
	second.Resume()
	f.publishFor(time.Second)
	f.expectAcceptedMessages("after the pause", 100)

	f.Kill(first, second)
	delete(f.received, "tokyo-2")
	f.RunFor(13 * time.Second)
	f.expectDelivery(24)
}

func TestRegionWithoutSlotOwnersLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0, "oregon")
	f.subscribe("frankfurt-1")
	f.Node("frankfurt-1").UpdateSettings([]byte(`{"region_repair_after_seconds": 10}`), func(_ topology.Settings, err error) {
		if err != nil {
			t.Error(err)
		}
	})
	f.RunFor(time.Second)
	f.Kill(f.publisher, f.Node("tokyo-2"), f.Node("tokyo-3"))
	observer := f.Node("frankfurt-1").Topology
	f.WaitUntil("tokyo is lost", time.Minute, func() bool { return observer.SlotOwner("tokyo", 0) == 0 })
	f.Restart(f.publisher)
	f.WaitUntil("tokyo-1 has returned", time.Minute, func() bool { return observer.Health(f.publisher.ID()) == topology.Live })
	f.RunFor(3 * time.Second)
	if f.expectDelivery(24); observer.SlotOwner("tokyo", 0) != 0 {
		t.Fatal("tokyo has slot owners, expected none")
	}
	f.Restart(f.Node("tokyo-2"))
	for end := f.Now() + time.Minute; observer.SlotOwner("tokyo", 0) == 0 && f.Now() < end; {
		f.publishFor(time.Second)
	}
	f.publishFor(time.Second)
	f.expectAcceptedMessages("after the return of the owners", 100)
}

func TestRestartBesideAPausedSubscriberLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.Node("frankfurt-1").Pause()
	f.After(7*time.Second, f.Node("frankfurt-1").Resume)
	f.Restart(f.publisher, f.Node("tokyo-2"), f.Node("tokyo-3"))
	f.publishFor(10 * time.Second)
	f.expectAcceptedMessages("restart", 900)
	f.expectLocalQueries()
}

func TestDirectoriesThatReturnFromAPartitionLoseNoMessage(t *testing.T) {
	for _, outage := range []time.Duration{13500 * time.Millisecond, 17 * time.Second} {
		f := newFixture(t, 0)
		f.publisher = f.Node("tokyo-3")
		f.subscribe("frankfurt-1")
		f.Isolate(f.Node("tokyo-1").ID())
		f.Isolate(f.Node("tokyo-2").ID())
		f.RunFor(outage)
		f.UnblockAll()
		f.publishFor(4 * time.Second)
		f.expectAcceptedMessages(outage.String(), 300)
		f.expectLocalQueries()
	}
}

// expectLocalQueries fails if a message waits for the directory of another region.
func (f *fixture) expectLocalQueries() {
	f.t.Helper()
	f.maxDelay = 0
	if f.expectDelivery(24); f.maxDelay >= roundTrip {
		f.t.Errorf("messages took up to %v, expected less than %v", f.maxDelay, roundTrip)
	}
}
