package pebblestore

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
)

func TestDamagedManifestNeverHidesWrites(t *testing.T) {
	directory := t.TempDir()
	engine := openTestStore(t, directory, nil)
	put(t, engine, "earlier", "value", true)
	check(t, FlushLog(engine))
	put(t, engine, "later", "value", true)
	check(t, engine.Close())
	manifests, _ := filepath.Glob(filepath.Join(directory, "MANIFEST-*"))
	content, err := os.ReadFile(slices.Max(manifests))
	check(t, err)
	gapCount := 0
	for offset := len(content) - 1; offset >= 0; offset -= 16 {
		damaged, damagedContent := t.TempDir(), slices.Clone(content)
		damagedContent[offset] ^= 1
		check(t, os.CopyFS(damaged, os.DirFS(directory)))
		check(t, os.WriteFile(filepath.Join(damaged, filepath.Base(slices.Max(manifests))), damagedContent, 0o600))
		// The first attempt rewrites the manifest, and must not hide the gap from the second.
		for range 2 {
			engine, err := Open(damaged, Options{CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
			if errors.Is(err, storage.ErrCorruptStore) {
				gapCount++
			} else if err == nil {
				if _, found, _ := engine.Get([]byte("earlier"), nil); !found {
					t.Errorf("with byte %d of the manifest damaged, the store opened without a synced write", offset)
				}
				check(t, engine.Close())
			}
		}
	}
	if gapCount == 0 {
		t.Error("no damage was reported as storage.ErrCorruptStore")
	}
}

// mixDirectories returns a store with the segments of logSource and the other files of tableSource.
func mixDirectories(t *testing.T, logSource, tableSource vfs.FS) vfs.FS {
	t.Helper()
	mixed := vfs.NewMem()
	check(t, mixed.MkdirAll("store", 0o700))
	for source, isLog := range map[vfs.FS]bool{logSource: true, tableSource: false} {
		_, err := vfs.Clone(source, mixed, "store", "store", vfs.CloneSkip(func(path string) bool { return strings.HasSuffix(path, ".wal") != isLog }))
		check(t, err)
	}
	return mixed
}

func TestRollbackOfLogOrTablesAloneIsRefusedOrRepaired(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	var versions []vfs.FS
	for index, flush := range []func(*pebbleEngine) error{
		func(*pebbleEngine) error { return nil },
		func(*pebbleEngine) error { return nil },
		func(engine *pebbleEngine) error {
			return errors.Join(engine.db.Flush(), engine.trimmer.trimFlushedSegments())
		},
		func(engine *pebbleEngine) error { return FlushLog(engine) },
	} {
		engine := openSegmentedStore(t, fileSystem)
		put(t, engine, fmt.Sprint("a", index), "", false)
		appendEntry(t, engine, 1, index, 100)
		check(t, errors.Join(flush(engine), engine.Close()))
		versions = append(versions, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	}
	for logVersion, logSource := range versions {
		for tableVersion, tableSource := range versions {
			if logVersion == tableVersion {
				continue
			}
			engine, err := Open("store", Options{FileSystem: mixDirectories(t, logSource, tableSource), Logger: slog.New(slog.DiscardHandler)})
			if areTablesEqual := max(logVersion, tableVersion) == 1; areTablesEqual {
				check(t, err)
				expectEntries(t, engine, 1, logVersion+1, 100)
				if keys, expected := listKeys(t, engine), "a0a1"[:2*logVersion+2]; keys != expected {
					t.Errorf("log %d with tables %d has the keys %q, expected %q", logVersion, tableVersion, keys, expected)
				}
				check(t, engine.Close())
			} else if !errors.Is(err, storage.ErrCorruptStore) {
				t.Errorf("Open of log %d with tables %d returned %v, expected storage.ErrCorruptStore", logVersion, tableVersion, err)
			}
		}
	}
}

func TestAnyMissingSegmentIsRefused(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	engine := openSegmentedStore(t, fileSystem)
	for index := range 20 {
		appendEntry(t, engine, 1, index, 2000)
		if index == 10 {
			check(t, errors.Join(engine.db.Flush(), engine.trimmer.trimFlushedSegments()))
		}
	}
	check(t, engine.Close())
	segments := listSegments(t, fileSystem)
	if len(segments) < 4 {
		t.Fatalf("the store has the segments %q, expected at least 4", segments)
	}
	for _, name := range segments {
		damaged := fileSystem.CrashClone(vfs.CrashCloneCfg{})
		check(t, damaged.Remove("store/"+name))
		if _, err := Open("store", Options{FileSystem: damaged, Logger: slog.New(slog.DiscardHandler)}); !errors.Is(err, storage.ErrCorruptStore) {
			t.Errorf("without %s, Open returned %v, expected storage.ErrCorruptStore", name, err)
		}
	}
}

// BenchmarkOpen restarts a store whose largest memtable is nearly full, with an entry and a record for each write.
func BenchmarkOpen(b *testing.B) {
	const writeCount, shardCount, valueBytes = 400_000, 2000, 300
	directory, options := b.TempDir(), Options{CacheBytes: memTableDivisor * maxMemTableBytes}
	engine, err := Open(directory, options)
	check(b, err)
	// Memtables start small, and this one batch takes them to their full size.
	put(b, engine, "a", string(make([]byte, maxMemTableBytes/3)), false)
	check(b, errors.Join(FlushLog(engine), FlushLog(engine)))
	for number := range writeCount {
		shardID, batch := uint64(number%shardCount), engine.NewBatch()
		value := createValue(shardID, number, valueBytes)
		batch.AppendEntry(shardID, uint64(number/shardCount), value)
		batch.Put(encodeNumberedKey(storage.PrefixData, shardID, number), value)
		check(b, batch.Commit(false))
	}
	check(b, engine.Close())
	for b.Loop() {
		b.StopTimer()
		restarted := b.TempDir()
		check(b, os.CopyFS(restarted, os.DirFS(directory)))
		b.StartTimer()
		engine, err := Open(restarted, options)
		b.StopTimer()
		check(b, err)
		if _, found, _ := engine.Get(encodeNumberedKey(storage.PrefixData, shardCount-1, writeCount-1), nil); !found {
			b.Fatal("the last record is missing")
		}
		check(b, engine.Close())
		b.StartTimer()
	}
}
