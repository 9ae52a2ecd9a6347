package script

import (
	"strings"

	"github.com/yuin/gopher-lua/parse"
)

// maxOpenTokenCount bounds the parser's stack, which takes up to 500 bytes for each open token.
const maxOpenTokenCount = 8 * maxNestingDepth

// checkOpenTokens refuses a source in which too many brackets, blocks and right-associative operators are open at once. It leaves
// other errors to the parser.
func checkOpenTokens(source string) error {
	if len(source) <= maxOpenTokenCount {
		return nil
	}
	scanner, lexer := parse.NewScanner(strings.NewReader(source), chunkName), new(parse.Lexer)
	// levelStarts holds openCount at the start of each open bracket or block, including that.
	levelStarts, openCount := []int{0}, 0
	for {
		token, err := scanner.Scan(lexer)
		if err != nil || token.Type == parse.EOF {
			return nil //nolint:nilerr // The parser reports it.
		}
		last := len(levelStarts) - 1
		switch token.Type {
		case parse.TDo, parse.TIf, parse.TRepeat:
			openCount = levelStarts[last] + 1
			levelStarts = append(levelStarts, openCount)
		case '(', '{', '[', parse.TFunction:
			openCount++
			levelStarts = append(levelStarts, openCount)
		case ')', '}', ']', parse.TEnd, parse.TUntil:
			if last == 0 {
				return nil
			}
			levelStarts, openCount = levelStarts[:last], levelStarts[last]-1
		case '-', '#', '^', parse.TNot, parse.T2Comma:
			openCount++
		case ',', ';', '=', parse.TThen:
			openCount = levelStarts[last]
		}
		if openCount > maxOpenTokenCount {
			return syntaxError{token.Pos.Line, tooManyLevelsMessage}
		}
	}
}
