package protocol

import (
	"testing"
	"time"

	"sunkv/internal/topology"
)

// startWithReturningHolder returns a fixture whose voter b has a lease by rule 33, and is on no reader list.
func startWithReturningHolder(t *testing.T) *fixture {
	f := startFixture(t, shortLinks)
	f.a.Host.SetReturningHolders(f.id, []topology.NodeID{f.b.ID()})
	f.RunFor(time.Second)
	f.require(f.hasLocalRead(f.b), "the returning holder has no lease")
	return f
}

func TestLeaderDoesNotCommitWithoutItsReturningHolder(t *testing.T) {
	f := startWithReturningHolder(t)
	f.drop(nil, f.b)
	f.commit(f.a)
}

func TestEndedReturningHolderBindsTheLeaderUntilItsRelease(t *testing.T) {
	f := startWithReturningHolder(t)
	f.drop(nil, f.b)
	f.a.Host.SetReturningHolders(f.id, nil)
	f.commit(f.a)
}

func TestSuccessorDoesNotCommitWithoutAReturningHolderThatItDoesNotKnow(t *testing.T) {
	f := startWithReturningHolder(t)
	f.drop(nil, f.b)
	f.TransferLeader(f.id, f.c)
	f.commit(f.c)
}
