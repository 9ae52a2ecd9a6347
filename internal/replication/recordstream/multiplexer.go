package recordstream

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
)

// sendRetryDelay follows a full send queue.
const sendRetryDelay = 5 * time.Millisecond

// multiplexer spaces the fragments for all nodes of one region evenly, since they may share a queue. Each node gets
// the rate that it asked for, by start-time fair queueing.
type multiplexer struct {
	// destinations holds those with a stream.
	destinations []*destination
	// virtualTime is that of the destination of the last fragment, before it was sent.
	virtualTime float64
	pacer       *bandwidth.Pacer
	timer       eventloop.Timer
}

func newMultiplexer(loop eventloop.Loop, network peer.Network, region string) *multiplexer {
	m := &multiplexer{pacer: bandwidth.NewPacer(loop, network, region)}
	m.timer = loop.NewTimer(m.sendFragments)
	return m
}

// selectStream returns the stream of the next fragment or nil, and the sum of the rates of the destinations that have one.
// It skips blockedDestinations.
func (m *multiplexer) selectStream(blockedDestinations []*destination) (best *outgoingStream, totalRate float64) {
	for _, destination := range m.destinations {
		stream := destination.selectStream()
		if stream == nil || slices.Contains(blockedDestinations, destination) {
			continue
		}
		totalRate += stream.rate()
		destination.virtualTime = max(destination.virtualTime, m.virtualTime)
		if best == nil || !best.skipsPacer() && (stream.skipsPacer() || destination.virtualTime < best.destination.virtualTime) {
			best = stream
		}
	}
	return best, totalRate
}

// skipsPacer reports whether the next fragment is the first of an urgent stream.
func (s *outgoingStream) skipsPacer() bool { return s.isUrgent() && s.sentOffset == 0 }

func (m *multiplexer) sendFragments() {
	var blockedDestinations []*destination
	for {
		stream, totalRate := m.selectStream(blockedDestinations)
		if stream == nil {
			break
		}
		m.pacer.Update(totalRate)
		if delay := m.pacer.Delay(); delay > 0 && !stream.skipsPacer() {
			m.timer.Reset(delay)
			return
		}
		destination, rate := stream.destination, stream.rate()
		length := destination.sendFragment(stream)
		if length == 0 {
			blockedDestinations = append(blockedDestinations, destination)
			continue
		}
		m.pacer.RecordSend(length)
		m.virtualTime = destination.virtualTime
		destination.virtualTime += float64(length) / rate
	}
	if blockedDestinations != nil {
		m.timer.Reset(sendRetryDelay)
	}
}
