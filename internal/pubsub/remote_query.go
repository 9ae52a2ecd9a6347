package pubsub

import (
	"cmp"
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// remoteDirectoryCount is the number of other regions that a query asks if no directory of its own is proven.
const remoteDirectoryCount = 2

// isProven reports whether r, which can be nil, has all registrations that its query asked for.
func (r *QueryReply) isProven() bool { return r.hasAllSessions() && !r.IsUnproven }

// hasAllSessions reports whether r, which can be nil, lacks at most the registrations that were confirmed while its node was silent.
func (r *QueryReply) hasAllSessions() bool {
	return r != nil && !r.IsIncomplete && !r.MayLackSessions && !r.HasExpiredSessions && !r.IsOverloaded && !r.ExceedsWorkLimit
}

// listRemoteDirectories returns one working directory of shard in each of the nearest other regions that have one.
func (q *querier) listRemoteDirectories(shard string) (directories []topology.NodeID) {
	self, regions := q.Topology.Self(), slices.Clone(q.Topology.Regions())
	slices.SortStableFunc(regions, func(a, b string) int {
		return cmp.Compare(q.Topology.RoundTrip(self.Region, a), q.Topology.RoundTrip(self.Region, b))
	})
	for _, region := range regions {
		if nodes, _, _ := q.listSlotNodes(region, topology.ComputeSlot(shard)); region != self.Region && len(nodes) > 0 && len(directories) < remoteDirectoryCount {
			directories = append(directories, nodes[0])
		}
	}
	return directories
}

// queryOtherRegions adds the registrations of other regions to those of unproven directories, and finishes pending. It also succeeds
// without them, since messages need no other region, unless all directories that have replied may lack sessions.
func (q *querier) queryOtherRegions(pending *pendingQuery) {
	pending.isProven = true
	now, isFinished := q.Loop.Now(), false
	var directories []topology.NodeID
	if q.FindIsolationEnd(now) != now {
		directories = q.listRemoteDirectories(pending.request.Shard)
		for _, node := range pending.unprovenNodes {
			q.requestPolling(node)
		}
	}
	missingCount := len(directories)
	pending.hasAllSessions = pending.hasAllSessions || missingCount == 0 && pending.hasIsolatedReply
	if missingCount == 0 || now >= pending.deadline {
		q.finishQuery(pending)
		return
	}
	for _, node := range directories {
		timeout := min(2*q.routes.computeReplyTimeout(node), pending.deadline.Sub(now))
		q.calls.Call(node, peer.ClassSubscription, peer.Marshal(pending.request), timeout, func(payload []byte, err error) {
			reply := new(QueryReply)
			if err != nil || reply.UnmarshalVT(payload) != nil {
				reply = nil
			}
			if missingCount--; isFinished {
				return
			}
			pending.addRegistrations(reply)
			if isFinished = missingCount == 0 || reply.isProven(); isFinished {
				q.finishQuery(pending)
			}
		})
	}
}
