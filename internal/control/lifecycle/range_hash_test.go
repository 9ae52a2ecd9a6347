package lifecycle_test

import (
	"errors"
	"testing"

	"sunkv/internal/platform/peer"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// rangeKeyCount is the number of keys in one hashed range.
const rangeKeyCount = 32 << 10

func TestRecoveryFetchesNoKeysOfAnEqualCopy(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, sentBytes := f.createOlderCopy(rangeKeyCount+100), 0
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Class == peer.ClassBulk && packet.From == f.Node("tokyo").ID() && !f.hasStoredFence("virginia", id) {
			sentBytes += len(packet.Payload)
		}
		return true
	})
	_, err := recoverShard(f.newOperator("oregon"), "s")
	if f.requireSuccess(err); sentBytes == 0 || sentBytes > 1000 {
		t.Errorf("the node of the copy sent %d bytes before the fence, expected 1 to 1000", sentBytes)
	}
}

func TestRangeHashesRevealAModifiedValue(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.damageValue(f.createOlderCopy(rangeKeyCount+100), f.Node("virginia"))
	f.expectSourceSelection("tokyo-1")
}

func TestRangeHashesRevealALostRecord(t *testing.T) {
	for name, lostIndex := range map[string]int{"between two ranges": rangeKeyCount, "in the last range": rangeKeyCount + 50} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			id, engine := uint64(f.createOlderCopy(rangeKeyCount+100)), f.Node("virginia").Engine
			batch, index := engine.NewBatch(), 0
			err := storage.ScanRecords(engine, id, nil, func(key []byte, _ storage.Record) bool {
				if index == lostIndex {
					batch.Delete(storage.AppendShardKey(nil, storage.PrefixData, id, key))
				}
				index++
				return true
			})
			f.requireSuccess(errors.Join(err, batch.Commit(true)))
			f.expectSourceSelection("tokyo-1")
		})
	}
}
