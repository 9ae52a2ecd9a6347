package protocol

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/topology"
)

// killLeaderDuringInstall kills a while c installs a state, and has a longer log than b.
func (f *fixture) killLeaderDuringInstall() {
	f.Kill(f.c)
	f.commitMany(f.a, 4*shortLogEntryCount)
	f.Boot(f.c)
	f.WaitUntil("the follower installs a state", time.Minute, func() bool { return f.c.Staging.IsInstalling(f.id) })
	f.c.StallQueue(eventloop.QueueBulk, stallDuration)
	f.drop(f.a, f.b)
	f.commit(f.a)
	f.Kill(f.a)
}

func TestInterimLeaderSkipsAQuarantinedVoter(t *testing.T) {
	f := startFixture(t, limitLog(longLinks))
	f.quarantineVoter(f.b)
	f.killLeaderDuringInstall()
	f.WaitUntil("the installing voter leads", 2*recoveryTimeout, func() bool { return f.readStatus(f.c).IsLeader })
	hasHandedOff := f.RunUntil(3*time.Second, func() bool { return f.readStatus(f.b).IsLeader })
	f.require(!hasHandedOff, "the quarantined voter leads, expected the interim leader to wait for another")
	f.Boot(f.a)
	f.expectRecovery(f.b)
	f.require(f.readStatus(f.a).IsLeader && f.c.Staging.IsInstalling(f.id), "expected a handoff to the intact voter during the installation")
}

func TestInstallingVoterWithTheLongestLogHandsOff(t *testing.T) {
	f := startFixture(t, limitLog(longLinks))
	f.killLeaderDuringInstall()
	f.expectRecovery(f.b)
	f.require(f.c.Staging.IsInstalling(f.id), "the installation has ended before the failover")
}

// restartWithWrongClock restarts n, and delays the messages to it by delay.
func (f *fixture) restartWithWrongClock(n *node, wallError, delay time.Duration) {
	f.Kill(n)
	f.SetExtraDelay(func(_, to topology.NodeID) time.Duration {
		if to == n.ID() {
			return delay
		}
		return 0
	})
	f.t.Cleanup(func() { f.SetExtraDelay(nil) })
	f.Boot(n)
	n.StepWallClock(wallError)
}

// expectExactExpiry checks through n that a key expires within 200 ms of its time.
func (f *fixture) expectExactExpiry(n *node) {
	f.t.Helper()
	expiresAt := f.e.WallTime().Add(time.Minute)
	f.MustRun(f.e, "SET", "{s0}lock", "value", "PXAT", fmt.Sprint(expiresAt.UnixMilli()))
	f.RunFor(recoveryTimeout)
	maxTTL := expiresAt.Sub(f.e.WallTime()) + 200*time.Millisecond
	var ttlMs int64
	_, err := fmt.Sscanf(f.MustRun(n, "PTTL", "{s0}lock"), ":%d", &ttlMs)
	minTTL := expiresAt.Sub(f.e.WallTime()) - 200*time.Millisecond
	f.require(err == nil && ttlMs >= minTTL.Milliseconds() && ttlMs <= maxTTL.Milliseconds(), "PTTL returned %d (error %v), expected %v to %v", ttlMs, err, minTTL, maxTTL)
}

func TestWrongClockBehindADelayedLinkChangesNoExpiry(t *testing.T) {
	for _, wallError := range []time.Duration{-550 * time.Millisecond, time.Hour} {
		t.Run(fmt.Sprint("reader with ", wallError), func(t *testing.T) {
			f := startFixture(t, shortLinks)
			f.SetReaders(f.id, f.b)
			f.restartWithWrongClock(f.b, wallError, 550*time.Millisecond)
			f.RunFor(2 * recoveryTimeout)
			f.expectExactExpiry(f.b)
			f.SetExtraDelay(nil)
			f.WaitUntil("the reader holds a lease", recoveryTimeout, func() bool { return f.hasLocalRead(f.b) })
		})
		t.Run(fmt.Sprint("longest log with ", wallError), func(t *testing.T) {
			f := startFixture(t, shortLinks)
			f.drop(f.a, f.c)
			f.commit(f.a)
			f.restartWithWrongClock(f.b, wallError, 550*time.Millisecond)
			f.RunFor(recoveryTimeout)
			f.Kill(f.a)
			f.RunFor(2 * recoveryTimeout)
			f.expectExactExpiry(f.b)
		})
	}
}
