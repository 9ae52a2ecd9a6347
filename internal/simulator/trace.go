package simulator

import (
	"fmt"
	"strings"

	"sunkv/internal/cluster"
	"sunkv/internal/replica"
	"sunkv/internal/shard"
	"sunkv/internal/virtual"
)

func (s *simulation) formatTime() string { return fmt.Sprintf("%.3f", s.world.Now().Seconds()) }

func (s *simulation) tracef(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintln(s.trace, s.formatTime(), fmt.Sprintf(format, arguments...))
	}
}

// formatNode returns the name of a node's host, marked if the host has since taken another node id.
func (s *simulation) formatNode(id cluster.NodeID) string {
	switch h := s.hostsByNode[id]; {
	case h == nil:
		return "none"
	case h.process.Self.ID != id:
		return "old-" + h.name
	default:
		return h.name
	}
}

func (s *simulation) formatNodes(ids []uint64) string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = s.formatNode(cluster.NodeID(id))
	}
	return fmt.Sprint(names)
}

func (s *simulation) formatStatus(status shard.Status) string {
	config := status.Config
	var members []string
	for _, member := range config.Members {
		role := strings.ToLower(strings.TrimPrefix(member.Role.String(), "ROLE_"))
		members = append(members, strings.TrimSuffix(fmt.Sprintf("%d:%s:%s", member.ReplicaId, s.formatNode(member.Node()), role), ":voter"))
	}
	return fmt.Sprintf("%s term=%d leader=%s applied=%d lease=%t changing=%t generation=%d members=%v readers=%s", config.Name, status.Term,
		s.formatNode(status.Leader), status.AppliedIndex, status.HasLease, status.IsChanging, config.Generation, members, s.formatNodes(config.GetSettings().GetReaderNodes()))
}

func (s *simulation) traceReplicas() {
	for _, h := range s.hosts {
		if h.process == nil || h.process.IsStopped() {
			continue
		}
		for _, status := range h.process.listStatuses() {
			s.tracef("%s final %s", h, s.formatStatus(status))
		}
	}
}

func (s *simulation) traceBatch(packet *virtual.Packet) {
	var batch replica.Batch
	if batch.UnmarshalVT(packet.Payload) != nil {
		return
	}
	for _, message := range batch.Messages {
		if shard.ID(message.ShardId) != s.oracle.shardIDs[s.options.TraceShard] {
			continue
		}
		entryCount, hasConfig := len(message.Entries), message.Config != nil
		message.ShardId, message.Entries, message.Config = 0, nil, nil
		s.tracef("%s -> %s %v entries=%d config=%t", s.formatNode(packet.From), s.formatNode(packet.To), message, entryCount, hasConfig)
	}
}
