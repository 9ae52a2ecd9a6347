package protocol

import (
	"testing"
	"time"

	"sunkv/internal/replication/replica"
)

var isSubscribe, isUpdate = hasKind(replica.Kind_KIND_SUBSCRIBE), hasKind(replica.Kind_KIND_UPDATE)

func carriesEffects(message *replica.Message) bool { return len(message.Subscription.GetEffects()) > 0 }

func TestLeaderDoesNotCommitWithoutItsCache(t *testing.T) {
	f := startWithCache(t, shortLinks)
	f.drop(nil, f.d)
	f.commit(f.a)
}

// The cache holds the grants of a and c, and b learns of it only from their acknowledgements.
func TestSuccessorDoesNotCommitWithoutItsPredecessorsCache(t *testing.T) {
	f := startWithCache(t, shortLinks)
	f.partition(f.b, f.d)
	f.RunFor(2 * time.Second)
	f.drop(nil, f.d)
	f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID()))
	f.waitForLeader(f.b)
	f.require(f.hasLocalRead(f.d), "the cache has no lease")
	f.commit(f.b)
}

func TestCacheDoesNotReadUnderADeposedLeadersGrant(t *testing.T) {
	f := startWithCache(t, shortLinks)
	f.drop(nil, f.d)
	for _, voter := range []*node{f.b, f.c} {
		f.partition(f.a, voter)
		f.partition(f.d, voter)
	}
	f.expectRecovery(f.b)
}

func TestCacheDoesNotReadPastANotice(t *testing.T) {
	f := startWithCache(t, shortLinks)
	f.drop(f.a, f.d, carriesEffects)
	f.commit(f.a)
	f.RunFor(100 * time.Millisecond)
}

func TestSubscriptionStartsWithTheUncommittedEntries(t *testing.T) {
	f := startWithCache(t, shortLinks)
	f.closeCache(f.d)
	acks := f.drop(nil, f.a, isAppendResponse)
	write := f.propose(f.a)
	f.fillCacheBriefly()
	f.drop(f.a, f.d, isUpdate)
	f.deliver(acks)
	f.RunFor(100 * time.Millisecond)
	f.require(isAcknowledged(write), "outage: the write waits for a further update")
}

// fillCacheBriefly is fillCache at d for a schedule that must stay within the timeouts.
func (f *fixture) fillCacheBriefly() {
	f.t.Helper()
	f.read(f.d)
	f.RunFor(100 * time.Millisecond)
	f.require(f.d.Host.Caches.HasCacheLease(formatShardName(0)), "outage: the cache has no lease")
}

func TestCacheTakesNoEffectsAfterLostOnes(t *testing.T) {
	f := startWithCache(t, shortLinks)
	effects := f.drop(f.a, f.d, carriesEffects)
	f.propose(f.a)
	f.RunFor(10 * time.Millisecond)
	f.proposePadding(f.a, f.id, 0, 10)
	f.waitForCapture(effects)
	f.removeFilters(effects)
	f.RunFor(200 * time.Millisecond)
	f.fillCache(f.d)
}

func TestCacheTakesNoNoticeAfterALostOne(t *testing.T) {
	f := startWithCache(t, shortLinks)
	notice := f.drop(f.a, f.d, isUpdate)
	f.drop(f.a, f.d, carriesEffects)
	write := f.propose(f.a)
	f.waitForCapture(notice)
	f.removeFilters(notice)
	f.proposePadding(f.a, f.id, 0, 10)
	f.await(write)
}

func TestReplayedMessagesDoNotReviveASubscription(t *testing.T) {
	f := startWithCache(t, shortLinks)
	f.closeCache(f.d)
	messages := f.record(nil, f.d, hasKind(replica.Kind_KIND_OPEN, replica.Kind_KIND_GRANT))
	f.fillCache(f.d)
	f.closeCache(f.d)
	f.commit(f.a)
	f.drop(f.d, nil)
	f.await(f.read(f.d))
	f.deliver(messages)
	f.RunFor(100 * time.Millisecond)
}

func TestFailedCacheDelaysWritesLikeAFailedReader(t *testing.T) {
	f := startWithCache(t, longLinks)
	f.d.Crash()
	f.runWriter(f.a, recoveryTimeout, 2200*time.Millisecond)
	f.restartAndJoin(f.d)
	admitAllCaches(f.Nodes)
	f.fillCache(f.d)
}

func TestFailoverEndsTheGrantsOfACacheThatReceivesNoShardMessage(t *testing.T) {
	f := startWithCache(t, longLinks)
	f.drop(nil, f.d)
	f.a.Crash()
	f.expectRecovery(f.b)
}

func TestCleanStopOfACacheDelaysNoWrite(t *testing.T) {
	f := startWithCache(t, shortLinks)
	f.d.Host.Caches.StopCaches()
	f.RunFor(100 * time.Millisecond)
	f.await(f.read(f.d))
	f.RunFor(100 * time.Millisecond)
	f.d.Crash()
	f.runWriter(f.a, 2*time.Second, 200*time.Millisecond)
}
