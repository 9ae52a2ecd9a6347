package router

import (
	"time"

	"sunkv/internal/topology"
)

const (
	// quietCommitTime is how long a forwarded write may take at its leader without limiting the use of the link.
	quietCommitTime = 200 * time.Millisecond
)

// isQuietWindowFull reports whether the writes of quiet shards alone fill the link to node. They may pass a long queue of
// busy shards, but many of them together must not build one.
func (r *Router) isQuietWindowFull(node topology.NodeID) bool {
	usedBytes := r.quietWriteBytes[node]
	if usedBytes < 2*minWindowBytes {
		return false
	}
	clusterView := r.config.Topology
	member, _ := clusterView.Node(node)
	ownRegion, bytesPerSecond := clusterView.Self().Region, clusterView.Settings().LinkMbitS*1e6/8
	duration := clusterView.RoundTrip(ownRegion, member.Region) + quietCommitTime
	return member.Region != ownRegion && bytesPerSecond > 0 && float64(usedBytes) > bytesPerSecond*duration.Seconds()
}

func (r *Router) addQuietWriteBytes(sent *attempt, byteCount int) {
	if byteCount == 0 {
		return
	}
	sent.quietWriteBytes += byteCount
	if r.quietWriteBytes[sent.nextHop] += byteCount; r.quietWriteBytes[sent.nextHop] == 0 {
		delete(r.quietWriteBytes, sent.nextHop)
	}
}
