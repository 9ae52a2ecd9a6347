package resp

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

func peekAll(input []byte) (reader *Reader, peeked []string) {
	reader = NewReader(bytes.NewReader(input), testLimits, &countingMemory{})
	_ = reader.Prefetch()
	for name, argument := range reader.PeekCommands() {
		peeked = append(peeked, fmt.Sprintf("%s %s", name, argument))
	}
	return reader, peeked
}

func TestPeekYieldsCompleteCommandsAndConsumesNothing(t *testing.T) {
	var input []byte
	var expected []string
	for _, words := range [][]string{{"GET", "a"}, {"SET", "b", "*1\r\n"}, {"PING"}} {
		for _, next := range []byte(encodeCommand(words...)) {
			if reader, peeked := peekAll(input); !slices.Equal(peeked, expected) || reader.Buffered() != len(input) {
				t.Fatalf("%q gave %q and left %d bytes, expected %q", input, peeked, reader.Buffered(), expected)
			}
			input = append(input, next)
		}
		expected = append(expected, words[0]+" "+append(words, "")[1])
	}
	for _, suffix := range []string{"", "GET a\r\n", "*0\r\n", "*-1\r\n", "*1\r\n$9999999999999\r\n", "*1\r\n$99999999999999999999\r\nx\r\n"} {
		if _, peeked := peekAll(append(input, suffix...)); !slices.Equal(peeked, expected) {
			t.Errorf("suffix %q gave %q, expected %q", suffix, peeked, expected)
		}
	}
}
