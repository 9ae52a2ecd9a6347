package command

import (
	"cmp"
	"math"

	"sunkv/internal/redis/spec"
)

const (
	errWrongType        = spec.Error("WRONGTYPE Operation against a key holding the wrong kind of value")
	errNoSuchKey        = spec.Error("ERR no such key")
	errNotFloat         = spec.Error("ERR value is not a valid float")
	errOverflow         = spec.Error("ERR increment or decrement would overflow")
	errMalformedPayload = spec.Error("ERR malformed request payload; check that all nodes run the same version")
)

var (
	errNotNegatable      = spec.Errorf("ERR value is out of range, value must between %d and %d", -math.MaxInt64, math.MaxInt64)
	errReplyTooLarge     = spec.Errorf("ERR reply exceeds the limit of %d bytes; read less at once, for example with COUNT or HSCAN", spec.MaxReplyBytes)
	errAfterRefusedReply = spec.Errorf("ERR command was not run, because an earlier command of its block exceeded a limit, such as the %d bytes of the reply", spec.MaxReplyBytes)
	errTooMuchWork       = spec.Errorf("ERR request reads and writes more than the limit of %d bytes, including a charge per record; split it", maxWorkBytes)
	errTrimTooLarge      = spec.Errorf("ERR exact trim scans more than the limit of %d bytes; use ~, or trim in smaller steps", maxWorkBytes)
)

// legacyErrors holds the texts that entries of version 2 keep, since ONCE stores error replies.
var legacyErrors = map[error]error{
	errTooMuchWork:   spec.Errorf("ERR request reads and writes more than the limit of %d bytes; split it", maxWorkBytes),
	spec.ErrNoScores: spec.ErrSyntax,
}

// convertError returns err as the payload's format words it.
func (e *execution) convertError(err error) error {
	if e.version < 3 {
		return cmp.Or(legacyErrors[err], err)
	}
	return err
}
