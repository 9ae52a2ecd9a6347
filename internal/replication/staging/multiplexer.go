package staging

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/bandwidth"
)

// sendRetryDelay follows a full send queue.
const sendRetryDelay = 5 * time.Millisecond

// multiplexer spaces the fragments for all nodes of one region evenly, since they may share a queue. Each node gets
// the rate that it asked for, by start-time fair queueing.
type multiplexer struct {
	// senders holds those with a stream.
	senders []*sender
	// virtualTime is that of the sender of the last fragment, before it was sent.
	virtualTime float64
	pacer       *bandwidth.Pacer
	timer       eventloop.Timer
}

func newMultiplexer(config Config, region string) *multiplexer {
	m := &multiplexer{pacer: bandwidth.NewPacer(config.Loop, config.Network, region)}
	m.timer = config.Loop.NewTimer(m.sendFragments)
	return m
}

// pickStream returns the stream of the next fragment or nil, and the sum of the rates of the senders that have one.
// It skips blockedSenders.
func (m *multiplexer) pickStream(blockedSenders []*sender) (best *outgoingStream, totalRate float64) {
	for _, sender := range m.senders {
		stream := sender.pickStream()
		if stream == nil || slices.Contains(blockedSenders, sender) {
			continue
		}
		totalRate += stream.rate()
		sender.virtualTime = max(sender.virtualTime, m.virtualTime)
		if best == nil || !best.skipsPacer() && (stream.skipsPacer() || sender.virtualTime < best.sender.virtualTime) {
			best = stream
		}
	}
	return best, totalRate
}

// skipsPacer reports whether the next fragment is the first of a final pass, which is small and which somebody waits for.
func (s *outgoingStream) skipsPacer() bool { return s.isFinalPass() && s.sentOffset == 0 }

func (m *multiplexer) sendFragments() {
	var blockedSenders []*sender
	for {
		stream, totalRate := m.pickStream(blockedSenders)
		if stream == nil {
			break
		}
		m.pacer.Update(totalRate)
		if delay := m.pacer.Delay(); delay > 0 && !stream.skipsPacer() {
			m.timer.Reset(delay)
			return
		}
		sender, rate := stream.sender, stream.rate()
		length := sender.sendFragment(stream)
		if length == 0 {
			blockedSenders = append(blockedSenders, sender)
			continue
		}
		m.pacer.RecordSend(length)
		m.virtualTime = sender.virtualTime
		sender.virtualTime += float64(length) / rate
	}
	if blockedSenders != nil {
		m.timer.Reset(sendRetryDelay)
	}
}
