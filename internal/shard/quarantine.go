package shard

import (
	"slices"

	"sunkv/internal/topology"
)

// IsQuarantined reports whether checksums have found that the records of replicaID may be wrong. c may be nil.
func (c *Config) IsQuarantined(replicaID uint64) bool {
	return slices.Contains(c.GetSettings().GetQuarantinedReplicas(), replicaID)
}

// IsUncompared reports whether Settings.UncomparedReplicas contains replicaID. c may be nil.
func (c *Config) IsUncompared(replicaID uint64) bool {
	return slices.Contains(c.GetSettings().GetUncomparedReplicas(), replicaID)
}

// HasUncomparedFormerVoter reports whether an uncompared replica was replaced, so that all voters may have one source,
// and no operator has confirmed them since.
func (c *Config) HasUncomparedFormerVoter() bool {
	return slices.ContainsFunc(c.GetSettings().GetUncomparedReplicas(), func(replicaID uint64) bool {
		return !c.FindReplica(replicaID).IsVoter() && !slices.Contains(c.Settings.OverruledReplicas, replicaID)
	})
}

// IsNodeQuarantined is IsQuarantined for the member on node, if there is one.
func (c *Config) IsNodeQuarantined(node topology.NodeID) bool {
	return c.IsQuarantined(c.FindNode(node).GetReplicaId())
}

// IsTrustedSource reports whether a copy from the node source to the node target cannot bring quarantined records into service.
func (c *Config) IsTrustedSource(source, target topology.NodeID) bool {
	return !c.IsNodeQuarantined(source) || c.IsNodeQuarantined(target)
}
