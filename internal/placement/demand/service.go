// Package demand brings each region's demand for a shard to that shard's leader.
//
// The owner of a shard's slot in a region counts the region's requests, keeps the forecast model, and reports changes
// to the leader. A new leader subscribes at every region's owner, which replies with what it has. Nothing here affects
// correctness: a lost count, report or model costs only speed.
package demand

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/btree"

	"sunkv/internal/placement/forecast"
	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// Package controller uses the kinds from peer.KindBasePlacement+8 on.
const (
	kindCounts = peer.KindBasePlacement + iota
	kindReports
	kindSubscriptions
	kindImport
	kindModels
	kindHints
	kindRelay
)

// computeMaxRecordCount bounds the shards whose demand one node tracks, so that their records take at most a quarter of its memory limit.
func computeMaxRecordCount() int {
	const recordBytes = 1600
	return int(min(memorybudget.LimitBytes()/4/recordBytes, 1<<20))
}

const treeDegree = 16

// ErrNoShard is the error of a LeaderResolver for a shard that does not exist.
var ErrNoShard = errors.New("shard does not exist")

// LeaderResolver finds the leader of a shard. done runs once, on the event loop, and possibly within the call.
type LeaderResolver func(shardName string, done func(leader topology.NodeID, err error))

// Config holds a Service's dependencies.
type Config struct {
	Loop          eventloop.Loop
	Network       peer.Network
	Engine        storage.Engine
	Topology      topology.Topology
	Clock         topology.Clock
	ResolveLeader LeaderResolver
	// MeasureLoad describes this node's links and disk.
	MeasureLoad func() staging.Load
}

// record is the demand for one shard in this node's region.
type record struct {
	Tracker
	name string
	// timestampMs is the cluster time of the model's creation or last import, on any node. It is 0 before data format 4.
	timestampMs int64
	// revision counts the calls of finishModelChange, and predictionRevision the predictions that were sent.
	revision, predictionRevision uint32
	// leader is 0 while it is unknown.
	leader topology.NodeID
	// unsent is what leader has not been told.
	unsent       Changes
	resolvePhase resolvePhase
	// isDirty reports that its model waits to be stored.
	isDirty bool
	// isPredictionUnacknowledged makes the next report repeat the prediction.
	isPredictionUnacknowledged bool
	// isProvisional marks a record that only requests have created, for a shard that may not exist.
	isProvisional bool
	// isSubstitute marks a record that was created for a silent owner, which has the better model.
	isSubstitute bool
}

// recordVersion identifies the model or prediction in a batch, so that the reply acknowledges no later one.
type recordVersion struct {
	record   *record
	revision uint32
}

// Service is a node's demand service. Except for ObserveRequest, its methods must be called on the event loop.
type Service struct {
	// OnRequests, if set, receives this region's client commands for the shards whose demand this node tracks.
	OnRequests func(shardName string, readCount, writeCount uint32)

	config Config
	self   topology.Node

	counter                    counter
	localTimer, forwardedTimer eventloop.Timer

	region  forecast.Region
	records map[string]*record
	updates *eventloop.KeyedTimer[*record]
	store   modelStore

	// recordNames holds the keys of records.
	recordNames      *btree.BTreeG[string]
	rescheduleTask   *eventloop.Task
	rescheduleCursor string

	activity activity

	reports *peer.Outbox[recordVersion]
	// leaders holds the last subscriber of each shard without a record, by the hash of its name. The first report of an
	// unexpected session thus needs no search for the leader.
	leaders                    map[uint64]topology.NodeID
	unresolved, unresolvedLive []*record
	resolveCount               int
	models                     *peer.Outbox[recordVersion]
	importMethod, hintMethod   *peer.Method
	// loads holds the last report of any node in each region.
	loads map[string]receivedLoad

	subscriptions map[string]*Subscription
	// silentOwners holds the suspect owners of subscriptions, and whether their silence is confirmed.
	silentOwners        map[topology.NodeID]bool
	subscriptionBatches *peer.Outbox[*Subscription]
}

// New loads the stored models. It uses only Self of the Topology until the loop runs.
func New(config Config) (*Service, error) {
	s := &Service{
		config: config, self: config.Topology.Self(),
		records: make(map[string]*record), subscriptions: make(map[string]*Subscription), loads: make(map[string]receivedLoad),
		silentOwners: make(map[topology.NodeID]bool),
		leaders:      make(map[uint64]topology.NodeID),
		recordNames:  btree.NewOrderedG[string](treeDegree),
	}
	loop, network := config.Loop, config.Network
	s.localTimer = loop.NewTimer(s.collectPeriodically)
	s.forwardedTimer = loop.NewTimer(func() { s.counter.hasForwarded.Store(false); s.collectCounts() })
	s.store.timer = loop.NewTimer(func() { s.storeModels(nil) })
	s.updates = eventloop.NewKeyedTimer(loop, func(r *record) { s.updateRecord(r, config.Clock.Now()) })
	s.rescheduleTask = eventloop.NewTask(loop, s.rescheduleRecords)
	network.Handle(kindCounts, s.receiveCounts)
	relayNetwork := peer.NewRelayNetwork(network, config.Topology, kindRelay)
	s.reports = peer.NewOutbox(peer.OutboxConfig[recordVersion]{
		Loop: loop, Network: relayNetwork, Kind: kindReports, Encode: s.encodeReports, Serve: s.serveReports, OnReply: s.receiveReportReply,
	})
	s.subscriptionBatches = peer.NewOutbox(peer.OutboxConfig[*Subscription]{
		Loop: loop, Network: network, Kind: kindSubscriptions,
		Encode: s.encodeSubscriptions, Serve: s.serveSubscriptions, OnReply: s.receiveSubscriptionReply,
	})
	s.models = peer.NewOutbox(peer.OutboxConfig[recordVersion]{
		Loop: loop, Network: network, Kind: kindModels, Encode: s.encodeModels, Serve: s.serveModels, OnReply: s.receiveModelReply,
		DelayReply: s.storeModels,
	})
	s.importMethod = peer.NewMethod(loop, relayNetwork, kindImport, s.serveImport)
	s.hintMethod = peer.NewMethod(loop, relayNetwork, kindHints, s.serveHintQuery)
	return s, s.loadModels()
}

// Reschedule reviews every record and subscription. Call it after the scenario's clock or the slot map has changed,
// and once at the start.
func (s *Service) Reschedule() {
	if s.rescheduleCursor = ""; s.rescheduleRecords() {
		s.rescheduleTask.Schedule()
	}
	s.requestNamedReports(slices.Collect(maps.Keys(s.subscriptions)))
}

// EstimateReads returns the reads of a shard that this region is expected to send within the forecast's horizon.
func (s *Service) EstimateReads(shardName string) float64 {
	if r := s.records[shardName]; r != nil {
		now := s.config.Clock.Now()
		return estimateReads(r.Prediction(), r.Live(now), now)
	}
	return 0
}

// CountSessionRequests returns the requests of this region's current session with a shard, as far as this node tracks it.
func (s *Service) CountSessionRequests(shardName string) int {
	if r := s.records[shardName]; r != nil {
		return r.requestCount
	}
	return 0
}

// Forget deletes this node's forecast model of a shard, with its hints. It keeps one that was created or imported
// to from dropTimestampMs on, which belongs to a later shard of that name.
func (s *Service) Forget(shardName string, dropTimestampMs int64) {
	if r := s.records[shardName]; r != nil && r.timestampMs < dropTimestampMs {
		s.deleteRecord(r)
		s.storeModels(nil)
	}
}

func sumReads(prediction *forecast.Prediction) (reads float64) {
	for step := range forecast.StepCount {
		reads += prediction.AtStep(step).ReadsPerHour * forecast.Step.Hours()
	}
	return reads
}

func (s *Service) findOwner(region, shardName string) topology.NodeID {
	return s.config.Topology.SlotOwner(region, topology.ComputeSlot(shardName))
}

// findTracker returns the node that tracks a region's live demand: the slot's owner, or its substitute while it is silent.
func (s *Service) findTracker(region, shardName string) topology.NodeID {
	clusterView, slot := s.config.Topology, topology.ComputeSlot(shardName)
	owner := clusterView.SlotOwner(region, slot)
	if owner == 0 || clusterView.Health(owner) != topology.Suspect || clusterView.RegionHealth(region) != topology.Live {
		return owner
	}
	return cmp.Or(clusterView.SlotSubstitute(region, slot), owner)
}

func (s *Service) readTimestampMs() int64 { return s.config.Clock.ClusterTime().UnixMilli() }

func (s *Service) readPolicy() planner.Policy {
	return planner.Policy(s.config.Topology.Settings().Policy)
}

// ensureRecord returns nil if the node tracks computeMaxRecordCount other shards.
func (s *Service) ensureRecord(name string) *record {
	r := s.records[name]
	if r == nil && len(s.records) < computeMaxRecordCount() {
		hash := xxhash.Sum64String(name)
		r = &record{name: name, leader: s.leaders[hash], isProvisional: true, timestampMs: s.readTimestampMs()}
		delete(s.leaders, hash)
		r.isSubstitute = s.findOwner(s.self.Region, name) != s.self.ID && s.findTracker(s.self.Region, name) == s.self.ID
		s.insertRecord(r)
	}
	return r
}

func (s *Service) insertRecord(r *record) {
	s.records[r.name] = r
	s.recordNames.ReplaceOrInsert(r.name)
}

// isEmpty reports whether the record has no history, hint, prediction or live demand.
func (r *record) isEmpty(now time.Time) bool {
	return r.Model.IsExpired(now) && r.Prediction().IsEmpty() && r.Live(now).RequestCount == 0
}

func (s *Service) deleteRecord(r *record) {
	if s.records[r.name] == r {
		delete(s.records, r.name)
		s.recordNames.Delete(r.name)
		s.updates.Remove(r)
		s.activity.removeRecord(r)
		s.markDirty(r)
	}
}

func (s *Service) recordRequests(name string, now time.Time, reads, writes uint32) {
	if reads == 0 && writes == 0 {
		return
	}
	if s.OnRequests != nil {
		s.OnRequests(name, reads, writes)
	}
	if r := s.ensureRecord(name); r != nil && r.Observe(now, int(reads), int(writes)) {
		s.updateRecord(r, now)
	}
}

// updateRecord does the record's due work, reports the result, and schedules the next update.
func (s *Service) updateRecord(r *record, now time.Time) {
	changes := s.advanceRecord(r, now)
	if changes.HasLive {
		s.markDirty(r)
	}
	if r.isEmpty(now) {
		// The leader keeps the previous prediction until it has received the empty one.
		if !changes.HasPrediction && !r.unsent.HasPrediction && !r.isPredictionUnacknowledged {
			s.deleteRecord(r)
			return
		}
		r.unsent.HasPrediction = r.unsent.HasPrediction || r.isPredictionUnacknowledged
		s.updates.Add(r, failoverDelay)
	}
	s.updates.Add(r, s.config.Clock.ComputeRealDelay(r.NextUpdate()))
	switch owner := s.findOwner(s.self.Region, r.name); {
	case owner == s.self.ID || owner == 0:
		r.isSubstitute = false
	case s.findTracker(s.self.Region, r.name) == s.self.ID:
		changes.HasPrediction = false
	case r.isSubstitute:
		s.deleteRecord(r)
		return
	default:
		s.models.Add(owner, recordVersion{r, r.revision})
		return
	}
	policy := s.readPolicy()
	s.report(r, Changes{HasLive: changes.HasLive && policy.UsesLiveDemand(), HasPrediction: changes.HasPrediction && policy.UsesForecast()})
}
