package readiness

import (
	"fmt"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// stopCheckTimeout is how long a check waits for shards that are changing their leader.
	stopCheckTimeout = 2 * time.Second
	maxWaiterCount   = 64
)

// stopCheck runs one pass at a time, for the calls of CheckStop that preceded it.
type stopCheck struct {
	waiters  []func(cause string)
	isActive bool
}

// CheckStop gives done "" if this node may stop now: the other voters of each of its shards are caught up, and a majority
// of its witnesses could verify its next boot. Unlike Cause, it ignores the failure of any other node.
func (g *Gate) CheckStop(done func(cause string)) {
	check := &g.stopCheck
	if len(check.waiters) == maxWaiterCount {
		done(fmt.Sprintf("%d checks are waiting, which is the limit", maxWaiterCount))
		return
	}
	if check.waiters = append(check.waiters, done); !check.isActive {
		g.startStopCheck()
	}
}

func (g *Gate) startStopCheck() {
	waiters := g.stopCheck.waiters
	if g.stopCheck = (stopCheck{isActive: len(waiters) > 0}); !g.stopCheck.isActive {
		return
	}
	p := &pass{recordShards: g.listRecordShards(g.config.Cluster.ListHeldSlots()...), stoppingNode: g.config.Topology.Self().ID, scans: make(map[topology.NodeID]*Scan)}
	g.surveyor.requestSurvey(func(*survey) {
		g.continueStopCheck(p, g.config.Loop.Now().Add(stopCheckTimeout), func(cause string) {
			for _, done := range waiters {
				done(cause)
			}
			g.config.Loop.NewTimer(g.startStopCheck).Reset(roundInterval)
		})
	})
}

// CheckSilentStop is CheckStop for another node, which does not answer. Only that node knows its shards and its witnesses,
// so all nodes that answer are asked for the shards in which it votes, and its witnesses are not checked.
func (g *Gate) CheckSilentStop(node topology.NodeID, done func(cause string)) {
	p := &pass{recordShards: g.listRecordShards(topology.SlotRange{Last: topology.SlotCount - 1}), stoppingNode: node, scans: make(map[topology.NodeID]*Scan)}
	g.continueStopCheck(p, g.config.Loop.Now().Add(stopCheckTimeout), done)
}

func (g *Gate) continueStopCheck(p *pass, deadline mono.Time, done func(cause string)) {
	g.skipCreationsIfSafe(p)
	isOwnStop, cause := p.stoppingNode == g.config.Topology.Self().ID, ""
	var nodes []topology.Node
	if isOwnStop {
		nodes, cause = g.listVoterNodes(), g.describeMissingWitnesses()
	} else {
		nodes = slices.Clone(g.config.Topology.Nodes())
	}
	nodes = slices.DeleteFunc(nodes, p.isComplete)
	if p.phase == Scan_PHASE_CREATIONS || !isOwnStop {
		// The other voters name the shards that a silent node concerns.
		nodes = slices.DeleteFunc(nodes, func(node topology.Node) bool { return g.isSilent(node.ID) })
	}
	if cause != "" || len(nodes) == 0 && p.phase == Scan_PHASE_APPLY {
		done(cause)
		return
	}
	g.scanNodes(p, nodes, func(cause string) {
		switch {
		case cause == "":
			g.continueStopCheck(p, deadline, done)
		case g.config.Loop.Now() >= deadline:
			done(cause)
		default:
			g.config.Loop.NewTimer(func() { g.continueStopCheck(p, deadline, done) }).Reset(roundInterval)
		}
	})
}

// listVoterNodes returns this node, and the other voters of the shards in which it votes.
func (g *Gate) listVoterNodes() []topology.Node {
	nodes := []topology.Node{g.config.Topology.Self()}
	for _, voter := range g.surveyor.coVoters {
		node, _ := g.config.Topology.Node(voter)
		nodes = append(nodes, node)
	}
	return nodes
}

func (g *Gate) describeMissingWitnesses() string {
	witnesses := g.config.ListWitnesses()
	if 2*len(slices.DeleteFunc(slices.Clone(witnesses), g.isSilent)) > len(witnesses) {
		if g.config.LacksWitnesses() {
			return "too few of the earlier witnesses that this node's disk lists answer, and its next boot needs them: see sunkv status"
		}
		return ""
	}
	witnesses = slices.Compact(slices.Sorted(slices.Values(witnesses)))
	responsiveCount := len(slices.DeleteFunc(slices.Clone(witnesses), g.isSilent))
	return fmt.Sprintf("only %d of this node's %d witnesses answer, and its next boot may need a majority", responsiveCount, len(witnesses))
}
