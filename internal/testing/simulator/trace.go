package simulator

import (
	"fmt"
	"strings"

	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func (s *simulation) formatTime() string { return fmt.Sprintf("%.3f", s.world.Now().Seconds()) }

func (s *simulation) tracef(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintln(s.trace, s.formatTime(), fmt.Sprintf(format, arguments...))
	}
}

// formatNode returns the name of a node's host, marked if the host has since taken another node id.
func (s *simulation) formatNode(id topology.NodeID) string {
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
		names[index] = s.formatNode(topology.NodeID(id))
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
		s.tracef("%s final readiness %q, wait %q", h, h.process.services.UnreadyCause(), h.process.services.Detector.DescribeWait(nil))
		for _, status := range h.process.listStatuses() {
			s.tracef("%s final %s", h, s.formatStatus(status))
		}
	}
}

func (s *simulation) formatRecentBatches() (lines []string) {
	for _, packet := range s.recentBatches {
		if packet != nil {
			lines = append(lines, s.formatBatch(packet, "")...)
		}
	}
	return lines
}

// formatBatch describes the messages in packet of the shard with this name, or of all shards if shardName is empty.
func (s *simulation) formatBatch(packet *virtualtime.Packet, shardName string) (lines []string) {
	var batch replica.Batch
	if virtualcluster.DecodeBatch(packet.Payload, &batch) != nil {
		return nil
	}
	for _, message := range batch.Messages {
		for name, id := range s.oracle.shardIDs {
			if id == shard.ID(message.ShardId) && (shardName == "" || name == shardName) {
				lines = append(lines, fmt.Sprintf("%s -> %s %s %s", s.formatNode(packet.From), s.formatNode(packet.To), name, formatMessage(message)))
			}
		}
	}
	return lines
}

func formatMessage(message *replica.Message) string {
	fields := message.CloneVT()
	fields.ShardId, fields.Kind, fields.Entries, fields.Config = 0, 0, nil, nil
	description := strings.TrimPrefix(message.Kind.String(), "KIND_") + " " + strings.Join(strings.Fields(fields.String()), " ")
	if len(message.Entries) > 0 {
		description += fmt.Sprint(" entries:", len(message.Entries))
	}
	return description
}
