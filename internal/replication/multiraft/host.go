// Package multiraft runs the replicas of a node on its event loop. It batches their messages per peer, and shares one
// disk sync and one apply batch among them.
package multiraft

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/apply"
	"sunkv/internal/replication/campaign"
	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/leasecache"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/logwriter"
	"sunkv/internal/replication/peerlink"
	"sunkv/internal/replication/prefill"
	"sunkv/internal/replication/readjob"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	defaultMaxLogEntryCount = 20_000
	defaultMaxLogBytes      = 64 << 20
)

// Config holds a Host's dependencies.
type Config struct {
	Loop eventloop.Loop
	// Partition is Loop. NodeLoop is that of the node.
	Partition    eventloop.Partition
	NodeLoop     eventloop.Loop
	index, count int
	log          *logwriter.SharedLog[*group]
	Network      *flow.BacklogMeter
	Engine       storage.Engine
	Liveness     *liveness.Monitor
	Topology     topology.Topology
	DiskSpace    *diskspace.Ledger
	Self         topology.Node
	Copier       shard.Copier
	Detector     shard.RollbackDetector
	Gate         *shard.Gate
	// IsFirstBoot reports that no earlier process has had the id of Self.
	IsFirstBoot bool
	// Versions is that of replica.NodeView.
	Versions *version.Gate
	// SelectMachine returns the state machine of a shard.
	SelectMachine func(shardName string) kv.StateMachine
	Logger        *slog.Logger
	// IsLeaving, if set, reports that this node is shutting down or being removed.
	IsLeaving func() bool
	// MaxLogEntryCount and MaxLogBytes bound the log that a replica keeps for a lagging member. 0 selects the default.
	MaxLogEntryCount uint64
	MaxLogBytes      int
	// ScanBatchCount is the number of replicas that one callback of a pass over all of them visits. 0 selects the default.
	ScanBatchCount int
	// MinCompressedCount is that of peerlink.Config.
	MinCompressedCount int
	// LoadTombstoneHorizon returns the index after which every deletion has its tombstone in snapshot, whose applied state is state.
	LoadTombstoneHorizon func(snapshot storage.Reader, state *shard.State) (uint64, error)
	// These limits are those of replica.NodeView.
	MaxWriteWindowBytes, MinBulkBytes int
	MaxWorkWindowBytes                uint64
}

// group is a replica with the host's bookkeeping.
type group struct {
	*replica.Replica
	id shard.ID
	// isAttached reports that the group has been offered to Host.names since it was last detached.
	isAttached bool
	// isSystem is topology.IsSystemShard for name.
	isSystem bool
	// name and machine are set once the replica is initialized. name is the base name, which no replacement changes.
	name    string
	machine kv.StateMachine
	// conflictTester is machine, or nil if that does not implement the interface.
	conflictTester kv.ConflictTester
	timer          eventloop.Timer
	// wakeAt is when timer fires, or 0.
	wakeAt mono.Time
	// position is the index in Partition.groupOrder.
	position  int
	visitMark eventloop.VisitMark
	// counted is what Host.totals includes of the group.
	counted  summary
	barrier  *applyBarrier
	readJobs readjob.Queue
	// recentReads tells a new cache which keys to fetch first.
	recentReads prefill.RecentReads
	applyState  apply.ShardState

	// These report which of the host's queues hold the group.
	isDirty, isInBackground, isChanged, isInCampaignQueue bool
	disposal                                              disposal
	// unmatchedTerm is that of the last leader which this replica has asked to match its last committed entry, or 0.
	unmatchedTerm uint64
	// minElectableEntry is the argument of RequireLogForElection, or zero.
	minElectableEntry replica.EntryID
	// replay is nil until the group is about to be archived with unapplied entries.
	replay *logReplay
	// hasMaintenanceBacklog reports that the last maintenance entry reached the bound on its work.
	hasMaintenanceBacklog bool
	backlogGrowth         backlogGrowth
}

// Host implements shard.Host.
type Host struct {
	// Partition holds all groups.
	*Partition
	Links  *peerlink.Set
	Caches *leasecache.Manager

	// readSnapshots holds the snapshots of deferred reads.
	readSnapshots storage.SnapshotTracker

	config Config

	index     groupIndex
	fencedIDs shard.IDSet
	// names maps a shard's name to its initialized group. Other goroutines read it.
	names nameTable
	// held has the groups that wait at the Gate, and those that were fenced while they waited.
	held      []*group
	observers []shard.Observer
	onDamage  func(*shard.State)
	// onMachinePanic may be nil.
	onMachinePanic func(shard.ID, error)
	// orphans holds shard.Inspection.OrphanOf for the groups that have one.
	orphans map[shard.ID]topology.NodeID

	campaigns   *campaign.Scheduler[*group]
	holdCheck   holdCheck
	orphanPass  orphanPass
	learnerLogs learnerLogs
	logWriter   *logwriter.Writer[*group]
	applier     *apply.Scheduler[*group]
	totals      totals
	maintenance maintenanceQueue
	readRunner  *readjob.Runner
	limiters    growthLimiters
	// nodeObservers run on the node loop.
	nodeObservers []shard.Observer
	detector      partitionDetector
}

var _ shard.Host = (*Host)(nil)

// New loads the node's replicas and starts them.
func New(config Config) (*Host, error) {
	h := &Host{config: config, readRunner: readjob.NewRunner(config.Loop), orphans: make(map[shard.ID]topology.NodeID)}
	h.readSnapshots.Engine = config.Engine
	limits := &replica.NodeLimits{DiskSpace: config.DiskSpace, WriteWindow: flow.NewWriteWindow(func(id uint64) { h.ScheduleProcess(shard.ID(id)) })}
	h.Partition = newPartition(config.Loop, h, newNodeView(config, config.Loop.Now()), limits)
	h.index = newGroupIndex()
	h.holdCheck.task, h.orphanPass.task = eventloop.NewTask(config.Loop, h.continueHoldCheck), eventloop.NewTask(config.Loop, h.continueOrphanPass)
	h.maintenance.timer = config.Loop.NewTimer(h.startQueuedMaintenance)
	h.limiters = newGrowthLimiters()
	h.startLinks()
	h.startCampaigns()
	h.startApplier()
	h.startLogWriter()
	h.totals.ledCountByVoter = make(map[topology.NodeID]int)
	h.startCaches()
	if err := h.loadGroups(); err != nil {
		return nil, err
	}
	h.startLearnerLogs()
	config.Liveness.Observe(h)
	config.Loop.Defer(h.startReleasedGroups)
	return h, nil
}

func newNodeView(config Config, now mono.Time) replica.NodeView {
	return replica.NodeView{
		Node: config.Self.ID, Liveness: config.Liveness, Reader: config.Engine, Versions: config.Versions,
		StartedAt: now, VotingStart: lease.ComputeVotingStart(now, config.IsFirstBoot),
		MaxLogEntryCount: cmp.Or(config.MaxLogEntryCount, defaultMaxLogEntryCount), MaxLogBytes: cmp.Or(config.MaxLogBytes, defaultMaxLogBytes),
		MaxWriteWindowBytes: config.MaxWriteWindowBytes, MaxWorkWindowBytes: config.MaxWorkWindowBytes, MinBulkBytes: config.MinBulkBytes,
		SelectMachine: config.SelectMachine, IsLeaving: config.IsLeaving, FindRoundTrip: config.Topology.RoundTrip,
	}
}

// Fail implements replica.Host.
func (h *Host) Fail(err error) { h.config.Loop.Fail(err) }

// IsRecovering implements shard.Host.
func (h *Host) IsRecovering() bool { return h.config.Liveness.IsRecovering() }

// OnPeerChange implements liveness.Observer.
func (h *Host) OnPeerChange(node topology.NodeID) {
	h.Links.OnPeerChange(node)
	h.Caches.OnPeerChange(node)
	h.notifyGroups(node)
}

// findGroup returns the group of id if it is visible, or nil.
func (h *Host) findGroup(id shard.ID) *group {
	h.readClock()
	if g := h.groups[id]; g != nil && g.isVisible() {
		h.countVisit(g)
		return g
	}
	return nil
}

func (h *Host) findName(name string) *group { return h.names.Load(name) }

// FindShard implements shard.Host.
func (h *Host) FindShard(name string) (shard.ID, bool) {
	if g := h.findName(name); g != nil {
		return g.id, true
	}
	if g := h.findDetached(name); g != nil {
		return g.id, true
	}
	return 0, false
}

// Status implements shard.Host.
func (h *Host) Status(id shard.ID) (shard.Status, bool) {
	if g := h.findGroup(id); g != nil {
		return g.Status(), true
	}
	return shard.Status{}, false
}

// ListVoterNodes returns the other voters' nodes in the applied and the logged configurations of the local replica.
// After a restart, the replica waits for the check of each.
func (h *Host) ListVoterNodes(id shard.ID) []topology.NodeID {
	if g := h.findGroup(id); g != nil {
		return g.ListVoterNodes()
	}
	return nil
}

// ListShards returns the ids for which Status is true, sorted. It is for use outside the running loop: see ScanReplicas.
func (h *Host) ListShards() []shard.ID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.groups)), func(id shard.ID) bool { return h.findGroup(id) == nil })
}

// Progress implements shard.Host.
func (h *Host) Progress(id shard.ID, node topology.NodeID) shard.Progress {
	if g := h.findGroup(id); g != nil {
		return g.Progress(node)
	}
	return shard.Progress{}
}

// Observe implements shard.Host.
func (h *Host) Observe(observer shard.Observer) { h.observers = append(h.observers, observer) }

// Propose implements shard.Host.
func (h *Host) Propose(id shard.ID, write *shard.Write, done func(shard.Outcome, []byte)) {
	// An applied write has committed, so its repeat needs neither a leader nor space.
	if result, found := h.env.Results.FindPop(id, write); found {
		h.config.Loop.Defer(func() { done(shard.OutcomeDone, result) })
		return
	}
	g := h.admitRequest(id, done)
	if g == nil {
		return
	}
	if !h.config.Versions.IsActive(write.FindMinVersion(g.machine)) {
		// The sender has learned of a new cluster version first.
		h.config.Loop.Defer(func() { done(shard.OutcomeRedirect, nil) })
		return
	}
	growth := g.estimateGrowth(write)
	if node := h.findFullMember(g, growth); node != 0 {
		h.config.Loop.Defer(func() { done(shard.OutcomeDiskFull, binary.AppendUvarint(nil, uint64(node))) })
		return
	}
	if result := h.checkSizeLimit(g, growth); result != nil && !write.IsLoad {
		h.config.Loop.Defer(func() { done(shard.OutcomeShardFull, result) })
		return
	}
	g.Propose(write, growth, done)
}

// Read implements shard.Host.
func (h *Host) Read(id shard.ID, request *kv.Request, done func(shard.Outcome, []byte)) {
	if g := h.admitRequest(id, done); g != nil {
		g.Read(request, g.conflictTester, done)
	}
}

// admitRequest returns the group that takes a request, or redirects the request and returns nil.
func (h *Host) admitRequest(id shard.ID, done func(shard.Outcome, []byte)) *group {
	g := h.findGroup(id)
	if g == nil || !g.IsInService() {
		h.config.Loop.Defer(func() { done(shard.OutcomeRedirect, nil) })
		return nil
	}
	h.markDirty(g)
	return g
}

func (h *Host) change(id shard.ID, start func(*group) error) error {
	g := h.findGroup(id)
	if g == nil {
		return shard.ErrBusy
	}
	err := start(g)
	if err == nil {
		h.markDirty(g)
	}
	return err
}

// Reconfigure implements shard.Host.
func (h *Host) Reconfigure(id shard.ID, change shard.Change) error {
	return h.change(id, func(g *group) error { return g.Reconfigure(change) })
}

// UpdateSettings implements shard.Host.
func (h *Host) UpdateSettings(id shard.ID, settings *shard.Settings) error {
	return h.Reconfigure(id, shard.Change{Settings: settings})
}

// AddLearner implements shard.Host.
func (h *Host) AddLearner(id shard.ID, node topology.Node) error {
	return h.Reconfigure(id, shard.Change{AddedLearners: []topology.Node{node}})
}

// RemoveLearner implements shard.Host.
func (h *Host) RemoveLearner(id shard.ID, node topology.NodeID) error {
	return h.Reconfigure(id, shard.Change{RemovedLearners: []topology.NodeID{node}})
}

// SwapVoter implements shard.Host.
func (h *Host) SwapVoter(id shard.ID, incoming, outgoing topology.NodeID) error {
	return h.change(id, func(g *group) error { return g.SwapVoter(incoming, outgoing) })
}

// TransferLeader implements shard.Host.
func (h *Host) TransferLeader(id shard.ID, node topology.NodeID) error {
	return h.change(id, func(g *group) error { return g.TransferLeader(node) })
}
