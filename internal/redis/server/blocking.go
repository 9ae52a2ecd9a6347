package server

import (
	"errors"
	"os"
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
}

// readNow executes a read while the pipeline is idle. A draining server abandons a read with BlockFor, and returns an
// empty response.
func (c *connection) readNow(request kv.Request) kv.Response {
	executor := c.server.config.Executor
	var abandon <-chan struct{}
	if request.BlockFor > 0 {
		abandon = c.server.draining
	} else if result, ok := executor.TryRead(&request, nil); ok {
		return kv.Response{Result: result}
	}
	responses := make(chan kv.Response, 1)
	executor.Submit(new(cloneRequest(&request)), func(response kv.Response) { responses <- response })
	select {
	case response := <-responses:
		return response
	case <-abandon:
		return kv.Response{}
	}
}

// readBlocking repeats c.request, an XREAD BLOCK, until it finds an entry or timeout passes. The first request never
// blocks: it resolves "$" to an id, from which every later request continues.
func (c *connection) readBlocking(timeout time.Duration) error {
	request := cloneRequest(&c.request)
	c.waitForEarlierCommands()
	// Commands that were pipelined behind this one get their full deadline.
	defer func() { c.receiptTime = c.server.config.Clock.Now() }()
	clock, deadline := c.server.config.Clock, c.server.config.Deadline
	lastSuccess := clock.Now()
	end := lastSuccess.Add(timeout)
	for isFirst := true; ; isFirst = false {
		start := clock.Now()
		request.Deadline = start.Add(request.BlockFor + deadline)
		response := c.readNow(request)
		now := clock.Now()
		if response.Err == nil && response.Result != nil {
			nextPayload, blocked := command.ResumeBlockedRead(request.Payload, response.Result)
			if !blocked {
				return c.replyWithResult(response.Result)
			}
			request.Payload, lastSuccess = nextPayload, now
		}
		if response.Err != nil && (isFirst || now >= end || now.Sub(lastSuccess) > blockedFailureDeadlines*deadline) {
			return c.server.newFailure(codeUnavailable, response.Err)
		}
		if now >= end || c.server.isDraining.Load() || !isFirst && c.isDisconnected() {
			c.replies = c.protocol.AppendNullArray(c.replies)
			return nil
		}
		if !isFirst {
			time.Sleep(min(minBlockInterval-now.Sub(start), end.Sub(now)))
		}
		request.BlockFor = min(blockInterval, max(end.Sub(clock.Now()), 0))
	}
}

func (c *connection) replyWithResult(result []byte) error {
	if !c.server.memory.admits(len(result)) {
		return c.server.newFailure(codeUnavailable, errNoMemory)
	}
	c.replies = append(c.replies, result...)
	return nil
}

// isDisconnected buffers any available input, which invalidates the current command's arguments.
func (c *connection) isDisconnected() bool {
	c.isProbing = true
	err := c.reader.Prefetch()
	c.isProbing = false
	return err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
}
