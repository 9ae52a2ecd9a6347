package lifecycle_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"sunkv/internal/control/operation"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func TestRestoreDoesNotWaitForAFailedFollower(t *testing.T) {
	checkRestoreDuration(t, func(f *fixture) { f.Node("singapore").Crash() })
}

func TestRestoreDoesNotWaitForLostPermits(t *testing.T) {
	// The longer loss takes all requests in flight, so that no later reply reveals it.
	for _, duration := range []time.Duration{200 * time.Millisecond, 5 * time.Second} {
		checkRestoreDuration(t, func(f *fixture) {
			end := f.Now() + duration
			f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Kind != operation.KindPermit || f.Now() > end })
		})
	}
}

func TestRestoreRepeatsLostPermitsWithoutABurst(t *testing.T) {
	const maxBurstCount = 32
	packetCounts := make(map[time.Duration]int)
	checkRestoreDuration(t, func(f *fixture) {
		end := f.Now() + 5*time.Second
		f.SetFilter(func(packet *virtualtime.Packet) bool {
			if packet.Kind == operation.KindPermit && f.Now() > end {
				packetCounts[f.Now()]++
			}
			return packet.Kind != operation.KindPermit || f.Now() > end
		})
	})
	if count := slices.Max(slices.Collect(maps.Values(packetCounts))); count > maxBurstCount {
		t.Errorf("%d messages about permits were sent at once, expected at most %d", count, maxBurstCount)
	}
}

func checkRestoreDuration(t *testing.T, injectFault func(*fixture)) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	f.fillShard("tokyo", "s", 2_000_000)
	file := f.writeBackup(f.newOperator("tokyo").Backup("s"))
	f = newFixture(t, virtualcluster.Options{Seed: 2, LinkMbitS: 2, Settings: `{"link_mbit_s": 2}`})
	f.After(3*time.Second, func() { injectFault(f) })
	start := f.Now()
	_, err := restoreBackup(f.newOperator("tokyo"), file)
	f.requireSuccess(err)
	// The link needs 10 s, and a request for a permit times out after 30 s.
	if duration, limit := f.Now()-start, 20*time.Second; duration > limit {
		t.Errorf("the restore took %v, expected at most %v", duration, limit)
	}
}
