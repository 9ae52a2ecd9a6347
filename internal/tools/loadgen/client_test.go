package loadgen

import (
	"slices"
	"testing"

	"sunkv/internal/tools/history"
	"sunkv/internal/tools/respclient"
)

func TestDecodeValueRejectsForeignBytes(t *testing.T) {
	keyspace := Keyspace{{ValueBytes: 300}, {Number: 1, ValueBytes: 300}}
	key := history.Key{Index: StreamCount}
	decode := func(value []byte) (uint64, error) {
		return acquireCodec(keyspace).decodeValue(key, respclient.Token{Type: '$', Number: int64(len(value)), Text: value})
	}
	value := keyspace.AppendValue(nil, key, 42)
	if number, err := decode(value); number != 42 || err != nil || len(value) != 300 {
		t.Fatalf("decoded %d from %d bytes with error %v, expected 42 from 300", number, len(value), err)
	}
	for name, foreign := range map[string][]byte{
		"truncated":     value[:299],
		"flipped bit":   append(slices.Clone(value[:299]), value[299]^1),
		"another shard": keyspace.AppendValue(nil, history.Key{Shard: 1, Index: StreamCount}, 42),
	} {
		if _, err := decode(foreign); classifyError(err) != history.Corrupt {
			t.Errorf("%s: expected a corrupt reply, got %v", name, err)
		}
	}
}
