package lifecycle_test

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backup"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// createTwoSurvivors leaves a voter in virginia and a learner in tokyo, whose scans need several jobs.
func (f *fixture) createTwoSurvivors() shard.ID {
	id := f.createOutlyingShard("s")
	for number := range 8 {
		f.runUntilServed("frankfurt", "SETRANGE", fmt.Sprint("{s}large", number), fmt.Sprint(600<<10), "x")
	}
	f.runUntilServed("frankfurt", "SET", "{s}value", "original")
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(id, f.Node("tokyo").Self)
	})
	f.RunFor(10 * time.Second)
	f.crashOutlyingVoters()
	return id
}

func (f *fixture) damageValue(id shard.ID, node *virtualcluster.Node) {
	f.damageRecord(id, node, modifyValue)
}

func modifyValue(writer *storage.ShardWriter, key, value []byte) {
	writer.Put(key, bytes.ReplaceAll(value, []byte("original"), []byte("modified")))
}

// damageRecord calls change with each record whose value contains "original", as a write at that record's index.
func (f *fixture) damageRecord(id shard.ID, node *virtualcluster.Node, change func(writer *storage.ShardWriter, key, value []byte)) {
	batch := node.Engine.NewIndexedBatch()
	writer := storage.NewShardWriter(batch, uint64(id))
	err := storage.ScanRecords(node.Engine, uint64(id), nil, func(key []byte, record storage.Record) bool {
		if bytes.Contains(record.Value, []byte("original")) {
			writer.SetIndex(record.Index)
			change(writer, key, record.Value)
		}
		return true
	})
	f.requireSuccess(errors.Join(err, writer.Err(), batch.Commit(true)))
}

// expectSourceSelection requires that the recovery is refused, and then succeeds from the node named intact.
func (f *fixture) expectSourceSelection(intact string) {
	f.t.Helper()
	f.recoverFromSelectedSource(intact)
	f.expectReply("oregon", formatBulk("original"), "GET", "{s}value")
}

func (f *fixture) expectIntactRecovery() {
	f.t.Helper()
	_, err := recoverShard(f.newOperator("oregon"), "s")
	f.requireSuccess(err)
	f.expectReply("oregon", formatBulk("original"), "GET", "{s}value")
}

func (f *fixture) recoverFromSelectedSource(nodeName string) {
	f.t.Helper()
	operator := f.newOperator("oregon")
	_, err := recoverShard(operator, "s")
	f.requireError(err, operation.ErrConflict, "for node "+nodeName)
	selectionID := regexp.MustCompile(`--archive (\w+) for node ` + nodeName).FindStringSubmatch(err.Error())[1]
	_, err = operator.DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: selectionID})
	f.requireError(err, operation.ErrInvalid, "expected an archive")
	plan, err := operator.PlanRecovery("s", selectionID)
	f.requireSuccess(err)
	_, err = operator.Recover(adminapi.Recover{Name: "s", ID: plan.ID, SourceNode: plan.Source.Node, ArchiveID: plan.Source.ArchiveID})
	f.requireSuccess(err)
}

// updateRecordSum makes the stored state on node match its records, as if an entry had been applied wrongly.
func (f *fixture) updateRecordSum(id shard.ID, node *virtualcluster.Node) {
	state, err := shard.LoadState(node.Engine, id)
	f.requireSuccess(err)
	state.RecordSum, err = storage.ComputeRecordSum(node.Engine, uint64(id))
	batch := node.Engine.NewBatch()
	shard.PutState(batch, state, false)
	f.requireSuccess(errors.Join(err, batch.Commit(true)))
}

func TestRecoveryUsesTheIntactOfTwoEquallyNewReplicas(t *testing.T) {
	for _, damaged := range []string{"none", "tokyo", "virginia"} {
		t.Run(damaged, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			if id := f.createTwoSurvivors(); damaged != "none" {
				f.damageValue(id, f.Node(damaged))
			}
			f.expectIntactRecovery()
		})
	}
}

func TestBackupOfADamagedReplicaFailsAndItsRetryReadsAnother(t *testing.T) {
	for _, region := range []string{"frankfurt", "virginia"} {
		t.Run(region, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			id, operator := f.createOutlyingShard("s"), f.newOperator(region)
			f.fillShard("frankfurt", "s", 3_000_000)
			f.runUntilServed("frankfurt", "SET", "{s}value", "original")
			f.RunFor(time.Second)
			f.damageValue(id, f.Node(region))
			readBackup := func() (hasOriginal bool, err error) {
				download, err := operator.Backup("s")
				f.requireSuccess(err)
				defer download.Close()
				err = backup.VisitSource(download, func(_, value []byte) error {
					hasOriginal = hasOriginal || bytes.Contains(value, []byte("original"))
					return nil
				})
				return hasOriginal, err
			}
			if _, err := readBackup(); err == nil {
				t.Fatal("damage was saved: the backup of the damaged replica succeeded")
			}
			f.RunFor(time.Second)
			if hasOriginal, err := readBackup(); err != nil || !hasOriginal {
				t.Errorf("the second backup has the original value: %t, error: %v", hasOriginal, err)
			}
		})
	}
}

func TestRecoveryDoesNotChooseBetweenReplicasThatDiffer(t *testing.T) {
	for damaged, intact := range map[string]string{"tokyo": "virginia-1", "virginia": "tokyo-1"} {
		t.Run(damaged, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			id := f.createTwoSurvivors()
			f.damageValue(id, f.Node(damaged))
			f.updateRecordSum(id, f.Node(damaged))
			f.expectSourceSelection(intact)
		})
	}
}

func TestIDOfAQuarantinedReplicaSelectsNothingAfterItsRepair(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.quarantineReplica(id, f.Node("virginia"))
	archiveID := f.findQuarantinedID()
	f.WaitUntil("a check has ended the quarantine", 2*time.Minute, func() bool {
		status, _ := f.Node("frankfurt").Host.Status(id)
		return len(status.Config.Settings.QuarantinedReplicas) == 0
	})
	f.RunFor(time.Second)
	f.crashOutlyingVoters()
	_, err := f.newOperator("oregon").PlanRecovery("s", archiveID)
	f.requireError(err, operation.ErrInvalid, "holds archive")
}

func TestIDOfAQuarantinedReplicaSelectsNothingInALaterIncarnation(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.quarantineReplica(f.createOutlyingShard("s"), f.Node("virginia"))
	archiveID := f.findQuarantinedID()
	_, err := f.newOperator("oregon").Drop(adminapi.Drop{Name: "s", ID: f.findShard("virginia", "s").FormatHex()})
	f.requireSuccess(err)
	f.quarantineReplica(f.createOutlyingShard("s"), f.Node("virginia"))
	f.RunFor(500 * time.Millisecond)
	f.crashOutlyingVoters()
	_, err = f.newOperator("oregon").PlanRecovery("s", archiveID)
	f.requireError(err, operation.ErrInvalid, "holds archive")
}

func TestCatalogRecoveryDoesNotChooseBetweenReplicasThatDiffer(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		t.Run(fmt.Sprint("isDamaged=", isDamaged), func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			id, learner := f.Node("tokyo").Membership.SystemShards()[1].ShardID(), f.Node("virginia")
			f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
				return leader.Host.AddLearner(id, learner.Self)
			})
			f.RunFor(10 * time.Second)
			f.crashRegions(catalogRegions[:2]...)
			if isDamaged {
				batch := learner.Engine.NewIndexedBatch()
				writer := storage.NewShardWriter(batch, uint64(id))
				writer.SetIndex(1)
				writer.Put([]byte("extra"), nil)
				f.requireSuccess(errors.Join(writer.Err(), batch.Commit(true)))
				f.updateRecordSum(id, learner)
			}
			if _, err := confirmRecovery(f.newOperator("oregon"), adminapi.RecoverCatalog{IsForced: true}); isDamaged {
				f.requireError(err, operation.ErrConflict, "so one is damaged")
			} else {
				f.requireSuccess(err)
			}
		})
	}
}

// The damaged voter leads, and commits nothing, because the lagging one rejects its records.
func TestDamagedAndLaggingVotersAreNoQuorumForARecovery(t *testing.T) {
	const logEntryCount = 8
	f := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) { config.MaxLogEntryCount = logEntryCount }})
	id := f.createOutlyingShard("s")
	f.runUntilServed("frankfurt", "SET", "{s}value", "original")
	f.RunFor(time.Second)
	f.Kill(f.Node("virginia"))
	for range 8 * logEntryCount {
		f.runUntilServed("frankfurt", "SET", "{s}value", "original")
	}
	f.RunFor(3 * time.Second)
	f.damageValue(id, f.Node("frankfurt"))
	f.Kill(f.Node("mumbai"))
	f.Boot(f.Node("virginia"))
	f.RunFor(20 * time.Second)
	f.writeBackup(f.newOperator("oregon").SalvageArchive("s", f.findQuarantinedID()))
	f.expectIntactRecovery()
}

// countVerifiedShards returns the length of a verified listing, and retries it once, as a backup does.
func (f *fixture) countVerifiedShards(operator *lifecycle.Operator) (shardCount int, err error) {
	for range 2 {
		shardCount, err = 0, nil
		for cursor := (&catalog.Cursor{}); cursor != nil; {
			var shards []*shard.Config
			shards, cursor, err = operator.ListVerified(*cursor)
			shardCount += len(shards)
		}
		if err == nil {
			break
		}
		f.RunFor(3 * time.Second)
	}
	return shardCount, err
}

func TestVerifiedListingOmitsNoShard(t *testing.T) {
	for _, region := range catalogRegions {
		t.Run(region, func(t *testing.T) {
			const name = "tenant"
			f := newFixture(t, virtualcluster.Options{})
			f.createOutlyingShard(name)
			f.RunFor(3 * time.Second)
			node := f.Node(region)
			batch := node.Engine.NewBatch()
			for _, config := range node.Membership.SystemShards() {
				f.requireSuccess(storage.ScanRecords(node.Engine, config.Id, nil, func(key []byte, _ storage.Record) bool {
					if bytes.Contains(key, []byte(name)) {
						batch.Delete(storage.AppendShardKey(nil, storage.PrefixData, config.Id, key))
					}
					return true
				}))
			}
			f.requireSuccess(batch.Commit(true))
			shardCount, err := f.countVerifiedShards(f.newOperator(region))
			f.requireSuccess(err)
			if shardCount != 1 {
				t.Errorf("damage was served: %d shards are listed, expected 1", shardCount)
			}
		})
	}
}

func TestVerifiedListingFailsWithoutALeader(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	operator := f.newOperator(catalogRegions[0])
	for _, region := range catalogRegions[1:] {
		f.Kill(f.Node(region))
	}
	f.RunFor(5 * time.Second)
	if _, err := f.countVerifiedShards(operator); !errors.Is(err, kv.ErrUnavailable) {
		t.Fatalf("ListVerified returned %v, expected ErrUnavailable", err)
	}
}

func TestIntactCopyIsNotEvictedWhileAllVotersAreDamaged(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"repair_after_seconds": 60, "retained_share": 0}`})
	id, holder := f.createOutlyingShard("s"), f.Node("tokyo")
	f.runUntilServed("frankfurt", "SET", "{s}value", "original")
	f.createRetainedCopy(id, holder)
	for _, region := range []string{"frankfurt", "mumbai", "virginia"} {
		f.damageValue(id, f.Node(region))
	}
	holder.Checksum.StartCheck(adminapi.CheckRequest{Name: "s"}, func(err error) { f.requireSuccess(err) })
	f.RunFor(4 * time.Minute)
	if !holder.Staging.HasCopy(id) {
		t.Fatal("erasure: the only intact copy was evicted")
	}
	holder.Checksum.StartCheck(adminapi.CheckRequest{Name: "s", KeepNode: "mumbai-1"}, func(err error) { f.requireSuccess(err) })
	f.WaitUntil("the copy is evicted", time.Minute, func() bool { return !holder.Staging.HasCopy(id) })
}
