package multiraft

import (
	"time"

	"golang.org/x/time/rate"

	"sunkv/internal/kv"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A deletion can store metadata, such as its token, so a nearly full disk must accept some. Below diskspace.MetadataFactor
// times a member's reserve, a leader's node admits it only at a rate at which ten minutes of tokens take about 10 MiB.
const (
	metadataBytesPerSecond = 16 << 10
	metadataBurstBytes     = 4 << 20
)

// rewriteBytesPerSecond paces kv.Growth.RewrittenBytes below the reserve, so that no burst passes diskspace.MetadataFactor by far.
// Below that, they count as metadata.
const rewriteBytesPerSecond, rewriteBurstBytes = 128 << 20, 32 << 20

// growthLimiters pace the writes that a node's leaders admit while a member's disk is nearly full.
type growthLimiters struct{ metadata, rewrites *rate.Limiter }

func newGrowthLimiters() growthLimiters {
	return growthLimiters{metadata: rate.NewLimiter(metadataBytesPerSecond, metadataBurstBytes), rewrites: rate.NewLimiter(rewriteBytesPerSecond, rewriteBurstBytes)}
}

func (g *group) estimateGrowth(write *shard.Write) kv.Growth {
	estimator, canEstimate := g.machine.(kv.WorkEstimator)
	if !canEstimate || write.IsLoad {
		return kv.Growth{AddsData: canEstimate}
	}
	return estimator.EstimateGrowth(write.Payload)
}

// findFullMember returns the node of a member whose disk is too full for growth, or 0 if g admits it.
func (h *Host) findFullMember(g *group, growth kv.Growth) topology.NodeID {
	monitor, now := h.config.Liveness, time.Unix(0, int64(h.env.Now))
	if !g.HasNode(monitor.IsDiskLow) {
		return 0 // Each member would cost a cache miss.
	}
	for _, member := range g.counted.config.GetMembers() {
		switch node := member.Node(); {
		case !g.AcceptsProposals() || !monitor.IsDiskLow(node):
		case growth.AddsData, !h.limiters.rewrites.AllowN(now, growth.RewrittenBytes):
			return node
		case monitor.ComputeDiskHeadroom(node, diskspace.MetadataFactor) >= 0:
		case h.limiters.metadata.AllowN(now, min(growth.MetadataBytes+growth.RewrittenBytes, metadataBurstBytes)):
			return 0
		default:
			return node
		}
	}
	return 0
}
