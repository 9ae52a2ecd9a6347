package pubsub

import (
	"sync/atomic"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// An outage below maxOutage loses no message.
	maxOutage = 10 * time.Second
	// retentionTime is how long a message is kept while its destination is silent. Its margin covers the last
	// renewal before an outage, and the reconnection and retransmission after it.
	retentionTime = maxOutage + 4*time.Second
	// maxStreamBytes limits the messages that each end of a stream holds.
	maxStreamBytes = 32 << 20
	// maxRetransmissionTimeout ends the doubling of outgoingStream.timeout.
	maxRetransmissionTimeout = 2 * time.Second
)

// retainedMessage is an encoded Message that awaits its acknowledgment.
type retainedMessage struct {
	data      []byte
	queueTime mono.Time
	// source is nil unless this node relays the message.
	source *relayedSegment
}

// outgoingStream numbers the messages to one node. It is never deleted, so that its numbers are unique within this boot.
type outgoingStream struct {
	destination topology.NodeID
	// messages have consecutive sequences from firstSequence on.
	messages      []retainedMessage
	firstSequence uint64
	byteCount     int
	// The first sentCount messages, with sentBytes, are in flight. The others wait for the window.
	sentCount, sentBytes int
	// timeout runs from progressTime: the last retransmission, or when messages[0] became the first.
	timeout      time.Duration
	progressTime mono.Time
	// answerTime is when destination last acknowledged a message, or was found to answer. The transfer of a message is no outage.
	answerTime mono.Time
	// hasGap is that of the last Acknowledgment.
	hasGap bool
	// relayed holds the encoded messages just before firstSequence that destination has received, but not passed on.
	relayed      [][]byte
	relayedBytes int
	// receiverBoot and replyTime are those of the last Acknowledgment.
	receiverBoot uint64
	replyTime    mono.Time
}

// outbox retransmits each message until the inbox of the next node has it. A broken connection or a change of the path
// therefore loses none.
type outbox struct {
	*Config
	droppedCount *atomic.Uint64
	streams      map[topology.NodeID]*outgoingStream
	byteCount    int
	relayedBytes int
	timeouts     *eventloop.KeyedTimer[*outgoingStream]
	// windows is indexed by next hop.
	windows   map[topology.NodeID]*window
	linkUsers *linkUsers
	// onTimeout runs before a retransmission to destination, and may call transferMessages.
	onTimeout func(destination topology.NodeID)
}

func newOutbox(config *Config, droppedCount *atomic.Uint64) *outbox {
	o := &outbox{
		Config: config, droppedCount: droppedCount, streams: make(map[topology.NodeID]*outgoingStream),
		windows: make(map[topology.NodeID]*window), linkUsers: newLinkUsers(config),
	}
	o.timeouts = eventloop.NewKeyedTimer(config.Loop, o.checkStream)
	config.Network.Handle(kindAcknowledgment, o.receiveAcknowledgment)
	config.routes.onBypass = func(destination topology.NodeID) {
		if stream := o.streams[destination]; stream != nil {
			o.retransmit(stream, o.routes.computeReplyTimeout(destination))
		}
	}
	return o
}

func (o *outbox) removeFirst(stream *outgoingStream) retainedMessage {
	removed := popFront(&stream.messages)
	stream.firstSequence++
	stream.byteCount -= len(removed.data)
	o.byteCount -= len(removed.data)
	if stream.sentCount > 0 {
		stream.sentCount, stream.sentBytes = stream.sentCount-1, stream.sentBytes-len(removed.data)
	}
	if removed.source != nil {
		removed.source.releaseCopy()
	}
	return removed
}

// countBytes returns the size of the unacknowledged messages to destination.
func (o *outbox) countBytes(destination topology.NodeID) int {
	if stream := o.streams[destination]; stream != nil {
		return stream.byteCount
	}
	return 0
}

// sendMessage queues data for destination. source is nil unless this node relays it.
func (o *outbox) sendMessage(destination topology.NodeID, data []byte, source *relayedSegment) {
	stream := o.streams[destination]
	if stream == nil {
		stream = &outgoingStream{destination: destination}
		o.streams[destination] = stream
	}
	if o.isFull(stream) {
		o.droppedCount.Add(1)
		return
	}
	if len(stream.messages) == 0 {
		o.startTimeout(stream, o.routes.computeReplyTimeout(destination))
	}
	if source != nil {
		source.copyCount++
	}
	stream.messages = append(stream.messages, retainedMessage{data: data, queueTime: o.Loop.Now(), source: source})
	stream.byteCount += len(data)
	o.byteCount += len(data)
	o.fillWindow(stream)
}

// isFull applies the node's budget only to a stream beyond burstBytes, so that silent nodes cannot displace the others.
func (o *outbox) isFull(stream *outgoingStream) bool {
	if stream.byteCount < burstBytes {
		return false
	}
	return stream.byteCount >= maxStreamBytes || o.byteCount >= memorybudget.OutgoingMessages.Bytes()
}

// transferMessages sends the messages that one relay has not passed on to its successor.
func (o *outbox) transferMessages(from, to topology.NodeID) {
	if stream := o.streams[from]; stream != nil {
		o.restoreRelayed(stream)
	}
	for o.countBytes(from) > 0 {
		o.sendMessage(to, o.removeFirst(o.streams[from]).data, nil)
	}
}

// fillWindow sends the waiting messages of stream until its window is full.
func (o *outbox) fillWindow(stream *outgoingStream) {
	for ; stream.sentCount < len(stream.messages) && !o.isWindowFull(stream.destination, stream.sentBytes); stream.sentCount++ {
		message := &stream.messages[stream.sentCount]
		stream.sentBytes += len(message.data)
		o.windows[o.routes.findNextHop(stream.destination)].sampleBytes += len(message.data)
		o.sendSegment(stream, stream.firstSequence+uint64(stream.sentCount), message.data)
	}
}

func (o *outbox) sendSegment(stream *outgoingStream, sequence uint64, data []byte) {
	o.routes.sendRequest(stream.destination, peer.ClassPubSub, kindSegment, peer.Marshal(&Segment{
		Boot: uint64(o.BootID), Sequence: sequence, FirstSequence: stream.findFirstRelayedSequence(), Message: data,
	}))
}

func (o *outbox) startTimeout(stream *outgoingStream, timeout time.Duration) {
	stream.progressTime, stream.timeout = o.Loop.Now(), timeout
	o.timeouts.Add(stream, timeout)
}

func (o *outbox) retransmit(stream *outgoingStream, nextTimeout time.Duration) {
	stream.sentCount, stream.sentBytes, stream.hasGap = 0, 0, false
	o.fillWindow(stream)
	o.startTimeout(stream, nextTimeout)
}

func (o *outbox) checkStream(stream *outgoingStream) {
	now := o.Loop.Now()
	if now.Sub(stream.replyTime) >= retentionTime {
		o.releaseRelayed(stream, stream.firstSequence)
	}
	if o.isAnswering(stream.destination) {
		stream.answerTime = now
	}
	for len(stream.messages) > 0 && now.Sub(max(stream.messages[0].queueTime, stream.answerTime)) >= retentionTime {
		o.releaseRelayed(stream, stream.firstSequence)
		o.removeFirst(stream)
		o.droppedCount.Add(1)
	}
	if len(stream.messages)+len(stream.relayed) == 0 {
		return
	}
	if timeLeft := stream.timeout - now.Sub(stream.progressTime); timeLeft > 0 {
		o.timeouts.Add(stream, timeLeft)
		return
	}
	o.onTimeout(stream.destination)
	if len(stream.messages) == 0 {
		o.pollRelay(stream)
		return
	}
	// A retransmission would double the messages that only wait for a slow link.
	isLost := stream.hasGap || o.Network.QueuedBytes(stream.destination, peer.ClassPubSub) == 0
	if isLost && o.isWorking(stream.destination) {
		o.retransmit(stream, min(2*stream.timeout, maxRetransmissionTimeout))
	} else {
		o.fillWindow(stream)
		o.timeouts.Add(stream, replyMargin)
	}
}

func (o *outbox) receiveAcknowledgment(received peer.Message) {
	var acknowledgment Acknowledgment
	stream := o.streams[received.From]
	if stream == nil || acknowledgment.UnmarshalVT(received.Payload) != nil || acknowledgment.Boot != uint64(o.BootID) {
		return
	}
	o.recordReceiverBoot(stream, acknowledgment.ReceiverBoot)
	if acknowledgment.NextSequence < stream.firstSequence {
		// While messages expire, every acknowledgment is outdated.
		stream.hasGap = stream.hasGap || acknowledgment.HasGap
		return
	}
	stream.hasGap = acknowledgment.HasGap
	if acknowledgment.NextSequence > stream.firstSequence {
		stream.answerTime = o.Loop.Now()
		o.startTimeout(stream, o.routes.computeReplyTimeout(stream.destination))
	}
	for len(stream.messages) > 0 && stream.firstSequence < acknowledgment.NextSequence {
		o.recordAckTime(stream.destination, stream.messages[0].queueTime)
		o.retainRelayed(stream, o.removeFirst(stream).data)
	}
	o.releaseRelayed(stream, acknowledgment.NextSequence-acknowledgment.UnforwardedCount)
	o.fillWindow(stream)
}
