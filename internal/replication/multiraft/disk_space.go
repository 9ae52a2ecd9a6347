package multiraft

import (
	"encoding/binary"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

// refuseGrowth refuses a write that can enlarge the shard while any member's disk is nearly full, and reports whether it did.
func (h *Host) refuseGrowth(g *group, write *shard.Write, done func(shard.Outcome, []byte)) bool {
	for _, member := range g.counted.config.GetMembers() {
		if !h.config.Liveness.IsDiskLow(member.Node()) {
			continue
		}
		estimator, canEstimate := g.machine.(kv.WorkEstimator)
		isRefused := g.counted.isLeader && canEstimate && (write.IsLoad || estimator.MayGrow(write.Payload))
		if isRefused {
			h.config.Loop.Defer(func() { done(shard.OutcomeDiskFull, binary.AppendUvarint(nil, uint64(member.Node()))) })
		}
		return isRefused
	}
	return false
}
