package memstore

import (
	"testing"

	"sunkv/internal/storage"
)

func putKey(t *testing.T, engine *Engine, key string, sync bool) {
	t.Helper()
	batch := engine.NewBatch()
	batch.Put([]byte(key), nil)
	if err := batch.Commit(sync); err != nil {
		t.Fatal(err)
	}
}

func listKeys(t *testing.T, reader storage.Reader) (keys string) {
	t.Helper()
	if err := reader.Scan([]byte("a"), []byte("d"), false, func(key, _ []byte) bool { keys += string(key); return true }); err != nil {
		t.Fatal(err)
	}
	return keys
}

func TestCrashKeepsAPrefixOfBatches(t *testing.T) {
	engine := New()
	putKey(t, engine, "a", true)
	snapshot := engine.NewSnapshot()
	putKey(t, engine, "b", false)
	putKey(t, engine, "c", false)
	for keptBatchCount, expected := range []string{"a", "ab", "abc", "abc"} {
		clone := engine.CrashClone(keptBatchCount)
		if actual := listKeys(t, clone); actual != expected {
			t.Errorf("CrashClone(%d) holds %q, expected %q", keptBatchCount, actual, expected)
		}
		putKey(t, clone, "aa", true)
	}
	if current, old := listKeys(t, engine), listKeys(t, snapshot); current != "abc" || old != "a" {
		t.Errorf("the engine holds %q and its snapshot %q", current, old)
	}
}
