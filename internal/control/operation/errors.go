package operation

import (
	"errors"
	"fmt"

	"sunkv/internal/router"
)

// An error of none of these classes is temporary.
var (
	// ErrInvalid classifies a request with a bad argument.
	ErrInvalid = errors.New("invalid request")
	// ErrNotFound classifies a request for a shard that does not exist.
	ErrNotFound = router.ErrShardNotFound
	// ErrConflict classifies a request that the shard's condition forbids.
	ErrConflict = errors.New("refused")
)

// NewError returns a formatted error that wraps class.
func NewError(class error, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", class, fmt.Sprintf(format, arguments...))
}

// IsPermanent reports whether a retry would fail with err again.
func IsPermanent(err error) bool {
	return errors.Is(err, ErrInvalid) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict)
}
