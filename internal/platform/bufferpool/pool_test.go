package bufferpool

import (
	"bytes"
	"crypto/rand"
	"testing"
)

func TestAppendPooledEqualsAppend(t *testing.T) {
	var pooled, expected [2][]byte
	for byteCount := 0; len(expected[0]) < 2<<maxPooledBytesLog2; byteCount += 1 + byteCount/2 {
		for index := range pooled {
			data := make([]byte, byteCount)
			rand.Read(data)
			pooled[index], expected[index] = Append(pooled[index], data), append(expected[index], data...)
		}
		if !bytes.Equal(pooled[0], expected[0]) || !bytes.Equal(pooled[1], expected[1]) {
			t.Fatalf("a buffer differs at a length of %d", len(expected[0]))
		}
	}
}
