package server

import (
	"bytes"
	"math/rand/v2"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/tail"
)

// blockingRead is a read that stops its connection until it has a result.
type blockingRead struct {
	connection    *connection
	releaseMemory func()
}

// startBlockingRead waits for the earlier commands of c, and reserves requestBytes until the call of end.
func startBlockingRead(c *connection, requestBytes int) (read blockingRead, err error) {
	read = blockingRead{connection: c}
	c.WaitForEarlierCommands()
	read.releaseMemory, err = c.backend.ReserveBlockingRead(requestBytes, c.transaction.reservedBytes+c.reader.RetainedBytes())
	return read, err
}

func (r *blockingRead) end() {
	r.connection.restartDeadline()
	r.releaseMemory()
}

// isInterrupted reports whether the read must end early. It has the side effects of isDisconnected.
func (r *blockingRead) isInterrupted() bool {
	return r.connection.backend.IsDraining() || r.connection.isDisconnected()
}

// readAcrossShards serves an XREAD BLOCK whose keys are in several shards.
func readAcrossShards(c *connection, words [][]byte, timeout time.Duration) error {
	merged, err := c.server.tails.NewMergedRead(c.session.protocol, words, c.session.isBackground)
	if err != nil {
		return err
	}
	read, err := startBlockingRead(c, merged.RequestBytes)
	if err != nil {
		return err
	}
	defer read.end()
	for _, shard := range merged.ListShards() {
		if err := c.fenceShard(shard); err != nil {
			return c.backend.Failures.Refuse(err)
		}
	}
	merged.Run(pushOutput{c.socket, c.stream}, timeout, c.isDisconnected)
	c.closeIfRevoked()
	return nil
}

// readBlocking repeats c.request, an XREAD BLOCK, until it finds an entry or timeout passes. The first request never
// blocks: it resolves "$" to an id, from which every later request continues. The empty result of a wait can be arbitrarily
// old, so a null reply after timeout needs a final read that starts after it and continues no wait.
func readBlocking(c *connection, words [][]byte, timeout time.Duration) error {
	request := c.detachRequest(&c.request)
	payload, isPoll := request.Payload, c.session.isShared() && c.isAlone() && isPollCommand(words)
	var polledPayload []byte
	if isPoll {
		polledPayload = c.lastPoll.findResumedPayload(c.receiptTime, payload)
	}
	recordPoll := func(resumedPayload []byte) {
		if isPoll {
			c.lastPoll.record(c.backend.Clock.Now(), payload, resumedPayload)
		}
	}
	read, err := startBlockingRead(c, command.ComputeMaxResumedBytes(payload))
	if err != nil {
		return err
	}
	defer read.end()
	clock, deadline := c.backend.Clock, c.backend.Deadline
	lastSuccess := clock.Now()
	end := lastSuccess.Add(timeout)
	for isFirst := true; ; isFirst = false {
		start := clock.Now()
		isFinal := start >= end
		if isFinal {
			request.BlockFor, request.WaitID = 0, 0
		}
		request.Deadline = start.Add(request.BlockFor + deadline)
		if isFirst || isFinal {
			request.Deadline = request.Deadline.Add(c.computeDeadlineExtension())
		}
		response := readSincePoll(c, request, polledPayload)
		if c.closeIfRevoked() {
			return nil
		}
		if isFirst {
			c.backend.ObserveRead(&request, response.Cause, start, response.Err)
		}
		now := clock.Now()
		if response.Err == nil && response.Result != nil {
			if _, reply := command.SplitBlockedResult(response.Result); reply != nil {
				c.AppendReply(reply)
				return nil
			}
			lastSuccess = now
			if isFirst {
				request.Payload, _ = command.ResumeBlockedRead(request.Payload, response.Result, c.backend.Versions)
				request.WaitID, polledPayload = rand.Uint64(), nil
			}
		}
		retryEnd := lastSuccess.Add(min(tail.BlockInterval, timeout) + tail.BlockedFailureDeadlines*deadline)
		if response.Err != nil && (isFirst || now > retryEnd || isFinal && read.isInterrupted()) {
			if !isFirst {
				polledPayload = request.Payload
				c.backend.ObserveRead(&request, response.Cause, now, response.Err)
			}
			recordPoll(polledPayload)
			return c.backend.Failures.Refuse(response.Err)
		}
		if isFinal && response.Err == nil || now < end && (c.backend.IsDraining() || !isFirst && read.isInterrupted()) {
			recordPoll(request.Payload)
			c.replies = c.session.protocol.AppendNullArray(c.replies)
			return nil
		}
		// This releases the reservation of the result.
		c.flush()
		if response.Err != nil {
			<-c.backend.Timers.After(tail.MinBlockInterval - now.Sub(start))
			request.BlockFor = 0
			continue
		}
		if request.BlockFor > 0 {
			<-c.backend.Timers.After(min(tail.MinBlockInterval-now.Sub(start), end.Sub(now)))
		}
		request.BlockFor = min(tail.BlockInterval, max(end.Sub(clock.Now()), 0))
	}
}

// readSincePoll is readNow for an XREAD BLOCK. If that resolves "$" to other ids than polledPayload has, it returns the
// entries since those. polledPayload may be nil.
func readSincePoll(c *connection, request kv.Request, polledPayload []byte) kv.Response {
	response := c.readNow(request)
	if polledPayload == nil {
		return response
	}
	if resumed, isBlocked := command.ResumeBlockedRead(request.Payload, response.Result, c.backend.Versions); !isBlocked || bytes.Equal(resumed, polledPayload) {
		return response
	}
	request.Payload = polledPayload
	missed := c.readNow(request)
	if _, reply := command.SplitBlockedResult(missed.Result); missed.Err != nil || reply != nil {
		return missed
	}
	return response
}
