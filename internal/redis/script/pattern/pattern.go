// Package pattern matches the patterns of Lua 5.1 by backtracking, and reports its work to the caller.
package pattern

import "strings"

const (
	maxCaptureCount = 32
	// maxDepth limits the captures and repetitions that a match has passed.
	maxDepth = 1000
	noMatch  = -1
	// openEnd is the End of a capture whose closing parenthesis has not been reached.
	openEnd = -1
)

// Capture is the range [Start, End) of the subject, or only the index Start if IsPosition is set.
type Capture struct {
	Start, End int
	IsPosition bool
}

// IsOpen reports whether the pattern lacks the closing parenthesis of the capture.
func (c Capture) IsOpen() bool { return c.End == openEnd }

// Monitor observes a Matcher. It ends a match by a panic.
type Monitor interface {
	// AddWork reports comparisons of single bytes.
	AddWork(comparisonCount int)
	// Fail reports an invalid pattern, and must not return.
	Fail(message string)
}

// Matcher matches patterns in one subject.
type Matcher struct {
	Subject string
	Monitor Monitor
	// Captures holds those of the last match.
	Captures []Capture
}

// MatchAt returns the end of a match that begins at start. "^" has no special meaning at the start of pattern.
func (m *Matcher) MatchAt(start int, pattern string) (end int, found bool) {
	m.Captures = m.Captures[:0]
	end = m.matchRest(start, pattern, 0)
	return end, end != noMatch
}

// matchRest returns the end of the match of pattern at index, or noMatch and leaves Captures unchanged.
func (m *Matcher) matchRest(index int, pattern string, depth int) int {
	if depth > maxDepth {
		m.Monitor.Fail("pattern too complex")
	}
	for pattern != "" && index != noMatch {
		m.Monitor.AddWork(12)
		switch isEscape := len(pattern) > 1 && pattern[0] == '%'; {
		case pattern[0] == '(':
			return m.openCapture(index, pattern[1:], depth+1)
		case pattern[0] == ')':
			return m.closeCapture(index, pattern[1:], depth+1)
		case pattern == "$" && index == len(m.Subject):
			return index
		case pattern == "$":
			return noMatch
		case isEscape && pattern[1] == 'b':
			index, pattern = m.matchBalanced(index, pattern[2:])
		case isEscape && pattern[1] == 'f':
			index, pattern = m.matchFrontier(index, pattern[2:])
		case isEscape && isInClass(pattern[1], 'd'):
			index, pattern = m.matchBackReference(index, int(pattern[1])-'1'), pattern[2:]
		default:
			item, rest := m.cutItem(pattern)
			if rest != "" && strings.IndexByte("?*+-", rest[0]) >= 0 {
				return m.matchRepetition(index, item, rest[0], rest[1:], depth+1)
			}
			if !m.matchesItem(index, item) {
				return noMatch
			}
			index, pattern = index+1, rest
		}
	}
	return index
}

func (m *Matcher) matchRepetition(start int, item string, quantifier byte, rest string, depth int) int {
	index := start
	if quantifier == '-' {
		for ; ; index++ {
			if end := m.matchRest(index, rest, depth); end != noMatch || !m.matchesItem(index, item) {
				return end
			}
		}
	}
	for (quantifier != '?' || index == start) && m.matchesItem(index, item) {
		index++
	}
	for ; index > start || index == start && quantifier != '+'; index-- {
		if end := m.matchRest(index, rest, depth); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (m *Matcher) openCapture(index int, pattern string, depth int) int {
	if len(m.Captures) == maxCaptureCount {
		m.Monitor.Fail("too many captures")
	}
	capture := Capture{Start: index, End: openEnd}
	if pattern, capture.IsPosition = strings.CutPrefix(pattern, ")"); capture.IsPosition {
		capture.End = index
	}
	m.Captures = append(m.Captures, capture)
	end := m.matchRest(index, pattern, depth)
	if end == noMatch {
		m.Captures = m.Captures[:len(m.Captures)-1]
	}
	return end
}

func (m *Matcher) closeCapture(index int, pattern string, depth int) int {
	last := len(m.Captures) - 1
	for last >= 0 && m.Captures[last].End != openEnd {
		last--
	}
	if last < 0 {
		m.Monitor.Fail("invalid pattern capture")
	}
	m.Captures[last].End = index
	end := m.matchRest(index, pattern, depth)
	if end == noMatch {
		m.Captures[last].End = openEnd
	}
	return end
}

func (m *Matcher) matchBackReference(index, captureIndex int) int {
	if captureIndex < 0 || captureIndex >= len(m.Captures) || m.Captures[captureIndex].End == openEnd {
		m.Monitor.Fail("invalid capture index")
	}
	capture := m.Captures[captureIndex]
	m.Monitor.AddWork(capture.End - capture.Start)
	if capture.IsPosition || !strings.HasPrefix(m.Subject[index:], m.Subject[capture.Start:capture.End]) {
		return noMatch
	}
	return index + capture.End - capture.Start
}

func (m *Matcher) matchBalanced(start int, pattern string) (end int, rest string) {
	if len(pattern) < 2 {
		m.Monitor.Fail("unbalanced pattern")
	}
	if !strings.HasPrefix(m.Subject[start:], pattern[:1]) {
		return noMatch, ""
	}
	openCount := 1
	for end = start + 1; end < len(m.Subject) && openCount > 0; end++ {
		switch m.Subject[end] {
		case pattern[1]:
			openCount--
		case pattern[0]:
			openCount++
		}
	}
	m.Monitor.AddWork(end - start)
	if openCount > 0 {
		return noMatch, ""
	}
	return end, pattern[2:]
}

func (m *Matcher) matchFrontier(index int, pattern string) (end int, rest string) {
	if !strings.HasPrefix(pattern, "[") {
		m.Monitor.Fail("missing '[' after '%f' in pattern")
	}
	set, rest := m.cutItem(pattern)
	var previous, next byte
	if index > 0 {
		previous = m.Subject[index-1]
	}
	if index < len(m.Subject) {
		next = m.Subject[index]
	}
	if isInSet(previous, set) || !isInSet(next, set) {
		return noMatch, ""
	}
	return index, rest
}

// cutItem splits pattern after its first item, which matches one byte.
func (m *Matcher) cutItem(pattern string) (item, rest string) {
	length := 1
	switch pattern[0] {
	case '%':
		if length = 2; len(pattern) < length {
			m.Monitor.Fail("malformed pattern (ends with '%')")
		}
	case '[':
		if strings.HasPrefix(pattern, "[^") {
			length++
		}
		for first := length; length < len(pattern) && (length == first || pattern[length] != ']'); length++ {
			if pattern[length] == '%' {
				length++
			}
		}
		m.Monitor.AddWork(length)
		if length++; length > len(pattern) {
			m.Monitor.Fail("malformed pattern (missing ']')")
		}
	}
	return pattern[:length], pattern[length:]
}

func (m *Matcher) matchesItem(index int, item string) bool {
	m.Monitor.AddWork(2 + len(item))
	if index == len(m.Subject) {
		return false
	}
	switch item[0] {
	case '.':
		return true
	case '%':
		return isInClass(m.Subject[index], item[1])
	case '[':
		return isInSet(m.Subject[index], item)
	}
	return m.Subject[index] == item[0]
}

// isInSet takes a set with its brackets.
func isInSet(character byte, set string) bool {
	members, isComplement := strings.CutPrefix(set[1:len(set)-1], "^")
	found := false
	for members != "" && !found {
		switch {
		case members[0] == '%' && len(members) > 1:
			found, members = isInClass(character, members[1]), members[2:]
		case len(members) > 2 && members[1] == '-':
			found, members = members[0] <= character && character <= members[2], members[3:]
		default:
			found, members = members[0] == character, members[1:]
		}
	}
	return found != isComplement
}

// isInClass takes the byte after a "%". The classes are those of the C locale.
func isInClass(character, class byte) bool {
	const caseBit = 'a' - 'A'
	lowercase := character | caseBit
	isLetter, isDigit := 'a' <= lowercase && lowercase <= 'z', '0' <= character && character <= '9'
	var found bool
	switch class | caseBit {
	case 'a':
		found = isLetter
	case 'c':
		found = character < ' ' || character == 0x7f
	case 'd':
		found = isDigit
	case 'l':
		found = isLetter && character == lowercase
	case 'p':
		found = ' ' < character && character < 0x7f && !isLetter && !isDigit
	case 's':
		found = character == ' ' || '\t' <= character && character <= '\r'
	case 'u':
		found = isLetter && character != lowercase
	case 'w':
		found = isLetter || isDigit
	case 'x':
		found = isDigit || isLetter && lowercase <= 'f'
	case 'z':
		found = character == 0
	default:
		return character == class
	}
	return found == (class&caseBit != 0)
}
