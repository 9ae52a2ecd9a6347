// Package failure defines and counts the replies to commands that the store did not complete.
package failure

import (
	"errors"
	"fmt"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
)

// Code is the first word of such a reply. Client libraries retry only TryAgain by themselves.
type Code string

const (
	// TryAgain means not applied. It is used only where an automatic retry can neither repeat nor reorder commands.
	TryAgain Code = "TRYAGAIN"
	// Unavailable means not applied, in every other case.
	Unavailable Code = "UNAVAILABLE"
	// Unknown means that a write may have been applied, or may still be.
	Unknown Code = "UNKNOWN"
)

// Classify returns Unknown or Unavailable. A read changes nothing, whatever became of its request.
func Classify(cause error, isWrite bool) Code {
	if isWrite && !errors.Is(cause, kv.ErrUnavailable) {
		return Unknown
	}
	return Unavailable
}

// Error is the reply to a failed command.
type Error struct {
	Code Code
	text string
	// isTokenAbsent is set if the cause was an AbsentTokenError.
	isTokenAbsent bool
}

func (e *Error) Error() string { return e.text }

func newError(code Code, cause error) *Error {
	text := cause.Error()
	if code != Unknown && errors.Is(cause, kv.ErrOutcomeUnknown) {
		// A read that was pipelined behind a write is submitted as a write.
		text = kv.ErrUnavailable.Error() + strings.TrimPrefix(text, kv.ErrOutcomeUnknown.Error())
	}
	_, isTokenAbsent := errors.AsType[AbsentTokenError](cause)
	return &Error{Code: code, text: string(code) + " " + text, isTokenAbsent: isTokenAbsent}
}

// AbsentTokenError is the refusal of a block whose ONCE token its shard does not have.
type AbsentTokenError struct{ Refusal error }

func (e AbsentTokenError) Error() string { return e.Refusal.Error() }
func (e AbsentTokenError) Unwrap() error { return e.Refusal }

// QualifyRefusal takes the error reply to a block with ONCE, or to one of its commands. It converts a refusal to Unknown unless the token is
// known to be absent, because the block can be the repeat of an applied one.
func QualifyRefusal(reply error) error {
	refused, ok := errors.AsType[*Error](reply)
	if !ok || refused.Code == Unknown || refused.isTokenAbsent {
		return reply
	}
	cause := strings.TrimPrefix(refused.text[len(refused.Code)+1:], kv.ErrUnavailable.Error()+": ")
	return &Error{Code: Unknown, text: string(Unknown) + " " + kv.ErrAttemptRefused.Error() + ": " + cause}
}

// HasCode reports whether err is an Error with code.
func HasCode(err error, code Code) bool {
	failed, ok := errors.AsType[*Error](err)
	return ok && failed.Code == code
}

// ErrNodeOverloaded is the cause of a write that was not admitted.
var ErrNodeOverloaded = fmt.Errorf("%w: the node is overloaded", kv.ErrUnavailable)

// errExcessWrite is built once, because a flood can need a million of them a second.
var errExcessWrite = newError(Unavailable, ErrNodeOverloaded)

// Counter builds Errors, and counts them in a metric. It is safe for concurrent use.
type Counter struct{ series map[Code]prometheus.Counter }

// NewCounter registers the metric with registerer, unless that is nil.
func NewCounter(registerer prometheus.Registerer) *Counter {
	failures := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "sunkv_client_failures_total", Help: "Commands that failed in the store, by error code: TRYAGAIN, UNAVAILABLE or UNKNOWN.",
	}, []string{"code"})
	// A series that first appears with the value 1 has no rate, so an alert would miss the first failure.
	c := &Counter{series: make(map[Code]prometheus.Counter)}
	for _, code := range []Code{TryAgain, Unavailable, Unknown} {
		c.series[code] = failures.WithLabelValues(string(code))
	}
	return c
}

// Record counts a failed command and returns its reply.
func (c *Counter) Record(code Code, cause error) error {
	c.series[code].Inc()
	return newError(code, cause)
}

// Refuse is Record with Unavailable.
func (c *Counter) Refuse(cause error) error { return c.Record(Unavailable, cause) }

// RefuseExcessWrite is Refuse for a write that was not admitted.
func (c *Counter) RefuseExcessWrite() error {
	c.series[Unavailable].Inc()
	return errExcessWrite
}

// ChooseReply returns reply if err is nil, and otherwise the encoded result of Refuse.
func (c *Counter) ChooseReply(reply []byte, err error) []byte {
	if err != nil {
		return resp.AppendError(nil, c.Refuse(err).Error())
	}
	return reply
}
