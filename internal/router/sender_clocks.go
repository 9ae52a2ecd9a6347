package router

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// A stall can delay everything that a node has sent, so its messages alone do not show the age of its first write. Cluster time does.
// Without it, and after each refusal for age, a round trip from the receiver bounds the sender's clock.

const (
	kindClockExchange = kindStopNotice + 1
	// clockRequestInterval is the least time between two requests to one node.
	clockRequestInterval = 100 * time.Millisecond
	// maxClockIdleTime is the time without a write after which two clocks may have drifted apart unnoticed.
	maxClockIdleTime = time.Minute
)

// senderClock describes the entry of one node in server.delays.
type senderClock struct {
	// verifiedBoot is the boot whose clock cluster time or a ClockExchange has bounded. useTime is the time of that, or of a later write.
	verifiedBoot         topology.BootID
	useTime, requestTime mono.Time
}

// computeClusterOffsetMs returns Attempt.ClusterOffsetMs.
func (r *Router) computeClusterOffsetMs() int64 {
	now := r.loop.Now()
	if clusterTimeMs := r.config.Liveness.ClusterTimeMs(now); clusterTimeMs != 0 {
		return clusterTimeMs - time.Duration(now).Milliseconds()
	}
	return 0
}

// estimateIdleRoundTrip is estimateRoundTrip without queueing.
func (r *Router) estimateIdleRoundTrip(node topology.NodeID) time.Duration {
	if roundTrip := r.config.Liveness.EstimatePathRoundTrip(node); roundTrip > 0 {
		return roundTrip
	}
	return r.estimateRoundTrip(node)
}

// verifyClock reports whether s.delays can measure the age of a write. It first corrects a new or unused entry with cluster time.
func (s *server) verifyClock(received *Attempt, message peer.Message) bool {
	clock, now := s.clocks[message.From], s.router.loop.Now()
	if clock.verifiedBoot != message.FromBoot || now.Sub(clock.useTime) > maxClockIdleTime {
		if ownOffsetMs := s.router.computeClusterOffsetMs(); ownOffsetMs != 0 && received.ClusterOffsetMs != 0 {
			offset := time.Duration(received.ClusterOffsetMs-ownOffsetMs)*time.Millisecond + s.router.estimateIdleRoundTrip(message.From)/2
			s.delays.EstimateDelay(message, 0, mono.Time(offset))
			clock.verifiedBoot = message.FromBoot
		}
	}
	clock.useTime = now
	s.clocks[message.From] = clock
	return clock.verifiedBoot == message.FromBoot
}

// requestClock starts a ClockExchange with the sender of refused. Its reply precedes the sender's next attempt.
func (s *server) requestClock(refused peer.Message) {
	clock, now := s.clocks[refused.From], s.router.loop.Now()
	if clock.requestTime == 0 || now.Sub(clock.requestTime) >= clockRequestInterval {
		clock.requestTime = now
		s.clocks[refused.From] = clock
		s.router.config.Network.Send(refused.From, refused.Class, kindClockExchange,
			peer.Marshal(&ClockExchange{RequesterBoot: uint64(s.router.config.BootID), RequestTime: int64(now)}))
	}
}

func (s *server) receiveClockExchange(message peer.Message) {
	var exchange ClockExchange
	if exchange.UnmarshalVT(message.Payload) != nil {
		return
	}
	now, requestTime := s.router.loop.Now(), mono.Time(exchange.RequestTime)
	if exchange.ReplyTime == 0 {
		exchange.ReplyTime = int64(now)
		s.router.config.Network.Send(message.From, message.Class, kindClockExchange, peer.Marshal(&exchange))
		return
	}
	if exchange.RequesterBoot != uint64(s.router.config.BootID) {
		return
	}
	clock := s.clocks[message.From]
	if clock.verifiedBoot != message.FromBoot {
		s.delays.Reset(message.From)
	}
	clock.verifiedBoot, clock.useTime = message.FromBoot, now
	s.clocks[message.From] = clock
	// Without a stall, the reply would have arrived by this time. No delay in either direction makes it later.
	receiptTime := min(now, requestTime.Add(s.router.estimateIdleRoundTrip(message.From)))
	s.delays.RaiseOffset(message, receiptTime.Sub(mono.Time(exchange.ReplyTime)))
}
