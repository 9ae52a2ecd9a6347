package protocol

import (
	"testing"
	"time"

	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

// startWithUninformedReader returns a fixture whose reader b holds a grant of a, and receives no shard message.
func startWithUninformedReader(t *testing.T) *fixture {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.RunFor(time.Second)
	f.drop(nil, f.b)
	return f
}

// captureReleasedGrant returns a copy of a grant that b has since released. a has then committed a write without b.
func (f *fixture) captureReleasedGrant() *filter {
	grant := f.record(f.a, f.b, isGrant)
	f.SetReaders(f.id, f.b)
	f.startSettingReaders()
	f.require(!f.hasLocalRead(f.b), "the former reader still holds a lease")
	f.drop(nil, f.b)
	f.commit(f.a)
	return grant
}

// captureTimeoutNow aborts a handoff from a to target, and returns the delayed message that would have completed it.
func (f *fixture) captureTimeoutNow(target *node) *filter {
	timeoutNow := f.drop(f.a, target, isTimeoutNow)
	f.Change(f.id, func(*node, *shard.Config) error { return f.a.Host.TransferLeader(f.id, target.ID()) })
	f.RunFor(time.Second)
	f.require(len(timeoutNow.captured) > 0, "the handoff ended before its transfer")
	return timeoutNow
}

func TestResumedHeartbeatsDoNotReviveReadersLease(t *testing.T) {
	f := startWithUninformedReader(t)
	renewals := f.dropRenewals(f.a, f.b)
	f.commit(f.a)
	f.removeFilters(renewals)
	f.RunFor(2 * time.Second)
	f.require(f.a.Liveness.FindIssuedNodeLease(f.b.ID()) != nil, "heartbeats did not resume")
}

func TestResumedHeartbeatsDoNotReviveLeadersLease(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.drop(nil, f.a)
	f.drop(f.a, nil)
	f.dropCampaigns(f.c)
	f.Isolate(f.a.ID())
	f.waitForLeader(f.b)
	f.commit(f.b)
	f.UnblockAll()
	f.RunFor(3 * time.Second)
	f.require(f.readStatus(f.a).IsLeader && f.b.Liveness.FindIssuedNodeLease(f.a.ID()) != nil, "the deposed leader has stepped down, or has no new node lease")
}

func TestGrantToEarlierBootIsUnusable(t *testing.T) {
	f := startFixture(t, shortLinks)
	grant := f.captureReleasedGrant()
	f.RunFor(time.Second)
	f.restartAndJoin(f.b)
	f.deliver(grant)
	f.RunFor(2 * time.Second)
}

func TestDelayedHeartbeatResponseDoesNotExtendLease(t *testing.T) {
	f := startWithUninformedReader(t)
	responses := f.dropPackets(f.a, f.b, kindHeartbeatResponse)
	f.waitForCapture(responses)
	f.dropRenewals(f.a, f.b)
	f.commit(f.a)
	f.deliver(responses)
	f.RunFor(2 * time.Second)
}

func TestLeaseExpiresFirstAtExtremeClockRates(t *testing.T) {
	f := startWithUninformedReader(t)
	f.a.SetClockRate(1.05)
	f.b.SetClockRate(0.95)
	f.RunFor(time.Second)
	f.dropRenewals(f.a, f.b)
	f.commit(f.a)
	f.RunFor(time.Second)
}

func TestPausedHolderServesNoStaleRead(t *testing.T) {
	for _, role := range []string{"leader", "reader"} {
		for _, step := range []time.Duration{0, -time.Hour, time.Hour} {
			t.Run(role+" with a wall clock step of "+step.String(), func(t *testing.T) {
				f := startFixture(t, longLinks)
				f.SetReaders(f.id, f.b)
				holder := map[string]*node{"leader": f.a, "reader": f.b}[role]
				holder.SetClockRate(0.95)
				holder.Pause()
				f.runWriter(f.d, 4*liveness.NodeLeaseDuration, recoveryTimeout)
				holder.StepWallClock(step)
				holder.Resume()
				// These reads precede every timer and message that became due during the pause.
				f.probe()
				f.readAtReplica(holder)
				f.await(f.read(holder))
			})
		}
	}
}

// makeLeaderless ends the grant of voter to a. voter then campaigns, and the other two ignore it.
func (f *fixture) makeLeaderless(voter *node) {
	f.drop(f.a, voter, isFromLeader)
	f.endGrants(f.a, voter)
	f.waitForFollower(voter, nil)
}

func TestRestartedLeaderDoesNotVoteAgainstItsReader(t *testing.T) {
	f := startWithUninformedReader(t)
	f.makeLeaderless(f.c)
	f.dropCampaigns(f.a)
	f.Restart(f.a)
	f.waitForLeader(f.c)
	f.commit(f.c)
}

func TestRestartedFollowerDoesNotVoteAgainstItsLeader(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.makeLeaderless(f.b)
	f.drop(nil, f.a)
	f.drop(f.a, nil)
	f.dropCampaigns(f.c)
	f.Restart(f.c)
	f.waitForLeader(f.b)
	f.commit(f.b)
}

func TestRestartedFollowerDoesNotCampaignAgainstItsLeader(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.dropCampaigns(f.c)
	f.makeLeaderless(f.c)
	f.drop(nil, f.a)
	f.drop(f.a, nil)
	f.restartAndJoin(f.b)
	// Without a waiting request, b would leave the election to its former leader until a's lease has expired.
	f.propose(f.b)
	f.waitForLeader(f.b)
	f.commit(f.b)
}

func TestRestartedFollowerIgnoresDelayedTransfer(t *testing.T) {
	f := startFixture(t, shortLinks)
	timeoutNow := f.captureTimeoutNow(f.b)
	f.dropCampaigns(f.c)
	f.makeLeaderless(f.c)
	f.drop(nil, f.a)
	f.drop(f.a, nil)
	f.restartAndJoin(f.b)
	f.deliver(timeoutNow)
	f.waitForLeader(f.b)
	f.commit(f.b)
}

func TestRestartedLeaderDoesNotResumeTransferredLease(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.a, f.b)
	vote := f.record(f.a, f.b, hasKind(replica.Kind_KIND_VOTE_RESPONSE))
	f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID()))
	f.waitForCapture(vote)
	f.drop(nil, f.a)
	f.Restart(f.a)
	f.waitForLeader(f.b)
	f.commit(f.b)
	f.require(!isAcknowledged(f.await(f.readAtReplica(f.a))), "the restarted leader served a read")
}

func TestHandoffWithDelayedHeartbeatsShortensNoLease(t *testing.T) {
	f := startFixture(t, longLinks)
	f.SetReaders(f.id, f.a, f.b)
	f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID()))
	heartbeats := f.dropPackets(f.b, nil, kindHeartbeat)
	f.waitForLeader(f.b)
	f.dropCampaigns(f.a)
	f.drop(nil, f.b)
	f.waitForLeader(f.c)
	f.commit(f.c)
	f.deliver(heartbeats)
	f.RunFor(2 * time.Second)
}
