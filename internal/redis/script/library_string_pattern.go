package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"

	"sunkv/internal/redis/script/pattern"
)

// search is a pattern.Matcher whose subject and pattern are the first two arguments of a call.
type search struct {
	call
	pattern.Matcher
	pattern string
	// start and end delimit the last match.
	start, end int
	// unchargedCount is the work that has not amounted to a step yet.
	unchargedCount int
}

func newSearch(c call) *search {
	c.chargeSteps(numberTextSteps)
	s := &search{call: c}
	s.Subject, s.pattern, s.Monitor = c.checkString(1), c.checkString(2), s
	return s
}

// AddWork implements pattern.Monitor.
func (s *search) AddWork(comparisonCount int) {
	s.unchargedCount += comparisonCount
	s.chargeScan(s.unchargedCount)
	s.unchargedCount %= scannedBytesPerStep
}

// Fail implements pattern.Monitor.
func (s *search) Fail(message string) { s.raiseAtLevel(1, message) }

// findMatch finds the first match from start. If allowsAnchor is set, a pattern with "^" matches only at start.
func (s *search) findMatch(start int, allowsAnchor bool) (found bool) {
	text, last := s.pattern, len(s.Subject)
	if allowsAnchor && strings.HasPrefix(text, "^") {
		text, last = text[1:], min(start, last)
	}
	for s.start = start; s.start <= last; s.start++ {
		s.chargeSteps(1)
		if s.end, found = s.MatchAt(s.start, text); found {
			return true
		}
	}
	return false
}

// getCapture counts from 0. The whole match is the only capture of a pattern without any.
func (s *search) getCapture(index int) lua.LValue {
	s.chargeSteps(libraryCallSteps)
	switch {
	case index == 0 && len(s.Captures) == 0:
		return lua.LString(s.Subject[s.start:s.end])
	case index >= len(s.Captures):
		s.Fail("invalid capture index")
	case s.Captures[index].IsOpen():
		s.Fail("unfinished capture")
	case s.Captures[index].IsPosition:
		return lua.LNumber(s.Captures[index].Start + 1)
	}
	return lua.LString(s.Subject[s.Captures[index].Start:s.Captures[index].End])
}

func (s *search) listCaptures(minCount int) []lua.LValue {
	values := make([]lua.LValue, max(len(s.Captures), minCount))
	for index := range values {
		values[index] = s.getCapture(index)
	}
	return values
}

func (s *search) checkStart() int {
	return min(max(resolveIndex(s.Subject, s.checkOptionalInteger(3, 1))-1, 0), len(s.Subject))
}

// findPlain is findMatch for a pattern that is plain text. strings.Index would not report its work.
func (s *search) findPlain(start int) bool {
	for s.start = start; s.start+len(s.pattern) <= len(s.Subject); s.start++ {
		skipped, _, _ := strings.Cut(s.Subject[s.start:], s.pattern[:min(len(s.pattern), 1)])
		s.start += len(skipped)
		s.chargeSteps(1 + (len(skipped)+len(s.pattern))/copiedBytesPerStep)
		if s.end = s.start + len(s.pattern); strings.HasPrefix(s.Subject[s.start:], s.pattern) {
			return true
		}
	}
	return false
}

func runFind(c call) int {
	s := newSearch(c)
	c.chargeScan(len(s.pattern))
	isPlain := lua.LVAsBool(c.getArgument(4)) || !strings.ContainsAny(s.pattern, "^$*+?.([%-")
	if isPlain && !s.findPlain(s.checkStart()) || !isPlain && !s.findMatch(s.checkStart(), true) {
		return c.returnValues(lua.LNil)
	}
	return c.returnInteger(s.start+1) + c.returnInteger(s.end) + c.returnValues(s.listCaptures(0)...)
}

func runMatch(c call) int {
	if s := newSearch(c); s.findMatch(s.checkStart(), true) {
		return c.returnValues(s.listCaptures(1)...)
	}
	return c.returnValues(lua.LNil)
}

func runGlobalMatch(c call) int {
	c.chargeMemory(tableBytes)
	s, next := newSearch(c), 0
	return c.returnValues(c.newClosure(func(c call) int {
		if s.call = c; !s.findMatch(next, false) {
			return 0
		}
		next = max(s.end, s.start+1)
		return c.returnValues(s.listCaptures(1)...)
	}))
}

func runSubstitute(c call) int {
	s, replacement, output := newSearch(c), c.getArgument(3), textBuffer{call: c}
	maxCount := c.checkOptionalInteger(4, len(s.Subject)+1)
	c.checkArgument(isText(replacement) || replacement.Type() == lua.LTTable || replacement.Type() == lua.LTFunction, 3, "string/function/table expected")
	if strings.HasPrefix(s.pattern, "^") {
		maxCount = min(maxCount, 1)
	}
	count, copiedEnd := 0, 0
	for next := 0; count < maxCount && s.findMatch(next, true); count++ {
		output.appendText(s.Subject[copiedEnd:s.start])
		s.appendReplacement(&output, replacement)
		copiedEnd, next = s.end, max(s.end, s.start+1)
	}
	output.appendText(s.Subject[copiedEnd:])
	return output.returnText() + c.returnInteger(count)
}

func (s *search) appendReplacement(output *textBuffer, replacement lua.LValue) {
	switch replacement.Type() {
	case lua.LTTable:
		s.chargeKey(s.getCapture(0))
		s.chargeSteps(s.indexChainSteps)
		replacement = s.thread.GetTable(replacement, s.getCapture(0))
	case lua.LTFunction:
		replacement = s.callFunction(replacement, s.listCaptures(1)...)
	default:
		s.expandTemplate(output, s.checkString(3))
		return
	}
	text, isValid := s.convertToString(replacement)
	if lua.LVIsFalse(replacement) {
		text = s.Subject[s.start:s.end]
	} else if !isValid {
		s.raisef("invalid replacement value (a %s)", replacement.Type())
	}
	output.appendText(text)
}

func (s *search) expandTemplate(output *textBuffer, template string) {
	for {
		literal, rest, found := strings.Cut(template, "%")
		switch output.appendText(literal); {
		case !found:
			return
		case rest == "":
			output.appendBytes(0)
			return
		case rest[0] == '0':
			output.appendText(s.Subject[s.start:s.end])
		case isDigit(rest[0]):
			text, _ := s.convertToString(s.getCapture(int(rest[0] - '1')))
			output.appendText(text)
		default:
			output.appendBytes(rest[0])
		}
		template = rest[1:]
	}
}
