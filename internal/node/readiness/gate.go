// Package readiness decides when a rolling restart may go on from a node that has started to the next one.
package readiness

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	roundInterval = 250 * time.Millisecond
	scanTimeout   = 2 * time.Second
	// maxCallCount bounds the nodes that one round asks.
	maxCallCount = 64
	// maxPendingCount bounds Scan.PendingIds.
	maxPendingCount = 32
)

// Host is what a Gate needs to know of the node's replicas.
type Host interface {
	ListShards() []shard.ID
	Status(id shard.ID) (shard.Status, bool)
	Progress(id shard.ID, node topology.NodeID) shard.Progress
	// OrphanCount returns the number of replicas that are out of service, and whose data no quorum is known to have.
	OrphanCount() int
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
}

// Gate opens once every node that is not lost serves, and each shard of the cluster has been seen with a leader and
// all its voters caught up. It then stays open, so that the failure of one node does not make all others unready.
type Gate struct {
	config Config
	method *peer.Method
	timer  eventloop.Timer
	// scans holds the last reply of each node.
	scans map[topology.NodeID]*Scan
	cause atomic.Pointer[string]
}

// NewGate returns a closed Gate, which answers the Gates of other nodes. Call it before the loop runs.
func NewGate(config Config) *Gate {
	g := &Gate{config: config, scans: make(map[topology.NodeID]*Scan)}
	g.method = peer.NewMethod(config.Loop, config.Network, peer.KindBaseReadiness, g.serveScan)
	g.timer = config.Loop.NewTimer(g.runRound)
	g.cause.Store(new("checking that every shard has all its voters"))
	return g
}

// Start begins to ask the other nodes. Call it before the loop runs, or on the loop.
func (g *Gate) Start() { g.timer.Reset(0) }

// Cause returns why stopping another node is not safe yet, or "" once the Gate is open. It is safe for concurrent use.
func (g *Gate) Cause() string { return *g.cause.Load() }

func (g *Gate) finishRound(cause string) {
	g.cause.Store(&cause)
	if cause != "" {
		g.timer.Reset(eventloop.AlignDelay(g.config.Loop, roundInterval))
	} else {
		g.scans = nil
	}
}

func (g *Gate) runRound() {
	if g.config.FindUnreadyCause() != "" || g.config.Topology.Health(g.config.Topology.Self().ID) == topology.Lost {
		g.finishRound(g.Cause())
		return
	}
	var nodes []topology.Node
	for _, node := range g.config.Topology.Nodes() {
		health, scan := g.config.Topology.Health(node.ID), g.scans[node.ID]
		if health == topology.Suspect {
			g.finishRound(fmt.Sprintf("node %s is silent", node.Name))
			return
		}
		if health != topology.Lost && (scan == nil || scan.Cause != "") && len(nodes) < maxCallCount {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) == 0 {
		g.finishRound("")
	}
	causes, pendingCount := make([]string, len(nodes)), len(nodes)
	for index, node := range nodes {
		g.requestScan(node, func(cause string) {
			causes[index] = cause
			if pendingCount--; pendingCount > 0 {
				return
			}
			if firstCause := cmp.Or(causes...); firstCause != "" {
				g.finishRound(firstCause)
			} else {
				g.runRound()
			}
		})
	}
}

func (g *Gate) requestScan(node topology.Node, done func(cause string)) {
	previous := g.scans[node.ID]
	request := &Scan{PendingIds: previous.GetPendingIds(), NextId: previous.GetNextId(), HasVisitedAll: previous.GetHasVisitedAll(), Version: g.config.ReadVersion()}
	g.method.Call(node.ID, peer.ClassReplication, peer.Marshal(request), scanTimeout, func(payload []byte, err error) {
		scan := &Scan{}
		if err != nil || scan.UnmarshalVT(payload) != nil {
			done(fmt.Sprintf("node %s does not answer", node.Name))
			return
		}
		g.scans[node.ID] = scan
		done(scan.Cause)
	})
}

func (g *Gate) serveScan(message peer.Message, reply func([]byte)) {
	var scan Scan
	if scan.UnmarshalVT(message.Payload) != nil {
		return
	}
	switch name, orphanCount := g.config.Topology.Self().Name, g.config.Host.OrphanCount(); {
	case g.config.FindUnreadyCause() != "" || g.config.ReadVersion() < scan.Version:
		scan.Cause = fmt.Sprintf("node %s is starting, or lacks the latest list of members", name)
	case orphanCount > 0:
		scan.Cause = fmt.Sprintf("node %s holds %d orphaned replicas, whose data no quorum is known to have", name, orphanCount)
	default:
		g.advanceScan(&scan)
	}
	reply(peer.Marshal(&scan))
}

// advanceScan visits each shard until it is replicated once. With many shards, some are always changing their leader.
func (g *Gate) advanceScan(scan *Scan) {
	isReplicated := func(id uint64) bool {
		cause := g.describeMissingVoter(shard.ID(id))
		scan.Cause = cmp.Or(scan.Cause, cause)
		return cause == ""
	}
	if scan.PendingIds = slices.DeleteFunc(scan.PendingIds, isReplicated); len(scan.PendingIds) > 0 || scan.HasVisitedAll {
		return
	}
	ids := g.config.Host.ListShards()
	start, _ := slices.BinarySearch(ids, shard.ID(scan.NextId))
	for _, id := range ids[start:] {
		if scan.NextId = uint64(id); len(scan.PendingIds) == maxPendingCount {
			return
		}
		if !isReplicated(uint64(id)) {
			scan.PendingIds = append(scan.PendingIds, uint64(id))
		}
	}
	scan.HasVisitedAll = true
}

// describeMissingVoter returns "" unless the local replica shows that its shard might not survive another failure.
// A follower leaves the progress of the voters to the scan of its leader's node.
func (g *Gate) describeMissingVoter(id shard.ID) string {
	clusterView := g.config.Topology
	status, _ := g.config.Host.Status(id)
	if !status.Config.FindNode(clusterView.Self().ID).IsVoter() {
		return ""
	}
	if status.Leader == 0 {
		return fmt.Sprintf("shard %q has no leader", status.Config.Name)
	}
	for _, voter := range status.Config.ListVoterNodes(clusterView.Self().ID) {
		if clusterView.Health(voter) == topology.Lost || status.IsLeader && !g.config.Host.Progress(id, voter).IsCaughtUp {
			node, _ := clusterView.Node(voter)
			return fmt.Sprintf("shard %q has yet to rebuild or catch up its voter on node %s", status.Config.Name, node.Name)
		}
	}
	return ""
}
