package server

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
	"sunkv/internal/version"
)

const errNoAuth = command.Error("NOAUTH Authentication required.")

// dispatch handles one command. If it returns an error, that is the command's reply.
func (c *connection) dispatch(words [][]byte) error {
	spec := command.FindSpec(words[0])
	switch {
	case spec == nil:
		return c.dispatchLocal(words)
	case !c.isAuthenticated:
		return errNoAuth
	case c.isInSubscribedMode():
		return newSubscribedModeError(spec.Name)
	case spec.MinVersion != 0 && !c.server.config.Versions.IsActive(spec.MinVersion):
		return command.Errorf("ERR %v", version.NewInactiveError("the command '"+spec.Name+"'", spec.MinVersion))
	case c.transaction.isOpen:
		return c.queueInBlock(c.transaction.block.AddCommand(spec, words))
	case spec.IsWatch():
		return c.watchKeys(spec, words)
	}
	if err := spec.Encode(&c.request, c.protocol, words); err != nil {
		if timeout := spec.BlockTimeout(words); timeout > 0 && strings.HasPrefix(err.Error(), "CROSSSLOT") {
			return c.readAcrossShards(words, timeout)
		}
		return err
	}
	c.request.Deadline = c.receiptTime.Add(c.server.config.Deadline)
	if timeout := spec.BlockTimeout(words); timeout > 0 {
		return c.readBlocking(timeout)
	}
	if c.slotMap.ranges != nil && !spec.Write {
		if err := c.findRedirect(); err != nil {
			return err
		}
	}
	return c.execute(&c.request, c.isAlone())
}

// isAlone reports whether the current command is the only one that the connection has received and not answered.
func (c *connection) isAlone() bool {
	return c.startsBatch && c.reader.Buffered() == 0 && c.pipeline.isIdle()
}

func (c *connection) dispatchLocal(words [][]byte) error {
	local := command.FindByName(localCommandsByName, words[0])
	switch {
	case local == nil:
		return c.refuseUnknown(words)
	case !local.AcceptsCount(len(words)):
		return command.NewArityError(local.Name)
	case !c.isAuthenticated && !local.precedesAuth:
		return errNoAuth
	case c.isInSubscribedMode() && !local.runsWhileSubscribed:
		return newSubscribedModeError(local.Name)
	case !c.reserveCopy(words):
		return c.server.newFailure(codeUnavailable, errNoMemory)
	case !c.transaction.isOpen || local.inBlock == runsInBlock:
		return local.run(c, words[1:])
	case local.inBlock == refusedInBlock:
		return command.NewNotInBlockError(local.Name)
	}
	start := len(c.replies)
	if err := local.run(c, words[1:]); err != nil {
		return err
	}
	err := c.transaction.block.AddReply(c.replies[start:])
	c.replies = c.replies[:start]
	return c.queueInBlock(err)
}

func (c *connection) refuseUnknown(words [][]byte) error {
	// A web page can make a browser post to a loopback port, and the request's body would run as inline commands.
	if command.IsKeyword(words[0], "post") || command.IsKeyword(words[0], "host:") {
		c.isClosing = true
		return command.Error("ERR Protocol error: this port serves the Redis protocol, not HTTP")
	}
	var preview []byte
	for _, argument := range words[1:] {
		if len(preview) >= 128 {
			break
		}
		preview = fmt.Appendf(preview, "'%.*s' ", 128-len(preview), argument)
	}
	return command.Errorf("ERR unknown command '%.128s', with args beginning with: %s", words[0], preview)
}

// execute serves a read on this goroutine if it can, and otherwise queues a copy of request.
func (c *connection) execute(request *kv.Request, isAlone bool) error {
	if request.Write {
		if err := c.checkPause(request); err != nil {
			return err
		}
	} else if !c.pipeline.hasRequestFor(request.Shard) {
		if c.lacksReplyMemory() {
			return c.server.newFailure(codeUnavailable, errNoMemory)
		}
		c.submitOverdueRequests()
		if response, ok := c.readDirectly(request); ok {
			if c.noteReservation(response); response.Err != nil {
				return c.server.newFailure(codeUnavailable, response.Err)
			}
			c.replies = response.Result
			return nil
		}
	}
	// A shared connection carries later commands while its library delays the retry after TRYAGAIN.
	return c.queueRequest(&operation{request: *request, isAlone: isAlone, allowsTryAgain: isAlone && !c.isShared()})
}

// choosePolicy returns the policy for the reply of a read that this goroutine runs or waits for.
func (c *connection) choosePolicy() replyPolicy {
	return replyPolicy{exemptBytes: smallItemBytes, isPipelinedRead: !c.isAlone()}
}

func (c *connection) lacksReplyMemory() bool {
	return !c.server.memory.admitsPipelinedRead(c.backlog.refusedReplyBytes)
}

func (c *connection) noteReservation(response reservedResponse) {
	c.reservedBytes += response.reservedBytes
	c.backlog.refusedReplyBytes = response.refusedBytes
}

// reserveCopy reserves memory, until the next flush, for the copy of words that a local command makes or replies with.
func (c *connection) reserveCopy(words [][]byte) bool {
	byteCount := 0
	for _, word := range words {
		byteCount += len(word)
	}
	reservedBytes, ok := c.server.memory.reserveReply(byteCount, soleReplyPolicy)
	c.reservedBytes += reservedBytes
	return ok
}

// queueRequest adds an operation whose request may share the memory of c.request.
func (c *connection) queueRequest(added *operation) (err error) {
	if added.reservation, err = c.admitRequest(&added.request); err != nil {
		return err
	}
	added.request = c.detachRequest(&added.request)
	if err := c.pipeline.enqueue(c.replies, added); err != nil {
		c.server.admission.release(added.reservation, kv.Response{Err: err})
		return c.server.newFailure(codeUnavailable, err)
	}
	c.replies = c.replies[:0]
	return nil
}

// queueTopicCommand adds the current command to the pipeline, behind c.replies.
func (c *connection) queueTopicCommand(added topicCommand) {
	c.pipeline.enqueueTopicCommand(c.replies, added)
	c.replies = c.replies[:0]
}

func cloneRequest(request *kv.Request) kv.Request {
	clone := *request
	clone.Payload, clone.Keys.Hashes = bytes.Clone(request.Payload), slices.Clone(request.Keys.Hashes)
	return clone
}

// detachRequest is cloneRequest, but takes a large payload from the connection instead of copying it.
func (c *connection) detachRequest(request *kv.Request) kv.Request {
	if len(request.Payload) <= retainedBufferBytes {
		return cloneRequest(request)
	}
	detached := *request
	detached.Keys.Hashes, c.request.Payload = slices.Clone(request.Keys.Hashes), nil
	return detached
}
