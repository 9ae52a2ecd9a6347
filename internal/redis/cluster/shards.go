package cluster

import (
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/resp"
)

// AppendShards is RunCommand for CLUSTER SHARDS. In that reply, a shard means the slots of one node.
func (p *Policy) AppendShards(buffer []byte, protocol resp.Protocol, sharingLibrary string, now mono.Time) ([]byte, error) {
	announced, err := p.fetchSlotMap(sharingLibrary, now)
	nodes := listServingNodes(announced.ranges)
	reply := resp.AppendArray(buffer, len(nodes))
	for _, node := range nodes {
		reply = resp.AppendBulk(protocol.AppendMap(reply, 2), "slots")
		start, boundCount := len(reply), 0
		for _, slotRange := range announced.ranges {
			if slotRange.Node == node {
				reply, boundCount = resp.AppendInteger(resp.AppendInteger(reply, int64(slotRange.First)), int64(slotRange.Last)), boundCount+2
			}
		}
		reply = resp.AppendBulk(resp.InsertArray(reply, start, boundCount), "nodes")
		host, port := splitClientAddress(node)
		texts := []string{"id", formatNodeID(node.ID), "ip", host, "endpoint", host, "role", "master", "health", "online"}
		reply = protocol.AppendMap(resp.AppendArray(reply, 1), len(texts)/2+2)
		for _, text := range texts {
			reply = resp.AppendBulk(reply, text)
		}
		reply = resp.AppendInteger(resp.AppendBulk(reply, "port"), int64(port))
		reply = resp.AppendInteger(resp.AppendBulk(reply, "replication-offset"), 0)
	}
	return reply, err
}
