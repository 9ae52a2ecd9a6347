package server

import (
	"errors"
	"os"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/pipeline"
)

// probeTimeout is how long a blocked connection waits for input when it checks for a disconnect.
const probeTimeout = time.Millisecond

// WaitForEarlierCommands makes the current command a barrier in its connection's pipeline.
func (c *connection) WaitForEarlierCommands() {
	c.flush()
	c.pipeline.WaitUntilIdle()
	// The buffered commands of a client that has gone would otherwise run arbitrarily late.
	c.isClosing = c.isClosing || c.reader.Buffered() > 0 && c.socket.IsBroken()
	// A restart lets a pipeline with many barriers succeed. After a timeout, each barrier could add a whole deadline.
	if !c.backend.IsAtDeadline(c.computeDeadline().Add(c.computeDeadlineExtension())) {
		c.restartDeadline()
	}
}

// restartDeadline gives the received commands their full deadline, unless they have waited during a pause.
func (c *connection) restartDeadline() {
	c.receiptTime = c.backend.Clock.Now()
	c.socket.recordPause(c.server.pauses.findRecentPause(resumedReadWindow))
}

// readNow executes a read, whose payload and keys nobody may modify afterwards, while the pipeline is idle. A draining
// server abandons a read with BlockFor, and returns an empty response. The result is reserved until the next flush.
func (c *connection) readNow(request kv.Request) kv.Response {
	if c.lacksReplyMemory() {
		return kv.Response{Err: budget.ErrNoMemory}
	}
	if err := c.fenceShard(request.Shard); err != nil {
		return kv.Response{Err: err}
	}
	request.IsBackground = c.session.isBackground
	response := c.backend.AwaitRead(request, c.choosePolicy())
	c.recordReservation(response)
	return response.Response
}

// fenceShard returns nil once no earlier write of the connection to shard can take effect any more. The pipeline is idle.
func (c *connection) fenceShard(shard string) error {
	if !c.pipeline.IsUncertain(shard) {
		return nil
	}
	fence := pipeline.Request{Request: pipeline.NewFence(shard), FilterReply: func([]byte) []byte { return nil }}
	fence.Deadline = c.backend.Clock.Now().Add(c.backend.Deadline)
	c.flush()
	if err := c.pipeline.Enqueue(nil, &fence); err != nil {
		return err
	}
	if c.pipeline.WaitUntilIdle(); c.pipeline.IsUncertain(shard) {
		return pipeline.ErrUncertainWrite
	}
	return nil
}

// isDisconnected buffers any available input, which invalidates the current command's arguments. After a disconnect, the
// connection runs no further command.
func (c *connection) isDisconnected() bool {
	// A read flushes, which can wait for a client that does not read its replies.
	if c.socket.BacklogBytes() == 0 {
		c.awaitInput(probeTimeout)
	}
	// Prefetch does not read into a full buffer.
	c.isClosing = c.isClosing || c.socket.IsClosed() || c.closeIfRevoked()
	return c.isClosing
}

// awaitInput buffers the input that arrives within timeout, and sets isClosing after a disconnect.
func (c *connection) awaitInput(timeout time.Duration) {
	c.inputTimeout = timeout
	err := c.reader.Prefetch()
	c.inputTimeout = 0
	c.isClosing = c.isClosing || err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
}
