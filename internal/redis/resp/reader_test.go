package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

var testLimits = Limits{ArgumentCount: 8, ArgumentBytes: 40_000, CommandBytes: 70_000}

type countingMemory struct{ used, peak, limit int }

func (m *countingMemory) Reserve(byteCount int) bool {
	if m.used+byteCount > m.limit {
		return false
	}
	m.used += byteCount
	m.peak = max(m.peak, m.used)
	return true
}

func (m *countingMemory) Release(byteCount int) { m.used -= byteCount }

// decodeAll describes each command or error class, up to the first error that ends the input.
func decodeAll(source io.Reader, memory *countingMemory) (results []string) {
	reader := NewReader(source, testLimits, memory)
	defer reader.Close()
	for {
		words, err := reader.ReadCommand()
		switch {
		case err == nil:
			results = append(results, fmt.Sprintf("%q", words))
		case errors.Is(err, ErrTooLarge):
			results = append(results, "too large")
		case errors.Is(err, ErrNoMemory):
			results = append(results, "no memory")
		case errors.Is(err, ErrProtocol):
			return append(results, "protocol error")
		default:
			return results
		}
	}
}

func encodeCommand(words ...string) string { return string(AppendStrings(nil, words...)) }

func TestReadCommand(t *testing.T) {
	large, ping := strings.Repeat("x", 40_000), encodeCommand("PING")
	for name, test := range map[string]struct {
		input    string
		expected []string
	}{
		"pipeline":          {encodeCommand("SET", "k", "a\r\nb", "") + ping, []string{`["SET" "k" "a\r\nb" ""]`, `["PING"]`}},
		"empty commands":    {"*0\r\n\r\n  \n" + ping, []string{`["PING"]`}},
		"inline":            {"SET  k\t" + `"a b\x41\n\"" 'it\'s \n' ""` + "\r\nPING\n", []string{`["SET" "k" "a bA\n\"" "it's \\n" ""]`, `["PING"]`}},
		"largest argument":  {encodeCommand(large) + ping, []string{fmt.Sprintf("[%q]", large), `["PING"]`}},
		"large argument":    {encodeCommand("SET", large+"x", "y") + ping, []string{"too large", `["PING"]`}},
		"large command":     {encodeCommand(large, large) + ping, []string{"too large", `["PING"]`}},
		"many arguments":    {encodeCommand(make([]string, 9)...) + ping, []string{"too large", `["PING"]`}},
		"truncated":         {ping[:len(ping)-1], nil},
		"overflowing count": {"*9223372036854775807\r\n", []string{"protocol error"}},
		"overflowing bulk":  {"*1\r\n$9223372036854775807\r\n", []string{"protocol error"}},
		"negative bulk":     {"*1\r\n$-1\r\n", []string{"protocol error"}},
		"endless header":    {"*" + strings.Repeat("0", 100), []string{"protocol error"}},
		"wrong type":        {"*1\r\n:1\r\n", []string{"protocol error"}},
		"wrong length":      {"*1\r\n$1\r\nab\r\n", []string{"protocol error"}},
		"open quote":        {"GET \"k\n", []string{"protocol error"}},
		"text after quote":  {"GET 'k'x\n", []string{"protocol error"}},
		"long inline":       {large, []string{"protocol error"}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, source := range []io.Reader{strings.NewReader(test.input), iotest.OneByteReader(strings.NewReader(test.input))} {
				if results := decodeAll(source, &countingMemory{limit: 1 << 20}); !slices.Equal(results, test.expected) {
					t.Errorf("decoded %.80q, expected %.80q", results, test.expected)
				}
			}
		})
	}
}

func TestDeclaredLengthReservesNoMemory(t *testing.T) {
	for _, input := range []string{"*1\r\n$40000\r\n", "*1\r\n$500000000\r\n" + strings.Repeat("x", 1<<20), "*500000000\r\n" + strings.Repeat("$1\r\nx\r\n", 1<<16)} {
		memory := &countingMemory{limit: 1 << 30}
		if results := decodeAll(strings.NewReader(input), memory); len(results) > 0 || memory.peak > 0 {
			t.Errorf("input %.30q gave %q and reserved %d bytes, expected neither", input, results, memory.peak)
		}
	}
}

func TestLargeArgumentEnlargesTheBufferOnce(t *testing.T) {
	memory := &countingMemory{limit: 1 << 30}
	decodeAll(strings.NewReader(encodeCommand("SET", "k", strings.Repeat("x", 40_000), "NX")), memory)
	if bufferBytes := BaseBufferBytes + memory.peak; bufferBytes > 42_000 {
		t.Errorf("an argument of 40000 bytes took a buffer of %d", bufferBytes)
	}
}

func TestRefusedMemorySkipsOneCommand(t *testing.T) {
	input := encodeCommand("SET", "k", strings.Repeat("x", 40_000)) + encodeCommand("PING")
	results := decodeAll(strings.NewReader(input), &countingMemory{limit: BaseBufferBytes})
	if expected := []string{"no memory", `["PING"]`}; !slices.Equal(results, expected) {
		t.Errorf("decoded %.80q, expected %q", results, expected)
	}
}

func TestErrorReplyStaysOneLine(t *testing.T) {
	if reply := string(AppendError(nil, "ERR a\r\n+OK")); reply != "-ERR a  +OK\r\n" {
		t.Errorf("reply is %q", reply)
	}
}

// FuzzReader checks that the result does not depend on how the input is split, and that memory is bounded and released.
func FuzzReader(f *testing.F) {
	f.Add([]byte(encodeCommand("SET", "k", "v")+"GET \"k\\x41\" 'b'\r\n*0\r\n"), uint16(0))
	f.Add([]byte("*2\r\n$20000\r\n\r\n$1\r\nx\r\nPING\n"), uint16(20_000))
	f.Add([]byte("*9\r\n$0\r\n\r\n$9223372036854775807\r\n"), uint16(0))
	f.Fuzz(func(t *testing.T, input []byte, paddingBytes uint16) {
		input = slices.Insert(bytes.Clone(input), min(len(input), 12), make([]byte, paddingBytes)...)
		memory := &countingMemory{limit: 1 << 30}
		whole, split := decodeAll(bytes.NewReader(input), memory), decodeAll(iotest.OneByteReader(bytes.NewReader(input)), memory)
		if !slices.Equal(whole, split) {
			t.Errorf("whole input gave %.80q, and single bytes gave %.80q", whole, split)
		}
		if memory.used != 0 || memory.peak > 2*testLimits.CommandBytes {
			t.Errorf("%d bytes are still reserved, and the peak was %d", memory.used, memory.peak)
		}
	})
}
