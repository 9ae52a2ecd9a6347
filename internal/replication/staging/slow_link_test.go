package staging

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/testing/knownbug"
)

// The link has a third of the capacity at which BenchmarkStorm in test/scale fails on real processes.
func TestStormKeepsWriteLatencyOnSlowLink(t *testing.T) {
	knownbug.ExpectFailure(t, "journal/bugs/placement/copies_raise_write_latency.md", `p99 is`, func() error {
		options := stormOptions{duration: 15 * time.Second, linkMbitS: 3, roundTrip: 70 * time.Millisecond, mixesSources: true, isUrgent: true, copyCount: 64, hasQueuePerSender: true}
		// About one seed in eight misses a target.
		for options.seed = 1; options.seed <= 40; options.seed++ {
			if misses := runStorm(t, options); len(misses) > 0 {
				return fmt.Errorf("seed %d missed the targets %q", options.seed, misses)
			}
		}
		return nil
	})
}

func TestFragmentsShrinkOnSlowLink(t *testing.T) {
	s := startStorm(t, stormOptions{linkMbitS: 3, roundTrip: 70 * time.Millisecond, mixesSources: true, isUrgent: true, copyCount: 64, hasQueuePerSender: true})
	s.queueCopies()
	s.world.RunFor(3 * time.Second)
	if result := s.measure(15*time.Second, 3); result.spareShare < 0.75 || result.p99 > 78*time.Millisecond {
		t.Errorf("the result is %+v, expected 75%% of the spare capacity, and a p99 of at most 78ms", result)
	}
}

func TestStormKeepsWriteLatencyDuringABurstOfOneSender(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "journal/bugs/placement/storm_misses_targets_after_link_halves.md", `at 6 Mbit/s: bulk uses (7[6-9]|[89]\d)%`, func() error {
		options := stormOptions{duration: 5 * time.Second, linkMbitS: 12, roundTrip: 100 * time.Millisecond, nodesPerRegion: 5, hasOneWriter: true, hasQueuePerSender: true}
		// The first seed misses the target, as does about one in ten.
		for options.seed = 10; options.seed <= 150; options.seed++ {
			if misses := runStorm(t, options); len(misses) > 0 {
				return fmt.Errorf("seed %d missed the targets %q", options.seed, misses)
			}
		}
		return nil
	})
}
