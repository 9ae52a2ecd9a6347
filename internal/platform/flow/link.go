// Package flow has the parts from which a node's limits on traffic are built: the estimate of a link, a window that adapts
// to delay, and a queue that shares a window among shards. docs/internals/flow-control.md lists the limits.
package flow

import (
	"time"

	"sunkv/internal/topology"
)

// maxTransferTime keeps the transfer time at a tiny Rate from overflowing.
const maxTransferTime = time.Hour

// Rate is a capacity in bytes per second, or 0 if that is unknown.
type Rate float64

// ReadLinkRate returns the configured capacity of each direction of each link between regions.
func ReadLinkRate(clusterView topology.Topology) Rate {
	return Rate(max(clusterView.Settings().LinkMbitS, 0) * 1e6 / 8)
}

// IsKnown reports whether r is a capacity.
func (r Rate) IsKnown() bool { return r > 0 }

// ComputeBytes returns the bytes that r carries in duration, or 0 if r is unknown.
func (r Rate) ComputeBytes(duration time.Duration) float64 { return float64(r) * duration.Seconds() }

// ComputeTransferTime returns how long byteCount bytes take at r, or 0 if r is unknown.
func (r Rate) ComputeTransferTime(byteCount int) time.Duration {
	if !r.IsKnown() {
		return 0
	}
	return time.Duration(min(float64(byteCount)*float64(time.Second)/float64(r), float64(maxTransferTime)))
}

// Link is the estimate of the link from this node's region to another one.
type Link struct {
	Rate
	// RoundTrip excludes queueing.
	RoundTrip time.Duration
}

// EstimateLink returns the Link to region.
func EstimateLink(clusterView topology.Topology, region string) Link {
	return Link{Rate: ReadLinkRate(clusterView), RoundTrip: clusterView.RoundTrip(clusterView.Self().Region, region)}
}

// CountLinkUsers returns the number of nodes that share the links of this node's region, which is at least 1.
func CountLinkUsers(clusterView topology.Topology) int {
	return max(len(topology.ListRegionNodes(clusterView, clusterView.Self().Region)), 1)
}

// ReadLinkShare returns this node's share of the configured capacity of a link, which may be unknown.
func ReadLinkShare(clusterView topology.Topology) Rate {
	return ReadLinkRate(clusterView) / Rate(CountLinkUsers(clusterView))
}

// LimitToLinkShare returns byteCount, or what this node's share of a known link carries in duration if that is less. On a slow
// link, fixed limits would together queue heartbeats until node leases expire.
func LimitToLinkShare(clusterView topology.Topology, byteCount int, duration time.Duration) int {
	const minShareBytes = 2 << 10
	rate := ReadLinkRate(clusterView)
	if !rate.IsKnown() {
		return byteCount
	}
	return int(min(max(rate.ComputeBytes(duration)/float64(CountLinkUsers(clusterView)), minShareBytes), float64(byteCount)))
}
