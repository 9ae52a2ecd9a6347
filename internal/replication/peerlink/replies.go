package peerlink

import (
	"sunkv/internal/replication/replica"
	"sunkv/internal/topology"
)

// SendMessage queues message, and schedules the flush that sends it.
func (s *Set) SendMessage(to topology.NodeID, message *replica.Message) {
	s.QueueMessage(to, message)
	s.config.ScheduleFlush()
}

// SendReply sends reply to the sender of request, which is on the node to.
func (s *Set) SendReply(to topology.NodeID, request, reply *replica.Message) {
	reply.ShardId, reply.From, reply.To = request.ShardId, request.To, request.From
	s.SendMessage(to, reply)
}

// AnswerAsRemoved replies at the end of the current flush, when a replica that was just removed has closed its ReadState.
func (s *Set) AnswerAsRemoved(from topology.NodeID, message *replica.Message, tombstone *replica.Tombstone) {
	if reply := tombstone.Answer(message); reply != nil {
		s.SendMessage(from, reply)
	}
}
