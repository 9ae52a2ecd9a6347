package pubsub

import (
	"time"

	"github.com/google/btree"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// Segments are acknowledged after acknowledgmentDelay, or at once from acknowledgmentBytes on.
	acknowledgmentDelay = 10 * time.Millisecond
	acknowledgmentBytes = 8 << 10
)

type streamID struct {
	source topology.NodeID
	boot   uint64
}

// incomingStream is the other end of an outgoingStream. It is never deleted, because a duplicate can arrive after any delay.
type incomingStream struct {
	streamID
	// previousHop is the node from which the last Segment arrived.
	previousHop  topology.NodeID
	nextSequence uint64
	// buffered holds the segments that follow a gap.
	buffered                           *btree.BTreeG[*Segment]
	bufferedBytes, unacknowledgedBytes int
	// unforwarded holds the relayed segments from the first that has a copy in this node's outbox.
	unforwarded []*relayedSegment
}

// inbox acknowledges the messages of other nodes' outboxes, and passes each to deliver once, in the order of its stream.
type inbox struct {
	*Config
	deliver         func(message []byte, source *relayedSegment)
	streams         map[streamID]*incomingStream
	acknowledgments *eventloop.KeyedTimer[*incomingStream]
}

func startInbox(config *Config, deliver func(message []byte, source *relayedSegment)) *inbox {
	i := &inbox{Config: config, deliver: deliver, streams: make(map[streamID]*incomingStream)}
	i.acknowledgments = eventloop.NewKeyedTimer(config.Loop, i.sendAcknowledgment)
	config.Network.Handle(kindSegment, i.receiveSegment)
	return i
}

// collectSources returns the nodes that have sent a message to this boot.
func (i *inbox) collectSources() map[topology.NodeID]bool {
	sources := make(map[topology.NodeID]bool)
	for id := range i.streams {
		sources[id.source] = true
	}
	return sources
}

func (i *inbox) receiveSegment(received peer.Message) {
	segment := new(Segment)
	if segment.UnmarshalVT(received.Payload) != nil {
		return
	}
	id := streamID{source: received.From, boot: segment.Boot}
	stream := i.streams[id]
	if stream == nil {
		stream = &incomingStream{streamID: id, buffered: btree.NewG(treeDegree, func(a, b *Segment) bool { return a.Sequence < b.Sequence })}
		i.streams[id] = stream
	}
	stream.previousHop, stream.nextSequence = i.routes.previousHop, max(stream.nextSequence, segment.FirstSequence)
	isAccepted := segment.Sequence == stream.nextSequence || segment.Sequence > stream.nextSequence && stream.bufferedBytes < maxStreamBytes
	stream.discardUnforwarded(segment.FirstSequence)
	if isAccepted && len(segment.Message) > 0 && !stream.buffered.Has(segment) {
		stream.buffered.ReplaceOrInsert(segment)
		stream.bufferedBytes += len(segment.Message)
	}
	i.deliverSegments(stream)
	stream.unacknowledgedBytes += len(segment.Message)
	if stream.unacknowledgedBytes >= acknowledgmentBytes {
		i.acknowledgments.Add(stream, 0)
	} else {
		i.acknowledgments.Add(stream, acknowledgmentDelay)
	}
}

// deliverSegments delivers the buffered segments up to the first gap that the sender can still fill.
func (i *inbox) deliverSegments(stream *incomingStream) {
	for first, exists := stream.buffered.Min(); exists && first.Sequence <= stream.nextSequence; first, exists = stream.buffered.Min() {
		stream.buffered.DeleteMin()
		stream.bufferedBytes -= len(first.Message)
		if first.Sequence < stream.nextSequence {
			// The sender may have given it to another relay, together with the gap before it, which it must not pass.
			continue
		}
		stream.nextSequence++
		source := &relayedSegment{inbox: i, stream: stream, sequence: first.Sequence}
		if i.deliver(first.Message, source); source.copyCount > 0 {
			stream.unforwarded = append(stream.unforwarded, source)
		}
	}
}

func (i *inbox) sendAcknowledgment(stream *incomingStream) {
	stream.unacknowledgedBytes = 0
	acknowledgment := &Acknowledgment{
		Boot: stream.boot, NextSequence: stream.nextSequence, HasGap: stream.buffered.Len() > 0,
		UnforwardedCount: stream.countUnforwarded(), ReceiverBoot: uint64(i.BootID),
	}
	i.routes.sendThrough(stream.previousHop, stream.source, peer.ClassSubscription, kindAcknowledgment, peer.Marshal(acknowledgment))
}
