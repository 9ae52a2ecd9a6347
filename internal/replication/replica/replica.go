// Package replica is one replica of one shard: Raft, leases, elections, handoffs and the order of reads and writes. It
// is a state machine without goroutines or timers. Its host feeds it events, calls Process, and then performs the
// Output. docs/internals/leases.md numbers the rules that the comments cite.
package replica

import (
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	// initialIndex is the index and the term of a new shard's state. It is above 0, so that the log alone cannot
	// initialize a replica.
	initialIndex = 1
	// activeDuration is how long after a request a shard goes ahead of idle ones.
	activeDuration = 10 * time.Second

	maxMessageBytes  = 256 << 10
	maxInflightCount = 1024
	// maxInflightBytes per round trip is the highest rate at which a follower receives one shard.
	maxInflightBytes = shard.MaxLoadBytes
	maxApplyingBytes = 1 << 20
	never            = mono.Time(math.MaxInt64)
)

// Replica routes events to its parts, each of which sees only the core and the inputs that it is given. It is not safe
// for concurrent use, except for its ReadState.
type Replica struct {
	core
	leases   leases
	election election
	// leadership is nil unless the replica leads, and requests while no client waits.
	leadership *leadership
	requests   *requests
	catchUp    *catchUp
	readState  ReadState

	matchedTerm uint64
	reported    reportedStatus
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

// Load returns the replica that stored describes. It is held until Release.
func Load(env *Environment, id shard.ID, stored Stored) (*Replica, error) {
	r := &Replica{core: core{
		env: env, shardID: id, id: stored.HardState.ReplicaId, log: stored.Log, state: stored.State,
		term: stored.HardState.Term, vote: stored.HardState.Vote, ReplicaState: loadedState,
	}}
	r.leases, r.election = leases{core: &r.core, needsEvaluation: true, joinDeadline: env.Now.Add(joinTimeout)}, election{core: &r.core, formerLeader: r.vote}
	r.readState.clock = env.Liveness.BoundedClock()
	if r.state == nil {
		r.state = &shard.State{}
	}
	if r.state.Config != nil {
		r.applyEvent(eventLoadRecords)
	}
	r.commit = max(stored.HardState.Commit, r.state.Index)
	r.lastIndex, _ = r.log.LastIndex()
	r.lastTerm, _ = r.log.Term(r.lastIndex)
	// A newer binary can have applied entries before it stored their version as that of the store.
	if version.Number(r.state.Version) > r.findMaxVersion() {
		return nil, fmt.Errorf("shard %x has version %d, because the cluster has finalized that version: run a newer sunkv", id, r.state.Version)
	}
	if stored.IsInstalling {
		r.applyEvent(eventBeginInstall)
	}
	r.io.storedTerm, r.io.storedVote = r.term, r.vote
	if err := r.appendUnapplied(r.log.Cached()); err != nil {
		return nil, err
	}
	raw, err := newRawNode(r.id, raftStorage{r}, r.state.Index)
	if err != nil {
		return nil, err
	}
	r.rawNode, r.peers = *raw, r.inlinePeerList[:0]
	r.summarizeConfig()
	r.updatePeers()
	if contact := stored.HardState.ContactReplica; contact != 0 && !r.IsInitialized() {
		r.ensurePeer(lease.Peer{Replica: contact, Node: topology.NodeID(stored.HardState.ContactNode)})
	}
	r.election.leaderlessSince = max(env.Now, r.env.VotingStart)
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
		State:     &shard.State{Index: initialIndex, Term: initialIndex, Config: config, HasRecordSum: true},
		Log:       raftlog.NewLog(env.Reader, id, initialIndex, initialIndex),
	}
	r, err := Load(env, id, stored)
	if err != nil {
		return nil, err
	}
	start := &raftlog.Position{Index: initialIndex, Term: initialIndex}
	r.queueLogWrite(&LogWrite{Write: raftlog.Write{Shard: id, Start: start, HardState: stored.HardState}, State: stored.State})
	r.election.prepareFirst()
	return r, nil
}

// ReadState returns the part of the replica that other goroutines may use.
func (r *Replica) ReadState() *ReadState { return &r.readState }

// Status implements shard.Host.Status.
func (r *Replica) Status() shard.Status {
	return shard.Status{
		Config: r.state.Config, Term: r.term, CommitIndex: r.commit, AppliedIndex: r.state.Index, UserBytes: r.state.UserBytes,
		DeletionCount: r.state.DeletionCount, DeletedKeyBytes: r.state.DeletedKeyBytes, HasRecordSum: r.state.HasRecordSum, HasWorkBacklog: r.hasWorkBacklog(),
		Leader: r.findLeaderNode(), IsLeader: r.leadership != nil && !r.IsRemoved() && !r.isUnreportedLeader(),
		HasLease: r.leases.hasLease(), IsChanging: r.isChanging(), IsFailover: r.election.isFailover, Predecessor: r.election.findPredecessorNode(),
	}
}

// Process applies the rules that the events since the last call have enabled, publishes the ReadState, and returns the work
// to do, or nil. Nothing leaves the replica in any other way, so the ReadState is never behind a message.
func (r *Replica) Process() *Output {
	r.wakeAt = never
	if !r.IsRemoved() {
		r.processCatchUp()
		if r.leadership != nil {
			r.finishCommittedLoads()
			r.leadership.process()
		}
		if r.leadership == nil {
			r.election.extendAfterPause()
			r.processElection()
		}
		r.leases.process()
		r.repeatAck()
		r.truncateLog()
		r.startApply()
	}
	if r.IsRemoved() {
		r.leases.processRemoval()
	}
	r.updateDiskReservation()
	r.publishReadState()
	r.processRequests()
	if status := (reportedStatus{r.state.Config, r.findLeaderNode(), r.isChanging()}); status != r.reported {
		r.reported = status
		r.ensureOutput().IsChanged = true
	}
	return r.takeOutput()
}

// takeOutput returns and clears the pending output, including the next wake-up time. It returns nil if there is none.
func (r *Replica) takeOutput() *Output {
	if r.wakeAt != never {
		r.ensureOutput().WakeAt = r.wakeAt
	}
	output := r.output
	r.output = nil
	return output
}

func (r *Replica) isUnreportedLeader() bool {
	return r.IsSuspendedLeader() || r.leadership != nil && !r.leadership.isEstablished
}

func (r *Replica) findLeaderNode() topology.NodeID {
	leader := r.leader
	if leader == raft.None && r.env.Now < r.election.successorUntil {
		leader = r.vote
	}
	if r.IsRemoved() || r.isUnreportedLeader() {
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
