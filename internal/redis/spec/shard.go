package spec

import (
	"bytes"
	"sync/atomic"
	"unicode/utf8"

	"sunkv/internal/kv"

	"github.com/cespare/xxhash/v2"
)

// DefaultShard holds the keys that have no hash tag.
const DefaultShard = "default"

// FindHashTag returns the text between the first '{' and the next '}', or nil if there is none.
func FindHashTag(key []byte) []byte {
	open := bytes.IndexByte(key, '{')
	if open < 0 {
		return nil
	}
	length := bytes.IndexByte(key[open+1:], '}')
	if length <= 0 {
		return nil
	}
	return key[open+1 : open+1+length]
}

// FindSlotName returns the part of key from which clients compute its hash slot.
func FindSlotName(key []byte) []byte {
	if tag := FindHashTag(key); tag != nil {
		return tag
	}
	return key
}

// FindShardName returns the name of the shard that holds key.
func FindShardName(key []byte) string {
	if tag := FindHashTag(key); tag != nil {
		return string(tag)
	}
	return DefaultShard
}

// shardNames is a direct-mapped cache of valid names, so that a request for a recent shard allocates no string.
var shardNames [1 << 16]atomic.Pointer[string]

func findNameSlot(tag []byte) *atomic.Pointer[string] {
	return &shardNames[xxhash.Sum64(tag)%uint64(len(shardNames))]
}

// InternShardName validates a hash tag and returns it as a string. A nil tag is DefaultShard.
func InternShardName(tag []byte) (string, error) {
	if tag == nil {
		return DefaultShard, nil
	}
	entry := findNameSlot(tag)
	if cached := entry.Load(); cached != nil && *cached == string(tag) {
		return *cached, nil
	}
	if err := CheckLength("hash tag", len(tag), kv.MaxShardNameBytes); err != nil {
		return "", err
	}
	if !utf8.Valid(tag) {
		return "", Errorf("ERR hash tag %q is not valid UTF-8", tag)
	}
	name := string(tag)
	entry.Store(&name)
	return name, nil
}
