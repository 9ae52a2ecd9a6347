package lifecycle_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/membership"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// expectBlockedRemoval starts the removal of node, and expects it to stop only after release has run.
func (f *fixture) expectBlockedRemoval(node *virtualcluster.Node, release func()) {
	f.t.Helper()
	f.Node("tokyo").RemoveNode(node.Self.Name, f.requireSuccess)
	f.RunFor(time.Minute)
	if node.Failure != nil {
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
	// Until the two failed regions are lost, the holder would also stay as a witness.
	f.Node("tokyo").UpdateSettings([]byte(`{"repair_after_seconds": 5, "region_repair_after_seconds": 5}`), func(_ topology.Settings, err error) { f.requireSuccess(err) })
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

func TestRemovedNodeWithArchiveIsReported(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"repair_after_seconds": 5, "region_repair_after_seconds": 5}`, ExpectedFailure: membership.ErrRemoved})
	id, holder, admin := f.createOutlyingShard("s"), f.Node("virginia"), f.Node("tokyo")
	f.quarantineReplica(id, holder)
	f.ReplaceVoter(id, holder, admin)
	archiveID := f.waitForArchive()
	f.crashRegions("virginia")
	f.WaitUntil("the node is lost", waitTimeout, func() bool { return admin.Topology.Health(holder.ID()) == topology.Lost })
	admin.RemoveNode(holder.Self.Name, f.requireSuccess)
	f.RunFor(5 * time.Second)
	f.Boot(holder)
	f.RunFor(time.Minute)
	if nodes := admin.Membership.ListJoiningNodes(); len(nodes) != 1 || !strings.Contains(nodes[0].Cause, "archive") {
		t.Fatalf("running nodes that are not members = %+v, expected the one with the archive", nodes)
	}
	_, err := f.newOperator("tokyo").DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: archiveID})
	f.requireSuccess(err)
	f.WaitUntil("the removed node stops", waitTimeout, func() bool { return errors.Is(holder.Failure, membership.ErrRemoved) })
}
