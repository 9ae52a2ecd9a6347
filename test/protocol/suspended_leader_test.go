package protocol

import (
	"testing"
	"time"

	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

// suspendLeader isolates leader until it reports no leader, and then restores its links.
func (f *fixture) suspendLeader(leader *node) {
	f.t.Helper()
	f.Isolate(leader.ID())
	f.WaitUntil("the isolated leader is suspended", 3*recoveryTimeout, func() bool { return !f.readStatus(leader).IsLeader })
	f.UnblockAll()
}

// In a new term epoch, as after an accepted loss, b answers only once a has matched its last committed entry.
func TestSuspendedLeaderMatchesASuspectFollower(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.Kill(f.c)
	f.dropCampaigns(f.b)
	f.drop(f.a, f.b, isFromLeader)
	f.inject(f.b, f.a, &replica.Message{Kind: replica.Kind_KIND_HEARTBEAT_RESPONSE, Term: 1 << shard.TermEpochShift})
	f.RunFor(time.Second)
	f.waitForLeader(f.a)
	f.suspendLeader(f.a)
	f.filters = nil
	f.expectRecovery(f.b)
}

func TestSuspensionEndsWithoutAnAnswerOnceAQuorumIsResponsive(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.drop(nil, nil)
	f.suspendLeader(f.a)
	f.WaitUntil("the leader reports its role", 3*recoveryTimeout, func() bool { return f.readStatus(f.a).IsLeader })
}

func TestExpiredKeyIsDeletedAfterASuspension(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.MustRun(f.a, "SET", "{s0}lock", "value", "EX", "5")
	deletionCount := f.readStatus(f.a).DeletionCount
	f.dropCampaigns(f.b, f.c)
	messages := f.drop(f.a, nil)
	f.suspendLeader(f.a)
	f.RunFor(2 * time.Second)
	f.removeFilters(messages)
	f.WaitUntil("the expired key is deleted", recoveryTimeout, func() bool { return f.readStatus(f.a).DeletionCount > deletionCount })
}
