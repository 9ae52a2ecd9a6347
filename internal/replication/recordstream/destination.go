package recordstream

import (
	"slices"
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/topology"
)

const (
	// A fragment holds about fragmentDuration of the stream's rate, which is how long it can delay other traffic.
	fragmentDuration = 3 * time.Millisecond
	// A fragment fills a packet, unless that would occupy the whole link for longer than maxPacketDuration.
	packetBytes       = 1200
	maxPacketDuration = 1400 * time.Microsecond
	// minFragmentBytes keeps packet headers within the headroom of the link's budget.
	minFragmentBytes = 500
	maxFragmentBytes = 256 << 10
)

// destination holds the streams to one node, and sends one of them at a time.
type destination struct {
	sender      *Sender
	to          topology.Node
	multiplexer *multiplexer
	// streams is in order of opening.
	streams []*outgoingStream
	// rates holds the bytes per second that the node has asked for, by rate class.
	rates [rateClassCount]float64
	// virtualTime is the position of the next fragment in the multiplexer's fair queue, in seconds.
	virtualTime float64
}

func newDestination(sender *Sender, to topology.Node) *destination {
	if sender.multiplexers[to.Region] == nil {
		sender.multiplexers[to.Region] = newMultiplexer(sender.loop, sender.network, to.Region)
	}
	return &destination{sender: sender, to: to, multiplexer: sender.multiplexers[to.Region]}
}

// findStream returns the stream with id, or nil. d may be nil.
func (d *destination) findStream(endpoint *servedEndpoint, id uint64) *outgoingStream {
	if d != nil {
		for _, stream := range d.streams {
			if stream.id == id && stream.endpoint == endpoint {
				return stream
			}
		}
	}
	return nil
}

func (d *destination) addStream(stream *outgoingStream) {
	if d.streams = append(d.streams, stream); len(d.streams) == 1 {
		d.multiplexer.destinations = append(d.multiplexer.destinations, d)
	}
}

func (d *destination) removeStream(stream *outgoingStream) {
	if d.streams = slices.DeleteFunc(d.streams, func(other *outgoingStream) bool { return other == stream }); len(d.streams) == 0 {
		d.multiplexer.destinations = slices.DeleteFunc(d.multiplexer.destinations, func(other *destination) bool { return other == d })
	}
}

// selectStream returns the oldest stream of the lowest send order that has both data and credit, or nil.
func (d *destination) selectStream() (best *outgoingStream) {
	for _, stream := range d.streams {
		if len(stream.chunks) > 0 && stream.sentOffset < stream.limit && (best == nil || stream.computeSendOrder() < best.computeSendOrder()) {
			best = stream
		}
	}
	return best
}

// sendFragment returns the length of the data that it has sent, or 0 if the send queue is full.
func (d *destination) sendFragment(stream *outgoingStream) int {
	chunk := stream.chunks[0][stream.chunkSentBytes:]
	targetBytes := max(stream.rate()*fragmentDuration.Seconds(), d.computePacketBytes(), bandwidth.ComputeMessageBytes(d.sender.clusterView, stream.rate()))
	length := min(int(min(targetBytes, maxFragmentBytes)), len(chunk))
	fragment := &Fragment{StreamId: stream.id, Offset: stream.sentOffset, Data: chunk[:length], EndsChunk: length == len(chunk), Attempt: stream.attempt, ReaderId: stream.readerID}
	fragment.EndsStream = fragment.EndsChunk && stream.hasReadAll && len(stream.chunks) == 1
	d.sender.fragmentBuffer = peer.AppendMarshal(d.sender.fragmentBuffer[:0], fragment)
	if !stream.endpoint.Network.Send(d.to.ID, peer.ClassBulk, stream.endpoint.FragmentKind, d.sender.fragmentBuffer) {
		return 0
	}
	stream.endpoint.bufferedBytes -= length
	stream.chunkSentBytes, stream.activeTime = stream.chunkSentBytes+length, d.sender.loop.Now()
	stream.sentOffset += uint64(length)
	if fragment.EndsChunk {
		stream.finishChunk()
	}
	if fragment.EndsStream && !stream.endpoint.IsReliable {
		d.sender.closeStream(stream)
	} else if fragment.EndsChunk {
		d.sender.readAhead(stream)
	}
	return length
}

func (d *destination) computePacketBytes() float64 {
	if rate := flow.ReadLinkRate(d.sender.clusterView); rate.IsKnown() {
		return min(max(rate.ComputeBytes(maxPacketDuration), minFragmentBytes), packetBytes)
	}
	return packetBytes
}
