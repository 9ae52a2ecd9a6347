package leasecache

import "sunkv/internal/shard"

// shardIDFilter is a sparse set of the low 22 bits of shard ids, which bounds its size. The zero value is empty.
type shardIDFilter struct{ words map[uint16]uint64 }

func (f *shardIDFilter) add(id shard.ID) {
	if f.words == nil {
		f.words = make(map[uint16]uint64)
	}
	f.words[uint16(id/64)] |= 1 << (id % 64)
}

func (f *shardIDFilter) mayContain(id shard.ID) bool { return f.words[uint16(id/64)]>>(id%64)&1 != 0 }
