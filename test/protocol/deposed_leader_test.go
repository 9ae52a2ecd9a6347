package protocol

import (
	"testing"
	"time"
)

// replaceVotersOfIsolatedLeader isolates a, lets b succeed it, and swaps d for c. If removesLeader is set, e replaces a
// too. When a returns, b has failed, and the node of c still answers heartbeats, so a sees a responsive quorum.
func (f *fixture) replaceVotersOfIsolatedLeader(removesLeader bool) {
	f.t.Helper()
	f.Isolate(f.a.ID())
	f.dropCampaigns(f.c)
	f.waitForLeader(f.b)
	replaceVoter := func(incoming, outgoing *node) {
		for _, change := range []func() error{
			func() error { return f.b.Host.AddLearner(f.id, incoming.Self) },
			func() error { return f.b.Host.SwapVoter(f.id, incoming.ID(), outgoing.ID()) },
			func() error { return f.b.Host.RemoveLearner(f.id, outgoing.ID()) },
		} {
			f.WaitUntil("the successor starts a change", recoveryTimeout, func() bool { return change() == nil })
		}
	}
	replaceVoter(f.d, f.c)
	if removesLeader {
		replaceVoter(f.e, f.a)
	}
	f.RunFor(time.Second)
	_, hasReplica := f.c.Host.Status(f.id)
	f.require(f.readStatus(f.a).IsLeader && !hasReplica, "expected a to be the leader still, and c to have no replica")
	f.b.Crash()
	f.UnblockAll()
}

func TestDeposedLeaderVotesForAVoterThatItDoesNotKnow(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.replaceVotersOfIsolatedLeader(false)
	f.drop(f.c, f.a)
	f.expectRecovery(f.a)
}

func TestRemovedLeaderLearnsOfItsSuccessorsFromATombstone(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.replaceVotersOfIsolatedLeader(true)
	f.expectRecovery(f.a)
}
