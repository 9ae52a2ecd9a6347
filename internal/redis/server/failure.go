package server

import (
	"errors"
	"fmt"
	"strings"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
)

// Error codes of commands that failed in the store. Client libraries retry only the first by themselves.
const (
	// codeTryAgain means not applied. It is used only where an automatic retry can neither repeat nor reorder commands.
	codeTryAgain = "TRYAGAIN"
	// codeUnavailable means not applied, in every other case.
	codeUnavailable = "UNAVAILABLE"
	// codeUnknown means that a write may have been applied, or may still be.
	codeUnknown = "UNKNOWN"
)

var (
	errNoMemory      = fmt.Errorf("%w: the node's client buffers are full", kv.ErrUnavailable)
	errReplyDropped  = fmt.Errorf("%w: the node's client buffers have no capacity for its reply", kv.ErrOutcomeUnknown)
	errWatchFailed   = fmt.Errorf("%w: a WATCH before this block failed; repeat WATCH and the block", kv.ErrUnavailable)
	errQueuedTooLong = fmt.Errorf("%w: the deadline passed behind earlier commands of this connection", kv.ErrUnavailable)
)

// errExcessWrite is a complete reply, because a flood can need a million of them a second.
var errExcessWrite = command.Errorf("%s %v: the node is overloaded", codeUnavailable, kv.ErrUnavailable)

// refuseExcessWrite is newFailure for a write that was not admitted.
func (s *Server) refuseExcessWrite() error {
	s.metrics.unavailableFailures.Inc()
	return errExcessWrite
}

// classifyFailure returns codeUnknown or codeUnavailable. A read changes nothing, whatever became of its request.
func classifyFailure(cause error, isWrite bool) string {
	if isWrite && !errors.Is(cause, kv.ErrUnavailable) {
		return codeUnknown
	}
	return codeUnavailable
}

// newFailure counts a failed command and returns its reply.
func (s *Server) newFailure(code string, cause error) error {
	s.metrics.failures.WithLabelValues(code).Inc()
	if code != codeUnknown && errors.Is(cause, kv.ErrOutcomeUnknown) {
		// A read that was pipelined behind a write is submitted as a write.
		return command.Errorf("%s %v%s", code, kv.ErrUnavailable, strings.TrimPrefix(cause.Error(), kv.ErrOutcomeUnknown.Error()))
	}
	return command.Errorf("%s %v", code, cause)
}
