package server

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
)

const (
	// blockInterval is the longest wait of one request. Between requests, a blocked read follows the shard to its new
	// lease holder and notices a client that has disconnected.
	blockInterval = 2 * time.Second
	// minBlockInterval paces a blocked read whose requests return at once.
	minBlockInterval = 50 * time.Millisecond
	// blockedFailureDeadlines is for how many deadlines a blocked read retries failed requests.
	blockedFailureDeadlines = 3
	// probeTimeout is how long a blocked connection waits for input when it checks for a disconnect.
	probeTimeout = time.Millisecond
)

// waitForEarlierCommands makes the current command a barrier in its connection's pipeline.
func (c *connection) waitForEarlierCommands() {
	c.flush()
	c.pipeline.waitUntilIdle()
	c.renewDeadline()
}

// renewDeadline restarts the deadline of the received commands after a barrier, so that a pipeline with many barriers
// succeeds. It does not after a timeout, since each barrier could then add a whole deadline.
func (c *connection) renewDeadline() {
	if !c.server.isAtDeadline(c.receiptTime.Add(c.server.config.Deadline)) {
		c.restartDeadline()
	}
}

// restartDeadline gives the received commands their full deadline, unless they have waited during a pause.
func (c *connection) restartDeadline() {
	c.receiptTime = c.server.config.Clock.Now()
	c.socket.notePause(c.server.pauses.findRecentPause(resumedReadWindow))
}

// readNow executes a read, whose payload and keys nobody may modify afterwards, while the pipeline is idle. A draining
// server abandons a read with BlockFor, and returns an empty response. The result is reserved until the next flush.
func (c *connection) readNow(request kv.Request) kv.Response {
	if c.lacksReplyMemory() {
		return kv.Response{Err: errNoMemory}
	}
	response := c.server.awaitRead(request, c.choosePolicy())
	c.noteReservation(response)
	return response.Response
}

func (s *Server) awaitRead(request kv.Request, policy replyPolicy) reservedResponse {
	var abandon <-chan struct{}
	if request.BlockFor > 0 {
		abandon = s.draining
	} else if response, ok := s.tryReadWithTimeout(request, policy); ok {
		return response
	}
	responses := make(chan reservedResponse, 1)
	s.submitRead(&request, policy, func(response reservedResponse) { responses <- response })
	select {
	case response := <-responses:
		return response
	case <-abandon:
		go func() { s.memory.add(-(<-responses).reservedBytes) }()
		return reservedResponse{}
	}
}

// readBlocking repeats c.request, an XREAD BLOCK, until it finds an entry or timeout passes. The first request never
// blocks: it resolves "$" to an id, from which every later request continues. The empty result of a wait can be arbitrarily
// old, so a null reply after timeout needs a final read that starts after it and continues no wait.
func (c *connection) readBlocking(timeout time.Duration) error {
	request := c.detachRequest(&c.request)
	digest := sha256.Sum256(request.Payload)
	polledPayload := c.takePoll(digest, 1)[0]
	c.waitForEarlierCommands()
	release, err := c.reserveBlockingRead(command.ComputeMaxResumedBytes(request.Payload))
	if err != nil {
		return err
	}
	defer release()
	defer c.restartDeadline()
	clock, deadline := c.server.config.Clock, c.server.config.Deadline
	lastSuccess := clock.Now()
	end := lastSuccess.Add(timeout)
	for isFirst := true; ; isFirst = false {
		start := clock.Now()
		isFinal := start >= end
		if isFinal {
			request.BlockFor, request.WaitID = 0, 0
		}
		request.Deadline = start.Add(request.BlockFor + deadline)
		response := c.readSincePoll(request, polledPayload)
		now := clock.Now()
		if response.Err == nil && response.Result != nil {
			if _, reply := command.SplitBlockedResult(response.Result); reply != nil {
				return c.replyWithResult(reply)
			}
			if lastSuccess = now; isFirst {
				request.Payload, _ = command.ResumeBlockedRead(request.Payload, response.Result)
				request.WaitID, polledPayload = rand.Uint64(), nil
			}
		}
		retryEnd := lastSuccess.Add(min(blockInterval, timeout) + blockedFailureDeadlines*deadline)
		if response.Err != nil && (isFirst || now > retryEnd || isFinal && c.isWaitInterrupted()) {
			if !isFirst {
				polledPayload = request.Payload
			}
			c.recordPoll(digest, polledPayload)
			return c.server.newFailure(codeUnavailable, response.Err)
		}
		if isFinal && response.Err == nil || now < end && (c.server.isDraining.Load() || !isFirst && c.isWaitInterrupted()) {
			c.recordPoll(digest, request.Payload)
			c.replies = c.protocol.AppendNullArray(c.replies)
			return nil
		}
		// This releases the reservation of the result.
		if c.flush(); response.Err != nil {
			time.Sleep(minBlockInterval - now.Sub(start))
			request.BlockFor = 0
			continue
		}
		if request.BlockFor > 0 {
			time.Sleep(min(minBlockInterval-now.Sub(start), end.Sub(now)))
		}
		request.BlockFor = min(blockInterval, max(end.Sub(clock.Now()), 0))
	}
}

// isWaitInterrupted reports whether a blocked read must end early. It has the side effects of isDisconnected.
func (c *connection) isWaitInterrupted() bool {
	return c.server.isDraining.Load() || c.isDisconnected()
}

// replyWithResult does not copy a result that recycleBuffer will drop. Other connections may share its memory.
func (c *connection) replyWithResult(result []byte) error {
	if len(c.replies) == 0 && len(result) > retainedBufferBytes {
		c.replies = slices.Clip(result)
	} else {
		c.replies = append(c.replies, result...)
	}
	return nil
}

// isDisconnected buffers any available input, which invalidates the current command's arguments. After a disconnect, the
// connection runs no further command.
func (c *connection) isDisconnected() bool {
	c.awaitInput(probeTimeout)
	// Prefetch does not read into a full buffer.
	c.isClosing = c.isClosing || c.socket.IsClosed()
	return c.isClosing
}

// awaitInput buffers the input that arrives within timeout, and sets isClosing after a disconnect.
func (c *connection) awaitInput(timeout time.Duration) {
	c.inputTimeout = timeout
	err := c.reader.Prefetch()
	c.inputTimeout = 0
	c.isClosing = c.isClosing || err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
}
