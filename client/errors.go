package client

import (
	"crypto/tls"
	"errors"
	"net"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/kv"
)

var (
	// ErrUnavailable classifies a command that failed until the retry timeout. It was not applied and never will be.
	ErrUnavailable = errors.New("sunkv: command was not applied")
	// ErrOutcomeUnknown classifies a write that failed until the retry timeout, and may have been applied or still be,
	// by this call or by an earlier one with its token.
	// Repeating it is safe only with the same token: see WithToken.
	ErrOutcomeUnknown = errors.New("sunkv: write may have been applied")
	// ErrTrimmed ends TailStream if entries that it has not yielded were trimmed.
	ErrTrimmed = errors.New("sunkv: unread stream entries were trimmed")
	// ErrHistoryChanged ends TailStream if the stream's shard was dropped, restored, recovered or rolled back since its cursor.
	// The entries up to that cursor may be gone, and others may have their ids.
	ErrHistoryChanged = errors.New("sunkv: the history of the stream's shard has changed")

	errNotSent = errors.New("the context ended before a connection was free")
)

// IsConditionFailed reports whether err says that a Require condition was false, so that its block changed nothing.
func IsConditionFailed(err error) bool {
	var reply redis.Error
	return errors.As(err, &reply) && strings.HasPrefix(reply.Error(), "EXECABORT REQUIRE failed")
}

// failureKind is why an attempt should be repeated.
type failureKind uint8

const (
	// noFailure is a final answer, which can be an error reply such as WRONGTYPE.
	noFailure failureKind = iota
	redirected
	// storeFailed is a failure that the node reported. The shard or the node's whole region can be the cause.
	storeFailed
	connectionFailed
	poolExhausted
)

// classifyError returns the kind of a command's error, and whether the command may have been applied despite it.
func classifyError(err error) (kind failureKind, isAmbiguous bool) {
	var reply redis.Error
	var operation *net.OpError
	switch {
	case err == nil:
		return noFailure, false
	case errors.Is(err, redis.ErrPoolTimeout), errors.Is(err, errNotSent):
		return poolExhausted, false
	case errors.As(err, &reply):
		return classifyReply(reply.Error())
	case errors.As(err, &operation) && operation.Op == "dial", errors.As(err, new(*tls.CertificateVerificationError)):
		return connectionFailed, false
	case isLocalError(err):
		return noFailure, false
	}
	return connectionFailed, true
}

// isLocalError reports whether go-redis could not encode an argument or convert a reply, or the client is closed.
func isLocalError(err error) bool {
	return errors.Is(err, redis.ErrClosed) || strings.HasPrefix(err.Error(), "redis: can't ") || isConversionError(err)
}

// isConversionError reports whether go-redis could not convert a reply. It then discards the later replies of the block.
func isConversionError(err error) bool {
	return err != nil && (strings.HasPrefix(err.Error(), "redis: can't parse") || strings.HasPrefix(err.Error(), "redis: buffer too small") ||
		errors.As(err, new(*strconv.NumError)))
}

func classifyReply(text string) (kind failureKind, isAmbiguous bool) {
	switch code, _, _ := strings.Cut(text, " "); {
	case code == "MOVED":
		return redirected, false
	case code == "TRYAGAIN" || code == "UNAVAILABLE" || code == "UNKNOWN":
		// The client knows the outcomes of its earlier attempts with a token.
		return storeFailed, code == "UNKNOWN" && !strings.HasPrefix(text, "UNKNOWN "+kv.ErrAttemptRefused.Error())
	case strings.HasPrefix(text, "ERR max number of clients"):
		return connectionFailed, false
	}
	return noFailure, false
}
