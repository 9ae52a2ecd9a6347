package router

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

func encodeSendTime(sendTime mono.Time) uint64 { return uint64(time.Duration(sendTime).Milliseconds()) }

func decodeSendTime(received *Attempt) mono.Time {
	return mono.Time(received.SendTimeMs) * mono.Time(time.Millisecond)
}

// isExpired reports whether an attempt that has waited in queues for delay has passed its request's deadline.
func isExpired(received *Attempt, delay time.Duration) bool {
	return delay.Milliseconds() > int64(max(received.WriteTimeoutMs, received.Read.GetTimeoutMs()))
}

// refuseIfExpired refuses an attempt that has waited in queues beyond its request's deadline. It subtracts that wait from the
// time limit of a write that this node will relay.
func (s *server) refuseIfExpired(received *Attempt, message peer.Message) (isRefused bool) {
	if received.SendTimeMs == 0 {
		return false
	}
	s.delays.Seed(message)
	now, isAgeUnknown := s.router.loop.Now(), received.Write != nil && !s.verifyClock(received, message)
	delay := s.delays.EstimateDelay(message, decodeSendTime(received), now)
	if isAgeUnknown || isExpired(received, delay) {
		s.requestClock(message)
		reply := &Reply{Id: received.Id, Outcome: uint32(shard.OutcomeOverloaded), RelayTo: received.OriginNode}
		s.router.config.Network.Send(message.From, message.Class, kindReply, peer.Marshal(reply))
		return true
	}
	if received.RelayTo != 0 {
		if received.SendTimeMs = encodeSendTime(now); received.Write != nil {
			received.WriteTimeoutMs -= uint32(delay.Milliseconds())
			received.ClusterOffsetMs = s.router.computeClusterOffsetMs()
		}
	}
	return false
}
