package command

import (
	"strings"
	"testing"

	"sunkv/internal/kv"
)

// limitedReader counts the calls of AdmitLargeRead and the bytes that Get returns.
type limitedReader struct {
	kv.Reader
	isAdmitted           bool
	callCount, readBytes int
}

func (r *limitedReader) AdmitLargeRead() bool {
	r.callCount++
	return r.isAdmitted
}

func (r *limitedReader) Get(key []byte) ([]byte, bool) {
	value, found := r.Reader.Get(key)
	r.readBytes += len(value)
	return value, found
}

func TestReadGrowsLargeOnlyIfAdmitted(t *testing.T) {
	const valueBytes = 100_000
	h := newHarness(t)
	h.call("SET {s}string %s", strings.Repeat("v", valueBytes))
	h.call("SADD {s}set %s", strings.Repeat("m", 1000))
	for range 20 {
		h.call("XADD {s}stream * f %s", strings.Repeat("v", valueBytes))
	}
	for text, expectedCallCount := range map[string]int{
		"GET {s}string": 0,
		"MGET" + strings.Repeat(" {s}string", 50):   1,
		"EXISTS" + strings.Repeat(" {s}string", 50): 1,
		"SRANDMEMBER {s}set -5000":                  1,
		"XRANGE {s}stream - +":                      1,
		// The scan cache answers most of these.
		strings.Repeat("XRANGE {s}stream - + COUNT 1;", 50): 1,
	} {
		for _, isAdmitted := range []bool{false, true} {
			reader, request := &limitedReader{Reader: h.shard, isAdmitted: isAdmitted}, h.encode(text)
			result, _ := Machine{}.Read(reader, h.now, request.Payload, nil)
			if reader.callCount != expectedCallCount {
				t.Errorf("%.40s called AdmitLargeRead %d times, expected %d", text, reader.callCount, expectedCallCount)
			}
			if isAdmitted && len(result) != len(h.execute(request)) || !isAdmitted && max(len(result), reader.readBytes) > kv.LargeReadBytes+2*valueBytes {
				t.Errorf("%.40s read %d bytes and returned %d, with isAdmitted %t", text, reader.readBytes, len(result), isAdmitted)
			}
		}
	}
}
