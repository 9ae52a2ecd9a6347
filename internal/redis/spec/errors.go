package spec

import "fmt"

// Error is an error reply. Its first word is the error code that clients see.
type Error string

func (e Error) Error() string { return string(e) }

// Errorf formats an error reply.
func Errorf(format string, arguments ...any) error { return Error(fmt.Sprintf(format, arguments...)) }

// NewArityError returns the reply to a command with too few or too many arguments.
func NewArityError(name string) error {
	return Errorf("ERR wrong number of arguments for '%s' command", name)
}

// ErrSyntax is the reply to an unknown or misplaced option.
const ErrSyntax = Error("ERR syntax error")

// ErrNotInteger is the error of ParseInteger.
const ErrNotInteger = Error("ERR value is not an integer or out of range")

// ErrNoScores is the reply to NOSCORES outside ZSCAN.
const ErrNoScores = Error("ERR NOSCORES option can only be used in ZSCAN")

// CheckLength returns an error if length, the size of the named item, exceeds limit.
func CheckLength(name string, length, limit int) error {
	if length <= limit {
		return nil
	}
	return Errorf("ERR %s of %d bytes exceeds the limit of %d", name, length, limit)
}
