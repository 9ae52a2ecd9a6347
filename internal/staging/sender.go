package staging

import (
	"slices"
	"time"

	"sunkv/internal/bandwidth"
	"sunkv/internal/cluster"
	"sunkv/internal/eventloop"
	"sunkv/internal/peer"
)

const (
	// A fragment holds about fragmentDuration of the sender's rate, which is how long it can delay other traffic.
	fragmentDuration = 3 * time.Millisecond
	minFragmentBytes = 1200
	maxFragmentBytes = 256 << 10
	// sendRetryDelay follows a full send queue.
	sendRetryDelay = 5 * time.Millisecond
)

// sender spaces the fragments of all streams to one node evenly, at the rate that the node asked for.
type sender struct {
	source *source
	to     cluster.Node
	// streams is in order of opening.
	streams []*outgoingStream
	// rate is in bytes per second.
	rate  float64
	pacer *bandwidth.Pacer
	timer eventloop.Timer
}

func newSender(source *source, to cluster.Node) *sender {
	s := &sender{source: source, to: to, pacer: bandwidth.NewPacer(source.config.Loop, source.config.Network, to.Region)}
	s.timer = source.config.Loop.NewTimer(s.sendFragments)
	return s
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
		s.source.busySenderCounts[s.to.Region]++
	}
}

func (s *sender) removeStream(stream *outgoingStream) {
	if s.streams = slices.DeleteFunc(s.streams, func(other *outgoingStream) bool { return other == stream }); len(s.streams) == 0 {
		s.source.busySenderCounts[s.to.Region]--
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

func (s *sender) sendFragments() {
	s.pacer.Update(s.rate, max(s.source.busySenderCounts[s.to.Region], 1))
	for stream := s.pickStream(); stream != nil; stream = s.pickStream() {
		// A final pass is small and somebody waits for it, so its first fragment does not wait for the pacer.
		if delay := s.pacer.Delay(); delay > 0 && (class(stream.rank) != classFinalPass || stream.sentOffset > 0) {
			s.timer.Reset(delay)
			return
		}
		if !s.sendFragment(stream) {
			s.timer.Reset(sendRetryDelay)
			return
		}
	}
}

func (s *sender) sendFragment(stream *outgoingStream) bool {
	chunk := stream.chunks[0]
	length := min(int(min(max(s.rate*fragmentDuration.Seconds(), minFragmentBytes), maxFragmentBytes)), len(chunk))
	fragment := &Fragment{StreamId: stream.id, Offset: stream.sentOffset, Data: chunk[:length], EndsChunk: length == len(chunk)}
	fragment.EndsStream = fragment.EndsChunk && stream.hasReadAll && len(stream.chunks) == 1
	if !s.source.config.Network.Send(s.to.ID, peer.ClassBulk, kindFragment, peer.Marshal(fragment)) {
		return false
	}
	s.pacer.RecordSend(length)
	s.source.bufferedBytes -= length
	stream.chunks[0], stream.activeTime = chunk[length:], s.source.config.Loop.Now()
	stream.sentOffset += uint64(length)
	if fragment.EndsStream {
		s.source.closeStream(stream)
	} else if fragment.EndsChunk {
		stream.chunks = slices.Delete(stream.chunks, 0, 1)
		s.source.readAhead(stream)
	}
	return true
}
