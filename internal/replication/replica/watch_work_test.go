package replica

import (
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/shard"
)

// countingMachine counts the calls of Read, which is always empty.
type countingMachine struct {
	kv.StateMachine
	readCount int
}

func (m *countingMachine) Read(kv.Reader, int64, []byte, []byte) ([]byte, kv.ReadStatus) {
	m.readCount++
	return nil, kv.ReadEmpty
}

type stoppedClock struct{ mono.Clock }

func (stoppedClock) Now() mono.Time { return 1 }

func TestCacheBoundsTheRepetitionsOfReadsWithManyKeys(t *testing.T) {
	const watchCount, keyCount, updateCount, maxLookupCount = 1000, 200, 20, 20_000
	keys := kv.Keys{All: true}
	for hash := range uint64(keyCount) {
		keys.Hashes = append(keys.Hashes, hash)
	}
	machine := new(countingMachine)
	c := &Cache{machine: machine, pool: recordcache.NewPool(stoppedClock{}, 1<<20)}
	c.records.Store(c.pool.NewCache(1, 1))
	countEndedWatches := func(writtenHash uint64) (endedCount int) {
		task, written := new(ApplyTask), new(entry)
		for range watchCount {
			task.watches = append(task.watches, &watch{keys: keys})
		}
		written.command.Write = &shard.Write{KeyHashes: []uint64{writtenHash}}
		c.runWatches(task, written, 0)
		for _, w := range task.watches {
			if w.isEnded {
				endedCount++
			}
		}
		return endedCount
	}
	if endedCount := countEndedWatches(keyCount); endedCount > 0 || machine.readCount > 0 {
		t.Fatalf("a write to another key has ended %d watches and repeated %d reads, expected none", endedCount, machine.readCount)
	}
	endedCount := 0
	for range updateCount {
		endedCount += countEndedWatches(keyCount / 2)
	}
	if machine.readCount == 0 || machine.readCount*keyCount > maxLookupCount || machine.readCount+endedCount != updateCount*watchCount {
		t.Errorf("%d reads were repeated and %d left to workers, expected at most %d lookups, and all of %d reads in one group",
			machine.readCount, endedCount, maxLookupCount, updateCount*watchCount)
	}
}
