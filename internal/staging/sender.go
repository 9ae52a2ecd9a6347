package staging

import (
	"slices"
	"time"

	"sunkv/internal/cluster"
	"sunkv/internal/eventloop"
	"sunkv/internal/mono"
	"sunkv/internal/peer"
)

const (
	// A fragment holds about fragmentDuration of the sender's rate, which is how long it can delay other traffic.
	fragmentDuration = 3 * time.Millisecond
	minFragmentBytes = 1200
	maxFragmentBytes = 256 << 10
	// maxSendLag is how much of a late timer the sender makes up for.
	maxSendLag = 4 * time.Millisecond
	// sendRetryDelay follows a full send queue.
	sendRetryDelay = 5 * time.Millisecond
)

// sender spaces the fragments of all streams to one node evenly, at the rate that the node asked for.
type sender struct {
	source *source
	to     cluster.NodeID
	// streams is in order of opening.
	streams []*outgoingStream
	// rate is in bytes per second.
	rate         float64
	nextSendTime mono.Time
	timer        eventloop.Timer
}

func newSender(source *source, to cluster.NodeID) *sender {
	s := &sender{source: source, to: to}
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

// removeStream reports whether other streams remain.
func (s *sender) removeStream(stream *outgoingStream) bool {
	s.streams = slices.DeleteFunc(s.streams, func(other *outgoingStream) bool { return other == stream })
	return len(s.streams) > 0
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
	now := s.source.config.Loop.Now()
	s.nextSendTime = max(s.nextSendTime, now.Add(-maxSendLag))
	for stream := s.pickStream(); stream != nil; stream = s.pickStream() {
		if s.nextSendTime > now {
			s.timer.Reset(s.nextSendTime.Sub(now))
			return
		}
		if !s.sendFragment(stream, now) {
			s.nextSendTime = now.Add(sendRetryDelay)
		}
	}
}

func (s *sender) sendFragment(stream *outgoingStream, now mono.Time) bool {
	chunk := stream.chunks[0]
	length := min(int(min(max(s.rate*fragmentDuration.Seconds(), minFragmentBytes), maxFragmentBytes)), len(chunk))
	fragment := &Fragment{StreamId: stream.id, Offset: stream.sentOffset, Data: chunk[:length], EndsChunk: length == len(chunk)}
	fragment.EndsStream = fragment.EndsChunk && stream.hasReadAll && len(stream.chunks) == 1
	if !s.source.config.Network.Send(s.to, peer.ClassBulk, kindFragment, peer.Marshal(fragment)) {
		return false
	}
	s.nextSendTime = s.nextSendTime.Add(time.Duration(float64(length) / s.rate * float64(time.Second)))
	s.source.bufferedBytes -= length
	stream.chunks[0], stream.activeTime = chunk[length:], now
	stream.sentOffset += uint64(length)
	if fragment.EndsStream {
		s.source.closeStream(stream)
	} else if fragment.EndsChunk {
		stream.chunks = slices.Delete(stream.chunks, 0, 1)
		s.source.readAhead(stream)
	}
	return true
}
