// Package controller moves the shards that a node leads toward their plans, one safe step at a time.
//
// Each step is derived from the shard's replicated configuration and from the current plan alone, so any new leader
// finishes or undoes what its predecessor began. The Host checks every step, so a wrong plan costs only speed.
package controller

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Package demand uses the kinds below peer.KindBasePlacement+8.
const (
	kindStage = peer.KindBasePlacement + 8 + iota
	kindReady
	kindCommand
	kindShardReport
	kindDrain
	kindRelay
)

// Stager is the part of staging.Service that placement uses.
type Stager interface {
	Stage(staging.Request) (staging.Progress, error)
	OnReady(func(shard.ID))
	OnRefusal(func(shard.ID))
	CancelStage(shard.ID)
	ExcludeCopy(shard.ID)
	FindCopy(shard.ID) (staging.Copy, bool)
	SetUsefulness(func(staging.Copy) float64)
}

// Config holds a Service's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Topology topology.Topology
	Clock    topology.Clock
	Host     shard.Host
	Caches   CacheHost
	Links    Links
	Stager   Stager
	Demand   *demand.Service
	// ReadTopologyVersion returns a number that changes whenever the slot map does.
	ReadTopologyVersion func() uint64
	// ListPeers returns the nodes that share a shard with this one.
	ListPeers     func() []topology.NodeID
	ResolveLeader demand.LeaderResolver
	// ComputeDiskHeadroom is liveness.Monitor.ComputeDiskHeadroom.
	ComputeDiskHeadroom func(node topology.NodeID, reserveFactor float64) int64
	// HasUnstablePeers is liveness.Monitor.HasUnstablePeers.
	HasUnstablePeers func() bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// ledShard is a shard that this node leads.
type ledShard struct {
	id   shard.ID
	name string
	slot uint16
	term uint64
	// ownerSum is the sum of the ids of the slot's owners at the last call of replanMovedShards.
	ownerSum topology.NodeID
	// subscription is nil for a system shard, and while the policy ignores demand.
	subscription *demand.Subscription
	// ignoresLocalDemand reports that neither the last plan nor the order of a repair depends on this region's demand.
	ignoresLocalDemand bool
	// state is the stored State of settingsVersion, plus the moves and copies that have not been stored yet.
	state           *State
	settingsVersion uint64
	stages          []*stage
	// laggingSince is when each learner that has not caught up was first seen so.
	laggingSince map[topology.NodeID]mono.Time
	// verifyingSince is since when the next swap has waited for the checksums of its learner, or 0.
	verifyingSince mono.Time
	// confirmingSince is the same for the echo of awaitsLinkConfirmation.
	confirmingSince mono.Time
	// nextReplicaID is that of the configuration whose learners have been counted.
	nextReplicaID uint64
	// cacheClosedSecond is the Unix time on the scenario's clock at which the plan last closed a cache.
	cacheClosedSecond int64
	// chargedAt is when the shard's work was last charged to a budget, or 0.
	chargedAt mono.Time
	// invitedNodes have an invitation whose cache has been charged.
	invitedNodes []topology.NodeID
	// returningNodes hold the returning holders, and formerReaders the members for which isFormerReader has last held.
	returningNodes, formerReaders []topology.NodeID
	// userReturn is nil until the voter of State.FailbackRegion has returned.
	userReturn *userReturn
	// hasFailedBack reports that this term began with a failback.
	hasFailedBack bool
	// purgedRegions lists the forbidden regions that were told to delete their copy.
	purgedRegions []string
	ranks         shardRanks
	fullTarget    fullTarget

	// lastStep is the last step that the Host accepted, and repeatCount how often it was started again in a row.
	lastStep    step
	repeatCount int
	// notBefore delays the repetition of a step that failed.
	notBefore mono.Time
	// isChanging reports that the shard counts against the node's limit, and isWaiting that it waits for it.
	isChanging, isWaiting bool
	waitingPriority       int

	visitMark eventloop.VisitMark
}

func (l *ledShard) isSystem() bool { return topology.IsSystemShard(l.name) }

// Service is a node's planner and reconciler. Its methods must be called on the event loop.
type Service struct {
	// VerifyLearner is checksum.Service.VerifyLearner. It must be set before the event loop runs.
	VerifyLearner func(id shard.ID, node topology.NodeID, onComplete func()) bool

	config  Config
	self    topology.Node
	planner *planner.Planner
	view    clusterView
	// fullNodes holds true for the nodes that a plan has avoided because they are below their disk reserve, and false for those of learners.
	fullNodes map[topology.NodeID]bool

	shards map[shard.ID]*ledShard
	// ledIDs holds the keys of shards.
	ledIDs   shard.IDSet
	schedule *eventloop.KeyedTimer[shard.ID]
	limiter  changeLimiter
	moves    map[string]*adminapi.ShardMoves
	handoffs handoffLog
	outages  outageLog
	budgets  map[topology.NodeID]*peerBudget
	ranking  holderRanking
	blocked  map[shard.ID]blockedShard

	stageRequests *peer.Outbox[*stage]
	readyNotices  *peer.Outbox[stageOutcome]
	// stageRequesters holds the leader that waits for each copy that is being staged to this node.
	stageRequesters     map[shard.ID]stageRequester
	requestersExpiredAt mono.Time
	deferredStages      map[shard.ID]deferredStage
	copyValues          map[shard.ID]copyValue

	commandMethod, shardReportMethod *peer.Method
	drain                            drainState
}

// New returns a Service, which starts to work when the loop runs.
func New(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Service{
		config: config, self: config.Topology.Self(), planner: planner.New(planner.DefaultTuning(planner.Predictive)),
		shards: make(map[shard.ID]*ledShard), moves: make(map[string]*adminapi.ShardMoves), outages: make(outageLog),
		budgets:         make(map[topology.NodeID]*peerBudget),
		blocked:         make(map[shard.ID]blockedShard),
		stageRequesters: make(map[shard.ID]stageRequester), copyValues: make(map[shard.ID]copyValue),
		deferredStages: make(map[shard.ID]deferredStage),
	}
	loop, network := config.Loop, config.Network
	s.schedule = eventloop.NewKeyedTimer(loop, s.reconcile)
	s.stageRequests = peer.NewOutbox(peer.OutboxConfig[*stage]{
		Loop: loop, Network: network, Kind: kindStage, Encode: s.encodeStageRequests, Serve: s.serveStageRequests,
		OnReply: func(from topology.NodeID, _ []*stage, reply []byte) { s.serveReadyNotices(from, reply) },
	})
	s.readyNotices = peer.NewOutbox(peer.OutboxConfig[stageOutcome]{
		Loop: loop, Network: network, Kind: kindReady, Encode: s.encodeReadyNotices, Serve: s.serveReadyNotices,
	})
	relayNetwork := peer.NewRelayNetwork(network, config.Topology, kindRelay)
	s.commandMethod = peer.NewMethod(loop, relayNetwork, kindCommand, s.serveCommand)
	s.shardReportMethod = peer.NewMethod(loop, relayNetwork, kindShardReport, s.serveShardReport)
	network.Handle(kindDrain, s.receiveDrainNotice)
	config.Stager.OnReady(func(id shard.ID) { s.announceOutcome(stageOutcome{id: id}) })
	config.Stager.OnRefusal(func(id shard.ID) { s.announceOutcome(stageOutcome{id: id, isRefused: true}) })
	config.Stager.SetUsefulness(s.computeUsefulness)
	config.Host.Observe(s)
	config.Caches.SetCachePolicy(s.admitCache)
	s.view.timer = loop.NewTimer(s.pollCluster)
	s.view.timer.Reset(0)
	return s
}

// OnShardChange implements shard.Observer.
func (s *Service) OnShardChange(id shard.ID) {
	s.resumeStage(id)
	status, ok := s.config.Host.Status(id)
	led := s.shards[id]
	if led != nil && (!ok || !status.IsLeader || status.Term != led.term || string(status.Config.Name) != led.name) {
		if led.lastStep.kind == stepTransfer && ok && status.Leader == 0 {
			// Whether the handoff succeeded is known once there is a leader again.
			s.releaseLimit(led)
			s.config.Demand.Unsubscribe(led.subscription)
			led.subscription = nil // A suspended leader resumes in the same term.
			return
		}
		s.forgetShard(led, status.Leader)
		led = nil
	}
	if !ok || !status.IsLeader {
		return
	}
	if led == nil {
		name := string(status.Config.Name)
		led = &ledShard{id: id, name: name, slot: topology.ComputeSlot(name), term: status.Term}
		s.shards[id] = led
		s.ledIDs.Set(id, true)
	}
	s.schedule.Add(id, 0)
}

func (s *Service) forgetShard(led *ledShard, successor topology.NodeID) {
	if led.lastStep.kind == stepTransfer && successor == led.lastStep.node {
		s.findMoves(led).HandoffCount++
		s.logHandoff(led, successor)
	}
	s.releaseLimit(led)
	s.config.Demand.Unsubscribe(led.subscription)
	for _, request := range led.stages {
		s.withdrawStage(request, "this node no longer leads the shard")
	}
	s.ranking.removeShard(&led.ranks)
	s.schedule.Remove(led.id)
	delete(s.shards, led.id)
	s.ledIDs.Set(led.id, false)
	delete(s.blocked, led.id)
}

// updateSubscription subscribes to the shard's demand if the policy uses any.
func (s *Service) updateSubscription(led *ledShard) {
	policy := s.view.policy
	if isNeeded := !led.isSystem() && (policy.UsesForecast() || policy.UsesLiveDemand()); !isNeeded {
		s.config.Demand.Unsubscribe(led.subscription)
		led.subscription = nil
	} else if led.subscription == nil {
		led.subscription = s.config.Demand.Subscribe(led.name, func(isLocalReport bool) {
			if !isLocalReport || !led.ignoresLocalDemand || s.hasStaleRank(led) {
				s.schedule.Add(led.id, 0)
			}
		})
	}
}

// replanAll plans every shard again. With resubscribe, it also fetches their demand again.
func (s *Service) replanAll(resubscribe bool) {
	s.visitLedShards(func(led *ledShard) {
		if resubscribe {
			s.config.Demand.Unsubscribe(led.subscription)
			led.subscription = nil
		}
		s.schedule.Add(led.id, 0)
	})
}

// visitLedShards calls visit, in batches, for each shard that this node leads both now and then.
func (s *Service) visitLedShards(visit func(*ledShard)) {
	eventloop.VisitInBatches(s.config.Loop, s.ledIDs.List(), func(id shard.ID) {
		if led := s.shards[id]; led != nil {
			s.config.Loop.CountVisit(&led.visitMark)
			visit(led)
		}
	}, func() {})
}

func (s *Service) findMoves(led *ledShard) *adminapi.ShardMoves {
	if led.isSystem() {
		return &adminapi.ShardMoves{}
	}
	if s.moves[led.name] == nil {
		s.moves[led.name] = &adminapi.ShardMoves{Shard: led.name}
	}
	return s.moves[led.name]
}

// ListMoves returns the moves that this node has completed since it started, sorted by shard.
func (s *Service) ListMoves() []adminapi.ShardMoves {
	moves := make([]adminapi.ShardMoves, 0, len(s.moves))
	for _, name := range slices.Sorted(maps.Keys(s.moves)) {
		moves = append(moves, *s.moves[name])
	}
	return moves
}

func (s *Service) computeRealDelay(instant time.Time) time.Duration {
	return s.config.Clock.ComputeRealDelay(instant)
}
