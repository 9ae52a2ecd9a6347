package command

import (
	"cmp"
	"fmt"
)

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

const (
	errWrongType        = Error("WRONGTYPE Operation against a key holding the wrong kind of value")
	errNotInteger       = Error("ERR value is not an integer or out of range")
	errNotFloat         = Error("ERR value is not a valid float")
	errOverflow         = Error("ERR increment or decrement would overflow")
	errNoScores         = Error("ERR NOSCORES option can only be used in ZSCAN")
	errMalformedPayload = Error("ERR malformed request payload; check that all nodes run the same version")
)

var (
	errReplyTooLarge = Errorf("ERR reply exceeds the limit of %d bytes; read less at once, for example with COUNT or HSCAN", MaxReplyBytes)
	errTooMuchWork   = Errorf("ERR request reads and writes more than the limit of %d bytes, including a charge per record; split it", maxWorkBytes)
	errTrimTooLarge  = Errorf("ERR exact trim scans more than the limit of %d bytes; use ~, or trim in smaller steps", maxWorkBytes)
)

// legacyErrors holds the texts that entries of version 2 keep, since ONCE stores error replies.
var legacyErrors = map[error]error{
	errTooMuchWork: Errorf("ERR request reads and writes more than the limit of %d bytes; split it", maxWorkBytes),
	errNoScores:    ErrSyntax,
}

// convertError returns err as the payload's format words it.
func (e *execution) convertError(err error) error {
	if e.version < 3 {
		return cmp.Or(legacyErrors[err], err)
	}
	return err
}

// checkLength returns an error if length, the size of the named item, exceeds limit.
func checkLength(name string, length, limit int) error {
	if length <= limit {
		return nil
	}
	return Errorf("ERR %s of %d bytes exceeds the limit of %d", name, length, limit)
}
