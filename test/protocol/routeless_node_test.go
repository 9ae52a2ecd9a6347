package protocol

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// measureRoutelessFailover returns the longest time without a write from d after a's crash. d has neither a replica nor a
// route. Its link to b is cut, and that to c delayed. Of those two, loser wins no election.
func (f *fixture) measureRoutelessFailover(loser *node) time.Duration {
	const delay = 1350 * time.Millisecond
	f.partition(f.d, f.b)
	f.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
		if from == f.d.ID() && to == f.c.ID() || from == f.c.ID() && to == f.d.ID() {
			return delay
		}
		return 0
	})
	defer f.SetExtraDelay(nil)
	f.RunFor(8 * time.Second)
	f.dropCampaigns(loser)
	f.Kill(f.a)
	return f.runWriter(f.d, 3*recoveryTimeout, 2*recoveryTimeout)
}

func TestNodeWithoutRouteReachesLeaderBehindACutLinkInTime(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{RoundTrip: 60 * time.Millisecond})
	gap := f.measureRoutelessFailover(f.c)
	f.require(gap <= recoveryTimeout, "outage: no write was acknowledged for %v, expected at most %v", gap, recoveryTimeout)
}

func TestKnownBugDistantNodeWithoutRouteReachesDelayedLeaderLate(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{RoundTrip: 300 * time.Millisecond})
	gap := f.measureRoutelessFailover(f.b)
	knownbug.ExpectFailure(t, "journal/bugs/replication/delayed_former_leader_resumes_late.md", `^no write was acknowledged`, func() error {
		if gap > recoveryTimeout {
			return fmt.Errorf("no write was acknowledged for %v, expected at most %v", gap, recoveryTimeout)
		}
		return nil
	})
}
