package lifecycle_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

const unreachableVotersJournalPath = "journal/bugs/recovery/unreachable_voters_outlive_recovery.md"

// writeAcrossRecovery recovers "s" while two of its voters run behind a partition. It returns the old id, and the error of
// a write that those voters receive afterwards. The partition has ended by then.
func (f *fixture) writeAcrossRecovery() (id shard.ID, writeErr error) {
	id = f.createOutlyingShard("s")
	isOutlying := func(node topology.NodeID) bool {
		return node == f.Node("frankfurt").ID() || node == f.Node("mumbai").ID()
	}
	f.SetFilter(func(packet *virtualtime.Packet) bool { return isOutlying(packet.From) == isOutlying(packet.To) })
	f.RunFor(10 * time.Second)
	_, err := recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	_, writeErr = f.Run(f.Node("frankfurt"), "SET", "{s}key", lastValue)
	f.RunFor(time.Second)
	f.SetFilter(nil)
	f.RunFor(20 * time.Second)
	return id, writeErr
}

func TestKnownBugPartitionedVotersAcknowledgeWritesAfterRecovery(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	knownbug.ExpectFailure(t, unreachableVotersJournalPath, `^GET = "\$-1`, func() error {
		_, writeErr := f.writeAcrossRecovery()
		if reply := f.runUntilServed("frankfurt", "GET", "{s}key"); writeErr == nil && reply != formatBulk(lastValue) {
			return fmt.Errorf("GET = %q after the partition, expected the acknowledged %q", reply, lastValue)
		}
		return nil
	})
}

func TestRecoveryKeepsReplicasWithWritesAfterFence(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, err := f.writeAcrossRecovery()
	f.requireSuccess(err)
	if file := f.writeBackup(f.newOperator("tokyo").SalvageArchive("s", id.FormatHex())); !bytes.Contains(file, []byte(lastValue)) {
		t.Fatalf("backup of the predecessor = %q, expected %q in it", file, lastValue)
	}
	f.waitForHolders(id, outlyingRegions...)
}

func TestFenceIsRefusedWhileAnotherNodeHearsSilentVoters(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, admin := f.CreateShard(f.Node("tokyo"), "s"), f.Node("mumbai")
	for _, region := range catalogRegions[:2] {
		f.SetBlocked(f.Node(region).ID(), admin.ID(), true)
		f.SetBlocked(admin.ID(), f.Node(region).ID(), true)
	}
	f.RunFor(10 * time.Second)
	operator := f.newOperator("mumbai")
	_, shardErr := recoverShard(operator, "s")
	_, dropErr := operator.Drop(adminapi.Drop{Name: "s", IsForced: true})
	_, catalogErr := confirmRecovery(operator, adminapi.RecoverCatalog{IsForced: true})
	for _, err := range []error{shardErr, dropErr, catalogErr} {
		if err == nil || !strings.Contains(err.Error(), "is running") {
			t.Errorf("error = %v, expected one that names a running node", err)
		}
	}
	f.RunFor(5 * time.Second)
	if f.FindLeader(id) == nil {
		t.Fatal("the shard has no leader, expected that it is unchanged")
	}
}

func TestKnownBugForcedCatalogRecoveryHidesShardOfSilentNodes(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOmittedShard()
	knownbug.ExpectFailure(t, unreachableVotersJournalPath, `^GET = "\$-1`, func() error {
		if reply, err := f.Run(f.Node("oregon"), "GET", "{s}key"); err == nil && reply != formatBulk(lastValue) {
			return fmt.Errorf("GET = %q, expected %q or a refusal", reply, lastValue)
		}
		return nil
	})
}
