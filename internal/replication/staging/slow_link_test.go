package staging

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/testing/knownbug"
)

// The link has a third of the capacity at which BenchmarkStorm in test/scale fails on real processes.
func TestStormKeepsWriteLatencyOnSlowLink(t *testing.T) {
	knownbug.ExpectFailure(t, "journal/bug-R21.md", func() error {
		options := stormOptions{duration: 15 * time.Second, linkMbitS: 3, roundTrip: 70 * time.Millisecond, mixesSources: true, isUrgent: true, copyCount: 64, hasQueuePerSender: true}
		if misses := runStorm(t, options); len(misses) > 0 {
			return fmt.Errorf("missed the targets %q", misses)
		}
		return nil
	})
}
