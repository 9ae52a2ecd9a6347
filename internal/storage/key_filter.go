package storage

import "github.com/cespare/xxhash/v2"

// minFilterMissCount is the number of lookups of absent keys after which a keyFilter scans its shard.
const minFilterMissCount = 8

// keyFilter is a Reader of one shard that answers lookups of absent keys from a set of key hashes. Such a lookup would
// search every level of the store. Every write to the shard must be reported to addKey.
type keyFilter struct {
	Reader
	shardID   uint64
	missCount int
	// hashes is nil until the shard was scanned.
	hashes map[uint64]struct{}
}

func (f *keyFilter) Get(key, buffer []byte) (value []byte, found bool, err error) {
	if f.hashes != nil {
		if _, mayExist := f.hashes[xxhash.Sum64(key)]; !mayExist {
			return buffer, false, nil
		}
	}
	if value, found, err = f.Reader.Get(key, buffer); !found && err == nil {
		if f.missCount++; f.missCount == minFilterMissCount {
			err = f.scanKeys()
		}
	}
	return value, found, err
}

func (f *keyFilter) scanKeys() error {
	f.hashes = make(map[uint64]struct{})
	return f.Scan(AppendShardKey(nil, PrefixData, f.shardID, nil), AppendShardLimit(nil, PrefixData, f.shardID), false, func(key, _ []byte) bool {
		f.addKey(key)
		return true
	})
}

func (f *keyFilter) addKey(key []byte) {
	if f.hashes != nil {
		f.hashes[xxhash.Sum64(key)] = struct{}{}
	}
}
