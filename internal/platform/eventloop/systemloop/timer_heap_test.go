package systemloop

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/mono"
)

type frozenClock struct{ mono.Clock }

func (frozenClock) Now() mono.Time { return 0 }

func TestTimerHeapMatchesAMap(t *testing.T) {
	l, random := &Loop{Clock: frozenClock{}}, rand.New(rand.NewPCG(1, 2))
	timers, expected := make([]*timer, 200), make(map[*timer]mono.Time)
	for index := range timers {
		timers[index] = l.NewTimer(nil).(*timer)
	}
	for step := range 20_000 {
		switch chosen, delay := timers[random.IntN(len(timers))], random.IntN(1000); {
		case delay%5 == 0:
			chosen.Stop()
			delete(expected, chosen)
		case delay%5 == 1 && len(expected) > 0:
			earliest, first := slices.Min(slices.Collect(maps.Values(expected))), l.timers.removeTimer(0)
			if deadline, isPending := expected[first]; !isPending || deadline != earliest {
				t.Fatalf("step %d: the first timer has the deadline %d (pending: %t), expected %d", step, deadline, isPending, earliest)
			}
			delete(expected, first)
		default:
			chosen.Reset(time.Duration(delay))
			expected[chosen] = mono.Time(delay)
		}
		if len(l.timers) != len(expected) {
			t.Fatalf("step %d: the heap has %d timers, expected %d", step, len(l.timers), len(expected))
		}
	}
}
