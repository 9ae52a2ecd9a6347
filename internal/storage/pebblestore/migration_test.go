package pebblestore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sunkv/internal/storage"
)

// recordEveryCrash returns what a crash before any write or sync of run would leave, with none, half and all of the
// unsynced data.
func recordEveryCrash(fileSystem *vfs.MemFS, run func(vfs.FS)) (crashes []*vfs.MemFS) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	run(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for percent := 0; percent <= 100 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite; percent += 50 {
			crashes = append(crashes, fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	})))
	return crashes
}

func readPrefixes(t reporter, reader storage.Reader, prefixes ...byte) map[string]string {
	t.Helper()
	values := make(map[string]string)
	for _, prefix := range prefixes {
		check(t, reader.Scan([]byte{prefix}, []byte{prefix + 1}, false, func(key, value []byte) bool {
			values[string(key)] = string(value)
			return true
		}))
	}
	return values
}

func TestMigrationSurvivesACrashAtEveryPoint(t *testing.T) {
	fileSystem, shardIDs := vfs.NewCrashableMem(), []uint64{0, 7, 1<<64 - 1}
	engine := openTestStore(t, "store", fileSystem)
	for _, shardID := range shardIDs {
		check(t, engine.base.db.Flush())
		fillShard(t, engine, storage.PrefixData, shardID, 50, 20)
	}
	put(t, engine, storage.FormatVersionKey, "2", true)
	expected := readPrefixes(t, engine, storage.PrefixData)
	check(t, engine.Close())
	crashes := recordEveryCrash(fileSystem, func(recorded vfs.FS) { check(t, openTestStore(t, "store", recorded).Close()) })
	for position, crashed := range crashes {
		engine := openTestStore(t, "store", crashed)
		marked, err := storage.ListShards(engine, storage.PrefixUnmigrated)
		check(t, err)
		needsMigration, err := storage.CheckFormat(engine)
		check(t, err)
		if needsMigration || !slices.Equal(marked, shardIDs) || !maps.Equal(readPrefixes(t, engine, storage.PrefixData), expected) {
			t.Fatalf("after crash %d of %d, shards %v are marked, or the version or the records differ", position, len(crashes), marked)
		}
		check(t, engine.Close())
	}
}
