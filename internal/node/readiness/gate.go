// Package readiness decides when a rolling restart may go on from a node that has started to the next one.
package readiness

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	roundInterval = 250 * time.Millisecond
	scanTimeout   = 2 * time.Second
	// maxPauseDuration is how long a scanned node may be suspect without a new pass. In a large cluster, some node always is.
	maxPauseDuration = 2 * time.Second
	// maxCallCount bounds the nodes that one round asks.
	maxCallCount = 64
	// pollLifetime exceeds the usual interval of an orchestrator's probes.
	pollLifetime      = 30 * time.Second
	firstRoundTimeout = 3 * time.Second
	uncheckedCause    = "checking that every shard has all its voters"
)

// Host is what a Gate needs to know of the node's replicas.
type Host interface {
	ScanReplicas(visit func(*shard.Config) (shouldContinue bool), done func())
	Status(id shard.ID) (shard.Status, bool)
	Progress(id shard.ID, node topology.NodeID) shard.Progress
	// OrphanCount returns the number of replicas that are out of service, and whose data no quorum is known to have.
	OrphanCount() int
	// ListFencedIDs returns the replicas that a recovery or a drop has stopped.
	ListFencedIDs() []shard.ID
	Inspect(id shard.ID) (shard.Inspection, bool)
}

// Config holds a Gate's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Topology topology.Topology
	Host     Host
	// ReadVersion returns the version of the cluster state.
	ReadVersion func() uint64
	// FindUnreadyCause returns "" once this node serves clients.
	FindUnreadyCause func() string
	// ListWitnesses is that of rollback.Cluster.
	ListWitnesses func() []topology.NodeID
	// LacksWitnesses is that of rollback.Detector, whose disk can still list earlier witnesses.
	LacksWitnesses func() bool
	// Cluster and Catalog find the shards that no scanned node has.
	Cluster Cluster
	Catalog *catalog.Catalog
	// IsInstalling is that of shard.Copier.
	IsInstalling func(shard.ID) bool
	// IsShuttingDown reports whether a node has begun a graceful stop.
	IsShuttingDown func(topology.NodeID) bool
}

// Gate opens once each shard of the cluster has been seen with a leader and all its voters caught up, so that any node
// may stop. It then stays open, so that the failure of one node does not make all others unready.
type Gate struct {
	config Config
	method *peer.Method
	timer  eventloop.Timer
	pass   pass
	// suspectSince holds when each node that is suspect or lost was first seen so, and failedNodes those of them that
	// are lost or have exceeded maxPauseDuration.
	suspectSince map[topology.NodeID]mono.Time
	failedNodes  map[topology.NodeID]bool
	cause        atomic.Pointer[string]
	// lastPollTime is the mono.Time of the last call of PollCause, or 0 while no rounds run.
	lastPollTime atomic.Int64
	stopCheck    stopCheck
	surveyor     surveyor
}

// pass is one scan of each of several nodes.
type pass struct {
	// phase, silentNodes, stoppingNode and needsAudit are those of each request.
	phase        Scan_Phase
	silentNodes  []uint64
	stoppingNode topology.NodeID
	needsAudit   bool
	// recordShards holds the positions in Cluster.SystemShards of those whose records concern the pass.
	recordShards []uint32
	// scans holds the last reply of each node.
	scans map[topology.NodeID]*Scan
}

func (p *pass) isComplete(node topology.Node) bool {
	return p.scans[node.ID] != nil && p.scans[node.ID].Cause == ""
}

func (p *pass) buildRequest() *Scan {
	return &Scan{Phase: p.phase, SilentNodes: p.silentNodes, StoppingNode: uint64(p.stoppingNode), NeedsAudit: p.needsAudit}
}

// NewGate returns a closed Gate, which answers the Gates of other nodes. Call it before the loop runs.
func NewGate(config Config) *Gate {
	g := &Gate{config: config, pass: pass{scans: make(map[topology.NodeID]*Scan)}}
	g.surveyor.config = &g.config
	g.method = peer.NewMethod(config.Loop, config.Network, peer.KindBaseReadiness, g.serveScan)
	g.timer = config.Loop.NewTimer(g.runRound)
	g.cause.Store(new(uncheckedCause))
	return g
}

// PollCause returns why stopping another node is not safe yet, or "" once the Gate is open. The Gate asks other nodes only
// within pollLifetime of a call. It is safe for concurrent use.
func (g *Gate) PollCause() string {
	cause := *g.cause.Load()
	if cause != "" && g.lastPollTime.Swap(int64(g.config.Loop.Now())) == 0 {
		g.config.Loop.Post(g.runRound)
	}
	return cause
}

// WaitForCause is PollCause, but waits up to firstRoundTimeout for the first round. It must not be called on the event loop.
func (g *Gate) WaitForCause(ctx context.Context) string {
	const pollInterval = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, firstRoundTimeout)
	defer cancel()
	for g.PollCause() == uncheckedCause && ctx.Err() == nil {
		time.Sleep(pollInterval)
	}
	return g.PollCause()
}

// stopIfUnpolled discards the pass, because the Gate would miss the failures that invalidate it.
func (g *Gate) stopIfUnpolled() (hasStopped bool) {
	pollTime := g.lastPollTime.Load()
	if g.config.Loop.Now().Sub(mono.Time(pollTime)) < pollLifetime || !g.lastPollTime.CompareAndSwap(pollTime, 0) {
		return false
	}
	g.pass.restart()
	g.suspectSince, g.failedNodes = nil, nil
	g.cause.Store(new(uncheckedCause))
	return true
}

func (g *Gate) finishRound(cause string) {
	g.cause.Store(&cause)
	if cause != "" {
		g.timer.Reset(eventloop.AlignDelay(g.config.Loop, roundInterval))
	} else {
		g.pass = pass{}
	}
}

func (g *Gate) runRound() {
	if g.stopIfUnpolled() {
		return
	}
	clusterView := g.config.Topology
	if g.config.FindUnreadyCause() != "" || clusterView.Health(clusterView.Self().ID) == topology.Lost {
		g.finishRound(*g.cause.Load())
		return
	}
	g.pass.recordShards = g.listRecordShards(topology.SlotRange{Last: topology.SlotCount - 1})
	nodes := slices.Clone(clusterView.Nodes())
	cause := g.updateFailedNodes(nodes)
	g.skipCreationsIfSafe(&g.pass)
	nodes = slices.DeleteFunc(nodes, func(node topology.Node) bool { return g.failedNodes[node.ID] || g.pass.isComplete(node) })
	if g.pass.needsAudit = g.pass.phase == Scan_PHASE_REPLICAS && g.mayMissShards(); g.pass.needsAudit && cause == "" && len(nodes) == 0 {
		cause = g.checkAudits()
	}
	if cause != "" || len(nodes) == 0 && g.pass.phase == Scan_PHASE_APPLY {
		g.finishRound(cause)
		return
	}
	g.scanNodes(&g.pass, nodes, func(cause string) {
		if cause != "" {
			g.finishRound(cause)
		} else {
			g.runRound()
		}
	})
}

// updateFailedNodes starts the pass again after a failure, because the failed node's shards may have been visited. Their
// other voters report them, which needs the silent nodes to be in one region. It returns a cause if they are not.
func (g *Gate) updateFailedNodes(nodes []topology.Node) (cause string) {
	now, previousSince, previousFailed := g.config.Loop.Now(), g.suspectSince, g.failedNodes
	g.suspectSince, g.failedNodes, g.pass.silentNodes = make(map[topology.NodeID]mono.Time), make(map[topology.NodeID]bool), nil
	var firstSilent topology.Node
	for _, node := range nodes {
		health := g.config.Topology.Health(node.ID)
		if health != topology.Suspect && health != topology.Lost {
			continue
		}
		if g.suspectSince[node.ID] = cmp.Or(previousSince[node.ID], now); health == topology.Suspect && now.Sub(g.suspectSince[node.ID]) < maxPauseDuration {
			continue
		}
		if g.failedNodes[node.ID] = true; !previousFailed[node.ID] {
			g.pass.restart()
		}
		if health == topology.Suspect {
			g.pass.silentNodes = append(g.pass.silentNodes, uint64(node.ID))
			if firstSilent = cmp.Or(firstSilent, node); node.Region != firstSilent.Region {
				cause = fmt.Sprintf("nodes %s and %s, of different regions, are silent", firstSilent.Name, node.Name)
			}
		}
	}
	return cause
}

// scanNodes advances p at up to maxCallCount of nodes, or to its next phase if nodes is empty. done gets "" if that is complete.
func (g *Gate) scanNodes(p *pass, nodes []topology.Node, done func(cause string)) {
	if len(nodes) == 0 {
		g.advancePhase(p, done)
		return
	}
	responsive := slices.DeleteFunc(slices.Clone(nodes), func(node topology.Node) bool { return g.isSilent(node.ID) })
	if len(responsive) == 0 {
		done(fmt.Sprintf("node %s is silent", nodes[0].Name))
		return
	}
	pendingCount := min(len(responsive), maxCallCount)
	causes := make([]string, pendingCount)
	for index, node := range responsive[:pendingCount] {
		g.requestScan(p, node, func(cause string) {
			causes[index] = cause
			if pendingCount--; pendingCount > 0 {
				return
			}
			if p.phase == Scan_PHASE_APPLY && slices.ContainsFunc(responsive, func(node topology.Node) bool { return p.scans[node.ID].GetCause() != "" }) {
				// That voter may refuse appends meanwhile, so its leader must be asked again.
				p.restart()
			}
			done(cmp.Or(causes...))
		})
	}
}

func (g *Gate) isSilent(node topology.NodeID) bool {
	health := g.config.Topology.Health(node)
	return health == topology.Suspect || health == topology.Lost
}

func (g *Gate) requestScan(p *pass, node topology.Node, done func(cause string)) {
	previous, request := p.scans[node.ID], p.buildRequest()
	request.PendingIds, request.NextId, request.HasVisitedAll = previous.GetPendingIds(), previous.GetNextId(), previous.GetHasVisitedAll()
	request.Version = g.config.ReadVersion()
	g.method.Call(node.ID, peer.ClassReplication, peer.Marshal(request), scanTimeout, func(payload []byte, err error) {
		scan := &Scan{}
		if err != nil || scan.UnmarshalVT(payload) != nil {
			done(fmt.Sprintf("node %s does not answer", node.Name))
			return
		}
		p.scans[node.ID] = scan
		done(scan.Cause)
	})
}
