package router

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

// refuseIfExpired refuses an attempt that has waited in queues beyond its request's deadline. A relayed one has its origin's
// clock, so only its relay checks it.
func (s *server) refuseIfExpired(received *Attempt, message peer.Message) (isRefused bool) {
	if received.SendTimeMs == 0 || received.OriginNode != 0 {
		return false
	}
	if received.ResetsDelay {
		s.delays.Reset(message.From)
	}
	delay := s.delays.EstimateDelay(message, mono.Time(received.SendTimeMs)*mono.Time(time.Millisecond), s.router.loop.Now())
	if delay.Milliseconds() <= int64(max(received.WriteTimeoutMs, received.Read.GetTimeoutMs())) {
		return false
	}
	reply := &Reply{Id: received.Id, Outcome: uint32(shard.OutcomeOverloaded), IsExpired: true}
	s.router.config.Network.Send(message.From, message.Class, kindReply, peer.Marshal(reply))
	return true
}
