package server

import (
	"sync"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/pipeline"
	"sunkv/internal/redis/tail"
)

// blockingWrite is a command that waits until it can take an element. It waits with reads, and then submits an ordinary write,
// so the log gives each element to one client. It replies with null only while none of its writes is in flight.
type blockingWrite struct {
	connection *connection
	request    kv.Request
	plan       command.WaitPlan
	// end is the time of the command's timeout.
	end mono.Time
}

// writeBlocking serves c.request, and stops the connection until it has a result.
func writeBlocking(c *connection, plan command.WaitPlan, timeout time.Duration) error {
	if err := c.checkPause(&c.request); err != nil {
		return err
	}
	w := &blockingWrite{connection: c, request: c.detachRequest(&c.request), plan: plan}
	isBackground := c.session.isBackground
	w.request.IsBackground, w.plan.Probe.IsBackground, w.plan.SharedProbe.IsBackground = isBackground, isBackground, isBackground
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
	for wasReleased := false; !hasReply && err == nil; wasReleased = true {
		if c.isClosing || c.backend.IsDraining() {
			break
		} else if c.backend.Clock.Now() >= w.end {
			hasReply, err = w.runFinalAttempt()
			break
		}
		hasReply, err = w.waitAndSubmit(wasReleased)
	}
	if !hasReply && err == nil {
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
	if !isReady {
		if isReady, err = w.runProbe(c.computeDeadline()); !isReady {
			return false, err
		}
	}
	if hasReply, err = w.submit(c.computeDeadline(), func() {}); hasReply {
		c.backlogProbeHash = probeHash
	}
	return hasReply, err
}

// runFinalAttempt reads after the timeout, because the shared probe can wait at a replica that is paused or partitioned.
// It always checks for a disconnect, so that the client's pipelined pops do not take elements afterwards.
func (w *blockingWrite) runFinalAttempt() (hasReply bool, err error) {
	if isReady, err := w.runProbe(w.computeFullDeadline()); w.hasLostClient() || !isReady {
		return false, err
	}
	return w.submit(w.computeFullDeadline(), func() {})
}

func (w *blockingWrite) computeFullDeadline() mono.Time {
	return w.connection.backend.Clock.Now().Add(w.connection.backend.Deadline)
}

// hasLostClient is connection.isDisconnected, but does not wait on an idle socket.
func (w *blockingWrite) hasLostClient() bool {
	return w.connection.socket.HasInput() && w.connection.isDisconnected()
}

func (w *blockingWrite) runProbe(deadline mono.Time) (isReady bool, err error) {
	c, probe := w.connection, w.plan.Probe
	probe.Deadline = deadline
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
func (w *blockingWrite) waitAndSubmit(wasReleased bool) (hasReply bool, err error) {
	c := w.connection
	// A client that does not read its replies stalls here, where it delays no other waiter.
	c.flush()
	waiter := c.server.waitQueues.Join(&w.plan, w.end, wasReleased)
	leave := sync.OnceFunc(waiter.Leave)
	defer leave()
	for {
		select {
		case err := <-waiter.Released:
			if err != nil {
				return false, c.backend.Failures.Refuse(err)
			} else if w.hasLostClient() {
				return false, nil
			}
			return w.submit(w.computeFullDeadline(), leave)
		case <-c.backend.Draining():
			return false, nil
		case <-c.backend.Timers.After(min(tail.BlockInterval, w.end.Sub(c.backend.Clock.Now()))):
			if c.backend.Clock.Now() >= w.end || c.isDisconnected() {
				return false, nil
			}
		}
	}
}

// submit runs the write, calls onResult, and sends its reply unless that is null. It extends deadline within the command's
// timeout, because a write that outlasts a failover returns its element, and one with an unknown outcome can lose it.
func (w *blockingWrite) submit(deadline mono.Time, onResult func()) (hasReply bool, err error) {
	c, request := w.connection, w.request
	request.Deadline = deadline.Add(min(max(w.end.Sub(c.backend.Clock.Now()), 0), c.backend.Deadline*3/2))
	err = c.queueRequest(&pipeline.Request{Request: request, IsAlone: true, FilterReply: func(result []byte) []byte {
		onResult()
		if hasReply = !command.IsNullReply(result); !hasReply {
			return nil
		}
		return result
	}})
	c.WaitForEarlierCommands()
	return hasReply, err
}
