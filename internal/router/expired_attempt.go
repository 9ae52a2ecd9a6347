package router

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

// refuseIfExpired refuses an attempt that has waited in queues beyond its request's deadline. It subtracts that wait from the
// time limit of a write that this node will relay.
func (s *server) refuseIfExpired(received *Attempt, message peer.Message) (isRefused bool) {
	if received.SendTimeMs == 0 {
		return false
	}
	s.delays.Seed(message)
	now, isAgeUnknown := s.router.loop.Now(), received.Write != nil && !s.verifyClock(received, message)
	delayMs := s.delays.EstimateDelay(message, mono.Time(received.SendTimeMs)*mono.Time(time.Millisecond), now).Milliseconds()
	if isAgeUnknown || delayMs > int64(max(received.WriteTimeoutMs, received.Read.GetTimeoutMs())) {
		s.requestClock(message)
		reply := &Reply{Id: received.Id, Outcome: uint32(shard.OutcomeOverloaded), RelayTo: received.OriginNode}
		s.router.config.Network.Send(message.From, message.Class, kindReply, peer.Marshal(reply))
		return true
	}
	if received.RelayTo != 0 {
		if received.SendTimeMs = uint64(time.Duration(now).Milliseconds()); received.Write != nil {
			received.WriteTimeoutMs -= uint32(delayMs)
			received.ClusterOffsetMs = s.router.computeClusterOffsetMs()
		}
	}
	return false
}
