package lifecycle_test

import (
	"bytes"
	"slices"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// replacementFixture has a shard "s" with replacedID.
type replacementFixture struct {
	*fixture
	replacedID shard.ID
}

// hasApplied reports whether a replica of either shard of the replacement satisfies condition.
func (f *replacementFixture) hasApplied(condition func(*shard.Config) bool) bool {
	return slices.ContainsFunc(f.Nodes, func(node *virtualcluster.Node) bool {
		id, _ := node.Host.FindShard("s")
		archivedID, _ := node.Host.FindShard(topology.FormatArchiveName("s", uint64(f.replacedID)))
		incomingID, _ := node.Host.FindShard(topology.FormatIncomingName("s", uint64(f.replacedID)))
		return slices.ContainsFunc([]shard.ID{id, archivedID, incomingID}, func(id shard.ID) bool {
			status, exists := node.Host.Status(id)
			return exists && condition(status.Config)
		})
	})
}

func isLoadingIncoming(config *shard.Config) bool { return config.Phase() == shard.Phase_PHASE_LOADING }
func isLoadedIncoming(config *shard.Config) bool {
	return config.Settings.Origin != nil && config.Phase() == shard.Phase_PHASE_SERVING
}
func isArchived(config *shard.Config) bool { return config.Settings.SuccessorId != 0 }
func isAttached(config *shard.Config) bool { return config.Settings.ReplacedId != 0 }

// interruptReplacement stops a replacement of "s" once a replica satisfies condition.
func (f *replacementFixture) interruptReplacement(file []byte, condition func(*shard.Config) bool) {
	f.t.Helper()
	_, err := restoreWith(f.newInterruptedOperator("tokyo", func() bool { return f.hasApplied(condition) }), file, replaceOptions)
	f.requireError(err, errInterrupted, "")
}

func startDamagedShard(t *testing.T) (f *replacementFixture, file []byte) {
	t.Parallel()
	f = &replacementFixture{fixture: newFixture(t, virtualcluster.Options{})}
	f.replacedID = f.createOutlyingShard("s")
	return f, f.damageAfterBackup("frankfurt")
}

func TestInterruptedReplacementLeavesOneOfTwoStates(t *testing.T) {
	steps := map[string]func(*shard.Config) bool{"loading": isLoadingIncoming, "loaded": isLoadedIncoming, "archived": isArchived, "attached": isAttached}
	faults := map[string]func(*fixture){
		"command":      func(*fixture) {},
		"leader":       func(f *fixture) { f.Kill(f.Node("frankfurt")) },
		"power of all": func(f *fixture) { f.CutPower(f.Nodes...); f.Restart(f.Nodes...) },
	}
	for stepName, condition := range steps {
		for faultName, injectFault := range faults {
			t.Run(stepName+"/"+faultName, func(t *testing.T) {
				f, file := startDamagedShard(t)
				f.interruptReplacement(file, condition)
				injectFault(f.fixture)
				isSwitched, expected := stepName == "archived" || stepName == "attached", "damaged"
				if isSwitched {
					expected = "saved"
				}
				f.expectFirstReply("oregon", formatBulk(expected), "GET", "{s}key")
				var result adminapi.Restored
				f.repeatOperation(func() (err error) {
					result, err = restoreWith(f.newOperator("oregon"), file, replaceOptions)
					return err
				})
				if result.WasComplete != isSwitched {
					t.Errorf("WasComplete = %t, expected %t", result.WasComplete, isSwitched)
				}
				f.expectReplaced(f.replacedID)
			})
		}
	}
}

func TestRepeatedReplacementNeedsTheIDOfTheShard(t *testing.T) {
	f, file := startDamagedShard(t)
	operator := f.newOperator("tokyo")
	first, err := restoreWith(operator, file, replaceOptions)
	f.requireSuccess(err)
	f.runUntilServed("tokyo", "SET", "{s}key", "later")
	repeated, err := restoreWith(operator, file, replaceOptions)
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk("later"), "GET", "{s}key")
	second, err := restoreWith(operator, file, adminapi.RestoreOptions{Replace: true, ReplacedID: first.ID})
	f.requireSuccess(err)
	f.expectReply("oregon", formatBulk("saved"), "GET", "{s}key")
	if !repeated.WasComplete || second.WasComplete || second.ArchiveName != "s}archive-"+first.ID {
		t.Fatalf("results = %+v and %+v, expected only the second to replace shard %s", repeated, second, first.ID)
	}

	archiveFile := f.writeBackup(operator.Backup(first.ArchiveName))
	_, err = restoreWith(operator, archiveFile, adminapi.RestoreOptions{As: "s", Replace: true, ReplacedID: first.ID})
	f.requireError(err, operation.ErrConflict, "has the id "+second.ID)
	_, err = restoreWith(operator, archiveFile, adminapi.RestoreOptions{As: "s", Replace: true})
	f.requireSuccess(err)
	f.expectReply("mumbai", formatBulk("damaged"), "GET", "{s}key")
	f.dropShard("tokyo", first.ArchiveName)
	f.waitForHolders(f.replacedID)
	f.expectReply("mumbai", formatBulk("damaged"), "GET", "{s}key")
}

func TestCanceledReplacementKeepsTheShard(t *testing.T) {
	f, file := startDamagedShard(t)
	operator, laterFile := f.newOperator("tokyo"), f.writeBackup(f.newOperator("tokyo").Backup("s"))
	f.interruptReplacement(file, isLoadedIncoming)
	_, err := restoreWith(operator, laterFile, replaceOptions)
	f.requireError(err, operation.ErrConflict, "from another backup")
	reader := backupfile.NewReader(bytes.NewReader(file))
	f.requireSuccess(reader.StartShard())
	request := adminapi.CanceledShard{Name: "s", OriginID: reader.Header().Origin.ShardId, OriginIndex: reader.Header().Origin.Index, IsReplacement: true}
	f.requireSuccess(operator.CancelRestore(request))
	f.expectListing("tokyo", "s")
	f.expectReply("oregon", formatBulk("damaged"), "GET", "{s}key")
	_, err = restoreWith(operator, file, replaceOptions)
	f.requireSuccess(err)
	f.requireError(operator.CancelRestore(request), operation.ErrConflict, "already been replaced")
	f.expectReplaced(f.replacedID)
}

func TestShardTakesItsNameBackIfItsSuccessorIsDropped(t *testing.T) {
	f, file := startDamagedShard(t)
	f.interruptReplacement(file, isLoadedIncoming)
	incomingName := topology.FormatIncomingName("s", uint64(f.replacedID))
	successorID := f.findShard("frankfurt", incomingName)
	f.dropShard("tokyo", incomingName)
	// This is the entry of a command that was delayed until after the drop.
	f.Change(f.replacedID, func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.Name, settings.Incarnation, settings.SuccessorId = []byte(topology.FormatArchiveName("s", config.Id)), config.Incarnation, uint64(successorID)
		return leader.Host.UpdateSettings(f.replacedID, settings)
	})
	if !f.hasApplied(isArchived) {
		t.Fatal("the shard was not renamed")
	}
	f.expectFirstReply("oregon", formatBulk("damaged"), "GET", "{s}key")
	f.expectReply("frankfurt", "+OK\r\n", "SET", "{s}key", "later")
	f.expectListing("tokyo", "s")
}
