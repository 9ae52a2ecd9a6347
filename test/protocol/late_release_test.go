package protocol

import (
	"testing"
	"time"

	"sunkv/internal/replication/liveness"
)

// A full link delays a revocation beyond its timeout. Ending the promise would then add a failover of all other shards.
func TestLateReleaseKeepsThePromise(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	promise := f.a.Liveness.FindIssuedNodeLease(f.b.ID())
	toReader := f.drop(f.a, f.b)
	f.startSettingReaders()
	f.WaitUntil("the leader has stopped renewing its promise", recoveryTimeout, func() bool { return !promise.IsRenewed(f.a.Now()) })
	f.removeFilters(toReader)
	f.deliver(toReader)
	f.RunFor(liveness.PromiseDuration + time.Second)
	f.require(!f.hasLocalRead(f.b), "the former reader still holds a lease")
	f.require(!promise.HasEnded(), "the promise has ended, although the reader released its grant before that")
	f.commit(f.a)
}
