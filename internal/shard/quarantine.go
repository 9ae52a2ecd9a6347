package shard

import "slices"

// IsQuarantined reports whether checksums have found that the records of replicaID may be wrong. c may be nil.
func (c *Config) IsQuarantined(replicaID uint64) bool {
	return slices.Contains(c.GetSettings().GetQuarantinedReplicas(), replicaID)
}
