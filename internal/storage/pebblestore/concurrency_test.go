package pebblestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"sunkv/internal/storage"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	concurrentWriterCount = 3
	// liveKeyCount is the number of keys that one batch inserts, and the next one deletes.
	liveKeyCount = 16
)

// vectorClock holds a batch number of each writer.
type vectorClock [concurrentWriterCount]uint64

// causalWriters commit concurrently, each to its own shard. A batch stores the numbers of the batches whose commits
// had returned before it began, so every valid state contains those too.
type causalWriters struct {
	engine            storage.Engine
	committed, synced [concurrentWriterCount]atomic.Uint64
}

func loadClock(numbers *[concurrentWriterCount]atomic.Uint64) (clock vectorClock) {
	for writer := range clock {
		clock[writer] = numbers[writer].Load()
	}
	return clock
}

func encodeLiveKey(writer int, batchNumber, index uint64) []byte {
	return storage.AppendShardKey(nil, storage.PrefixData, uint64(writer), binary.BigEndian.AppendUint64(nil, batchNumber*liveKeyCount+index))
}

// commitNext replaces the keys of the writer's previous batch.
func (w *causalWriters) commitNext(random *rand.Rand, writer int) error {
	clock, batch := loadClock(&w.committed), w.engine.NewBatch()
	clock[writer]++
	if random.IntN(3) == 0 {
		batch.Discard()
		batch = w.engine.NewIndexedBatch()
	}
	number, isSynced := clock[writer], random.IntN(4) == 0
	if random.IntN(8) == 0 {
		batch.DeleteRange(encodeLiveKey(writer, number-1, 0), encodeLiveKey(writer, number, 0))
	} else {
		for index := range uint64(liveKeyCount) {
			batch.Delete(encodeLiveKey(writer, number-1, index))
		}
	}
	value, err := binary.Append(nil, binary.BigEndian, clock)
	for index := range uint64(liveKeyCount) {
		batch.Put(encodeLiveKey(writer, number, index), value)
	}
	err = errors.Join(err, batch.Commit(isSynced))
	w.committed[writer].Store(number)
	if isSynced {
		w.synced[writer].Store(number)
	}
	return err
}

// verifyState requires whole batches, all that precede them, and those up to minimum.
func verifyState(reader storage.Reader, minimum vectorClock, reverse bool) error {
	var clocks [concurrentWriterCount][]vectorClock
	err := reader.Scan([]byte{storage.PrefixData}, testKeyLimit, reverse, func(key, value []byte) bool {
		var clock vectorClock
		_, _ = binary.Decode(value, binary.BigEndian, &clock) // A short value leaves a clock that fails the checks.
		writer := binary.BigEndian.Uint64(key[1:])
		clocks[writer] = append(clocks[writer], clock)
		return true
	})
	var actual vectorClock
	for writer, stored := range clocks {
		if len(stored) == 0 {
			continue
		}
		if len(stored) != liveKeyCount || len(slices.Compact(slices.Clone(stored))) != 1 {
			return fmt.Errorf("writer %d has the values %v, expected %d equal ones", writer, stored, liveKeyCount)
		}
		actual[writer] = stored[0][writer]
		for other, number := range stored[0] {
			minimum[other] = max(minimum[other], number)
		}
	}
	for writer := range actual {
		if actual[writer] < minimum[writer] {
			return fmt.Errorf("the state has the batches %v, expected at least %v", actual, minimum)
		}
	}
	return err
}

// verifyLookup requires that a deleted key stays deleted, and that a key is absent only after a later batch began.
func (w *causalWriters) verifyLookup(writer int) error {
	number := w.committed[writer].Load()
	if number == 0 {
		return nil
	}
	_, hasDeleted, deletedErr := w.engine.Get(encodeLiveKey(writer, number-1, 0), nil)
	_, hasLive, liveErr := w.engine.Get(encodeLiveKey(writer, number, 0), nil)
	if hasDeleted {
		return fmt.Errorf("writer %d: a key of batch %d outlived batch %d", writer, number-1, number)
	}
	if !hasLive {
		minimum := vectorClock{}
		minimum[writer] = number + 1
		liveErr = errors.Join(liveErr, verifyState(w.engine, minimum, false))
	}
	return errors.Join(deletedErr, liveErr)
}

func (w *causalWriters) verifyReads(random *rand.Rand) error {
	minimum, reverse := loadClock(&w.committed), random.IntN(2) == 0
	snapshot := w.engine.NewSnapshot()
	defer snapshot.Close()
	return errors.Join(verifyState(w.engine, minimum, reverse), w.verifyLookup(random.IntN(concurrentWriterCount)), verifyState(snapshot, minimum, reverse))
}

func TestConcurrentBatchesKeepTheirOrderInReadsAndCrashes(t *testing.T) {
	t.Parallel()
	const batchCount, crashInterval = 300, 50
	fileSystem := vfs.NewCrashableMem()
	engine := openSegmentedStore(t, fileSystem)
	w := &causalWriters{engine: engine}
	var crashes sync.Map
	var goroutines sync.WaitGroup
	for writer := range concurrentWriterCount {
		goroutines.Go(func() {
			random := rand.New(rand.NewPCG(uint64(writer), 0))
			for step := 1; step <= batchCount && !t.Failed(); step++ {
				if err := errors.Join(w.commitNext(random, writer), w.verifyReads(random)); err != nil {
					t.Error(err)
				}
				if synced := loadClock(&w.synced); step%crashInterval == 0 {
					crashes.Store(fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), synced)
				}
			}
		})
	}
	goroutines.Wait()
	check(t, engine.Close())
	for crashed, synced := range crashes.Range {
		engine := openTestStore(t, "store", crashed.(vfs.FS))
		check(t, errors.Join(verifyState(engine, synced.(vectorClock), false), engine.Close()))
	}
}
