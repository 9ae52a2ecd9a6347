package recordstream

import (
	"slices"

	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
)

// The streams of one rate class and destination share one rate. A lower class is sent first.
const (
	rateClassUrgent = iota
	rateClassReliable
	rateClassRanked
	rateClassCount
)

// outgoingStream is the chunks of one Reader on their way to one node.
type outgoingStream struct {
	id          uint64
	endpoint    *servedEndpoint
	destination *destination
	rank        uint32
	// reader belongs to the worker while isReading.
	reader    Reader
	isReading bool
	// memoryBytes is that of the last ReadResult.
	memoryBytes int
	// hasReadAll reports that the last of chunks ends the stream.
	hasReadAll bool
	isClosed   bool
	// chunks ends at readOffset. The first chunkSentBytes of it were sent, up to sentOffset.
	chunkSentBytes                  int
	chunks                          [][]byte
	sentOffset, readOffset, limit   uint64
	openTime, activeTime, probeTime mono.Time
	timer                           eventloop.Timer

	// Only a reliable stream has the remaining fields. unacknowledged holds the sent chunks from unacknowledgedOffset up to chunks.
	unacknowledged       [][]byte
	unacknowledgedOffset uint64
	attempt              uint32
	readerID             uint64
}

func (s *outgoingStream) findRateClass() int {
	switch {
	case s.endpoint.IsReliable:
		return rateClassReliable
	case s.rank == RankUrgent:
		return rateClassUrgent
	}
	return rateClassRanked
}

func (s *outgoingStream) isUrgent() bool { return s.findRateClass() == rateClassUrgent }

// computeSendOrder puts reliable streams before ranked ones, which may always have credit. They get only the credit that those leave.
func (s *outgoingStream) computeSendOrder() int { return s.findRateClass() + int(s.rank) }

// rate returns the bytes per second that the receiver last allowed for streams like s.
func (s *outgoingStream) rate() float64 { return s.destination.rates[s.findRateClass()] }

func (s *outgoingStream) setRate(rate float64) { s.destination.rates[s.findRateClass()] = rate }

// finishChunk removes the first of chunks, all of which was sent.
func (s *outgoingStream) finishChunk() {
	if s.endpoint.IsReliable {
		s.unacknowledged = append(s.unacknowledged, s.chunks[0])
	} else {
		bufferpool.Release(s.chunks[0])
	}
	s.chunks, s.chunkSentBytes = slices.Delete(s.chunks, 0, 1), 0
}

// acknowledge releases the chunks below pull.ReceivedOffset, and continues from there if pull starts an attempt. It returns
// false if pull is outdated.
func (s *outgoingStream) acknowledge(pull *Pull) bool {
	if pull.Attempt < s.attempt || pull.ReceivedOffset < s.unacknowledgedOffset || pull.ReceivedOffset > s.sentOffset {
		return false
	}
	for len(s.unacknowledged) > 0 && s.unacknowledgedOffset+uint64(len(s.unacknowledged[0])) <= pull.ReceivedOffset {
		s.unacknowledgedOffset += uint64(len(s.unacknowledged[0]))
		bufferpool.Release(s.unacknowledged[0])
		s.unacknowledged = slices.Delete(s.unacknowledged, 0, 1)
	}
	if pull.Attempt > s.attempt {
		s.endpoint.bufferedBytes += int(s.sentOffset - pull.ReceivedOffset)
		s.chunks, s.unacknowledged = append(s.unacknowledged, s.chunks...), nil
		s.sentOffset, s.chunkSentBytes = pull.ReceivedOffset, int(pull.ReceivedOffset-s.unacknowledgedOffset)
		s.attempt, s.limit = pull.Attempt, 0
	}
	return true
}
