package protocol

import (
	"testing"
	"time"

	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/version"
)

// startReorderedFixture returns a fixture with the default round trips, in which b is nearer to a than c is, but has the higher replica id.
func startReorderedFixture(t *testing.T, options virtualcluster.Options) *fixture {
	f := startFixture(t, options)
	f.ReplaceVoter(f.id, f.b, f.d)
	f.ReplaceVoter(f.id, f.d, f.b)
	f.commit(f.a)
	f.RunFor(2 * time.Second)
	config := f.readStatus(f.a).Config
	f.require(config.FindNode(f.b.ID()).GetReplicaId() > config.FindNode(f.c.ID()).GetReplicaId(), "b has the lower replica id in %v", config)
	return f
}

// expectSuccessor crashes a, and requires expected to be the next leader, at most delay after two round trips and the end of a's node lease.
func (f *fixture) expectSuccessor(expected *node, delay time.Duration) {
	f.t.Helper()
	term := f.readStatus(f.a).Term
	f.a.Crash()
	timeout := liveness.NodeLeaseDuration + 2*f.b.Liveness.BaseRoundTrip(f.c.ID()) + delay
	f.WaitUntil("b or c leads", timeout, func() bool { return f.readStatus(f.b).IsLeader || f.readStatus(f.c).IsLeader })
	status := f.readStatus(expected)
	f.require(status.IsLeader && status.Term == term+1, "%s leads: %t in term %d, expected it to lead in term %d", expected.Self.Name, status.IsLeader, status.Term, term+1)
}

// usualDelay covers the syncs of an election, and the way of the leader's last heartbeat.
const usualDelay = 100 * time.Millisecond

func TestNearestVoterSucceedsAFailedLeader(t *testing.T) {
	f := startReorderedFixture(t, virtualcluster.Options{})
	campaignsOfC := f.record(f.c, nil, isPreVote)
	f.expectSuccessor(f.b, usualDelay)
	f.require(len(campaignsOfC.captured) == 0, "needless work: c has sent %d pre-votes", len(campaignsOfC.captured))
}

func TestNearestVoterSucceedsForClientsOfAThirdRegion(t *testing.T) {
	f := startReorderedFixture(t, virtualcluster.Options{})
	f.After(time.Second, func() { f.write(f.e, 0) })
	f.expectSuccessor(f.b, usualDelay)
}

func TestVoterWithALocalRequestSucceedsAFailedLeader(t *testing.T) {
	f := startReorderedFixture(t, virtualcluster.Options{})
	f.After(time.Second, func() { f.read(f.c) })
	f.expectSuccessor(f.c, usualDelay)
}

func TestReaderLeavesTheLeadershipToTheNearestVoter(t *testing.T) {
	f := startReorderedFixture(t, virtualcluster.Options{})
	f.SetReaders(f.id, f.c)
	f.RunFor(time.Second)
	f.After(time.Second, func() { f.write(f.c, 0) })
	f.expectSuccessor(f.b, usualDelay)
}

// c campaigns as soon as the pre-vote of b arrives.
func TestLaggingNearestVoterDelaysAFailoverByHalfARoundTrip(t *testing.T) {
	f := startReorderedFixture(t, virtualcluster.Options{})
	f.drop(f.a, f.b, isAppend)
	f.commit(f.a)
	f.expectSuccessor(f.c, f.b.Liveness.BaseRoundTrip(f.c.ID())/2+usualDelay)
}

func TestNearestVoterThatDoesNotCampaignDelaysOnlyAnIdleShard(t *testing.T) {
	for name, hasRequest := range map[string]bool{"idle": false, "requested": true} {
		t.Run(name, func(t *testing.T) {
			f := startReorderedFixture(t, virtualcluster.Options{})
			// With an equal log, b would ignore c for as long as it campaigns itself.
			f.drop(f.a, f.b, isAppend)
			f.commit(f.a)
			f.dropCampaigns(f.b)
			if !hasRequest {
				f.expectSuccessor(f.c, time.Second)
				return
			}
			f.After(time.Second, func() { f.write(f.e, 0) })
			f.expectSuccessor(f.c, 400*time.Millisecond)
		})
	}
}

func TestLowerReplicaIDSucceedsBeforeVersion7(t *testing.T) {
	f := startReorderedFixture(t, virtualcluster.Options{SupportedVersions: version.Range{Min: version.Min, Max: 6}})
	preferences := f.record(nil, nil, func(message *replica.Message) bool { return message.Preference != 0 })
	f.After(time.Second, func() { f.read(f.b) })
	f.expectSuccessor(f.c, 400*time.Millisecond)
	f.require(len(preferences.captured) == 0, "%d messages have a preference", len(preferences.captured))
}
