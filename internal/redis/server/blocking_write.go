package server

import (
	"bytes"
	"fmt"
	"math"
	"sync"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/failure"
	"sunkv/internal/redis/pipeline"
	"sunkv/internal/redis/tail"
	"sunkv/internal/redis/waitqueue"
)

// blockingWrite is a command that waits until it can take an element. It waits with reads, and then submits an ordinary write,
// so the log gives each element to one client. It replies with null only while none of its writes is in flight.
type blockingWrite struct {
	connection *connection
	request    kv.Request
	plan       command.WaitPlan
	// end is the time of the command's timeout.
	end mono.Time
	// waiter is nil until the command has joined a queue.
	waiter *waitqueue.Waiter
}

var errInputHidesClose = fmt.Errorf("%w: the input behind this blocking command exceeds %d bytes, so the node cannot notice a disconnect",
	kv.ErrUnavailable, minFullBufferBytes)

// writeBlocking serves c.request, and stops the connection until it has a result.
func writeBlocking(c *connection, plan command.WaitPlan, timeout time.Duration) error {
	if err := c.checkPause(&c.request); err != nil {
		return err
	}
	w := &blockingWrite{connection: c, request: c.detachRequest(&c.request), plan: plan}
	isBackground := c.session.isBackground
	w.request.IsBackground, w.plan.Probe.IsBackground, w.plan.SharedProbe.IsBackground = isBackground, isBackground, isBackground
	w.request.IsPop, w.request.ResolveUntil = true, math.MaxInt64
	c.WaitForEarlierCommands()
	requestBytes := len(w.request.Payload) + len(plan.Probe.Payload) + len(plan.SharedProbe.Payload)
	releaseMemory, err := c.backend.ReserveBlockingRead(requestBytes, c.transaction.reservedBytes+c.reader.RetainedBytes())
	if err != nil {
		return err
	}
	defer releaseMemory()
	w.end = c.backend.Clock.Now().Add(timeout)
	hasReply, err := w.runFirstAttempt()
	if hasReply || err != nil {
		return err
	}
	defer c.restartDeadline()
	for !hasReply && err == nil {
		if c.isClosing || c.backend.IsDraining() || c.closeIfRevoked() {
			break
		} else if c.backend.Clock.Now() >= w.end {
			hasReply, err = w.runFinalAttempt()
			break
		}
		hasReply, err = w.waitAndSubmit()
	}
	if !hasReply && err == nil && !c.closeIfRevoked() {
		c.replies = c.session.protocol.AppendNullArray(c.replies)
	}
	return err
}

// runFirstAttempt omits the probe while the connection works through a backlog, where it would double the latency.
func (w *blockingWrite) runFirstAttempt() (hasReply bool, err error) {
	c := w.connection
	probeHash := kv.HashKey(w.plan.SharedProbe.Payload)
	isReady := c.backlogProbeHash == probeHash
	c.backlogProbeHash = 0
	if c.backend.IsDraining() {
		return false, nil
	}
	if !isReady {
		if isReady, err = w.runProbe(c.receiptTime); !isReady {
			return false, err
		}
	}
	if w.hasLostClient() {
		return false, c.backend.Failures.Refuse(fmt.Errorf("%w: %w", kv.ErrUnavailable, errClientClosed))
	}
	if hasReply, err = w.submit(c.receiptTime, func() {}, func() {}); hasReply {
		c.backlogProbeHash = probeHash
	}
	return hasReply, err
}

// runFinalAttempt reads after the timeout, because the shared probe can wait at a replica that is paused or partitioned.
// It always checks for a disconnect, so that the client's pipelined pops do not take elements afterwards.
func (w *blockingWrite) runFinalAttempt() (hasReply bool, err error) {
	clock := w.connection.backend.Clock
	if isReady, err := w.runProbe(clock.Now()); w.hasLostClient() || !isReady {
		return false, err
	}
	if err := w.checkUnreadInput(); err != nil {
		return false, err
	}
	return w.submit(clock.Now(), func() {}, func() {})
}

// checkUnreadInput refuses a command that has waited if the end of its connection can be behind input in the client's kernel.
func (w *blockingWrite) checkUnreadInput() error {
	if c := w.connection; c.socket.CountInputBytes() >= minFullBufferBytes {
		return c.backend.Failures.Refuse(errInputHidesClose)
	}
	return nil
}

// hasLostClient is connection.isDisconnected, but does not wait on an idle socket.
func (w *blockingWrite) hasLostClient() bool {
	return w.connection.socket.HasInput() && w.connection.isDisconnected()
}

// runProbe reads whether the command can take an element. Its time counts from since.
func (w *blockingWrite) runProbe(since mono.Time) (isReady bool, err error) {
	c, probe := w.connection, w.plan.Probe
	probe.Deadline = since.Add(c.backend.ComputeFailoverDeadline())
	start := c.backend.Clock.Now()
	response := c.readNow(probe)
	c.backend.ObserveRead(&probe, response.Cause, start, response.Err)
	if response.Err != nil {
		return false, c.backend.Failures.Refuse(response.Err)
	}
	readyCount, _ := command.DecodeProbeResult(response.Result)
	return readyCount > 0, nil
}

// waitAndSubmit submits the write when its queue releases it. It returns earlier at the timeout, a disconnect or a shutdown.
func (w *blockingWrite) waitAndSubmit() (hasReply bool, err error) {
	c := w.connection
	// A client that does not read its replies stalls here, where it delays no other waiter.
	c.flush()
	w.waiter = c.server.waitQueues.Join(&w.plan, w.end, w.waiter)
	leave := sync.OnceFunc(w.waiter.Leave)
	defer leave()
	for {
		select {
		case err := <-w.waiter.Released:
			if err != nil {
				return false, c.backend.Failures.Refuse(err)
			} else if w.hasLostClient() {
				return false, nil
			} else if err := w.checkUnreadInput(); err != nil {
				return false, err
			}
			return w.submit(c.backend.Clock.Now(), w.waiter.MarkSubmitted, leave)
		case <-c.backend.Draining():
			return false, nil
		case <-c.backend.Timers.After(min(tail.BlockInterval, w.end.Sub(c.backend.Clock.Now()))):
			if c.backend.Clock.Now() >= w.end || c.isDisconnected() {
				return false, nil
			} else if err := w.checkUnreadInput(); err != nil {
				return false, err
			}
		}
	}
}

// submit runs the write, whose time counts from since, and sends its reply unless that is null. A refusal during a drain or after a revocation counts as null.
func (w *blockingWrite) submit(since mono.Time, onSubmitted, onResult func()) (hasReply bool, err error) {
	c := w.connection
	timeout := c.backend.ComputeFailoverDeadline()
	added := &pipeline.Request{Request: w.request, IsAlone: true, FilterReply: func(result []byte) []byte {
		onResult()
		isEnded := (c.backend.IsDraining() || c.socket.isRevoked.Load()) && bytes.HasPrefix(result, []byte("-"+failure.Unavailable))
		if hasReply = !isEnded && !command.IsNullReply(result); !hasReply {
			return nil
		}
		return result
	}}
	added.Deadline, added.DeadlineExtension = since.Add(timeout), timeout-c.backend.Deadline
	added.Caller = blockingPopCaller{popCaller{c.newClient(c.backend.Clock.Now()), drainStartWindow}}
	c.socket.hasPopped.Store(true)
	err = c.queueRequest(added)
	_ = c.pipeline.Flush(nil, 0) // Without replies, it cannot fail.
	onSubmitted()
	c.WaitForEarlierCommands()
	return hasReply, err
}
