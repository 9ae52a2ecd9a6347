package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/control/operation"
	"sunkv/internal/node/services"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// copyLifetime replaces the 8 days after which a retained copy expires.
const copyLifetime = time.Minute

// newExpiringCopyFixture leaves lastValue on the voters in frankfurt and mumbai, and in a retained copy in virginia.
// The third voter, in oregon, is down and lacks it.
func newExpiringCopyFixture(t *testing.T) (*fixture, shard.ID) {
	t.Helper()
	f := newFixture(t, virtualcluster.Options{
		Settings:  `{"retained_share": 100}`,
		Configure: func(config *services.Config) { config.TombstoneLifetime = copyLifetime / 2 },
	})
	id := f.createOutlyingShard("s")
	f.ReplaceVoter(id, f.Node("virginia"), f.Node("oregon"))
	f.crashRegions("oregon")
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	f.createRetainedCopy(id, f.Node("virginia"))
	return f, id
}

// crashVotersWhileHolderIsPaused makes the copy of newExpiringCopyFixture the only source of lastValue, and lets copyLifetime pass.
func (f *fixture) crashVotersWhileHolderIsPaused() {
	f.Node("virginia").Pause()
	f.crashRegions("frankfurt", "mumbai")
	f.Boot(f.Node("oregon"))
	f.RunFor(copyLifetime)
	f.Node("virginia").Resume()
}

func (f *fixture) expectRecoveryFromCopy(id shard.ID) {
	f.t.Helper()
	f.RunFor(20 * time.Second)
	if !f.Node("virginia").Staging.HasCopy(id) {
		f.t.Fatal("erasure: the last copy of a write has expired")
	}
	_, err := recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
}

// A node that resumes does not know yet which voters have failed.
func TestLastCopyDoesNotExpireBeforeFailuresAreKnown(t *testing.T) {
	f, id := newExpiringCopyFixture(t)
	f.crashVotersWhileHolderIsPaused()
	f.expectRecoveryFromCopy(id)
}

func TestLastCopyDoesNotExpireWithConfirmationFromBeforePause(t *testing.T) {
	f, id := newExpiringCopyFixture(t)
	holder, isChecked := f.Node("virginia"), false
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		isChecked = isChecked || packet.From == holder.ID() && packet.Kind == operation.KindRedundancyCheck
		return true
	})
	f.WaitUntil("the copy is checked", waitTimeout, func() bool { return isChecked })
	// The reply arrives before the pause, and the next round of evictions follows it.
	f.RunFor(200 * time.Millisecond)
	f.crashVotersWhileHolderIsPaused()
	f.expectRecoveryFromCopy(id)
}

func TestRedundantCopyExpires(t *testing.T) {
	f, id := newExpiringCopyFixture(t)
	f.waitForHolders(id, "frankfurt", "mumbai", "oregon")
}
