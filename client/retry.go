package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/kv"
	"sunkv/internal/topology"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = time.Second
	// transferTimeoutFactor times DefaultRetryTimeout is how long a node waits for a result that is in transit.
	transferTimeoutFactor = 3
)

// runWithRetries repeats r, always with the same token, until a node answers. It leaves the outcome in r's commands.
func (c *Client) runWithRetries(ctx context.Context, r *request) {
	token, mayHaveApplied := "", false
	if r.isWrite {
		token, mayHaveApplied = r.chooseToken(ctx)
		r.isBlock = r.isBlock || mayHaveApplied
	}
	route := c.nodes.newRoute(topology.ComputeSlot(r.shardName()))
	if r.hasMessage {
		route.slot = c.publishSlot
	}
	if r.isPublish {
		c.nodes.probeIsolation(publisherFailoverDelay)
	}
	var retryEnd time.Time
	var cause error
	start := time.Now()
	attemptStart := start
	for backoff := minBackoff; ctx.Err() == nil; backoff = min(2*backoff, maxBackoff) {
		var target *node
		if !r.hasMessage {
			target = route.chooseNode()
		} else if r.isWrite {
			target = c.publisher.chooseWriteNode(r, route)
		} else if target, attemptStart = c.publisher.chooseNode(ctx, r, route), time.Now(); ctx.Err() != nil {
			break
		}
		if r.isPublish {
			c.nodes.probeNode(target)
		}
		c.runAttempt(ctx, r, target, token, attemptStart)
		kind, isAmbiguous, err := r.findFailure()
		if r.publisherID != 0 && (kind == noFailure || isAmbiguous) {
			c.publisher.recordAttempt(target)
		}
		if index := slices.IndexFunc(r.commands, func(sent redis.Cmder) bool { return isConversionError(sent.Err()) }); index >= 0 && r.isWrite {
			cause, mayHaveApplied = r.commands[index].Err(), true
			break
		}
		if kind == noFailure && (!mayHaveApplied || !isRefusedBeforeExecution(r)) {
			target.recordSuccess()
			return
		}
		if kind == noFailure {
			cause = findFirstError(r.commands)
			break
		}
		cause, mayHaveApplied = err, mayHaveApplied || isAmbiguous && r.hasEffect()
		r.hasTimedOut = r.hasTimedOut || isAmbiguous && isTimeout(err)
		// The context may have ended before a working node could answer.
		deadline, hasDeadline := ctx.Deadline()
		hasEnded := ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline)
		// At another node, the message would overtake the queued ones, which would then be discarded.
		keepsNode := r.hasMessage && strings.HasSuffix(err.Error(), kv.ErrPublishWindowFull.Error())
		if !hasEnded && !keepsNode {
			route.recordFailure(target, kind, err)
		}
		if hasEnded || kind == storeFailed && !keepsNode {
			c.nodes.probeAfterFailure(target, r)
		}
		if hasToken := r.isWrite && r.isBlock; mayHaveApplied && !hasToken {
			break
		}
		// A leader discards a result while earlier ones occupy the link. The reply remains stored, and can be the only copy of popped elements.
		if retryEnd.IsZero() || strings.HasSuffix(err.Error(), kv.ErrResultLost.Error()) {
			retryEnd = time.Now().Add(c.options.RetryTimeout)
		}
		sleepWithContext(ctx, backoff/2+rand.N(backoff/2))
		attemptStart = time.Now()
		mayHaveExpiredToken := r.isWrite && isAfterOnEitherClock(attemptStart, start.Add(maxRetryTimeout))
		if mayHaveExpiredToken || isAfterOnEitherClock(attemptStart, retryEnd) || r.dependsOnStart && kind != redirected {
			break
		}
	}
	class := ErrUnavailable
	if mayHaveApplied {
		class = ErrOutcomeUnknown
	}
	r.setError(fmt.Errorf("%w: %w", class, errors.Join(cause, ctx.Err())))
}

func sleepWithContext(ctx context.Context, duration time.Duration) {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
}

// isAfterOnEitherClock also compares the wall clock, which counts the time during which the machine was suspended.
func isAfterOnEitherClock(now, limit time.Time) bool {
	return now.After(limit) || now.Round(0).After(limit.Round(0))
}

// isRefusedBeforeExecution reports a final error that says nothing about the outcome of earlier attempts.
// A failed condition is stored under the token, so it is the outcome of all attempts.
func isRefusedBeforeExecution(r *request) bool {
	err := findFirstError(r.commands)
	return err != nil && !r.wasExecuted && !IsConditionFailed(err) &&
		(errors.Is(err, redis.ErrClosed) || redis.IsAuthError(err) || redis.IsPermissionError(err) || redis.IsExecAbortError(err))
}

// runAttempt counts its timeout from start, so that it sends nothing after a suspension of the process.
func (c *Client) runAttempt(ctx context.Context, r *request, target *node, token string, start time.Time) {
	timeout := c.options.AttemptTimeout
	if !r.isBlock {
		timeout += r.blockTimeout
	}
	switch {
	case r.isWrite && !r.isBlock:
		// A node keeps resolving a sent pop while its connection is open, and closing that would lose the element.
		timeout += c.options.RetryTimeout
	case r.isWrite && r.hasTimedOut:
		// A block's stored reply can need longer than AttemptTimeout on a slow link, and each repeat would start its transfer again.
		timeout = min(timeout+transferTimeoutFactor*c.options.RetryTimeout, maxRetryTimeout)
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(timeout))
	defer cancel()
	if r.tailArguments != nil {
		r.sendTail(ctx, target)
		return
	}
	if timeout > c.options.AttemptTimeout {
		var cancelWatched context.CancelCauseFunc
		ctx, cancelWatched = context.WithCancelCause(ctx)
		go c.nodes.watchNode(ctx, target, cancelWatched)
	}
	target.pool.sendRequest(ctx, r, token)
	if errors.Is(findFirstError(r.commands), context.Canceled) && errors.Is(context.Cause(ctx), errSilentNode) {
		r.setError(errSilentNode)
	}
}
