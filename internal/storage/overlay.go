package storage

import (
	"bytes"
	"iter"

	"github.com/google/btree"
)

const overlayTreeDegree = 16

type overlayWrite struct {
	key, value []byte
	isDeletion bool
}

// Overlay is a RecordBatch over any Reader, such as a Snapshot. Its writes stay in memory.
type Overlay struct {
	base   Reader
	writes *btree.BTreeG[overlayWrite]
	// history holds all writes in their order, for RevertWrites.
	history   []overlayWrite
	sizeBytes int
}

// NewOverlay returns an Overlay of base without writes.
func NewOverlay(base Reader) *Overlay {
	return &Overlay{base: base, writes: btree.NewG(overlayTreeDegree, func(a, b overlayWrite) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

func (o *Overlay) addWrite(write overlayWrite) {
	o.sizeBytes += len(write.key) + len(write.value)
	o.writes.ReplaceOrInsert(write)
	o.history = append(o.history, write)
}

// CountWrites implements Reverter.
func (o *Overlay) CountWrites() int { return len(o.history) }

// RevertWrites implements Reverter.
func (o *Overlay) RevertWrites(keptCount int) {
	kept := o.history[:keptCount]
	*o = *NewOverlay(o.base)
	for _, write := range kept {
		o.addWrite(write)
	}
}

// CopyWrites adds the last write of each key to writer.
func (o *Overlay) CopyWrites(writer Writer) {
	o.writes.Ascend(func(write overlayWrite) bool {
		if write.isDeletion {
			writer.Delete(write.key)
		} else {
			writer.Put(write.key, write.value)
		}
		return true
	})
}

// Put implements Writer.
func (o *Overlay) Put(key, value []byte) {
	o.addWrite(overlayWrite{key: bytes.Clone(key), value: bytes.Clone(value)})
}

// Delete implements Writer.
func (o *Overlay) Delete(key []byte) {
	o.addWrite(overlayWrite{key: bytes.Clone(key), isDeletion: true})
}

// DeleteSized implements Writer.
func (o *Overlay) DeleteSized(key []byte, _ int) { o.Delete(key) }

// SizeBytes implements Writer.
func (o *Overlay) SizeBytes() int { return o.sizeBytes }

// SkipCache implements RecordBatch.
func (*Overlay) SkipCache() {}

// Get implements Reader.
func (o *Overlay) Get(key, buffer []byte) (value []byte, found bool, err error) {
	if write, isWritten := o.writes.Get(overlayWrite{key: key}); isWritten {
		return append(buffer, write.value...), !write.isDeletion, nil
	}
	return o.base.Get(key, buffer)
}

// iterateWrites returns the writes so far in [lower, upper).
func (o *Overlay) iterateWrites(lower, upper []byte, reverse bool) iter.Seq[overlayWrite] {
	writes := o.writes.Clone()
	return func(yield func(overlayWrite) bool) {
		if !reverse {
			writes.AscendRange(overlayWrite{key: lower}, overlayWrite{key: upper}, yield)
			return
		}
		writes.DescendLessOrEqual(overlayWrite{key: upper}, func(write overlayWrite) bool {
			return bytes.Equal(write.key, upper) || bytes.Compare(write.key, lower) >= 0 && yield(write)
		})
	}
}

// Scan implements Reader.
func (o *Overlay) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	// visit may reuse the memory of lower and upper.
	nextWrite, stop := iter.Pull(o.iterateWrites(bytes.Clone(lower), bytes.Clone(upper), reverse))
	defer stop()
	write, hasWrite := nextWrite()
	isStopped := false
	visitWrite := func() {
		isStopped = !write.isDeletion && !visit(write.key, write.value)
		write, hasWrite = nextWrite()
	}
	direction := 1
	if reverse {
		direction = -1
	}
	err := o.base.Scan(lower, upper, reverse, func(key, value []byte) bool {
		isReplaced := false
		for hasWrite && !isStopped && direction*bytes.Compare(write.key, key) <= 0 {
			isReplaced = bytes.Equal(write.key, key)
			visitWrite()
		}
		isStopped = isStopped || !isReplaced && !visit(key, value)
		return !isStopped
	})
	for hasWrite && !isStopped && err == nil {
		visitWrite()
	}
	return err
}
