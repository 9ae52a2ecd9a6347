package multiraft

import (
	"time"

	"golang.org/x/time/rate"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A deletion can store metadata, such as its token, so a nearly full disk must accept some. Below metadataReserveFactor
// times a member's reserve, a leader's node admits it only at a rate at which ten minutes of tokens take about 10 MiB.
const (
	metadataReserveFactor  = 0.5
	metadataBytesPerSecond = 16 << 10
	metadataBurstBytes     = 4 << 20
)

func newMetadataLimiter() *rate.Limiter {
	return rate.NewLimiter(metadataBytesPerSecond, metadataBurstBytes)
}

func (g *group) estimateGrowth(write *shard.Write) kv.Growth {
	estimator, canEstimate := g.machine.(kv.WorkEstimator)
	if !canEstimate || write.IsLoad {
		return kv.Growth{AddsData: canEstimate}
	}
	return estimator.EstimateGrowth(write.Payload)
}

// findFullMember returns the node of a member whose disk is too full for growth, or 0 if the leader of g admits it.
func (h *Host) findFullMember(g *group, growth kv.Growth) topology.NodeID {
	monitor := h.config.Liveness
	for _, member := range g.counted.config.GetMembers() {
		switch node := member.Node(); {
		case !g.counted.isLeader || !monitor.IsDiskLow(node):
		case growth.AddsData:
			return node
		case monitor.ComputeDiskHeadroom(node, metadataReserveFactor) >= 0:
		case h.metadataLimiter.AllowN(time.Unix(0, int64(h.env.Now)), growth.MetadataBytes):
			return 0
		default:
			return node
		}
	}
	return 0
}
