// Package glob matches the patterns of keys and channels.
package glob

import "math"

// Match reports whether text matches a glob pattern. It backtracks only to the last star, so its cost is at
// most the product of the two lengths. stepCount is the number of pattern bytes that it examined.
func Match(pattern, text []byte) (isMatch bool, stepCount int) {
	return MatchWithin(pattern, text, math.MaxInt)
}

// MatchWithin is Match, except that it gives up without a match once stepCount exceeds maxStepCount.
func MatchWithin(pattern, text []byte, maxStepCount int) (isMatch bool, stepCount int) {
	stepCount = len(pattern)
	var starPattern, starText []byte
	hasStar := false
	for len(text) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			starPattern, starText, hasStar = pattern, text, true
			continue
		}
		rest, matches := matchCharacter(pattern, text[0])
		if stepCount += max(len(pattern)-len(rest), 1); matches {
			pattern, text = rest, text[1:]
			continue
		}
		if !hasStar || stepCount > maxStepCount {
			return false, stepCount
		}
		starText = starText[1:]
		pattern, text = starPattern, starText
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern = pattern[1:]
	}
	return len(pattern) == 0, stepCount
}

// matchCharacter matches the first element of pattern, which is not a star.
func matchCharacter(pattern []byte, character byte) (rest []byte, matches bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], character)
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == character
	}
	return pattern[1:], pattern[0] == character
}

// matchClass matches the character class that follows an opening bracket.
func matchClass(class []byte, character byte) (rest []byte, matches bool) {
	negated := len(class) > 0 && class[0] == '^'
	if negated {
		class = class[1:]
	}
	for len(class) > 0 && class[0] != ']' {
		low, high, width := class[0], class[0], 1
		if class[0] == '\\' && len(class) > 1 {
			low, high, width = class[1], class[1], 2
		} else if len(class) > 2 && class[1] == '-' {
			low, high, width = min(class[0], class[2]), max(class[0], class[2]), 3
		}
		matches = matches || low <= character && character <= high
		class = class[width:]
	}
	return class[min(1, len(class)):], matches != negated
}
