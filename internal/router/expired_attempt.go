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
	verifiesClocks := s.router.config.Versions.IsActive(clockExchangeVersion)
	if received.ResetsDelay && !verifiesClocks {
		s.delays.Reset(message.From)
	} else {
		s.delays.Seed(message)
	}
	now, isAgeUnknown := s.router.loop.Now(), verifiesClocks && received.Write != nil && !s.verifyClock(received, message)
	delayMs := s.delays.EstimateDelay(message, mono.Time(received.SendTimeMs)*mono.Time(time.Millisecond), now).Milliseconds()
	if isAgeUnknown || delayMs > int64(max(received.WriteTimeoutMs, received.Read.GetTimeoutMs())) {
		if verifiesClocks {
			s.requestClock(message)
		}
		reply := &Reply{Id: received.Id, Outcome: uint32(shard.OutcomeOverloaded), IsExpired: true, RelayTo: received.OriginNode}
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
