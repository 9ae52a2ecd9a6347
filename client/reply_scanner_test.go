package client

import (
	"slices"
	"testing"
)

func TestErrorScannerSkipsPayloadsAtAnySplit(t *testing.T) {
	stream := []byte("*3\r\n$7\r\nmessage\r\n$0\r\n\r\n$11\r\n\r\n-ERR no\r\n\r\n-ERR first\r\n*2\r\n$-1\r\n:-1\r\n-ERR second\r\n")
	for partBytes := 1; partBytes <= len(stream); partBytes++ {
		var scanner errorScanner
		var texts []string
		for part := range slices.Chunk(stream, partBytes) {
			texts = append(texts, scanner.scanData(part)...)
		}
		if !slices.Equal(texts, []string{"ERR first", "ERR second"}) {
			t.Errorf("in parts of %d bytes, the errors are %q", partBytes, texts)
		}
	}
}
