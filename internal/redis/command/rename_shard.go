package command

import (
	"bytes"
	"fmt"
	"slices"

	"sunkv/internal/redis/spec"
)

// RenameRecord converts a record of the shard sourceName for the shard targetName, which is not spec.DefaultShard. The
// user key gets the new hash tag. A nil result omits the record: a ONCE token belongs to a block on the original keys.
func RenameRecord(key, value []byte, sourceName, targetName string) (renamedKey, renamedValue []byte, err error) {
	switch {
	case len(key) == 0:
	case key[0] == prefixObject && len(key) >= 1+positionBytes:
		userKey, err := renameKey(key[1+positionBytes:], sourceName, targetName)
		return appendObjectKey(nil, userKey), value, err
	case key[0] == prefixToken:
		return nil, nil, nil
	case key[0] == prefixTimerCursor && len(value) >= timerHeaderBytes:
		// The new names change the order of the timers that are due together.
		return key, encodeTimerKey(timer{key: value}.due(), 0, nil), nil
	case key[0] == prefixTimer && len(key) >= timerHeaderBytes:
		switch stored := (timer{key: key}); stored.kind() {
		case timerToken:
			return nil, nil, nil
		case timerExpiry:
			userKey, err := renameKey(stored.name(), sourceName, targetName)
			return encodeTimerKey(stored.due(), timerExpiry, userKey), value, err
		}
	}
	return key, value, nil
}

// renameKey prepends the tag to a key of spec.DefaultShard, where "a" and "{default}a" must stay different keys.
func renameKey(key []byte, sourceName, targetName string) (renamed []byte, err error) {
	if tag := spec.FindHashTag(key); tag != nil && sourceName != spec.DefaultShard {
		tagStart := bytes.IndexByte(key, '{') + 1
		renamed = slices.Concat(key[:tagStart], []byte(targetName), key[tagStart+len(tag):])
	} else {
		renamed = slices.Concat([]byte("{"+targetName+"}"), key)
	}
	if len(renamed) > spec.MaxKeyBytes {
		err = fmt.Errorf("key %.200q would have %d bytes, and the limit is %d: choose a shorter name", key, len(renamed), spec.MaxKeyBytes)
	}
	return renamed, err
}
