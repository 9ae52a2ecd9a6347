package replica

import (
	"reflect"
	"testing"
)

func TestReplicaFitsItsSizeClass(t *testing.T) {
	// The allocator adds a header of 8 bytes.
	const maxBytes = 1152 - 8
	if sizeBytes := reflect.TypeFor[Replica]().Size(); sizeBytes > maxBytes {
		t.Errorf("a Replica takes %d bytes, expected at most %d", sizeBytes, maxBytes)
	}
}
