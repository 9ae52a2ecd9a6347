package pubsub

import (
	"slices"

	"sunkv/internal/platform/memorybudget"
)

// A relay acknowledges the receipt of a message, which opens the sender's window, and later that it has passed the message on.
// The sender keeps it until then, for the relay's successor or its next boot.

// relayedBudgetDivisor gives the share of memorybudget.OutgoingMessages that limits outbox.relayedBytes.
const relayedBudgetDivisor = 4

// relayedSegment is a received Segment whose message this node passes on.
type relayedSegment struct {
	inbox    *inbox
	stream   *incomingStream
	sequence uint64
	// copyCount counts its copies in the outbox.
	copyCount int
}

// releaseCopy records that a copy was acknowledged or has expired.
func (r *relayedSegment) releaseCopy() {
	r.copyCount--
	if r.stream.discardUnforwarded(0) {
		r.inbox.acknowledgments.Add(r.stream, acknowledgmentDelay)
	}
}

// discardUnforwarded removes the leading segments that have no copy left, or that precede firstSequence.
func (s *incomingStream) discardUnforwarded(firstSequence uint64) (isChanged bool) {
	for len(s.unforwarded) > 0 && (s.unforwarded[0].copyCount == 0 || s.unforwarded[0].sequence < firstSequence) {
		popFront(&s.unforwarded)
		isChanged = true
	}
	return isChanged
}

func (s *incomingStream) countUnforwarded() uint64 {
	if len(s.unforwarded) == 0 {
		return 0
	}
	return s.nextSequence - s.unforwarded[0].sequence
}

func (s *outgoingStream) findFirstRelayedSequence() uint64 {
	return s.firstSequence - uint64(len(s.relayed))
}

// retainRelayed keeps the message just before stream.firstSequence.
func (o *outbox) retainRelayed(stream *outgoingStream, data []byte) {
	stream.relayed = append(stream.relayed, data)
	stream.relayedBytes += len(data)
	o.relayedBytes += len(data)
}

// releaseRelayed discards the relayed messages before endSequence, and the oldest ones beyond the limits. They have their own
// limits, so that a silent subscriber's node neither delays nor displaces the messages for the others.
func (o *outbox) releaseRelayed(stream *outgoingStream, endSequence uint64) {
	for len(stream.relayed) > 0 && (stream.findFirstRelayedSequence() < endSequence || o.exceedsRelayedLimit(stream)) {
		byteCount := len(popFront(&stream.relayed))
		stream.relayedBytes -= byteCount
		o.relayedBytes -= byteCount
	}
}

func (o *outbox) exceedsRelayedLimit(stream *outgoingStream) bool {
	return stream.relayedBytes > maxWindowBytes ||
		stream.relayedBytes > burstBytes && o.relayedBytes > memorybudget.OutgoingMessages.Bytes()/relayedBudgetDivisor
}

// restoreRelayed makes the relayed messages of stream unacknowledged again, and all its messages unsent.
func (o *outbox) restoreRelayed(stream *outgoingStream) {
	restored := make([]retainedMessage, len(stream.relayed))
	for index, data := range stream.relayed {
		restored[index] = retainedMessage{data: data, queueTime: o.Loop.Now()}
	}
	stream.messages, stream.firstSequence = slices.Concat(restored, stream.messages), stream.findFirstRelayedSequence()
	stream.byteCount += stream.relayedBytes
	o.byteCount += stream.relayedBytes
	o.relayedBytes -= stream.relayedBytes
	stream.relayed, stream.relayedBytes, stream.sentCount, stream.sentBytes = nil, 0, 0, 0
}

// recordReceiverBoot records an Acknowledgment from boot, and retransmits the messages that an earlier boot has not passed on.
func (o *outbox) recordReceiverBoot(stream *outgoingStream, boot uint64) {
	if boot != stream.receiverBoot && len(stream.relayed) > 0 {
		o.restoreRelayed(stream)
		o.retransmit(stream, o.routes.computeReplyTimeout(stream.destination))
	}
	stream.receiverBoot, stream.replyTime = boot, o.Loop.Now()
}

// pollRelay requests an Acknowledgment for the relayed messages of a stream that has no others.
func (o *outbox) pollRelay(stream *outgoingStream) {
	if len(stream.relayed) > 0 {
		o.sendSegment(stream, stream.firstSequence, nil)
		o.startTimeout(stream, o.routes.computeReplyTimeout(stream.destination))
	}
}
