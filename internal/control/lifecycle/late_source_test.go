package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// hasStoredFence reports whether the node of region has stored the retirement of id.
func (f *fixture) hasStoredFence(region string, id shard.ID) (isStored bool) {
	lower, upper := storage.AppendShardKey(nil, storage.PrefixReplica, uint64(id), nil), storage.AppendShardLimit(nil, storage.PrefixReplica, uint64(id))
	f.requireSuccess(f.Node(region).Engine.Scan(lower, upper, false, func(key, _ []byte) bool {
		isStored = key[len(key)-1] == shard.SuffixRetired
		return !isStored
	}))
	return isStored
}

func TestRecoveryComparesASourceThatReturnsDuringTheFence(t *testing.T) {
	for name, isDamaged := range map[string]bool{"damaged": true, "intact": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			id, returning := f.createOutlyingShard("s"), f.Node("mumbai")
			f.runUntilServed("frankfurt", "SET", "{s}value", "original")
			f.RunFor(time.Second)
			f.isolateRegion("virginia")
			f.runUntilServed("frankfurt", "SET", "{s}later", "1")
			f.RunFor(time.Second)
			if isDamaged {
				f.damageValue(id, returning)
			}
			f.crashRegions(outlyingRegions...)
			_, err := recoverShard(f.newInterruptedOperator("oregon", func() bool {
				if !returning.IsRunning() && f.hasStoredFence("virginia", id) {
					f.Restart(returning)
					f.RunFor(2 * time.Second)
				}
				return false
			}), "s")
			if isDamaged {
				f.requireError(err, operation.ErrConflict, "are damaged")
				f.expectSourceSelection("virginia-1")
				return
			}
			f.requireSuccess(err)
			f.expectReply("oregon", formatBulk("1"), "GET", "{s}later")
		})
	}
}
