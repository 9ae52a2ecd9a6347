package server

import (
	"slices"

	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/resp"
)

// Protocol implements subscription.Connection.
func (c *connection) Protocol() resp.Protocol { return c.session.protocol }

// AppendReply answers the current command. It does not copy a reply that budget.RecycleBuffer will drop, whose memory other connections may share.
func (c *connection) AppendReply(reply []byte) {
	if len(c.replies) == 0 && len(reply) > budget.RetainedBufferBytes {
		c.replies = slices.Clip(reply)
	} else {
		c.replies = append(c.replies, reply...)
	}
}

// setReplies replaces c.replies by extended, which ends with the current command's reply, unless that is err.
func (c *connection) setReplies(extended []byte, err error) error {
	if err == nil {
		c.replies = extended
	}
	return err
}

func (c *connection) replyOK() error { return c.setReplies(resp.AppendOK(c.replies), nil) }

// reserveCopy reserves memory, until the next flush, for the copy of words that a local command makes or replies with.
func (c *connection) reserveCopy(words [][]byte) bool {
	byteCount := 0
	for _, word := range words {
		byteCount += len(word)
	}
	reservedBytes, ok := c.backend.Memory.ReserveReply(byteCount, budget.SoleReplyPolicy)
	c.reservedBytes += reservedBytes
	return ok
}

// flush submits the queued requests, passes on c.replies, and waits while the connection holds too much memory.
func (c *connection) flush() {
	if c.commandCount > 0 {
		c.server.metrics.commands.Add(float64(c.commandCount))
		c.commandCount = 0
	}
	if !c.workspace.directReads.IsEmpty() {
		c.backend.ObserveReads(c.workspace.id, &c.workspace.directReads, &c.request, c.receiptTime)
	}
	if c.pipeline.Flush(c.replies, c.reservedBytes) != nil {
		c.isClosing = true
	}
	c.replies, c.reservedBytes = budget.RecycleBuffer(c.replies), 0
	c.request.Payload = budget.RecycleBuffer(c.request.Payload)
	if c.session.isAuthenticated {
		c.socket.waitForCapacity()
	} else {
		c.socket.waitUntilSent()
	}
}
