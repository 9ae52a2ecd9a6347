package readiness

import (
	"fmt"
	"slices"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// queueTimeout bounds the reads of the catalog's queues of creations.
	queueTimeout = 5 * time.Second
	// maxApplyLag is the number of unapplied entries from which a voter is close to refusing appends.
	maxApplyLag = 16 << 10
)

// restart discards the progress of p.
func (p *pass) restart() {
	p.phase = Scan_PHASE_CREATIONS
	clear(p.scans)
}

// skipCreationsIfSafe omits the first phase if no shard can have been created with an absent voter.
func (g *Gate) skipCreationsIfSafe(p *pass) {
	if p.phase != Scan_PHASE_CREATIONS || len(g.config.Cluster.ListLostNodes()) > 0 {
		return
	}
	request := p.buildRequest()
	if !slices.ContainsFunc(g.config.Topology.Nodes(), func(node topology.Node) bool { return g.isAbsent(request, node.ID) }) {
		p.restart()
		p.phase = Scan_PHASE_REPLICAS
	}
}

// advancePhase is called once all scans of p are complete, before the last phase. done gets "" if the next has begun.
func (g *Gate) advancePhase(p *pass, done func(cause string)) {
	beginNext := func() {
		p.phase++
		clear(p.scans)
		done("")
	}
	if p.phase != Scan_PHASE_CREATIONS {
		beginNext()
		return
	}
	request := p.buildRequest()
	selectVoters := func(first *shard.Config) []topology.NodeID {
		if !g.lacksVoter(request, first) {
			return nil
		}
		return slices.DeleteFunc(first.ListVoterNodes(0), func(voter topology.NodeID) bool { return g.isAbsent(request, voter) })
	}
	g.config.Catalog.StartQueuedShards(p.recordShards, selectVoters, g.config.Loop.Now().Add(queueTimeout), func(unstartedName string, err error) {
		switch {
		case unstartedName != "":
			done(describeCreation(unstartedName))
		case err != nil:
			done(fmt.Sprintf("the catalog cannot list the shards in creation: %v", err))
		default:
			beginNext()
		}
	})
}

// lacksVoter reports whether the new shard with the configuration first concerns scan, and has an absent voter.
func (g *Gate) lacksVoter(scan *Scan, first *shard.Config) bool {
	stopping := topology.NodeID(scan.StoppingNode)
	return scan.concernsShard(first) &&
		slices.ContainsFunc(first.ListVoterNodes(stopping), func(voter topology.NodeID) bool { return g.isAbsent(scan, voter) })
}

func describeCreation(name string) string {
	return fmt.Sprintf("shard %q is being created with a voter on a failed or stopping node", name)
}

func (g *Gate) describePendingCreation(scan *Scan) string {
	for _, first := range g.config.Catalog.ListPendingCreations() {
		if g.lacksVoter(scan, first) {
			return describeCreation(string(first.Name))
		}
	}
	return ""
}
