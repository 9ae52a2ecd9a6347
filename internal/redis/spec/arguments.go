package spec

import "strconv"

// IsKeyword reports whether argument equals the lowercase ASCII keyword, ignoring case.
func IsKeyword(argument []byte, keyword string) bool {
	if len(argument) != len(keyword) {
		return false
	}
	for index, character := range argument {
		if toLower(character) != keyword[index] {
			return false
		}
	}
	return true
}

func toLower(character byte) byte {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}

// FindByName looks name up in a table of lowercase command names, without allocating.
func FindByName[Entry any](table map[string]*Entry, name []byte) *Entry {
	var lowercase [16]byte
	if len(name) > len(lowercase) {
		return nil
	}
	for index, character := range name {
		lowercase[index] = toLower(character)
	}
	return table[string(lowercase[:len(name)])]
}

// MaxIntegerBytes is the length of the longest int64.
const MaxIntegerBytes = len("-9223372036854775808")

// ParseInteger accepts only the canonical decimal form of an int64: no plus sign, spaces or leading zeros.
func ParseInteger(text []byte) (int64, error) {
	if len(text) > MaxIntegerBytes {
		return 0, ErrNotInteger
	}
	var canonical [MaxIntegerBytes]byte
	value, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil || string(strconv.AppendInt(canonical[:0], value, 10)) != string(text) {
		return 0, ErrNotInteger
	}
	return value, nil
}
