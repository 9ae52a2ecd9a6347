package router

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

// relayTimeVersion is the cluster version from which every relay replaces the send time of an attempt by its own.
const relayTimeVersion = 6

// refuseIfExpired refuses an attempt that has waited in queues beyond its request's deadline. It subtracts that wait from the
// time limit of a write that this node will relay.
func (s *server) refuseIfExpired(received *Attempt, message peer.Message) (isRefused bool) {
	if received.SendTimeMs == 0 || received.OriginNode != 0 && !s.router.config.Versions.IsActive(relayTimeVersion) {
		return false
	}
	if received.ResetsDelay {
		s.delays.Reset(message.From)
	} else {
		s.delays.Seed(message)
	}
	now := s.router.loop.Now()
	delayMs := s.delays.EstimateDelay(message, mono.Time(received.SendTimeMs)*mono.Time(time.Millisecond), now).Milliseconds()
	if delayMs > int64(max(received.WriteTimeoutMs, received.Read.GetTimeoutMs())) {
		reply := &Reply{Id: received.Id, Outcome: uint32(shard.OutcomeOverloaded), IsExpired: true, RelayTo: received.OriginNode}
		s.router.config.Network.Send(message.From, message.Class, kindReply, peer.Marshal(reply))
		return true
	}
	if received.RelayTo != 0 {
		if received.SendTimeMs = uint64(time.Duration(now).Milliseconds()); received.Write != nil {
			received.WriteTimeoutMs -= uint32(delayMs)
		}
	}
	return false
}
