// Package memstore is the storage.Engine in memory, for deterministic tests.
package memstore

import (
	"bytes"
	"sync"

	"sunkv/internal/storage"

	"github.com/google/btree"
)

const treeDegree = 8

type treeItem struct{ key, value []byte }

// tree is a copy-on-write map. A published tree is only read, and cloned under its engine's mutex.
type tree struct{ items *btree.BTreeG[treeItem] }

func (t tree) clone() tree { return tree{t.items.Clone()} }

func (t tree) Get(key, buffer []byte) ([]byte, bool, error) {
	item, found := t.items.Get(treeItem{key: key})
	return append(buffer, item.value...), found, nil
}

func (t tree) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	if !reverse {
		t.items.AscendRange(treeItem{key: lower}, treeItem{key: upper}, func(item treeItem) bool { return visit(item.key, item.value) })
		return nil
	}
	t.items.DescendLessOrEqual(treeItem{key: upper}, func(item treeItem) bool {
		return bytes.Equal(item.key, upper) || bytes.Compare(item.key, lower) >= 0 && visit(item.key, item.value)
	})
	return nil
}

func (tree) Close() {}

// Engine is a deterministic storage.Engine in memory that models which batches survive a crash.
type Engine struct {
	storage.ShardLocks

	mutex sync.Mutex
	// versions holds the durable state, followed by the state after each unsynced batch.
	versions []tree
}

// New returns an empty engine.
func New() *Engine {
	isLess := func(a, b treeItem) bool { return bytes.Compare(a.key, b.key) < 0 }
	return &Engine{versions: []tree{{btree.NewG(treeDegree, isLess)}}}
}

// UnsyncedBatchCount returns the number of batches committed after the last synced one.
func (e *Engine) UnsyncedBatchCount() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.versions) - 1
}

// CrashClone returns, in constant time, an independent engine with the synced batches and up to keptBatchCount of the
// unsynced ones, oldest first.
func (e *Engine) CrashClone(keptBatchCount int) *Engine {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return &Engine{versions: []tree{e.versions[min(keptBatchCount, len(e.versions)-1)].clone()}}
}

// Clone returns, in constant time, an independent engine in which every committed batch is durable.
func (e *Engine) Clone() *Engine { return e.CrashClone(e.UnsyncedBatchCount()) }

func (e *Engine) currentTree() tree {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.versions[len(e.versions)-1]
}

// Get implements storage.Reader.
func (e *Engine) Get(key, buffer []byte) ([]byte, bool, error) {
	return e.currentTree().Get(key, buffer)
}

// Scan implements storage.Reader.
func (e *Engine) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	return e.currentTree().Scan(lower, upper, reverse, visit)
}

// NewBatch implements storage.Engine.
func (e *Engine) NewBatch() storage.Batch { return &memoryBatch{engine: e} }

// NewIndexedBatch implements storage.Engine.
func (e *Engine) NewIndexedBatch() storage.IndexedBatch { return &memoryBatch{engine: e} }

func (*memoryBatch) SkipCache() {}

// NewSnapshot implements storage.Engine.
func (e *Engine) NewSnapshot() storage.Snapshot { return e.currentTree() }

// IsOverloaded implements storage.Engine.
func (e *Engine) IsOverloaded() bool { return false }

// ComputeCopyRateLimit implements storage.Engine.
func (e *Engine) ComputeCopyRateLimit() float64 { return 0 }

// ReclaimSpace implements storage.Engine.
func (e *Engine) ReclaimSpace() {}

// FreeRange implements storage.Engine.
func (e *Engine) FreeRange(_, _ []byte) error { return nil }

// Close implements storage.Engine. The contents stay available for CrashClone.
func (e *Engine) Close() error { return nil }

type memoryBatch struct {
	engine    *Engine
	writes    []func(tree)
	sizeBytes int
	// view is base with the first appliedCount writes.
	base, view   tree
	appliedCount int
}

func (b *memoryBatch) add(sizeBytes int, write func(tree)) {
	b.sizeBytes += sizeBytes
	b.writes = append(b.writes, write)
}

func (b *memoryBatch) Put(key, value []byte) {
	item := treeItem{bytes.Clone(key), bytes.Clone(value)}
	b.add(len(key)+len(value), func(t tree) { t.items.ReplaceOrInsert(item) })
}

func (b *memoryBatch) Delete(key []byte) {
	item := treeItem{key: bytes.Clone(key)}
	b.add(len(key), func(t tree) { t.items.Delete(item) })
}

func (b *memoryBatch) DeleteSized(key []byte, _ int) { b.Delete(key) }

func (b *memoryBatch) DeleteRange(lower, upper []byte) {
	first, limit := treeItem{key: bytes.Clone(lower)}, treeItem{key: bytes.Clone(upper)}
	b.add(len(lower)+len(upper), func(t tree) {
		t.items.Clone().AscendRange(first, limit, func(item treeItem) bool {
			t.items.Delete(item)
			return true
		})
	})
}

func (b *memoryBatch) SizeBytes() int { return b.sizeBytes }

func (b *memoryBatch) CountWrites() int { return len(b.writes) }

func (b *memoryBatch) RevertWrites(keptCount int) { b.writes, b.base = b.writes[:keptCount], tree{} }

// updateViewLocked returns the engine's current state with all of the batch's writes.
func (b *memoryBatch) updateViewLocked() tree {
	if current := b.engine.versions[len(b.engine.versions)-1]; current != b.base {
		b.base, b.view, b.appliedCount = current, current.clone(), 0
	}
	for ; b.appliedCount < len(b.writes); b.appliedCount++ {
		b.writes[b.appliedCount](b.view)
	}
	return b.view
}

func (b *memoryBatch) updateView() tree {
	b.engine.mutex.Lock()
	defer b.engine.mutex.Unlock()
	return b.updateViewLocked()
}

func (b *memoryBatch) Get(key, buffer []byte) ([]byte, bool, error) {
	return b.updateView().Get(key, buffer)
}

func (b *memoryBatch) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	return b.updateView().clone().Scan(lower, upper, reverse, visit)
}

func (b *memoryBatch) Commit(sync bool) error {
	b.engine.mutex.Lock()
	defer b.engine.mutex.Unlock()
	view := b.updateViewLocked()
	if sync {
		b.engine.versions = nil
	}
	b.engine.versions = append(b.engine.versions, view)
	b.Discard()
	return nil
}

func (b *memoryBatch) Discard() { *b = memoryBatch{} }
