package shard

import (
	"slices"

	"sunkv/internal/topology"
)

// IsQuarantined reports whether checksums have found that the records of replicaID may be wrong. c may be nil.
func (c *Config) IsQuarantined(replicaID uint64) bool {
	return slices.Contains(c.GetSettings().GetQuarantinedReplicas(), replicaID)
}

// IsNodeQuarantined is IsQuarantined for the member on node, if there is one.
func (c *Config) IsNodeQuarantined(node topology.NodeID) bool {
	return c.IsQuarantined(c.FindNode(node).GetReplicaId())
}

// IsTrustedSource reports whether a copy from the node source to the node target cannot bring quarantined records into service.
func (c *Config) IsTrustedSource(source, target topology.NodeID) bool {
	return !c.IsNodeQuarantined(source) || c.IsNodeQuarantined(target)
}
