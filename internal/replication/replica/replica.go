// Package replica is one replica of one shard: Raft, leases, elections, handoffs and the order of reads and writes. It
// is a state machine without goroutines or timers. Its host feeds it events, calls Process, and then performs the
// Output. docs/internals/leases.md numbers the rules that the comments cite.
package replica

import (
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

const (
	// initialIndex is the index and the term of a new shard's state. It is above 0, so that the log alone cannot
	// initialize a replica.
	initialIndex = 1
	// activeDuration is how long after a request a shard goes ahead of idle ones.
	activeDuration = 10 * time.Second

	maxMessageBytes  = 256 << 10
	maxInflightCount = 1024
	maxInflightBytes = 8 << 20
	maxApplyingBytes = 1 << 20
	never            = mono.Time(math.MaxInt64)
)

// Host is what the replicas of a node share.
type Host interface {
	// IsDelivered reports whether node has processed, or will never receive, what was sent to it up to sentAt.
	IsDelivered(node topology.NodeID, sentAt mono.Time) bool
	// QueueResync calls Resync once the link to node has room, unless NotifyPeerChange comes first.
	QueueResync(id shard.ID, node topology.NodeID, priority ResyncPriority)
}

// Environment holds the dependencies of all replicas of a node.
type Environment struct {
	Host     Host
	Node     topology.NodeID
	Liveness *liveness.Monitor
	Reader   storage.Reader
	Rand     *rand.Rand
	// Now is the time of the current event. The host updates it before it calls a replica.
	Now mono.Time
	// StartedAt is when the node's process started.
	StartedAt mono.Time
	// MaxLogEntryCount and MaxLogBytes bound the log that is kept for a lagging member.
	MaxLogEntryCount uint64
	MaxLogBytes      int
	// ReadLinkMbitS returns the capacity of the links between regions, or 0 if it is unknown.
	ReadLinkMbitS func() float64
	// QueuedWriteBytes is the size of all proposals that await their result.
	QueuedWriteBytes int
	window           nodeWindow
	// received holds the decoded entries of the append that is being stepped.
	received []*entry
	// stepped is the memory of the Raft message that is being stepped.
	stepped          raftpb.Message
	deferredMessages deferredMessages
	proposed         proposalBuffer
	spareOutputs     freeList[Output]
	spareMessages    freeList[Message]
	spareEntries     freeList[raftlog.Entry]
	spareLogWrites   freeList[LogWrite]
	spareTasks       freeList[ApplyTask]
	spareRequests    freeList[requests]
	// QueuedApplyBytes is the total SizeBytes of the ApplyTasks that wait to be run.
	QueuedApplyBytes int
	Results          ResultCache
	// MaxLeaderless is the longest time that the winner of an election had known no leader while a quorum was responsive.
	MaxLeaderless time.Duration
}

// Replica is not safe for concurrent use, except for its ReadState.
type Replica struct {
	env     *Environment
	shardID shard.ID
	id      uint64
	// raw takes input only through accessRaft.
	raw      *raft.RawNode
	deferred deferredInput
	log      raftlog.Log
	// state is the applied state. Its Config is nil until the replica is initialized.
	state   *shard.State
	summary configSummary
	// peers holds the other members, and replicas that sent a message but are not in the applied configuration.
	peers []*peerState

	// These mirror the RawNode. Every call that can change it is followed by drainReady.
	role                raft.StateType
	leader              uint64
	term, vote          uint64
	commit              uint64
	lastIndex, lastTerm uint64

	// unapplied holds the log entries after state.Index, stored or not (rule 13). The ReadState shares its elements.
	unapplied []*entry
	// hasDroppedAppend reports that admitAppend refused the last append.
	hasDroppedAppend bool
	io               storageProgress

	grantor    lease.Grantor
	holder     lease.Holder
	evaluation lease.Evaluation
	// evaluatedVersion is the holder's version at the last evaluation.
	evaluatedVersion uint64
	needsEvaluation  bool
	gate             ReadState

	election election
	// leadership is nil unless the replica leads.
	leadership *leadership
	catchUp    *catchUp
	requests   *requests
	// replicatedIndex is stored by all members, as far as this replica knows.
	replicatedIndex uint64
	lastActive      mono.Time
	// newestConfig is a committed configuration that is newer than the applied one, or nil.
	newestConfig *shard.Config
	isRemoved    bool

	reported reportedStatus
	// output is nil while there is none.
	output *Output
	wakeAt mono.Time
}

// configSummary holds what every event needs of the applied configuration, whose memory is rarely in the CPU's cache.
type configSummary struct {
	phase               shard.Phase
	isJoint, hasReaders bool
	// isSoleVoter reports that this replica is a quorum by itself.
	isSoleVoter bool
}

// reportedStatus is what observers were last told.
type reportedStatus struct {
	config     *shard.Config
	leader     topology.NodeID
	isChanging bool
}

// Stored is a replica as it was read from disk.
type Stored struct {
	HardState *raftlog.HardState
	// State is nil for an uninitialized replica.
	State        *shard.State
	Log          raftlog.Log
	IsInstalling bool
}

// Load returns the replica that stored describes.
func Load(env *Environment, id shard.ID, stored Stored) (*Replica, error) {
	r := &Replica{
		env: env, shardID: id, id: stored.HardState.ReplicaId, log: stored.Log, state: stored.State,
		term: stored.HardState.Term, vote: stored.HardState.Vote, needsEvaluation: true,
	}
	if r.state == nil {
		r.state = &shard.State{}
	}
	r.commit = max(stored.HardState.Commit, r.state.Index)
	r.lastIndex, _ = r.log.LastIndex()
	r.lastTerm, _ = r.log.Term(r.lastIndex)
	r.io.isInstalling = stored.IsInstalling
	r.io.storedTerm, r.io.storedVote = r.term, r.vote
	if err := r.appendUnapplied(r.log.Cached()); err != nil {
		return nil, err
	}
	var err error
	r.raw, err = raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: raftStorage{Log: &r.log, replica: r}, Applied: r.state.Index, Logger: raftLogger{},
		// Replicas are not ticked, except to make a leader step down.
		HeartbeatTick: 1, ElectionTick: 2,
		PreVote: true, CheckQuorum: true, StepDownOnRemoval: true, AsyncStorageWrites: true, DisableProposalForwarding: true,
		// The replica finds the committed entries itself, so the library should hand over as few as it can.
		MaxCommittedSizePerReady: 1,
		MaxSizePerMsg:            maxMessageBytes, MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes,
	})
	if err != nil {
		return nil, err
	}
	r.summarizeConfig()
	r.updatePeers()
	if contact := stored.HardState.ContactReplica; contact != 0 && !r.IsInitialized() {
		r.ensurePeer(lease.Peer{Replica: contact, Node: topology.NodeID(stored.HardState.ContactNode)})
	}
	r.election.leaderlessSince = max(env.Now, r.votingStart())
	return r, nil
}

// NewUninitialized returns a replica without a state. It votes, and asks for a state when a leader contacts it.
func NewUninitialized(env *Environment, id shard.ID, replicaID uint64) (*Replica, error) {
	return Load(env, id, Stored{HardState: &raftlog.HardState{ReplicaId: replicaID}, Log: raftlog.NewLog(env.Reader, id, 0, 0)})
}

// Create returns this node's replica of a shard's first configuration.
func Create(env *Environment, config *shard.Config) (*Replica, error) {
	id := config.ShardID()
	stored := Stored{
		HardState: &raftlog.HardState{ReplicaId: config.FindNode(env.Node).ReplicaId, Term: initialIndex, Commit: initialIndex},
		State:     &shard.State{Index: initialIndex, Term: initialIndex, Config: config},
		Log:       raftlog.NewLog(env.Reader, id, initialIndex, initialIndex),
	}
	r, err := Load(env, id, stored)
	if err != nil {
		return nil, err
	}
	start := &raftlog.Position{Index: initialIndex, Term: initialIndex}
	r.queueLogWrite(&LogWrite{Write: raftlog.Write{Shard: id, Start: start, HardState: stored.HardState}, State: stored.State})
	r.prepareFirstElection()
	return r, nil
}

// summarizeConfig must follow every change of the applied configuration.
func (r *Replica) summarizeConfig() {
	config := r.state.Config
	r.summary = configSummary{phase: config.Phase(), isJoint: config.IsJoint(), hasReaders: len(config.GetSettings().GetReaderNodes()) > 0}
	r.summary.isSoleVoter = config.HasQuorum(func(member *shard.Member) bool { return member.ReplicaId == r.id })
	for _, peer := range r.peers {
		peer.isMember = config.FindReplica(peer.Replica) != nil
	}
}

// ID returns the replica id.
func (r *Replica) ID() uint64 { return r.id }

// IsInitialized reports whether the replica has a state.
func (r *Replica) IsInitialized() bool { return r.state.Config != nil }

// State returns the applied state, which must not be modified.
func (r *Replica) State() *shard.State { return r.state }

// Phase returns the phase of the applied state.
func (r *Replica) Phase() shard.Phase { return r.summary.phase }

// ReadState returns the part of the replica that other goroutines may use.
func (r *Replica) ReadState() *ReadState { return &r.gate }

// IsActive reports whether the replica has seen a request or a write recently.
func (r *Replica) IsActive() bool {
	return r.lastActive != 0 && r.env.Now.Sub(r.lastActive) < activeDuration
}

// Status implements shard.Host.Status.
func (r *Replica) Status() shard.Status {
	return shard.Status{
		Config: r.state.Config, Term: r.term, AppliedIndex: r.state.Index, UserBytes: r.state.UserBytes,
		DeletionCount: r.state.DeletionCount, Leader: r.findLeaderNode(), IsLeader: r.leadership != nil && !r.isRemoved,
		HasLease: r.hasLease(), IsChanging: r.isChanging(),
	}
}

// Process applies the rules that the events since the last call have enabled, publishes the ReadState, and returns the work
// to do, or nil. Nothing leaves the replica in any other way, so the ReadState is never behind a message.
func (r *Replica) Process() *Output {
	r.wakeAt = never
	if !r.isRemoved {
		r.processCatchUp()
		if r.leadership != nil {
			r.processLeadership()
		}
		if r.leadership == nil {
			r.processElection()
		}
		r.processLease()
		r.truncateLog()
		r.startApply()
	}
	if r.isRemoved {
		r.processRemoval()
	}
	r.publishGate()
	r.processRequests()
	if status := (reportedStatus{r.state.Config, r.findLeaderNode(), r.isChanging()}); status != r.reported {
		r.reported = status
		r.ensureOutput().IsChanged = true
	}
	if r.wakeAt != never {
		r.ensureOutput().WakeAt = r.wakeAt
	}
	output := r.output
	r.output = nil
	return output
}

// hasReached reports whether deadline has come. If not, Process runs again then.
func (r *Replica) hasReached(deadline mono.Time) bool {
	if r.env.Now >= deadline {
		return true
	}
	r.wakeAt = min(r.wakeAt, deadline)
	return false
}

func (r *Replica) findLeaderNode() topology.NodeID {
	leader := r.leader
	if leader == raft.None && r.env.Now < r.election.successorUntil {
		leader = r.vote
	}
	if r.isRemoved {
		return 0
	}
	if leader == r.id {
		return r.env.Node
	}
	if peer := r.findPeer(leader); peer != nil {
		return peer.Node
	}
	return 0
}

func (r *Replica) isVoter() bool { return r.state.Config.FindReplica(r.id).IsVoter() }

// hasResponsiveQuorum reports whether enough voters answer heartbeats to elect and to commit.
func (r *Replica) hasResponsiveQuorum() bool {
	return r.state.Config.HasQuorum(func(member *shard.Member) bool { return r.env.Liveness.IsResponsive(member.Node()) })
}
