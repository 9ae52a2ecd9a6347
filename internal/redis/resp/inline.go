package resp

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
)

const inlineSeparators = " \t\r"

var errUnbalancedQuotes = fmt.Errorf("%w: unbalanced quotes in request", ErrProtocol)

// splitInline appends the words of an inline command to arguments. It unquotes words in place.
func splitInline(arguments [][]byte, line []byte) ([][]byte, error) {
	for {
		line = bytes.TrimLeft(line, inlineSeparators)
		if len(line) == 0 {
			return arguments, nil
		}
		var word []byte
		if line[0] == '"' || line[0] == '\'' {
			var closed bool
			word, line, closed = unquoteWord(line)
			if !closed || len(line) > 0 && strings.IndexByte(inlineSeparators, line[0]) < 0 {
				return nil, errUnbalancedQuotes
			}
		} else if end := bytes.IndexAny(line, inlineSeparators); end >= 0 {
			word, line = line[:end], line[end:]
		} else {
			word, line = line, nil
		}
		arguments = append(arguments, word)
	}
}

// unquoteWord decodes the quoted word that starts line. Single quotes know only the escape \'.
func unquoteWord(line []byte) (word, rest []byte, closed bool) {
	quote := line[0]
	word, rest = line[:0], line[1:]
	for len(rest) > 0 {
		character, width := rest[0], 1
		if character == quote {
			return word, rest[1:], true
		}
		if character == '\\' && len(rest) > 1 && (quote == '"' || rest[1] == '\'') {
			character, width = decodeEscape(rest)
		}
		word, rest = append(word, character), rest[width:]
	}
	return nil, nil, false
}

// decodeEscape decodes the backslash sequence that starts text, which has at least two bytes.
func decodeEscape(text []byte) (character byte, width int) {
	if text[1] == 'x' && len(text) >= 4 {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], text[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if index := strings.IndexByte("nrtba", text[1]); index >= 0 {
		return "\n\r\t\b\a"[index], 2
	}
	return text[1], 2
}
