package lifecycle_test

import (
	"errors"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/membership"
	"sunkv/internal/testing/virtualcluster"
)

// expectBlockedRemoval starts the removal of node, and expects it to stop only after release has run.
func (f *fixture) expectBlockedRemoval(node *virtualcluster.Node, release func()) {
	f.t.Helper()
	f.Node("tokyo").RemoveNode(node.Self.Name, f.requireSuccess)
	if f.RunFor(time.Minute); node.Failure != nil {
		f.t.Fatalf("the node with the last copy stopped: %v", node.Failure)
	}
	release()
	f.WaitUntil("the removed node stops", waitTimeout, func() bool { return errors.Is(node.Failure, membership.ErrRemoved) })
}

func TestRemovalWaitsForQuorumOfRetainedCopy(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{ExpectedFailure: membership.ErrRemoved})
	id, holder := f.createOutlyingShard("s"), f.Node("virginia")
	f.ReplaceVoter(id, holder, f.Node("oregon"))
	f.crashRegions("oregon")
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	f.createRetainedCopy(id, holder)
	f.Restart(f.Node("oregon"))
	f.crashOutlyingVoters()
	f.expectBlockedRemoval(holder, func() {
		_, err := recoverShard(f.newOperator("tokyo"), "s")
		f.requireSuccess(err)
		f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
	})
}

func TestRemovalWaitsForDeletionOfArchive(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{ExpectedFailure: membership.ErrRemoved})
	id, holder := f.createOutlyingShard("s"), f.Node("virginia")
	f.quarantineReplica(id, holder)
	f.ReplaceVoter(id, holder, f.Node("tokyo"))
	archiveID := f.waitForArchive()
	f.expectBlockedRemoval(holder, func() {
		_, err := f.newOperator("tokyo").DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: archiveID})
		f.requireSuccess(err)
	})
}
