package server

import (
	"bytes"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/pipeline"
)

// computeDeadline returns that of the current command.
func (c *connection) computeDeadline() mono.Time { return c.receiptTime.Add(c.backend.Deadline) }

// execute serves a read on this goroutine if it can, and otherwise queues a copy of request.
func (c *connection) execute(request *kv.Request, isAlone bool) error {
	request.IsBackground = c.session.isBackground
	if request.Write {
		if err := c.prepareWrite(request); err != nil {
			return err
		}
	} else if !c.pipeline.HasRequestFor(request.Shard) {
		if c.lacksReplyMemory() {
			return c.refuseRequest(request, budget.ErrNoMemory)
		}
		c.submitOverdueRequests()
		if response, ok := c.readDirectly(request); ok {
			c.recordReservation(response)
			if response.Err != nil {
				return c.refuseRequest(request, response.Err)
			}
			c.replies = response.Result
			c.workspace.directReads.AddRead(request.Shard, response.Cause)
			return nil
		}
	}
	// A shared connection carries later commands while its library delays the retry after TRYAGAIN.
	return c.queueRequest(&pipeline.Request{Request: *request, IsAlone: isAlone, AllowsTryAgain: isAlone && !c.session.isShared()})
}

// refuseRequest returns the error reply to a request that fails on this node, and records the failure.
func (c *connection) refuseRequest(request *kv.Request, err error) error {
	if !request.Write {
		c.backend.ObserveRead(request, kv.CauseLocal, c.receiptTime, err)
	}
	return c.backend.Failures.Refuse(err)
}

// choosePolicy returns the policy for the reply of a read that this goroutine runs or waits for.
func (c *connection) choosePolicy() budget.ReplyPolicy {
	return budget.ReplyPolicy{ExemptBytes: budget.SmallItemBytes, IsPipelinedRead: !c.isAlone()}
}

func (c *connection) lacksReplyMemory() bool {
	return !c.backend.Memory.AdmitsPipelinedRead(c.backlog.refusedReplyBytes)
}

func (c *connection) recordReservation(response budget.Response) {
	c.reservedBytes += response.ReservedBytes
	c.backlog.refusedReplyBytes = response.RefusedBytes
}

// queueRequest adds a request that may share the memory of c.request.
func (c *connection) queueRequest(added *pipeline.Request) error {
	reserved, isAdmitted := budget.Reservation{}, false
	if !added.IsShed {
		reserved, isAdmitted = c.admitRequest(&added.Request)
	}
	if !isAdmitted && (!command.HasToken(added.Payload) || !c.backend.AcceptsShedBlock()) {
		return c.backend.Failures.RefuseExcessWrite()
	}
	added.Reservation, added.IsShed = reserved, !isAdmitted
	added.Request = c.detachRequest(&added.Request)
	c.extendDeadline(added)
	if err := c.pipeline.Enqueue(c.replies, added); err != nil {
		c.backend.Admission.Release(added.Reservation, kv.Response{Err: err})
		return c.refuseRequest(&added.Request, err)
	}
	c.replies = c.replies[:0]
	return nil
}

// QueueTopicCommand adds the current command to the pipeline, behind c.replies.
func (c *connection) QueueTopicCommand(added pipeline.TopicCommand) {
	c.pipeline.EnqueueTopicCommand(c.replies, added)
	c.replies = c.replies[:0]
}

func cloneRequest(request *kv.Request) kv.Request {
	clone := *request
	clone.Payload, clone.Keys.Hashes = bytes.Clone(request.Payload), slices.Clone(request.Keys.Hashes)
	return clone
}

// detachRequest is cloneRequest, but takes a large payload from the connection instead of copying it.
func (c *connection) detachRequest(request *kv.Request) kv.Request {
	if len(request.Payload) <= budget.RetainedBufferBytes {
		return cloneRequest(request)
	}
	detached := *request
	detached.Keys.Hashes, c.request.Payload = slices.Clone(request.Keys.Hashes), nil
	return detached
}
