package readiness

import (
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// checkRecoveries gives done "" unless a local replica shows an unfinished recovery, whose source may be in a former data
// directory of the node with askerID.
func (g *Gate) checkRecoveries(askerID topology.NodeID, result *survey, done func(cause string)) {
	asker, _ := g.config.Topology.Node(askerID)
	if !slices.ContainsFunc(g.config.Cluster.ListLostNodes(), func(lost topology.Node) bool { return lost.Name == asker.Name }) {
		done("")
		return
	}
	unfinished := result.recoveringConfig
	pendingCount := 1
	finishLookup := func() {
		if pendingCount--; pendingCount == 0 && unfinished == nil {
			done("")
		} else if pendingCount == 0 {
			done(fmt.Sprintf("the former data directory of node %s may hold the newest copy of shard %q: finish its recovery", asker.Name, unfinished.Name))
		}
	}
	eventloop.VisitInBatches(g.config.Loop, g.config.Host.ListFencedIDs(), func(id shard.ID) {
		replica, _ := g.config.Host.Inspect(id)
		if !replica.IsFenced || replica.Config == nil {
			return
		}
		fenced := replica.Config
		pendingCount++
		g.findRecordedShard(fenced, func(mayBeRecorded bool) {
			if mayBeRecorded {
				unfinished = fenced
			}
			finishLookup()
		})
	}, finishLookup)
}

// findRecordedShard gives done false only if the catalog has the shard of held under neither its name nor one from a replacement.
func (g *Gate) findRecordedShard(held *shard.Config, done func(mayBeRecorded bool)) {
	name, deadline := string(held.Name), g.config.Loop.Now().Add(scanTimeout/2)
	g.config.Catalog.Lookup(name, deadline, func(current *shard.Config, err error) {
		if current.GetId() == held.Id || err != nil && !errors.Is(err, shard.ErrReserved) {
			done(true)
			return
		}
		g.config.Catalog.FindOtherName(name, held.Id, deadline, func(otherName string, err error) { done(otherName != "" || err != nil) })
	})
}
