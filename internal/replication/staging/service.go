// Package staging copies shards' records between nodes, and owns the copies that have no Raft identity. One mechanism,
// a resumable pass over the records that changed after an index, serves new learners, retained copies and lagging
// voters. docs/internals/staging.md describes the protocol.
package staging

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

const (
	kindPull = peer.KindBaseStaging + iota
	kindFragment
	kindMismatch
	kindArchiveChunk
)

// Config holds a Service's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Engine   storage.Engine
	Topology topology.Topology
	Liveness *liveness.Monitor
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// TombstoneLifetime defaults to DefaultTombstoneLifetime.
	TombstoneLifetime time.Duration
	// DiskSpace may be nil.
	DiskSpace *diskspace.Ledger
	// MinBulkBytes is the size from which a new copy is written as whole tables. It defaults to DefaultMinBulkBytes.
	MinBulkBytes int
	// DisablePacing is bandwidth.Config.DisablePacing.
	DisablePacing bool
}

// Service implements shard.Copier, and stages copies ahead of time. Its methods must be called on the event loop.
type Service struct {
	config    Config
	host      shard.Host
	budget    *bandwidth.Budget
	startTime mono.Time
	transfers map[shard.ID]*transfer
	// transferIDs holds the keys of transfers.
	transferIDs shard.IDSet
	copies      copyIndex
	// tombstones holds the sweep state of the shards that have one. A change replaces the value.
	tombstones map[shard.ID]*Tombstones
	archives   map[uint64]*Archive
	// archiveMoves holds the archives that this node sends, and archiveChunkTimes the last chunk of each that it receives.
	archiveMoves      map[uint64]*archiveMove
	archiveChunkTimes map[uint64]mono.Time
	archiveMethod     *peer.Method
	resolveLeader     LeaderResolver
	// unverifiedIndexes holds the index of the last installation of each unverified replica.
	unverifiedIndexes map[shard.ID]uint64
	// damagedEpochs holds the shard.Settings.SumEpoch of each replica or copy that does not match its record sum.
	damagedEpochs map[shard.ID]uint64
	// bulkCount is the number of transfers with an openBulk.
	bulkCount int
	// quorumFloorBytes is the headroom that computeQuorumGrowthBytes leaves, or 0 until it is needed on a nearly full disk.
	quorumFloorBytes uint64

	scheduler scheduler
	receiver  receiver
	sender    *recordstream.Sender
	sweeper   sweeper
	quota     quota
	scanner   scanner
	hasher    hasher

	onReady, onRefusal func(shard.ID)
	onDamageChange     func(shard.ID)
	computeUsefulness  func(Copy) float64
	isRedundant        func(Copy) bool
	stats              Stats
	maintenanceTimer   eventloop.Timer
	isMaintaining      bool
	oversizedCount     int
}

var _ shard.Copier = (*Service)(nil)

// New loads the copies on disk. It does not call the Topology before Start.
func New(config Config) (*Service, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.TombstoneLifetime = cmp.Or(config.TombstoneLifetime, DefaultTombstoneLifetime)
	config.MinBulkBytes = cmp.Or(config.MinBulkBytes, DefaultMinBulkBytes)
	s := &Service{
		config: config, startTime: config.Loop.Now(),
		transfers: make(map[shard.ID]*transfer), tombstones: make(map[shard.ID]*Tombstones), archives: make(map[uint64]*Archive),
		archiveMoves: make(map[uint64]*archiveMove), archiveChunkTimes: make(map[uint64]mono.Time),
		unverifiedIndexes: make(map[shard.ID]uint64), damagedEpochs: make(map[shard.ID]uint64), scanner: scanner{config: config},
	}
	s.copies.idsByName = make(map[string][]shard.ID)
	s.scheduler.initialize(s)
	s.receiver.initialize(s)
	s.sender = recordstream.NewSender(config.Loop, config.Network, config.Topology)
	s.sweeper.initialize(s)
	s.quota.initialize(s)
	s.hasher = hasher{service: s, epochs: map[shard.ID]uint64{}, isQueued: map[shard.ID]bool{}}
	if err := cmp.Or(s.loadProgress(), s.loadArchives()); err != nil {
		return nil, err
	}
	return s, nil
}

// Start begins to serve and to copy. The methods of shard.Copier may be called earlier.
func (s *Service) Start(host shard.Host) {
	config := s.config
	s.host = host
	host.Observe(&s.quota)
	s.budget = bandwidth.New(bandwidth.Config{
		Loop: config.Loop, Network: config.Network, Topology: config.Topology, Liveness: config.Liveness,
		Logger: config.Logger, DisablePacing: config.DisablePacing,
	})
	s.servePasses()
	config.Network.Handle(kindMismatch, s.receiveMismatch)
	config.Network.Handle(kindFragment, s.receiver.receiveFragment)
	s.archiveMethod = peer.NewMethod(config.Loop, config.Network, kindArchiveChunk, s.serveArchiveChunk)
	s.maintenanceTimer = config.Loop.NewTimer(s.runMaintenance)
	s.maintenanceTimer.Reset(eventloop.AlignDelay(s.config.Loop, maintenanceInterval))
	s.visitTransfers(s.transferIDs.List(), func(t *transfer) {
		if t.openArchive != nil {
			s.advance(t)
		}
	}, s.scheduler.wake)
}

// Stage starts or updates the staging of a shard to this node. It is idempotent and cheap.
func (s *Service) Stage(request Request) (Progress, error) {
	id := request.Config.ShardID()
	if request.Config == nil || request.Priority > PriorityForecast {
		return Progress{}, fmt.Errorf("stage shard %x: request has no Config, or an unknown Priority %d", id, request.Priority)
	}
	if region := s.config.Topology.Self().Region; !request.Config.AllowsRegion(region) {
		s.ExcludeCopy(id)
		return Progress{}, fmt.Errorf("stage shard %q in %s: %w", request.Config.Name, region, ErrRegionNotAllowed)
	}
	if isRetired, err := shard.IsRetired(s.config.Engine, id); isRetired || err != nil {
		return Progress{}, fmt.Errorf("stage shard %q: %w", request.Config.Name, cmp.Or(err, errRetired))
	}
	if err := s.checkNoReplica(id); err != nil {
		return Progress{}, fmt.Errorf("stage shard %q: %w", request.Config.Name, err)
	}
	t := s.ensureTransfer(id)
	isRaised := t.request != nil && t.request.Priority > PriorityDemand && request.Priority <= PriorityDemand
	t.setRequest(request, s.config.Loop.Now())
	t.request.needsPass = t.request.needsPass || t.copy.cursor.GetTermEpoch() < t.findTermEpoch() || t.precedesQuarantine() || s.hasDamagedBase(t)
	if t.stream != nil {
		s.adaptStream(t, isRaised)
	}
	s.advance(t)
	progress, _ := s.Progress(id)
	return progress, nil
}

// adaptStream applies a new Request to the open stream of t. isRaised reports that the Request has become urgent.
func (s *Service) adaptStream(t *transfer, isRaised bool) {
	stream, remainingBytes := t.stream, s.receiver.estimateWireBytes(t)
	isLong := float64(remainingBytes) > minRestripedRoundTrips*stream.link.RoundTrip().Seconds()*stream.link.Rate()
	if isRaised && isLong && t.catchUp == nil && stream.pass.BaseIndex == 0 && stream.link.Rate() < fastLinkRate {
		// The pass resumes in stripes.
		s.receiver.closeStream(t, true)
	} else if stream.receivedBytes == 0 && remainingBytes > stream.expectedBytes {
		// A learner that is added without staging opens its stream before it knows the shard's size.
		stream.expectedBytes, stream.initialBytes = remainingBytes, remainingBytes
		s.scheduler.wake()
	}
}

// checkNoReplica returns an error unless the shard's records on this node belong to the Service.
func (s *Service) checkNoReplica(id shard.ID) error {
	t := s.transfers[id]
	if _, exists := s.host.Status(id); exists || t != nil && t.isInstalling {
		return ErrHasReplica
	}
	if t != nil && t.hasCopy() {
		return nil
	}
	// A replica that is being removed has left the Host before PrepareRetain hands its records over.
	state, err := shard.LoadState(s.config.Engine, id)
	switch {
	case state == nil:
		return err
	case state.Config.FindNode(s.config.Topology.Self().ID) == nil:
		return ErrAwaitsDeletion
	}
	return ErrHasReplica
}

// Progress returns false if no Request for the shard is in force.
func (s *Service) Progress(id shard.ID) (Progress, bool) {
	t := s.transfers[id]
	if t == nil || t.request == nil {
		return Progress{}, false
	}
	progress := Progress{IsReady: t.request.isReady, CopiedBytes: t.request.copiedBytes}
	if !progress.IsReady {
		now := s.config.Loop.Now()
		progress.RemainingBytes, progress.IsOversized = t.estimateRemainingBytes(), !s.hasDiskSpace(t)
		progress.EstimatedWait = s.scheduler.estimateWait(t, now)
		progress.IsLate = t.request.Deadline != 0 && now.Add(progress.EstimatedWait) > t.request.Deadline
	}
	return progress, true
}

// OnReady sets a callback that runs, deferred, when a requested copy becomes ready.
func (s *Service) OnReady(callback func(shard.ID)) { s.onReady = callback }

// OnRefusal sets a callback that runs, deferred, when a standby Request is dropped and its copy deleted for lack of capacity,
// or when a learner exceeds the quota.
func (s *Service) OnRefusal(callback func(shard.ID)) { s.onRefusal = callback }

// CancelStage withdraws a Request. What was copied stays as a retained copy.
func (s *Service) CancelStage(id shard.ID) {
	if t := s.transfers[id]; t != nil {
		t.request, t.graceEndTime = nil, s.config.Loop.Now().Add(evictionGrace)
		t.verification.isNewCopy = false
		s.advance(t)
	}
}

// Backlog summarizes the unfinished copies, as of the last planning round.
func (s *Service) Backlog() Backlog { return s.scheduler.backlog }

// Stats returns the counters.
func (s *Service) Stats() Stats {
	stats := s.stats
	stats.CopyCount, stats.RetainedBytes = s.copies.userCopyCount, s.copies.userBytes
	return stats
}
