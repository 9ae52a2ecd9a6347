package checksum

import (
	"math/rand/v2"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
)

// ComputeTimeUntilDue returns the cluster time until the cursor reaches id.
func ComputeTimeUntilDue(service *Service, id shard.ID) time.Duration {
	return time.Duration((uint64(id)-service.schedule.computeCursor())/idsPerMillisecond) * time.Millisecond
}

func TestEveryShardIsDueOncePerPeriod(t *testing.T) {
	periodMs, intervalMs := uint64(period.Milliseconds()), uint64(scanInterval.Milliseconds())
	for _, id := range []shard.ID{1, 1 << 63, 1<<64 - 1, shard.ID(rand.Uint64())} {
		dueCount := 0
		for timeMs := uint64(12_345); timeMs < periodMs; timeMs += intervalMs {
			if isDue(id, timeMs*idsPerMillisecond, (timeMs+intervalMs)%periodMs*idsPerMillisecond) {
				dueCount++
			}
		}
		if dueCount != 1 {
			t.Errorf("shard %x was due %d times in one period", id, dueCount)
		}
	}
}

// StartSlowCheck starts a background check that pauses for about a minute after each step of its scans.
func StartSlowCheck(service *Service, name string, done func()) {
	service.startCheck(adminapi.CheckRequest{Name: name}, 64<<10, done)
}
