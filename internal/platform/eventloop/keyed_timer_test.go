package eventloop_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func TestKeysRunOnceAtTheirEarliestTime(t *testing.T) {
	world := virtualtime.NewWorld(virtualtime.Config{})
	var order []int
	s := eventloop.NewKeyedTimer(world.StartNode(topology.Node{ID: 1, Region: "a"}), func(key int) { order = append(order, key) })
	s.Add(1, 3*time.Second)
	s.Add(2, 2*time.Second)
	s.Add(3, 2*time.Second)
	s.Add(1, time.Second)
	s.Add(2, time.Hour)
	s.Remove(3)
	world.RunFor(1500 * time.Millisecond)
	if !slices.Equal(order, []int{1}) {
		t.Fatalf("ran %v after 1.5 s: expected [1]", order)
	}
	world.RunFor(2 * time.Hour)
	if !slices.Equal(order, []int{1, 2}) || s.Len() != 0 {
		t.Fatalf("ran %v with %d left: expected [1 2]", order, s.Len())
	}
}

func TestLongDelaysShareWakeUps(t *testing.T) {
	world := virtualtime.NewWorld(virtualtime.Config{})
	start, runTimes := world.Now(), map[time.Duration]bool{}
	s := eventloop.NewKeyedTimer(world.StartNode(topology.Node{ID: 1, Region: "a"}), func(delay time.Duration) {
		runTimes[world.Now()] = true
		if lateness := world.Now() - start - delay; lateness < 0 || lateness > eventloop.TimerResolution {
			t.Errorf("the key with the delay %v ran %v late: expected 0 to %v", delay, lateness, eventloop.TimerResolution)
		}
	})
	for delay := 8 * eventloop.TimerResolution; delay < 16*eventloop.TimerResolution; delay += eventloop.TimerResolution / 10 {
		s.Add(delay, delay)
	}
	world.RunFor(time.Minute)
	if s.Len() != 0 || len(runTimes) > 9 {
		t.Fatalf("%d wake-ups left %d keys: expected at most 9 and none", len(runTimes), s.Len())
	}
}

func TestBurstYieldsToOtherEvents(t *testing.T) {
	world := virtualtime.NewWorld(virtualtime.Config{})
	runCount := 0
	s := eventloop.NewKeyedTimer(world.StartNode(topology.Node{ID: 1, Region: "a"}), func(int) { runCount++ })
	for key := range 10 * eventloop.MaxKeysPerTurn {
		s.Add(key, 0)
	}
	world.RunUntil(time.Second, func() bool { return runCount > 0 })
	if runCount != eventloop.MaxKeysPerTurn {
		t.Fatalf("the first turn ran %d keys: expected %d", runCount, eventloop.MaxKeysPerTurn)
	}
	world.RunFor(time.Second)
	if runCount != 10*eventloop.MaxKeysPerTurn {
		t.Fatalf("%d keys ran: expected all", runCount)
	}
}
