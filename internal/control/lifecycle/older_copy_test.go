package lifecycle_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// createOlderCopy leaves a voter in virginia, and a retained copy in tokyo that lacks the last write.
func (f *fixture) createOlderCopy(fillerKeyCount int) shard.ID {
	id := f.createOutlyingShard("s")
	var arguments []string
	for number := range fillerKeyCount {
		arguments = append(arguments, fmt.Sprintf("{s}filler:%0100d", number), "1")
	}
	for batch := range slices.Chunk(arguments, 1000) {
		f.expectReply("frankfurt", "+OK\r\n", append([]string{"MSET"}, batch...)...)
	}
	f.runUntilServed("frankfurt", "SET", "{s}value", "original")
	f.createRetainedCopy(id, f.Node("tokyo"))
	f.runUntilServed("frankfurt", "SET", "{s}later", "1")
	f.RunFor(time.Second)
	f.crashOutlyingVoters()
	return id
}

func TestRecoveryFindsDamageOfTheNewestReplica(t *testing.T) {
	for name, change := range map[string]func(writer *storage.ShardWriter, key, value []byte){
		"modified value": modifyValue,
		"extra record":   func(writer *storage.ShardWriter, _, value []byte) { writer.Put([]byte("\xff\xff"), value) },
		"tombstone":      func(writer *storage.ShardWriter, key, _ []byte) { writer.Delete(key) },
		"earlier value": func(writer *storage.ShardWriter, key, value []byte) {
			writer.SetIndex(1)
			modifyValue(writer, key, value)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			f.damageRecord(f.createOlderCopy(0), f.Node("virginia"), change)
			f.expectSourceSelection("tokyo-1")
		})
		t.Run(name+" of a wrong apply", func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			id := f.createOlderCopy(0)
			f.damageRecord(id, f.Node("virginia"), change)
			f.updateRecordSum(id, f.Node("virginia"))
			f.expectSourceSelection("tokyo-1")
		})
	}
}

func TestRecoveryIgnoresADamagedOlderCopy(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.damageValue(f.createOlderCopy(0), f.Node("tokyo"))
	f.expectIntactRecovery()
	f.expectReply("oregon", formatBulk("1"), "GET", "{s}later")
}

func TestRecoveryFindsARecordThatTheNewestReplicaHasLost(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOlderCopy(0)
	batch := f.Node("virginia").Engine.NewBatch()
	f.damageRecord(id, f.Node("virginia"), func(_ *storage.ShardWriter, key, _ []byte) {
		batch.Delete(storage.AppendShardKey(nil, storage.PrefixData, uint64(id), key))
	})
	f.requireSuccess(batch.Commit(true))
	f.expectSourceSelection("tokyo-1")
}

func TestRecoveryFindsDamageInARecordThatWasWrittenSince(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.runUntilServed("frankfurt", "SET", "{s}value", "original")
	f.createRetainedCopy(id, f.Node("tokyo"))
	f.runUntilServed("frankfurt", "APPEND", "{s}value", "!")
	f.RunFor(time.Second)
	f.crashOutlyingVoters()
	f.damageValue(id, f.Node("virginia"))
	f.expectSourceSelection("tokyo-1")
}

func TestRecoveryAcceptsADeletionWhoseTombstoneWasSwept(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.runUntilServed("frankfurt", "SET", "{s}value", "original")
	f.createRetainedCopy(id, f.Node("tokyo"))
	f.runUntilServed("frankfurt", "DEL", "{s}value")
	f.ForceTombstoneSweep(f.Node("virginia"), "s")
	f.crashOutlyingVoters()
	if !f.Node("tokyo").Staging.HasCopy(id) {
		t.Fatal("tokyo has no copy, expected the one from before the deletion")
	}
	_, err := recoverShard(f.newOperator("oregon"), "s")
	f.requireSuccess(err)
	f.expectReply("oregon", nilReply, "GET", "{s}value")
}

func TestRecoveryAcceptsADeletionFromBeforeItsSourceWasCopied(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.runUntilServed("frankfurt", "SET", "{s}value", "original")
	f.createRetainedCopy(id, f.Node("tokyo"))
	f.runUntilServed("frankfurt", "DEL", "{s}value")
	f.ReplaceVoter(id, f.Node("virginia"), f.Node("oregon"))
	f.RunFor(2 * time.Second)
	f.crashOutlyingVoters()
	_, err := recoverShard(f.newOperator("oregon"), "s")
	f.requireSuccess(err)
	f.expectReply("oregon", nilReply, "GET", "{s}value")
}

func TestRecoveryAcceptsConsistentOlderCopies(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f, random := newFixture(t, virtualcluster.Options{}), rand.New(rand.NewPCG(seed, 0))
			id, leader := f.createOutlyingShard("s"), f.Node("frankfurt")
			f.RunMixedWrites(leader, "s", random, 100)
			if seed%2 == 1 {
				// In a restored shard, the indexes of records differ from those that state machines see.
				operator := f.newOperator("frankfurt")
				file := f.writeBackup(operator.Backup("s"))
				_, err := operator.Drop(adminapi.Drop{Name: "s", ID: id.FormatHex()})
				f.requireSuccess(err)
				_, err = restoreBackup(operator, file)
				f.requireSuccess(err)
				id = f.findShard("frankfurt", "s")
			}
			for _, region := range []string{"tokyo", "oregon"} {
				f.createRetainedCopy(id, f.Node(region))
				f.RunMixedWrites(leader, "s", random, 50)
			}
			// The former leader keeps uncommitted entries at indexes that a later term reuses.
			f.isolateRegion("frankfurt")
			for number := range 6 {
				leader.Executor.Submit(f.NewRequest(leader, "DEL", fmt.Sprintf("{s}%d:sorted", number)), func(kv.Response) {})
				leader.Executor.Submit(f.NewRequest(leader, "SET", "{s}value", "uncommitted"), func(kv.Response) {})
				f.RunFor(3 * time.Millisecond)
			}
			f.crashRegions("frankfurt")
			f.runUntilServed("mumbai", "SET", "{s}value", "committed")
			f.RunMixedWrites(f.Node("mumbai"), "s", random, 5*int(seed))
			if seed%4 < 2 {
				f.crashRegions("mumbai")
			} else {
				f.createRetainedCopy(id, f.Node("singapore"))
				f.Restart(leader)
				f.crashRegions("mumbai", "virginia")
			}
			_, err := recoverShard(f.newOperator("oregon"), "s")
			f.requireSuccess(err)
			f.expectReply("oregon", formatBulk("committed"), "GET", "{s}value")
		})
	}
}

func TestRecoveryTransfersNoKeysOfAnOlderCopy(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, holder, sentBytes := f.createOlderCopy(1000), f.Node("tokyo").ID(), 0
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Class == peer.ClassBulk && (packet.From == holder || packet.To == holder) && !f.hasStoredFence("virginia", id) {
			sentBytes += len(packet.Payload)
		}
		return true
	})
	f.expectIntactRecovery()
	if sentBytes == 0 || sentBytes > 1000 {
		t.Errorf("the node of the copy exchanged %d bytes before the fence, expected 1 to 1000", sentBytes)
	}
}

func TestRecoveryUsesADamagedLastCopyOnlyOnRequest(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{NodesPerRegion: 2})
	id := f.createOutlyingShard("s")
	f.runUntilServed("frankfurt", "SET", "{s}value", "original")
	f.createRetainedCopy(id, f.Node("tokyo"))
	f.damageValue(id, f.Node("tokyo"))
	for _, node := range f.Nodes {
		if _, hasReplica := node.Host.Status(id); hasReplica {
			f.Kill(node)
		}
	}
	f.RunFor(15 * time.Second)
	operator := f.newOperator("tokyo")
	_, err := recoverShard(operator, "s")
	f.requireError(err, operation.ErrConflict, "are damaged")
	_, err = operator.Salvage("s")
	f.requireError(err, operation.ErrConflict, "are damaged")
	f.recoverFromSelectedSource("tokyo-1")
	f.expectReply("oregon", formatBulk("modified"), "GET", "{s}value")
}

func TestComparisonContinuesAfterLostReplies(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOlderCopy(0)
	replyCount := 0
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind != operation.KindComparison || packet.From != f.Node("tokyo").ID() {
			return true
		}
		replyCount++
		return replyCount%2 == 0
	})
	f.expectIntactRecovery()
	if replyCount < 4 {
		t.Errorf("the node of the copy sent %d replies, expected two and their repetitions", replyCount)
	}
}
