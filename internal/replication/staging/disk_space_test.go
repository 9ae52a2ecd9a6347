package staging

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"sunkv/internal/platform/diskspace"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualtime"
)

// The small disk holds diskRecordCount values of diskValueBytes. Half of it is the reserve.
const diskRecordCount, diskValueBytes = 1000, 8 << 10

// smallDisk is the disk of node, on which each record takes its compressed size.
type smallDisk struct {
	cluster *testCluster
	sources []*testNode
	node    *testNode
	// foreignBytes is what other programs use.
	foreignBytes, minAvailableBytes int64
}

func startSmallDisk(t *testing.T, config Config) *smallDisk {
	d := &smallDisk{minAvailableBytes: diskRecordCount * diskValueBytes}
	d.cluster, d.sources, d.node = startSlowCluster(t, config)
	d.sources, d.node.measureDisk = d.sources[:2], d.measureUsage
	d.node.restart(0)
	return d
}

func (d *smallDisk) measureUsage() (diskspace.Usage, error) {
	usage := diskspace.Usage{SizeBytes: diskRecordCount * diskValueBytes, AvailableBytes: diskRecordCount*diskValueBytes - d.foreignBytes}
	buffer := make([]byte, 2*diskValueBytes)
	err := d.node.engine.Scan([]byte{0}, []byte{0xff}, false, func(key, value []byte) bool {
		usage.AvailableBytes -= int64(len(key) + len(s2.Encode(buffer, value)))
		return true
	})
	d.minAvailableBytes = min(d.minAvailableBytes, usage.AvailableBytes)
	return usage, err
}

func (d *smallDisk) createShard(id shard.ID, recordCount int) *testShard {
	return d.cluster.createShard(id, recordCount, diskValueBytes, d.sources[0], d.sources[1], d.node)
}

// writeRecords sets recordCount keys at the sources to the results of createValue.
func (d *smallDisk) writeRecords(s *testShard, recordCount int, createValue func(length int) []byte) {
	for number := range recordCount {
		s.appendEntry(fmt.Sprintf("key%06d", number), createValue(diskValueBytes))
	}
	s.applyAll(d.sources...)
}

func (d *smallDisk) deleteRecords(s *testShard, recordCount int) {
	d.writeRecords(s, recordCount, func(int) []byte { return nil })
}

func (d *smallDisk) requireFreeRecords(recordCount int64) {
	d.cluster.t.Helper()
	if d.minAvailableBytes < recordCount*diskValueBytes {
		d.cluster.t.Fatalf("the disk had space for %d more records, expected at least %d", d.minAvailableBytes/diskValueBytes, recordCount)
	}
}

func TestMergeFreesItsSpool(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		d := startSmallDisk(t, Config{MinBulkBytes: 64 << 10})
		s := d.createShard(1, 1)
		d.writeRecords(s, 600, d.cluster.generateValue)
		d.node.service.ensureTransfer(1).needsFullSpool = isFull
		isDone := d.node.startCatchUp(s, s.lastIndex())
		d.cluster.waitUntil(time.Minute, "finished catch-up", func() bool {
			if d.node.service.IsInstalling(1) {
				_, _ = d.measureUsage()
			}
			return *isDone
		})
		d.requireFreeRecords(250)
	}
}

// uncompactedEngine keeps the disk space of merged records until FreeRange covers them.
type uncompactedEngine struct {
	storage.Engine
	freedKey []byte
}

func (e *uncompactedEngine) FreeRange(_, upper []byte) error {
	e.freedKey = upper[storage.ShardPrefixBytes:]
	return nil
}

func TestMergeFinishesWithoutCompactions(t *testing.T) {
	const diskBytes, recordBytes = 128 << 20, 1 << 20
	c := newTestCluster(t, clusterOptions{world: virtualtime.Config{LinkMbitS: 400}})
	source, node := c.nodes[0], c.nodes[1]
	engine := &uncompactedEngine{}
	node.measureDisk = func() (diskspace.Usage, error) {
		recordCount := node.countKeys(storage.PrefixData, 1) + node.countKeys(storage.PrefixSpool, 1)
		err := storage.ScanRecords(node.engine, 1, engine.freedKey, func([]byte, storage.Record) bool { recordCount++; return true })
		return diskspace.Usage{SizeBytes: diskBytes, AvailableBytes: diskBytes - int64(recordCount)*recordBytes}, err
	}
	node.restart(0)
	engine.Engine, node.service.config.Engine = node.engine, engine
	s, value := c.createShard(1, 1, 1, source, node), c.generateValue(recordBytes)
	for number := range 90 {
		s.appendEntry(fmt.Sprintf("key%06d", number), value)
	}
	s.applyAll(source)
	isDone := node.startCatchUp(s, s.lastIndex())
	c.waitUntil(time.Minute, "finished catch-up", func() bool {
		if !node.service.IsInstalling(1) {
			return *isDone
		}
		if usage, _ := node.measureDisk(); usage.AvailableBytes < 0 {
			t.Fatal("the merge has filled the disk")
		}
		return false
	})
}

func TestMergePausesOnAFullDisk(t *testing.T) {
	d := startSmallDisk(t, Config{})
	s := d.createShard(1, 1)
	d.writeRecords(s, 300, d.cluster.generateValue)
	d.node.startCatchUp(s, s.lastIndex())
	d.cluster.waitUntil(time.Minute, "installation", func() bool { return d.node.service.IsInstalling(1) })
	d.foreignBytes = 690 * diskValueBytes
	d.node.restart(0)
	d.cluster.world.RunFor(30 * time.Second)
	if recordCount := d.node.countKeys(storage.PrefixData, 1); recordCount != 1 {
		t.Fatalf("the replica has %d records on a full disk, expected its 1 old record", recordCount)
	}
	d.foreignBytes = 500 * diskValueBytes
	d.cluster.waitUntil(time.Minute, "finished merge", func() bool { return !d.node.service.IsInstalling(1) })
	s.checkRecords(d.node, s.lastIndex())
}

func TestOversizedCatchUpLeavesTheReserveAndFollowsDeletions(t *testing.T) {
	for role, recordCount := range map[shard.Role]int{shard.Role_ROLE_VOTER: 900, shard.Role_ROLE_LEARNER: 600} {
		t.Run(role.String(), func(t *testing.T) {
			d := startSmallDisk(t, Config{})
			s := d.createShard(1, 1)
			if s.config.Members[2].Role = role; role == shard.Role_ROLE_LEARNER {
				d.node.retain(s)
			}
			d.writeRecords(s, recordCount, d.cluster.generateValue)
			isDone := d.node.startCatchUp(s, s.lastIndex())
			d.cluster.world.RunFor(40 * time.Second)
			d.requireFreeRecords(diskRecordCount / 2)
			if count := d.node.service.CountOversizedCopies(); count != 1 {
				t.Errorf("%d copies are reported as oversized, expected 1", count)
			}
			d.deleteRecords(s, recordCount)
			d.cluster.waitUntil(time.Minute, "finished catch-up", func() bool { return *isDone })
		})
	}
}

// The size of a shard does not show how much of it was overwritten.
func TestStalledSpoolReturnsTheReserve(t *testing.T) {
	d := startSmallDisk(t, Config{})
	s := d.createShard(1, 450)
	d.writeRecords(s, 450, d.cluster.generateValue)
	isDone, isLow := d.node.startCatchUp(s, s.lastIndex()), d.node.service.config.DiskSpace.IsLow
	d.cluster.waitUntil(time.Minute, "use of the reserve", isLow)
	d.cluster.waitUntil(time.Minute, "free reserve", func() bool { return !isLow() })
	if d.cluster.world.RunUntil(30*time.Second, isLow) {
		t.Fatal("the spool used the reserve again")
	}
	s.checkRecords(d.node, 1)
	d.deleteRecords(s, 300)
	d.cluster.waitUntil(time.Minute, "finished catch-up", func() bool { return *isDone })
}

func TestSpoolOfOverwritesLeavesTheReserve(t *testing.T) {
	d := startSmallDisk(t, Config{})
	s := d.createShard(1, 450)
	d.writeRecords(s, 450, d.cluster.generateValue)
	d.node.startCatchUp(s, s.lastIndex())
	knownbug.ExpectFailure(t, "journal/bugs/storage/stalled_spool_blocks_writes.md", `below its reserve`, func() error {
		if d.cluster.world.RunUntil(time.Minute, d.node.service.config.DiskSpace.IsLow) {
			return errors.New("a spool that does not fit has taken the disk below its reserve")
		}
		return nil
	})
}

func TestCompressibleCatchUpMayExceedTheDisk(t *testing.T) {
	d := startSmallDisk(t, Config{})
	s := d.createShard(1, 1)
	d.writeRecords(s, 2*diskRecordCount, func(length int) []byte { return bytes.Repeat([]byte("x"), length) })
	d.node.catchUp(s)
}

func TestOneOfTwoCatchUpsFinishesIfOnlyOneFits(t *testing.T) {
	d := startSmallDisk(t, Config{})
	first, second := d.createShard(1, 1), d.createShard(2, 1)
	d.writeRecords(first, 450, d.cluster.generateValue)
	d.writeRecords(second, 450, d.cluster.generateValue)
	isFirstDone, isSecondDone := d.node.startCatchUp(first, first.lastIndex()), d.node.startCatchUp(second, second.lastIndex())
	d.cluster.waitUntil(time.Minute, "finished catch-up with a free reserve", func() bool {
		return (*isFirstDone || *isSecondDone) && !d.node.service.config.DiskSpace.IsLow()
	})
}

// appendOnlyEngine counts the bytes of all batches, like a store that has no space for compactions.
type appendOnlyEngine struct {
	storage.Engine
	writtenBytes int64
}

type countedBatch struct {
	storage.Batch
	engine *appendOnlyEngine
}

func (e *appendOnlyEngine) NewBatch() storage.Batch { return countedBatch{e.Engine.NewBatch(), e} }

func (b countedBatch) Commit(sync bool) error {
	b.engine.writtenBytes += int64(b.SizeBytes())
	return b.Batch.Commit(sync)
}

func TestRepeatedCatchUpsLeaveSpaceForTheFlush(t *testing.T) {
	const availableBytes = 1 << 20
	for name, test := range map[string]struct {
		shardCount, oldRecordCount, newRecordCount int
		maxWrittenBytes                            int64
	}{
		"grown shards":    {40, 1, 3, 0},
		"large overwrite": {1, 100, 100, availableBytes / smallSpoolDivisor},
		"many overwrites": {100, 2, 2, availableBytes / 2},
	} {
		t.Run(name, func(t *testing.T) {
			d, engine := startSmallDisk(t, Config{}), &appendOnlyEngine{}
			d.node.measureDisk = func() (diskspace.Usage, error) {
				return diskspace.Usage{SizeBytes: 1 << 30, AvailableBytes: availableBytes - engine.writtenBytes, FlushBytes: engine.writtenBytes}, nil
			}
			d.node.restart(0)
			engine.Engine, d.node.service.config.Engine = d.node.engine, engine
			var s *testShard
			var isDone *bool
			for index := range test.shardCount {
				s = d.createShard(shard.ID(index+1), test.oldRecordCount)
				d.writeRecords(s, test.newRecordCount, d.cluster.generateValue)
				isDone = d.node.startCatchUp(s, s.lastIndex())
			}
			d.cluster.world.RunFor(2 * time.Minute)
			if engine.writtenBytes > test.maxWrittenBytes {
				t.Fatalf("the catch-ups wrote %d bytes, expected at most %d", engine.writtenBytes, test.maxWrittenBytes)
			}
			d.deleteRecords(s, test.newRecordCount)
			d.cluster.waitUntil(time.Minute, "finished catch-up", func() bool { return *isDone })
		})
	}
}

// Each copy fits by itself, and their chunks arrive together.
func TestConcurrentRepairCopiesStayAboveTheReserve(t *testing.T) {
	for _, recordCount := range []int{2, 10, 40} {
		d := &smallDisk{minAvailableBytes: diskRecordCount * diskValueBytes, foreignBytes: 300 * diskValueBytes}
		d.cluster = newTestCluster(t, clusterOptions{world: virtualtime.Config{LinkMbitS: 1000}})
		d.sources, d.node = d.cluster.nodes[:3], d.cluster.nodes[3]
		d.node.measureDisk = d.measureUsage
		d.node.restart(0)
		d.cluster.world.RunFor(2 * time.Second)
		for id := range shard.ID(400 / recordCount) {
			d.node.stage(d.cluster.createShard(1+id, recordCount, diskValueBytes, d.sources...).buildRequest(PriorityRepair))
		}
		if d.cluster.world.RunUntil(5*time.Second, d.node.service.config.DiskSpace.IsLow) {
			t.Errorf("repair copies of %d records made the node refuse growth", recordCount)
		}
		const floorRecordCount = diskspace.RepairFactor * diskRecordCount / 2
		freeRecordCount := float64(d.minAvailableBytes) / diskValueBytes
		if freeRecordCount < floorRecordCount-2 || freeRecordCount > floorRecordCount+float64(recordCount)+2 {
			t.Errorf("repair copies of %d records left space for %.0f records, expected them to stop just above %.0f", recordCount, freeRecordCount, floorRecordCount)
		}
	}
}
