// Package checksum compares the replicas of each shard in the background, and quarantines and rebuilds one that differs.
//
// For a check, the leader picks a log index, and every member adds up the hashes of its records as of that index. One that
// does not match its own record sum is damaged. Members that match their sums and still differ are decided by a vote.
package checksum

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

const (
	kindCompare = peer.KindBaseChecksum + iota
	kindDigest
	kindRebuild
	kindPermit
	kindSettings
	kindRelay
	kindPoll
	kindArchiveComparison
	kindRepairAnnouncement
	kindRepairConfirmation
	kindLearnerVerification
)

// maxRequestedCount bounds the operators' checks that run, and maxReportCount those whose reports are kept.
const maxRequestedCount, maxReportCount = 8, 1024

// ErrNoShard is the error of Config.Resolve and StartCheck for a shard that does not exist.
var ErrNoShard = errors.New("no such shard")

// Host is the part of multiraft.Host that the Service uses.
type Host interface {
	shard.Host
	Inspect(id shard.ID) (shard.Inspection, bool)
	CallAtIndex(id shard.ID, index uint64, callback func()) (cancel func())
	StartRebuild(id shard.ID, sources []topology.NodeID) (minIndex uint64, err error)
	IsRebuilding(id shard.ID) bool
	CancelRebuild(id shard.ID)
	SetDamaged(id shard.ID, isDamaged bool)
	SetHashedEpoch(id shard.ID, epoch uint64)
	OnDamage(callback func(*shard.State))
	OnMachinePanic(callback func(shard.ID, error))
}

// Config holds a Service's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Engine   storage.Engine
	Topology topology.Topology
	Liveness *liveness.Monitor
	Host     Host
	Copier   *staging.Service
	// Resolve finds a shard's id and leader. Unless id is 0, it finds only that shard, also after a replacement has renamed it.
	// It never calls done directly.
	Resolve func(name string, id shard.ID, forceRefresh bool, done func(shard.ID, topology.NodeID, error))
	Logger  *slog.Logger
}

// Service coordinates checks, and answers those of other nodes. Its methods must be called on the event loop.
type Service struct {
	config                                           Config
	compare, digest, poll, rebuild, permit, settings *peer.Method
	schedule                                         schedule
	verifier                                         verifier
	relayNetwork                                     peer.Network
	comparer                                         *staging.Comparer
	// scans holds the scans of local replicas by DigestRequest.ScanId.
	scans    map[uint64]*memberScan
	rebuilds map[shard.ID]*rebuild
	// quarantinedShards holds the local replicas whose shards have a quarantined member.
	quarantinedShards map[shard.ID]bool
	// These hold the shards for which handOffIfQuarantined or quarantineIfDamaged is scheduled.
	pendingHandoffs, pendingQuarantines map[shard.ID]bool
	// panics holds the replicas that were scanned for a panic within panicScanInterval, and any later panic of each.
	panics map[shard.ID]error
	// awaitedShards holds the replicas with a pending Host.CallAtIndex.
	awaitedShards map[shard.ID]bool
	// comparedArchives holds the ids of the archives whose comparison has ended, or is among the archiveComparisonCount running ones.
	comparedArchives       map[uint64]bool
	archiveComparisonCount int
	// announcements holds the shards that this node leads, and whose quarantine has ended.
	announcements map[shard.ID]*repairAnnouncement
	// requested holds the last check that an operator started here, by shard name.
	requested map[string]*check
	// divergent holds the shards in which a check of this node found a difference, until a later one finds none.
	divergent map[string]bool
	stats     adminapi.ChecksumStats
}

// New registers the Service with the network, and starts the background checks.
func New(config Config) *Service {
	s := &Service{
		config: config, rebuilds: map[shard.ID]*rebuild{}, requested: map[string]*check{}, divergent: map[string]bool{},
		quarantinedShards: map[shard.ID]bool{}, pendingHandoffs: map[shard.ID]bool{}, pendingQuarantines: map[shard.ID]bool{},
		scans: map[uint64]*memberScan{}, awaitedShards: map[shard.ID]bool{}, comparedArchives: map[uint64]bool{}, announcements: map[shard.ID]*repairAnnouncement{},
		panics: map[shard.ID]error{},
	}
	relayNetwork := peer.NewRelayNetwork(config.Network, config.Topology, kindRelay)
	s.compare = peer.NewMethod(config.Loop, relayNetwork, kindCompare, s.serveComparison)
	s.digest = peer.NewMethod(config.Loop, config.Network, kindDigest, s.serveDigest)
	s.rebuild = peer.NewMethod(config.Loop, relayNetwork, kindRebuild, s.serveRebuild)
	s.permit = peer.NewMethod(config.Loop, config.Network, kindPermit, s.servePermit)
	s.settings = peer.NewMethod(config.Loop, relayNetwork, kindSettings, s.serveSettingsUpdate)
	s.poll = peer.NewMethod(config.Loop, relayNetwork, kindPoll, s.servePoll)
	s.relayNetwork, s.comparer = relayNetwork, config.Copier.NewComparer(relayNetwork, kindArchiveComparison)
	relayNetwork.Handle(kindRepairAnnouncement, s.receiveRepairAnnouncement)
	relayNetwork.Handle(kindRepairConfirmation, s.receiveRepairConfirmation)
	config.Network.Handle(kindLearnerVerification, s.receiveLearnerVerification)
	config.Copier.OnDamageChange(s.quarantineIfDamaged)
	config.Copier.OnHashed(s.requireHashes)
	config.Host.OnDamage(config.Copier.MarkDamaged)
	config.Host.OnMachinePanic(s.scanAfterPanic)
	s.verifier = verifier{service: s, byShard: map[shard.ID][]*verification{}}
	config.Host.Observe(s)
	s.schedule.start(s)
	return s
}

// StartCheck checks and repairs a shard now. done runs once the shard is found, and FindReport then has the progress.
// A request that equals a running one starts no second check.
func (s *Service) StartCheck(request adminapi.CheckRequest, done func(error)) {
	s.config.Resolve(request.Name, 0, true, func(_ shard.ID, _ topology.NodeID, err error) {
		if running := s.requested[request.Name]; running != nil && running.request == request && running.report.Result == adminapi.CheckRunning {
			done(nil)
			return
		}
		if err == nil {
			err = s.admitRequest(request.Name)
		}
		if err != nil {
			done(fmt.Errorf("check shard %q: %w", request.Name, err))
			return
		}
		s.requested[request.Name] = s.startCheck(request, staging.UrgentScanRate, func() {})
		done(nil)
	})
}

func (s *Service) admitRequest(name string) error {
	running := maps.Clone(s.requested)
	maps.DeleteFunc(running, func(_ string, c *check) bool { return c.report.Result != adminapi.CheckRunning })
	switch {
	case running[name] != nil:
		return errors.New("a check of it is already running, with another value of --keep")
	case len(running) >= maxRequestedCount:
		return fmt.Errorf("this node is running %d checks, which is the limit", len(running))
	case len(s.requested) >= maxReportCount:
		s.requested = running
	}
	return nil
}

// FindReport returns the state of the last check of a shard that StartCheck began.
func (s *Service) FindReport(name string) (report adminapi.CheckReport, found bool) {
	if c := s.requested[name]; c != nil {
		return c.report, true
	}
	return report, false
}

// Stats returns the counters of the checks that this node has coordinated.
func (s *Service) Stats() adminapi.ChecksumStats {
	stats := s.stats
	stats.UnsummedCount = len(s.schedule.unsummedShards)
	if stats.DivergentCount = len(s.divergent); stats.DivergentCount > 0 {
		stats.DivergentName = slices.Min(slices.Collect(maps.Keys(s.divergent)))
	}
	if stats.UnverifiedCount = len(s.schedule.unconfirmedShards); stats.UnverifiedCount > 0 {
		stats.UnverifiedName = slices.Min(slices.Collect(maps.Values(s.schedule.unconfirmedShards)))
	}
	return stats
}

func (s *Service) findNodeName(id uint64) string {
	if node, found := s.config.Topology.Node(topology.NodeID(id)); found {
		return node.Name
	}
	return fmt.Sprintf("%016x", id)
}

// recordDifference raises the warning for a shard, and reports whether it is new. logAttributes are keys and values.
func (s *Service) recordDifference(name string, logAttributes ...any) bool {
	if s.divergent[name] {
		return false
	}
	s.divergent[name] = true
	s.stats.DifferenceCount++
	s.config.Logger.With("shard", name).Error("replicas of a shard differ", logAttributes...)
	return true
}

// requireHashes makes a missing hash count as damage in the local replica of id, as soon as all its records have one.
func (s *Service) requireHashes(id shard.ID) {
	s.config.Host.SetHashedEpoch(id, s.config.Copier.FindHashedEpoch(id))
	s.config.Copier.AddMissingHashes(id)
}

func (s *Service) runAfter(delay time.Duration, callback func()) {
	s.config.Loop.NewTimer(callback).Reset(delay)
}
