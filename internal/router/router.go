// Package router implements kv.Executor. It runs a request on the local replica if it can, and otherwise finds the
// shard's leader or nearest lease holder and forwards the request there. docs/internals/routing.md describes the protocol.
package router

import (
	"container/list"
	"errors"
	"fmt"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	kindAttempt = peer.KindBaseRouter + iota
	kindReply
	kindProbe
	kindStopNotice
)

const resolveTimeout = 2500 * time.Millisecond

// ErrShardNotFound means that the catalog has no shard of that name.
var ErrShardNotFound = errors.New("shard does not exist")

// Catalog records each shard's first configuration. Its methods are called, and their callbacks run, on the event loop.
type Catalog interface {
	// Lookup is a linearizable read. It yields nil if the shard does not exist.
	Lookup(name string, deadline mono.Time, done func(*shard.Config, error))
	// Create yields the existing record, or commits a new one whose first voter is in this node's region.
	Create(name string, deadline mono.Time, done func(*shard.Config, error))
	// FindOtherName yields the name under which a replacement has recorded shard id, or "".
	FindOtherName(name string, id uint64, deadline mono.Time, done func(string, error))
	// FindDroppedTokens yields the indexes of the tokenKeys that a recently dropped shard of name has had.
	FindDroppedTokens(name string, tokenKeys [][]byte, deadline mono.Time, done func(foundIndexes []uint64, err error))
	// FindRecordShardID returns the system shard with the record of a name, or 0 while this node does not know it.
	FindRecordShardID(name string) shard.ID
	// FindSystemShard returns the first configuration of a system shard, or nil while this node does not know it.
	FindSystemShard(name string) *shard.Config
}

// DemandObserver counts the requests of this node's clients. It is not told of system shards.
type DemandObserver interface {
	// ObserveRequest is called once per request, on any goroutine, with the number of commands in it. isLocal
	// reports that this node could serve the request without forwarding it.
	ObserveRequest(shardName string, commandCount uint32, isWrite, isLocal bool)
	// ObserveWait follows ObserveRequest for a read that a lease holder other than the leader could not serve at once.
	ObserveWait(shardName string, commandCount uint32)
	// ObserveMiss is called for each attempt of a read that leaves the region.
	ObserveMiss(shardName string, commandCount uint32)
}

// Config holds a Router's dependencies.
type Config struct {
	PartitionIndex int
	Loop           eventloop.Loop
	Network        peer.Network
	Host           shard.Host
	Topology       topology.Topology
	Liveness       *liveness.Monitor
	BootID         topology.BootID
	Versions       *version.Gate
	// SelectMachine returns the state machine of a shard name.
	SelectMachine func(shardName string) kv.StateMachine
	// DescribeWait, if set, returns why the local replica with this configuration waits for another node, or "".
	DescribeWait func(*shard.Config) string
	// AddForwardedBytes receives each change of the size of the unanswered writes to other regions.
	AddForwardedBytes func(byteCount int)
	// FindQueueLimit is flow.BacklogMeter.FindQueueLimit for Network.
	FindQueueLimit func(topology.NodeID) int
	// MeasureQueueDelay returns how long a write to a responsive node and its reply wait in queues. It is current a round trip after a call.
	MeasureQueueDelay func(topology.NodeID) time.Duration
	// Caches and Demand may be nil.
	Caches shard.CacheHost
	// RecordLocalRequest, unless it is nil, is told of each search for the leader of a shard with a replica on this node.
	RecordLocalRequest func(shard.ID)
	Demand             DemandObserver
}

// Stats counts what a Router has done since it started.
type Stats struct {
	ForwardedReadCount  uint64
	ForwardedWriteCount uint64
	// RetryCount counts the attempts after the first of each request.
	RetryCount uint64
	// RelayCount counts the attempts that were sent through another node, because the direct link was broken or full.
	RelayCount uint64
	// OverloadCount counts the requests that a shard's, this node's or a link's limit refused on the event loop.
	OverloadCount uint64
	// PendingCount is the number of requests that await their result now.
	PendingCount int
}

// Router is a node's kv.Executor. Except for TryRead, PrefetchReads and Submit, its methods must be called on the event loop.
type Router struct {
	config    Config
	loop      eventloop.Loop
	self      topology.NodeID
	catalog   Catalog
	probes    *peer.Method
	server    *server
	stats     Stats
	timeouts  timeoutSeries
	isolation isolation

	inbox      inbox
	spareInbox []*operation
	unanswered operationList

	lastSequence  uint64
	lastAttemptID uint64
	// attempts holds the unanswered remote attempts of unfinished operations.
	attempts map[uint64]*attempt
	usage    usage
	// blockCheckTimer calls checkLongBlocks.
	blockCheckTimer       eventloop.Timer
	isBlockCheckScheduled bool

	shards map[string]*shardState
	// recency orders the values of shards, least recently used first.
	recency list.List
	// activeShards have operations. dirtyShards await a call of advance.
	activeShards []*shardState
	dirtyShards  []*shardState
	windows      map[string]*readWindow
	// writeBytes holds the unanswered forwarded writes, by their next hop.
	writeBytes map[topology.NodeID]writeBytes
	// popBytes is the sum of the expected results in all shards' popWindows.
	popBytes int
	// writeQueueLimits holds the nodes whose link was congested recently: see adjustWriteQueueLimit.
	writeQueueLimits map[topology.NodeID]writeQueueLimit
	// relays maps a node that is silent or slow for this one to a node that it answers.
	relays map[topology.NodeID]topology.NodeID
	// queuedLinks holds the nodes to which messages have timed out behind a queue, and until when their links count as slow.
	queuedLinks map[topology.NodeID]mono.Time
	// bypassSearchTimes holds when searchBypass may next run for a node.
	bypassSearchTimes map[topology.NodeID]mono.Time
	sample            nodeSample
	lastLargeResults  map[topology.NodeID]resultArrival
	// stopNoticeTimers holds the nodes that have called AnnounceStop.
	stopNoticeTimers map[topology.NodeID]eventloop.Timer
}

var _ kv.Executor = (*Router)(nil)

// New returns a Router. Call SetCatalog before the loop runs.
func New(config Config) *Router {
	r := &Router{
		config: config, loop: config.Loop, self: config.Topology.Self().ID,
		// A random origin keeps a reply to an earlier boot from matching an attempt of this one.
		lastAttemptID: config.Loop.Rand().Uint64()>>1&^(attemptIDStep-1) | uint64(config.PartitionIndex),
		attempts:      make(map[uint64]*attempt), shards: make(map[string]*shardState), windows: make(map[string]*readWindow),
		writeBytes: make(map[topology.NodeID]writeBytes), writeQueueLimits: make(map[topology.NodeID]writeQueueLimit),
		lastLargeResults: make(map[topology.NodeID]resultArrival),
		queuedLinks:      make(map[topology.NodeID]mono.Time), relays: make(map[topology.NodeID]topology.NodeID), stopNoticeTimers: make(map[topology.NodeID]eventloop.Timer),
		bypassSearchTimes: make(map[topology.NodeID]mono.Time),
	}
	r.server, r.blockCheckTimer = newServer(r), config.Loop.NewTimer(r.checkLongBlocks)
	r.probes = peer.NewMethod(config.Loop, config.Network, kindProbe, r.server.receiveProbe)
	config.Network.Handle(kindAttempt, r.server.receiveAttempt)
	config.Network.Handle(kindReply, r.receiveReply)
	config.Network.Handle(kindStopNotice, r.receiveStopNotice)
	config.Host.Observe(r)
	config.Liveness.Observe(r)
	config.Liveness.ObserveRoundTrips(r.observeRoundTrip)
	return r
}

// SetCatalog completes the Router. The catalog cannot be part of Config, because it runs its own requests here.
func (r *Router) SetCatalog(catalog Catalog) { r.catalog = catalog }

// Stats returns the Router's counters.
func (r *Router) Stats() Stats {
	stats := r.stats
	stats.PendingCount = r.usage.count
	return stats
}

// TryRead implements kv.Executor.
func (r *Router) TryRead(request *kv.Request, buffer []byte) (result []byte, ok bool) {
	result, ok = r.config.Host.TryRead(request, buffer)
	if ok && !request.IsBackground && r.config.Demand != nil && !topology.IsSystemShard(request.Shard) {
		r.config.Demand.ObserveRequest(request.Shard, 1, false, true)
	}
	return result, ok
}

// Submit implements kv.Executor.
func (r *Router) Submit(request *kv.Request, done func(kv.Response)) {
	r.submitOperation(&operation{request: request, done: done})
}

func (r *Router) submitOperation(op *operation) {
	request, done := op.request, op.done
	if len(request.Payload) > kv.MaxPayloadBytes {
		done(kv.Response{Err: fmt.Errorf("%w: payload of %d bytes exceeds the limit of %d", kv.ErrUnavailable, len(request.Payload), kv.MaxPayloadBytes)})
		return
	}
	op.isWrite, op.deadline = request.Write, request.Deadline
	if isAdmitted, isFirst := r.inbox.push(op); !isAdmitted {
		done(kv.Response{Err: errNodeOverloaded, IsCongested: true})
	} else if isFirst {
		r.loop.Post(r.drainInbox)
	}
}

// drainInbox takes more than intakeLimit while the operations concern few shards. The writes of a shard then share a round of Raft,
// which is most of their cost.
func (r *Router) drainInbox() {
	initialBytes := r.usage.byteCount
	for count := 1; r.admitSubmitted(); count++ {
		if count == maxIntakeCount || len(r.dirtyShards) >= intakeLimit.count || r.usage.byteCount-initialBytes >= intakeLimit.byteCount/2 {
			r.loop.Post(r.drainInbox)
			return
		}
	}
}

// admitSubmitted takes the oldest operations from the inbox.
func (r *Router) admitSubmitted() (hasMore bool) {
	operations, hasMore := r.inbox.take(r.spareInbox)
	for _, op := range operations {
		state := r.ensureShard(op.request.Shard)
		r.observeDemand(state, op)
		r.admit(state, op)
	}
	clear(operations)
	r.spareInbox = operations[:0]
	return hasMore
}

// observeDemand counts op once its shard is known to exist. Each counted name takes kilobytes of memory.
func (r *Router) observeDemand(state *shardState, op *operation) {
	commandCount := op.request.CountNewCommands()
	if r.config.Demand == nil || state.isSystem || commandCount == 0 {
		return
	}
	if op.isWrite && state.route != nil {
		op.isUncounted = false
		r.observeLoggedRequest(state, op, state.route.leaderNode())
		return
	}
	status, hasReplica := r.findLocalStatus(state)
	if op.isUncounted = state.route == nil && !hasReplica; op.isUncounted {
		return
	}
	if op.isWrite {
		r.observeLoggedRequest(state, op, status.Leader)
		return
	}
	r.config.Demand.ObserveRequest(state.name, commandCount, false, status.IsLeader || status.HasLease)
	if status.HasLease && !status.IsLeader && op.request.BlockFor == 0 {
		r.config.Demand.ObserveWait(state.name, commandCount)
	}
}

// observeLoggedRequest counts a write, or a read that keeps its order by passing through the log of leader.
func (r *Router) observeLoggedRequest(state *shardState, op *operation, leader topology.NodeID) {
	if op.request.IsOrderedRead {
		r.recordReadTarget(op, leader)
	}
	r.config.Demand.ObserveRequest(state.name, op.request.CountNewCommands(), !op.request.IsOrderedRead, leader == r.self)
}

// Location says where a shard was last known to be.
type Location struct {
	ID      shard.ID
	Leader  topology.NodeID
	Members []topology.NodeID
}

// Resolve finds the leader of the shard with this name, and never creates one. With forceRefresh, it asks the replicas
// instead of trusting the cache. done runs exactly once, on the event loop and never within Resolve. Its error is
// ErrShardNotFound, or wraps kv.ErrUnavailable.
func (r *Router) Resolve(name string, forceRefresh bool, done func(Location, error)) {
	r.loop.Defer(func() {
		state := r.ensureShard(name)
		var confirmAfter mono.Time
		if forceRefresh {
			confirmAfter = r.loop.Now()
		}
		r.admit(state, &operation{
			request: &kv.Request{Shard: name}, deadline: r.loop.Now().Add(resolveTimeout), isResolve: true, confirmAfter: confirmAfter,
			done: func(response kv.Response) {
				if response.Err != nil {
					done(Location{}, response.Err)
					return
				}
				location := Location{ID: shard.ID(state.route.ShardId), Leader: state.route.leaderNode()}
				for _, member := range state.route.Members {
					location.Members = append(location.Members, topology.NodeID(member))
				}
				done(location, nil)
			},
		})
	})
}

// LearnFirstConfig takes a record of the catalog, which saves the next request a search and a lookup.
func (r *Router) LearnFirstConfig(config *shard.Config) {
	r.adoptFirstConfig(r.ensureShard(string(config.Name)), config)
}

// OnShardChange implements shard.Observer.
func (r *Router) OnShardChange(id shard.ID) {
	status, hasReplica := r.config.Host.Status(id)
	if !hasReplica {
		return
	}
	r.server.answerProbes(id, status)
	if state := r.shards[string(status.Config.Name)]; state != nil {
		r.markDirty(state)
	}
}

// OnPeerChange implements liveness.Observer.
func (r *Router) OnPeerChange(node topology.NodeID) {
	r.dropUnneededRelay(node)
	r.updateIsolation()
	r.interruptLongBlocks(node)
	now := r.loop.Now()
	for _, state := range r.activeShards {
		r.scheduleCheck(state, now)
	}
}

// isSilent reports whether node is degraded or has stopped answering heartbeats. Forwarding alone starts no heartbeats, or the leader
// of a catalog shard would exchange them with every node. They start when a node is reported silent or a message to it
// times out, and continue while it is unreachable.
func (r *Router) isSilent(node topology.NodeID) bool {
	isSilent := r.isKnownSilent(node)
	if isSilent {
		r.startHeartbeats(node)
	}
	return isSilent
}

// isKnownSilent is isSilent without starting heartbeats.
func (r *Router) isKnownSilent(node topology.NodeID) bool {
	if r.isStopping(node) || r.config.Liveness.IsDegraded(node) {
		return true
	}
	if r.config.Liveness.IsResponsive(node) {
		return false
	}
	health := r.config.Topology.Health(node)
	return r.config.Liveness.SilentFor(node) > 0 || health == topology.Suspect || health == topology.Lost
}

// startHeartbeats needs no cleanup, because a Monitor drops a peer some time after its last Unwatch.
func (r *Router) startHeartbeats(node topology.NodeID) {
	// In an overload every message times out, and each new peer would add to the load.
	const maxPeerCount = 24
	monitor := r.config.Liveness
	if node != r.self && node != 0 && (monitor.PeerCount() < maxPeerCount || monitor.SilentFor(node) > 0) {
		monitor.WatchFromPartition(node, true)
		monitor.WatchFromPartition(node, false)
	}
}

// estimateRoundTrip returns the round trip to node, including the link's queue, for timeouts and for choosing a reader.
func (r *Router) estimateRoundTrip(node topology.NodeID) time.Duration {
	const unknownRoundTrip, maxRoundTrip = 300 * time.Millisecond, time.Second
	if node == r.self {
		return 0
	}
	if measured := r.config.Liveness.RoundTrip(node); measured > 0 {
		return min(measured, maxRoundTrip)
	}
	clusterView := r.config.Topology
	if member, isKnown := clusterView.Node(node); isKnown {
		if regional := clusterView.RoundTrip(clusterView.Self().Region, member.Region); regional > 0 {
			return regional
		}
	}
	return unknownRoundTrip
}
