package pebblestore

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"sunkv/internal/storage"
)

func TestDamagedManifestNeverHidesWrites(t *testing.T) {
	directory := t.TempDir()
	engine := openTestStore(t, directory, nil)
	put(t, engine, "earlier", "value", true)
	check(t, engine.base.db.Flush())
	put(t, engine, "later", "value", true)
	check(t, engine.Close())
	logs, _ := filepath.Glob(filepath.Join(directory, "*.log"))
	for _, path := range logs[:len(logs)-1] {
		check(t, os.Remove(path)) // Pebble keeps a flushed log only until it reuses the file.
	}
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

func TestEveryLogHasAMarker(t *testing.T) {
	const flushCount = 3
	directory := t.TempDir()
	engine := openTestStore(t, directory, nil)
	for range flushCount {
		check(t, engine.base.db.Flush())
		put(t, engine, "key", "value", false)
	}
	check(t, engine.Close())
	engine = openTestStore(t, directory, nil)
	defer engine.Close()
	if count := engine.base.markers.nextNumber; count != flushCount+1 {
		t.Errorf("the store has %d markers after %d flushes: expected %d", count, flushCount, flushCount+1)
	}
}
