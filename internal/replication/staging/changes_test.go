package staging

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// listVisitedKeys returns the keys that a pass after baseIndex reads, and those of them that it sends.
func (n *testNode) listVisitedKeys(id shard.ID, index storage.ChangeIndex, baseIndex uint64) (visited, changed []string) {
	scanner := storage.NewChangeScanner(n.engine, uint64(id))
	n.cluster.check(scanner.ListChanges(index, baseIndex, math.MaxUint64, math.MaxInt))
	n.cluster.check(scanner.Scan(nil, func(key []byte, record storage.Record) bool {
		if visited = append(visited, string(key)); record.Index > baseIndex {
			changed = append(changed, string(key))
		}
		return true
	}))
	return visited, changed
}

// checkChangeIndex fails unless the change index of a replica lists all that it claims to.
func (n *testNode) checkChangeIndex(state *shard.State) {
	id := state.Config.ShardID()
	baseIndex := max(state.ChangeIndexStart-1, n.service.tombstones[id].GetHorizon())
	_, expected := n.listVisitedKeys(id, storage.ChangeIndex{}, baseIndex)
	if _, actual := n.listVisitedKeys(id, state.ChangeIndex(), baseIndex); !slices.Equal(actual, expected) {
		n.cluster.t.Fatalf("%s lists %q after index %d, expected %q", n.self.Name, actual, baseIndex, expected)
	}
}

func TestCopiedReplicaFindsChangesFromBeforeItsCopy(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	s := c.createShard(1, 5000, 300, sources...)
	s.appendEntry("key000007", nil)
	s.applyAll(sources...)
	target.catchUp(s)
	target.retain(s)
	s.appendEntry("key004000", []byte("changed"))
	s.applyAll(sources...)
	target.catchUp(s)
	if visited, _ := target.listVisitedKeys(1, target.replicas[1].ChangeIndex(), 1); !slices.Equal(visited, []string{"key000007", "key004000"}) {
		t.Errorf("a pass reads %d keys, expected the 2 changed ones", len(visited))
	}
}

func TestEntriesWithoutWritesAreNoChangesOfASmallShard(t *testing.T) {
	c, sources, _ := startSlowCluster(t, Config{})
	s := c.createShard(1, 10, 10, sources...)
	s.log = append(s.log, nil, nil)
	s.applyAll(sources...)
	if visited, _ := sources[0].listVisitedKeys(1, sources[0].replicas[1].ChangeIndex(), 1); len(visited) > 0 {
		t.Errorf("a pass reads %q, expected nothing", visited)
	}
}

// convertToFormat2 stores the node's tombstones among its records, and then migrates the store as opening it does.
func (n *testNode) convertToFormat2(s *testShard) {
	n.cluster.check(writeBatch(n.engine, func(batch storage.Batch) error {
		state := n.replicas[s.id()]
		state.ChangeIndexStart, state.ChangeIndexBytes = 0, 0
		shard.PutState(batch, state, false)
		n.cluster.check(deleteKeys(n.engine, batch, s.id(), storage.PrefixTombstone, storage.PrefixChanges))
		return storage.ScanPrefix(n.engine, storage.PrefixTombstone, uint64(s.id()), nil, nil, func(key []byte, record storage.Record) bool {
			batch.Put(storage.AppendShardKey(nil, storage.PrefixData, uint64(s.id()), key), record.Append(nil))
			return true
		})
	}))
	migration := n.engine.NewBatch()
	n.cluster.check(storage.MigrateFormat(n.engine, migration))
	n.cluster.check(migration.Commit(true))
	n.restart(0)
}

func TestTombstonesOfFormat2SurviveACrashAfterEveryBatchOfTheirMigration(t *testing.T) {
	const deletionCount = 3 * sweepBatchCount
	for keptBatchCount, batchCount := 0, 1; keptBatchCount <= batchCount; keptBatchCount++ {
		c, members, _ := startSlowCluster(t, Config{})
		source, target := members[0], members[1]
		s := c.createShard(1, 2*deletionCount, 10, source, target)
		target.retain(s)
		for number := range deletionCount {
			s.appendEntry(fmt.Sprintf("key%06d", 2*number), nil)
		}
		s.applyAll(source)
		source.convertToFormat2(s)
		isMigrated := func() bool { return source.countKeys(storage.PrefixUnmigrated, 1) == 0 }
		c.waitUntil(time.Minute, "migration", isMigrated)
		if batchCount = source.engine.UnsyncedBatchCount(); batchCount < 4 {
			t.Fatalf("the migration took %d batches, expected at least 4", batchCount)
		}
		source.restart(keptBatchCount)
		s.appendEntry("key001000", []byte("created again"))
		s.applyAll(source)
		target.catchUp(s)
		if target.service.Stats().RestartCount > 0 {
			t.Errorf("after %d batches, the retained copy started again", keptBatchCount)
		}
		c.waitUntil(time.Minute, "resumed migration", isMigrated)
		s.checkRecords(source, s.lastIndex())
		if source.countKeys(storage.PrefixData, 1) != deletionCount+1 {
			t.Errorf("after %d batches, tombstones stay among the records", keptBatchCount)
		}
	}
}

func TestRetainedCopyIgnoresUnreliableTombstones(t *testing.T) {
	c, members, _ := startSlowCluster(t, Config{})
	source, target := members[0], members[1]
	s := c.createShard(1, 10, 10, source, target)
	target.retain(s)
	s.appendEntry("key000001", nil)
	s.applyAll(source)
	batch := source.engine.NewBatch()
	batch.Put(storage.AppendShardKey(nil, storage.PrefixTombstone, 1, []byte("key000001")), storage.Record{Index: 1, IsTombstone: true}.Append(nil))
	batch.Put([]byte(storage.UnreliableTombstonesKey), nil)
	c.check(batch.Commit(true))
	source.restart(0)
	target.catchUp(s)

	target.retain(s)
	s.appendEntry("key000002", nil)
	s.applyAll(source)
	source.restart(0)
	target.catchUp(s)
	if target.service.Stats().RestartCount != 1 {
		t.Errorf("the copy started again %d times, expected only its first catch-up to", target.service.Stats().RestartCount)
	}
}

// changeTombstoneIndex rewrites the tombstone of key000001 with a hash, and then changes its index.
func (n *testNode) changeTombstoneIndex(s *testShard, changedIndex uint64) {
	batch, key := n.engine.NewIndexedBatch(), []byte("key000001")
	writer := storage.NewRecordWriter(batch, 1)
	writer.TrackVersion(new(uint32(storage.IndexHashVersion)))
	writer.WriteRecord(key, storage.Record{Index: s.lastIndex(), IsTombstone: true}, storage.SizeAbsent)
	engineKey := storage.AppendShardKey(nil, storage.PrefixTombstone, 1, key)
	encoded, _, _ := batch.Get(engineKey, nil)
	record, err := storage.DecodeRecord(encoded)
	record.Index = changedIndex
	batch.Put(engineKey, record.Append(nil))
	s.cluster.check(errors.Join(err, batch.Commit(true)))
}

func TestSourceWithADamagedTombstoneServesAFullCopyAndRaisesItsHorizon(t *testing.T) {
	for _, changedIndex := range []uint64{1, 1 << 20} {
		for _, hasCopy := range []bool{false, true} {
			t.Run(fmt.Sprintf("changedIndex=%d/hasCopy=%t", changedIndex, hasCopy), func(t *testing.T) {
				c, members, target := startSlowCluster(t, Config{})
				source, replicas := members[0], members[:1]
				if hasCopy {
					target, replicas = members[1], members[:2]
				}
				s := c.createShard(1, 10, 10, replicas...)
				if hasCopy {
					target.retain(s)
				}
				s.appendEntry("key000001", nil)
				s.applyAll(source)
				source.changeTombstoneIndex(s, changedIndex)
				target.catchUp(s)
				c.world.RunFor(10 * time.Second)
				for _, node := range []*testNode{source, target} {
					horizon, keyCount := node.service.tombstones[1].GetHorizon(), node.countKeys(storage.PrefixTombstone, 1)
					if horizon != s.lastIndex() || keyCount != 0 {
						t.Errorf("the horizon is %d with %d tombstones, expected %d and none", horizon, keyCount, s.lastIndex())
					}
				}
			})
		}
	}
}

func TestSweepRaisesTheHorizonAboveADamagedTombstone(t *testing.T) {
	c, sources, _ := startSlowCluster(t, Config{TombstoneLifetime: 20 * time.Second})
	source := sources[0]
	s := c.createShard(1, 10, 10, source)
	s.appendEntry("key000000", nil)
	s.applyAll(source)
	c.waitUntil(time.Minute, "mark", func() bool { return source.service.tombstones[1] != nil })
	s.appendEntry("key000001", nil)
	s.applyAll(source)
	source.changeTombstoneIndex(s, 1)
	c.waitUntil(time.Minute, "sweep", func() bool { return source.countKeys(storage.PrefixTombstone, 1) == 0 })
	c.world.RunFor(time.Second)
	if horizon := source.service.tombstones[1].GetHorizon(); horizon != s.lastIndex() {
		t.Errorf("the horizon is %d, expected the index %d of the deleted tombstone", horizon, s.lastIndex())
	}
}

func TestCopyFromBeforeFormat4IsReplacedWhole(t *testing.T) {
	c, members, _ := startSlowCluster(t, Config{})
	source, target := members[0], members[1]
	s := c.createShard(1, 10, 10, source, target)
	target.replicas[1].Term = 0
	target.retain(s)
	batch := target.engine.NewBatch()
	batch.Put(storage.AppendShardKey(nil, storage.PrefixData, 1, []byte("deleted")), storage.Record{Index: 1, Value: []byte("value")}.Append(nil))
	c.check(batch.Commit(true))
	target.restart(0)
	target.catchUp(s)
	s.checkRecords(target, s.lastIndex())
}

func TestChangeIndexOfACopyIsNotUsedWithALostEntry(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	c.check(writeBatch(target.engine, func(batch storage.Batch) error {
		storage.WriteFormatVersion(batch, storage.IndexHashVersion)
		return nil
	}))
	s := c.createShard(1, 5000, 300, sources...)
	changeKeys := func(numbers ...int) {
		for _, number := range numbers {
			s.appendEntry(fmt.Sprintf("key%06d", number), []byte("changed"))
		}
		s.applyAll(sources...)
		target.catchUp(s)
	}
	// The chunks follow the order of the keys, and not that of their indexes.
	changeKeys(2500, 4900, 10, 1200)
	target.retain(s)
	changeKeys(4000, 20)
	index := target.replicas[1].ChangeIndex()
	isListed := func(reader storage.Reader, baseIndex uint64) bool {
		scanner := storage.NewChangeScanner(reader, 1)
		c.check(scanner.ListChanges(index, baseIndex, math.MaxUint64, math.MaxInt))
		return scanner.IsListed()
	}
	entryCount := 0
	lower := storage.AppendShardKey(nil, storage.PrefixChanges, 1, nil)
	c.check(target.engine.Scan(lower, storage.AppendShardLimit(nil, storage.PrefixChanges, 1), false, func(key, _ []byte) bool {
		entryCount++
		batch := target.engine.NewIndexedBatch()
		defer batch.Discard()
		batch.Delete(key)
		for baseIndex := index.Start - 1; baseIndex < binary.BigEndian.Uint64(key[len(lower):]); baseIndex++ {
			if isIntactListed, isLossListed := isListed(target.engine, baseIndex), isListed(batch, baseIndex); !isIntactListed || isLossListed {
				t.Errorf("after index %d, the use of the change index is %t with the entry %x and %t without, expected only the former", baseIndex, isIntactListed, key, isLossListed)
			}
		}
		return true
	}))
	if entryCount < 3 {
		t.Errorf("the copies have written %d entries, expected at least 3", entryCount)
	}
}
