package staging

import (
	"slices"
	"time"

	"sunkv/internal/platform/bufferpool"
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

// sender holds the streams to one node, and sends one of them at a time.
type sender struct {
	source      *source
	to          topology.Node
	multiplexer *multiplexer
	// streams is in order of opening.
	streams []*outgoingStream
	// The node asked for these bytes per second: finalPassRate for final passes, and rate for the other streams.
	rate, finalPassRate float64
	// virtualTime is the position of the next fragment in the multiplexer's fair queue, in seconds.
	virtualTime float64
}

func newSender(source *source, to topology.Node) *sender {
	if source.multiplexers[to.Region] == nil {
		source.multiplexers[to.Region] = newMultiplexer(source.config, to.Region)
	}
	return &sender{source: source, to: to, multiplexer: source.multiplexers[to.Region]}
}

// findStream returns the stream with id, or nil. s may be nil.
func (s *sender) findStream(id uint64) *outgoingStream {
	if s != nil {
		for _, stream := range s.streams {
			if stream.id == id {
				return stream
			}
		}
	}
	return nil
}

func (s *sender) addStream(stream *outgoingStream) {
	if s.streams = append(s.streams, stream); len(s.streams) == 1 {
		s.multiplexer.senders = append(s.multiplexer.senders, s)
	}
}

func (s *sender) removeStream(stream *outgoingStream) {
	if s.streams = slices.DeleteFunc(s.streams, func(other *outgoingStream) bool { return other == stream }); len(s.streams) == 0 {
		s.multiplexer.senders = slices.DeleteFunc(s.multiplexer.senders, func(other *sender) bool { return other == s })
	}
}

// pickStream returns the oldest stream of the lowest rank that has both data and credit, or nil.
func (s *sender) pickStream() (best *outgoingStream) {
	for _, stream := range s.streams {
		if len(stream.chunks) > 0 && stream.sentOffset < stream.limit && (best == nil || stream.rank < best.rank) {
			best = stream
		}
	}
	return best
}

// sendFragment returns the length of the data that it has sent, or 0 if the send queue is full.
func (s *sender) sendFragment(stream *outgoingStream) int {
	chunk := stream.chunks[0][stream.chunkSentBytes:]
	targetBytes := max(stream.rate()*fragmentDuration.Seconds(), s.computePacketBytes(), bandwidth.ComputeMessageBytes(s.source.config.Topology, stream.rate()))
	length := min(int(min(targetBytes, maxFragmentBytes)), len(chunk))
	fragment := &Fragment{StreamId: stream.id, Offset: stream.sentOffset, Data: chunk[:length], EndsChunk: length == len(chunk)}
	fragment.EndsStream = fragment.EndsChunk && stream.hasReadAll && len(stream.chunks) == 1
	s.source.fragmentBuffer = peer.AppendMarshal(s.source.fragmentBuffer[:0], fragment)
	if !s.source.config.Network.Send(s.to.ID, peer.ClassBulk, kindFragment, s.source.fragmentBuffer) {
		return 0
	}
	s.source.bufferedBytes -= length
	stream.chunkSentBytes, stream.activeTime = stream.chunkSentBytes+length, s.source.config.Loop.Now()
	stream.sentOffset += uint64(length)
	if fragment.EndsChunk {
		bufferpool.Release(stream.chunks[0])
		stream.chunks, stream.chunkSentBytes = slices.Delete(stream.chunks, 0, 1), 0
	}
	if fragment.EndsStream {
		s.source.closeStream(stream)
	} else if fragment.EndsChunk {
		s.source.readAhead(stream)
	}
	return length
}

func (s *sender) computePacketBytes() float64 {
	if rate := flow.ReadLinkRate(s.source.config.Topology); rate.IsKnown() {
		return min(max(rate.ComputeBytes(maxPacketDuration), minFragmentBytes), packetBytes)
	}
	return packetBytes
}
