package loadgen

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
)

// ValueBytes is the size of a Value.
const ValueBytes = 300

var errWrongAnswer = errors.New("wrong answer")

// Value is a buffer for the values of a load.
type Value [ValueBytes]byte

// Fill returns the incompressible value that key has at version. It starts with the version.
func (v *Value) Fill(key int, version uint32) []byte {
	return AppendRandomBytes(binary.LittleEndian.AppendUint32(v[:0], version), uint64(key), uint64(version), ValueBytes-4)
}

// CheckValue fails unless value is that of key at a version from minVersion to maxVersion.
func CheckValue(key int, value []byte, minVersion, maxVersion uint32) error {
	if len(value) == ValueBytes {
		var expected Value
		if version := binary.LittleEndian.Uint32(value); version >= minVersion && version <= maxVersion && bytes.Equal(value, expected.Fill(key, version)) {
			return nil
		}
	}
	return fmt.Errorf("%w: key %d is %x, expected a version from %d to %d", errWrongAnswer, key, value, minVersion, maxVersion)
}

// KeyVersions bounds the versions that a read of a key may return. A key has one write in flight at most, and none after
// a write that failed, which may still apply. It is safe for concurrent use.
type KeyVersions struct{ sent, acknowledged atomic.Uint32 }

// TryWrite calls write with the next version, unless the last write has not succeeded.
func (v *KeyVersions) TryWrite(write func(version uint32) error) (isSent bool, err error) {
	version, ok := v.TryStartWrite()
	if !ok {
		return false, nil
	}
	if err = write(version); err == nil {
		v.AcknowledgeWrite(version)
	}
	return true, err
}

// TryStartWrite returns the next version, unless the last write has not succeeded.
func (v *KeyVersions) TryStartWrite() (version uint32, ok bool) {
	version = v.acknowledged.Load() + 1
	return version, v.sent.CompareAndSwap(version-1, version)
}

// AcknowledgeWrite records the success of the write of version.
func (v *KeyVersions) AcknowledgeWrite(version uint32) { v.acknowledged.Store(version) }

// Acknowledged returns the lowest version that a read which starts now may return.
func (v *KeyVersions) Acknowledged() uint32 { return v.acknowledged.Load() }

// Sent returns the highest version that a read which has ended may have returned.
func (v *KeyVersions) Sent() uint32 { return v.sent.Load() }

// IsWriteInFlight reports whether the last write has not succeeded.
func (v *KeyVersions) IsWriteInFlight() bool { return v.acknowledged.Load() < v.sent.Load() }

// CheckRead calls read, and fails unless the result is linearizable.
func (v *KeyVersions) CheckRead(key int, read func() ([]byte, error)) error {
	minVersion := v.acknowledged.Load()
	value, err := read()
	if err != nil {
		return err
	}
	return CheckValue(key, value, minVersion, v.sent.Load())
}
