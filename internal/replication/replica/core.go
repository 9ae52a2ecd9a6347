package replica

import (
	"go.etcd.io/raft/v3"

	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/shard"
)

// core is the Raft state, the peers and the pending output, which all parts of a Replica share.
type core struct {
	env     *Environment
	shardID shard.ID
	id      uint64
	// rawNode lags behind the replica on the fast path, so all other code gets it from syncRaft.
	rawNode raft.RawNode
	log     raftlog.Log
	// state is the applied state. Its Config is nil until the replica is initialized.
	state   *shard.State
	summary configSummary
	// newestConfig is a committed configuration that is newer than the applied one, or nil.
	newestConfig *shard.Config
	// peers holds the other members, and replicas that sent a message but are not in the applied configuration.
	peers []*peerState
	// inlinePeerList and inlinePeers are the memory of a usual number of peers. Each separate object would cost every event a cache miss.
	inlinePeerList [inlinePeerCount]*peerState
	inlinePeers    [inlinePeerCount]peerState

	// These mirror the RawNode, or replace it on the fast path. Every call that can change it is followed by drainReady.
	role                raft.StateType
	leader              uint64
	term, vote          uint64
	commit              uint64
	lastIndex, lastTerm uint64

	// unapplied holds the log entries after state.Index, stored or not (rule 13). The ReadState shares its elements.
	unapplied []*entry
	io        storageProgress
	// replicatedIndex is stored by all members, as far as this replica knows.
	replicatedIndex uint64
	lastActive      mono.Time
	ReplicaState
	// hasHadVisibilityTime reports that an entry with a visibility time was ever appended.
	hasHadVisibilityTime bool
	// hashedEpoch is the argument of SetHashedEpoch.
	hashedEpoch uint32

	// windowWaiter is nil unless the replica waits for the node's write window. It outlives writes that were refused meanwhile, so
	// that their next attempts keep its position. Once granted, it lasts until the end of the next Process.
	windowWaiter *flow.Waiter
	// diskReservation is nil without an unapplied amplified entry.
	diskReservation *diskReservation
	// output is nil while there is none.
	output *Output
	wakeAt mono.Time
}

// configSummary holds what every event needs of the applied configuration, whose memory is rarely in the CPU's cache.
type configSummary struct {
	phase               shard.Phase
	isJoint, hasReaders bool
	isDetached          bool
	// isHashedEpoch is shard.Config.IsSumEpoch for hashedEpoch.
	isHashedEpoch bool
}

// summarizeConfig derives summary, the ReplicaState and the peers' membership from the applied configuration.
func (c *core) summarizeConfig() {
	config := c.state.Config
	c.summary = configSummary{phase: config.Phase(), isJoint: config.IsJoint(), hasReaders: len(config.GetSettings().GetReaderNodes()) > 0, isDetached: config.IsDetached()}
	c.summary.isHashedEpoch = config.IsSumEpoch(uint64(c.hashedEpoch))
	if config.IsQuarantined(c.id) {
		c.applyEvent(eventQuarantine)
	} else {
		c.applyEvent(eventTrust)
	}
	if c.state.HasReadDamage && !c.isDamaged() {
		c.applyEvent(eventSetDamage)
	}
	for _, peer := range c.peers {
		peer.isMember = config.FindReplica(peer.Replica) != nil
	}
}

// ID returns the replica id.
func (c *core) ID() uint64 { return c.id }

// State returns the applied state, which must not be modified.
func (c *core) State() *shard.State { return c.state }

// Phase returns the phase of the applied state.
func (c *core) Phase() shard.Phase { return c.summary.phase }

// IsDetached is shard.Config.IsDetached for the applied state.
func (c *core) IsDetached() bool { return c.summary.isDetached }

// ServesClients reports whether the applied state is complete, and has a name that clients can address.
func (c *core) ServesClients() bool {
	return c.summary.phase == shard.Phase_PHASE_SERVING && !c.summary.isDetached
}

// IsActive reports whether the replica has seen a request or a write recently.
func (c *core) IsActive() bool {
	return c.lastActive != 0 && c.env.Now.Sub(c.lastActive) < activeDuration
}

func (c *core) isVoter() bool { return c.state.Config.FindReplica(c.id).IsVoter() }

// hasResponsiveQuorum reports whether enough voters answer heartbeats to elect and to commit.
func (c *core) hasResponsiveQuorum() bool {
	return c.state.Config.HasQuorum(func(member *shard.Member) bool { return c.env.Liveness.IsResponsive(member.Node()) })
}

// CommitIndex returns the last index that this replica knows to be committed.
func (c *core) CommitIndex() uint64 { return c.commit }

// LastEntry returns the index and the term of the last log entry, which may not be committed.
func (c *core) LastEntry() (index, term uint64) { return c.lastIndex, c.lastTerm }

// scheduleWakeup makes Process run again at deadline, if that is in the future.
func (c *core) scheduleWakeup(deadline mono.Time) {
	if deadline > c.env.Now {
		c.wakeAt = min(c.wakeAt, deadline)
	}
}

// pollDeadline reports whether deadline has expired, and otherwise schedules a wakeup for it.
func (c *core) pollDeadline(deadline mono.Time) (isExpired bool) {
	c.scheduleWakeup(deadline)
	return c.env.Now >= deadline
}
