package client

import (
	"bytes"
	"strconv"
)

// errorScanner finds the error replies in a RESP2 stream. Its zero value is at the start of one.
type errorScanner struct {
	// line is the incomplete last line.
	line []byte
	// bulkBytes is the rest of the current bulk string, with its terminator.
	bulkBytes int
}

// scanData returns the text of each error reply that ends in data, the next part of the stream.
func (s *errorScanner) scanData(data []byte) (texts []string) {
	for {
		skippedCount := min(s.bulkBytes, len(data))
		s.bulkBytes -= skippedCount
		part, rest, isComplete := bytes.Cut(data[skippedCount:], []byte("\n"))
		if s.line = append(s.line, part...); !isComplete {
			return texts
		}
		line := bytes.TrimSuffix(s.line, []byte("\r"))
		if text, isError := bytes.CutPrefix(line, []byte("-")); isError {
			texts = append(texts, string(text))
		} else if digits, isBulk := bytes.CutPrefix(line, []byte("$")); isBulk {
			if length, err := strconv.Atoi(string(digits)); err == nil && length >= 0 {
				s.bulkBytes = length + len("\r\n")
			}
		}
		s.line, data = s.line[:0], rest
	}
}
