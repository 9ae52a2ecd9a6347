package pebblestore

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sunkv/internal/storage"
)

// recordEveryCrash returns what a crash before any write or sync of run would leave, with none, half and all of the
// unsynced data.
func recordEveryCrash(fileSystem *vfs.MemFS, run func(vfs.FS)) (crashes []*vfs.MemFS) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	run(errorfs.Wrap(lockedLinkFS{fileSystem, &mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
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

// createFormat2Store stores values in Pebble's own write-ahead log.
func createFormat2Store(t *testing.T, values map[string]string) *vfs.MemFS {
	t.Helper()
	fileSystem := vfs.NewCrashableMem()
	options := buildPebbleOptions("store", Options{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler)})
	options.DisableWAL = false
	db, err := pebble.Open("store", options)
	check(t, err)
	check(t, db.Set([]byte(storage.FormatVersionKey), []byte("2"), pebble.Sync))
	for key, value := range values {
		check(t, db.Set([]byte(key), []byte(value), pebble.Sync))
	}
	check(t, db.Close())
	return fileSystem
}

func appendNumber(prefix []byte, number uint64) string {
	return string(binary.BigEndian.AppendUint64(slices.Clone(prefix), number))
}

var redoPrefix = []byte{storage.PrefixRedo}

func encodeRedoWrite(kind byte, key, value string) string {
	return string([]byte{kind, byte(len(key)), byte(len(value))}) + key + value
}

func TestDamagedFormat2StoreIsRefused(t *testing.T) {
	record := encodeRedoWrite(0, "key", "value")
	for name, values := range map[string]map[string]string{
		"missing redo record":   {appendNumber(redoPrefix, 1): record, appendNumber(redoPrefix, 3): record},
		"truncated redo record": {appendNumber(redoPrefix, 1): record[:len(record)-1]},
		"truncated header":      {appendNumber(redoPrefix, 1): record + "\x00"},
		"missing first marker":  {appendNumber(markerPrefix, 1): ""},
		"missing later marker":  {appendNumber(markerPrefix, 0): "", appendNumber(markerPrefix, 2): ""},
	} {
		_, err := Open("store", Options{FileSystem: createFormat2Store(t, values), Logger: slog.New(slog.DiscardHandler)})
		if !errors.Is(err, storage.ErrCorruptStore) {
			t.Errorf("%s: Open returned %v, expected storage.ErrCorruptStore", name, err)
		}
	}
}

func TestMigrationSurvivesACrashAtEveryPoint(t *testing.T) {
	t.Parallel()
	const kindPut, kindInsert, kindDelete = 0, 1, 2
	encodeKey := func(shardID uint64) string { return string(encodeNumberedKey(storage.PrefixData, shardID, 0)) }
	encodeEntryKey := func(index uint64) string { return string(storage.AppendEntryKey(nil, 7, index)) }
	shardIDs := []uint64{0, 7, 1<<64 - 1}
	fileSystem := createFormat2Store(t, map[string]string{
		encodeKey(0): "stored", encodeKey(3): "deleted", encodeKey(7): "replaced", appendNumber(markerPrefix, 0): "",
		encodeEntryKey(0):           string(createValue(7, 0, 20)),
		appendNumber(redoPrefix, 4): encodeRedoWrite(kindPut, encodeKey(7), "replaced") + encodeRedoWrite(kindDelete, encodeKey(3), ""),
		appendNumber(redoPrefix, 5): encodeRedoWrite(kindPut, encodeKey(7), "last") + encodeRedoWrite(kindPut, encodeKey(1<<64-1), "new"),
		appendNumber(redoPrefix, 6): encodeRedoWrite(kindInsert, encodeEntryKey(1), string(createValue(7, 1, 20))),
	})
	expected := map[string]string{encodeKey(0): "stored", encodeKey(7): "last", encodeKey(1<<64 - 1): "new"}
	crashes := recordEveryCrash(fileSystem, func(recorded vfs.FS) { check(t, openTestStore(t, "store", recorded).Close()) })
	for position, crashed := range crashes {
		engine := openTestStore(t, "store", crashed)
		marked, err := storage.ListShards(engine, storage.PrefixUnmigrated)
		check(t, err)
		version, err := storage.CheckFormat(engine)
		check(t, err)
		if version != storage.FormatVersion || !slices.Equal(marked, shardIDs) || !maps.Equal(readPrefixes(t, engine, storage.PrefixData, storage.PrefixRedo), expected) {
			t.Fatalf("after crash %d of %d, shards %v are marked, or the version or the records differ", position, len(crashes), marked)
		}
		expectEntries(t, engine, 7, 2, 20)
		check(t, engine.Close())
	}
}

func TestFormat3MigrationSurvivesACrashAtEveryPoint(t *testing.T) { checkMigrationCrashes(t, "3") }

func TestFormat4MigrationSurvivesACrashAtEveryPoint(t *testing.T) { checkMigrationCrashes(t, "4") }

func TestFormat5MigrationSurvivesACrashAtEveryPoint(t *testing.T) { checkMigrationCrashes(t, "5") }

func TestRefusedMigrationKeepsTheFormat(t *testing.T) {
	errRefused := errors.New("refused")
	for oldVersion := storage.MinFormatVersion; oldVersion < storage.FormatVersion; oldVersion++ {
		fileSystem := createFormat2Store(t, map[string]string{"a": "logged"})
		if oldVersion > storage.MinFormatVersion {
			fileSystem = vfs.NewCrashableMem()
			engine := openTestStore(t, "store", fileSystem)
			put(t, engine, storage.FormatVersionKey, strconv.Itoa(oldVersion), true)
			check(t, engine.db.Flush())
			put(t, engine, "a", "logged", true)
			fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
			check(t, engine.Close())
		}
		for attempt := range 2 {
			_, err := Open("store", Options{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler), CheckMigration: func(store storage.Reader) error {
				if version, err := storage.ReadFormatVersion(store); version != oldVersion || readPrefixes(t, store, 'a')["a"] != "logged" {
					t.Errorf("attempt %d found version %d with the error %v, expected %d and the logged value", attempt, version, err, oldVersion)
				}
				return errRefused
			}})
			if !errors.Is(err, errRefused) {
				t.Fatalf("attempt %d to open format %d returned %v, expected the refusal", attempt, oldVersion, err)
			}
		}
	}
}

func TestLaterFormatIsRefusedWhileOnlyTheLogHasIt(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	engine := openTestStore(t, "store", fileSystem)
	put(t, engine, storage.FormatVersionKey, "1000", true)
	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	check(t, engine.Close())
	if _, err := Open("store", Options{FileSystem: fileSystem}); err == nil || !strings.Contains(err.Error(), "the cluster has finalized") {
		t.Errorf("Open returned %v, expected a refusal", err)
	}
}

func checkMigrationCrashes(t *testing.T, oldVersion string) {
	t.Parallel()
	fileSystem := vfs.NewCrashableMem()
	engine := openTestStore(t, "store", fileSystem)
	put(t, engine, storage.FormatVersionKey, oldVersion, true)
	put(t, engine, "a", "flushed", true)
	check(t, engine.db.Flush())
	put(t, engine, "b", "logged", true)
	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	check(t, engine.Close())

	var migrated *vfs.MemFS
	crashes := recordEveryCrash(fileSystem, func(recorded vfs.FS) {
		engine := openTestStore(t, "store", recorded)
		migrated = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		check(t, engine.Close())
	})
	for position, crashed := range crashes {
		engine := openTestStore(t, "store", crashed)
		version, err := storage.CheckFormat(engine)
		check(t, err)
		values := readPrefixes(t, engine, 'a', 'b', storage.PrefixUnmigrated)
		if version != storage.FormatVersion || !maps.Equal(values, map[string]string{"a": "flushed", "b": "logged"}) {
			t.Fatalf("after crash %d of %d, the store has version %d and the values %q", position, len(crashes), version, values)
		}
		check(t, engine.Close())
	}

	// An earlier release reads the version from the tables alone.
	db, err := pebble.Open("store", buildPebbleOptions("store", Options{FileSystem: migrated, Logger: slog.New(slog.DiscardHandler)}))
	check(t, err)
	defer db.Close()
	stored, closer, err := db.Get([]byte(storage.FormatVersionKey))
	check(t, err)
	defer closer.Close()
	if expected := strconv.Itoa(storage.FormatVersion); string(stored) != expected {
		t.Errorf("the tables have version %s after Open, expected %s", stored, expected)
	}
}

func TestFormat3StaysUntilItsLogIsRewritten(t *testing.T) {
	fileSystem, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
	engine := openTestStore(t, "store", fileSystem)
	put(t, engine, storage.FormatVersionKey, "3", true)
	check(t, errors.Join(engine.db.Flush(), engine.Close()))
	failLogWrites := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, ".wal") {
			return errorfs.ErrInjected
		}
		return nil
	})
	if _, err := Open("store", Options{FileSystem: errorfs.Wrap(fileSystem, failLogWrites), Logger: logger}); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("Open returned %v, expected the injected error", err)
	}
	db, err := pebble.Open("store", buildPebbleOptions("store", Options{FileSystem: fileSystem, Logger: logger}))
	check(t, err)
	defer db.Close()
	if version, err := storage.CheckFormat(pebbleReader{source: db}); version != 3 {
		t.Errorf("the tables have version %d with error %v, expected 3", version, err)
	}
}

func TestOnlyTombstonesOfFormat3AreUnreliable(t *testing.T) {
	for _, wasFormat2 := range []bool{false, true} {
		fileSystem := vfs.NewMem()
		if wasFormat2 {
			fileSystem = createFormat2Store(t, map[string]string{appendNumber(markerPrefix, 0): ""})
		}
		for _, wasFormat3 := range []bool{false, true} {
			engine := openTestStore(t, "store", fileSystem)
			_, isMarked, err := engine.Get([]byte(storage.UnreliableTombstonesKey), nil)
			check(t, err)
			if isMarked != wasFormat3 {
				t.Errorf("with wasFormat2 %v and wasFormat3 %v, the presence of the mark is %v", wasFormat2, wasFormat3, isMarked)
			}
			put(t, engine, storage.FormatVersionKey, "3", true)
			check(t, errors.Join(engine.db.Flush(), engine.Close()))
		}
	}
}

// lockedLinkFS holds mutex during Link. MemFS.Link takes its read lock twice, and deadlocks with a concurrent CrashClone.
type lockedLinkFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (f lockedLinkFS) Link(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.Link(oldName, newName)
}
