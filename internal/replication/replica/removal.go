package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// A replica without a leader asks whether it is still a member, at intervals that double between these bounds.
const (
	minInquiryInterval = 2 * time.Second
	maxInquiryInterval = time.Minute
)

// queryMembership finds the current leader, or proof that this replica was removed while it was out of reach.
func (e *election) queryMembership() {
	waited := max(e.lastInquiry.Sub(e.leaderlessSince), 0)
	if e.electableSince != 0 {
		// A voter that campaigns learns of its removal from the replies. In a mass failover, inquiries would double the messages.
		waited = max(waited, tieBreakDuration)
	}
	// A candidate that has asked for this replica's vote still counts it as a member.
	since := max(e.lastInquiry, e.leaderlessSince, e.firstPermitAt, e.termSince, e.deferUntil)
	if !e.pollDeadline(since.Add(min(max(waited, minInquiryInterval), maxInquiryInterval))) {
		return
	}
	if !e.IsActive() && e.env.Now.Sub(since) < maxInquiryInterval &&
		slices.ContainsFunc(e.peers, func(peer *peerState) bool { return e.env.Links.HasRecentQueue(peer.Node) }) {
		// After a restart, the answers would delay the leaders' first messages, which make them needless.
		e.scheduleWakeup(e.env.Now.Add(e.drawDuration(minInquiryInterval, 2*minInquiryInterval)))
		return
	}
	e.lastInquiry = e.env.Now
	e.scheduleWakeup(e.env.Now.Add(minInquiryInterval))
	for _, peer := range e.peers {
		e.sendInquiry(peer.Peer)
	}
	for _, member := range e.newestConfig.GetMembers() {
		if member.ReplicaId != e.id && e.findPeer(member.ReplicaId) == nil {
			e.sendInquiry(lease.Peer{Replica: member.ReplicaId, Node: member.Node()})
		}
	}
}

// sendInquiry skips a silent node. The inquiries of all shards would wait for its next connection, and delay the elections.
func (e *election) sendInquiry(to lease.Peer) {
	if e.env.Liveness.SilentFor(to.Node) == 0 {
		e.send(to, &Message{Kind: Kind_KIND_INQUIRY})
	}
}

func (r *Replica) answerMembershipQuery(from lease.Peer) {
	if r.IsInitialized() {
		r.sendMembers(from)
		r.requestContact(from.Replica)
	}
}

func (c *core) sendMembers(to lease.Peer) {
	c.send(to, &Message{Kind: Kind_KIND_MEMBERS, Config: stripConfig(c.state.Config, c.appliedTermEpoch())})
}

// stripConfig returns only the membership of config, and Settings.UncomparedReplicas.
func stripConfig(config *shard.Config, termEpoch uint32) *shard.Config {
	stripped := &shard.Config{Generation: config.GetGeneration(), NextReplicaId: config.GetNextReplicaId(), Members: config.GetMembers(), TermEpoch: termEpoch}
	if replicaIDs := config.GetSettings().GetUncomparedReplicas(); len(replicaIDs) > 0 {
		stripped.Settings = &shard.Settings{UncomparedReplicas: replicaIDs}
	}
	return stripped
}

// isNewerConfig orders by term epoch first, because a lost history can have any generation.
func isNewerConfig(config *shard.Config, termEpoch uint32, generation uint64) bool {
	return cmp.Or(cmp.Compare(config.GetTermEpoch(), termEpoch), cmp.Compare(config.GetGeneration(), generation)) > 0
}

func (c *core) isBeyondApplied(config *shard.Config) bool {
	return isNewerConfig(config, c.appliedTermEpoch(), c.state.Config.GetGeneration())
}

// learnConfig records a configuration that another replica has applied.
func (r *Replica) learnConfig(config *shard.Config) {
	if !r.isBeyondApplied(config) || !isNewerConfig(config, r.newestConfig.GetTermEpoch(), r.newestConfig.GetGeneration()) {
		return
	}
	r.newestConfig = config
	// If a lost entry has added this replica, the later history may not have used its id yet, or have given it to another node.
	isMemberOfEarlierEpoch := config.TermEpoch > r.appliedTermEpoch() && r.state.Config.FindReplica(r.id) != nil
	// A prefetched state names no node for this learner, so its host cannot tell that it belongs to a former node id.
	isUnnamedLearner := r.IsInitialized() && config.FindReplica(r.id) != nil && r.FindMemberNode() == 0
	if config.HasRemoved(r.id) || (isMemberOfEarlierEpoch || isUnnamedLearner) && config.FindReplica(r.id).Node() != r.env.Node {
		r.Remove()
	}
}

// Remove takes the replica out of service for good. The caller has proof that it is no longer a member.
func (r *Replica) Remove() {
	if r.IsRemoved() {
		return
	}
	r.applyEvent(eventRemove)
	r.io.installCount++
	r.windowWaiter.Cancel()
	r.env.DiskSpace.Waiters.RemoveWaiter(uint64(r.shardID))
	r.cancelCatchUp()
	r.abandonRequests(0)
	r.removePeers(func(*peerState) bool { return true })
}

// CanDestroy reports whether the replica is removed and has no work outstanding. A fenced replica cannot release
// its grants, and its shard never commits again.
func (r *Replica) CanDestroy() bool {
	return r.IsRemoved() && !r.IsDestroying() && r.io.pendingWriteCount == 0 && !r.io.isApplying && !r.isInstalling() && !r.HasCacheGrants() &&
		(r.IsFenced() || !r.leases.mayBindGrantor())
}

// BuildTombstone returns what remains of a removed replica.
func (c *core) BuildTombstone() *Tombstone {
	config, termEpoch := c.state.Config, c.appliedTermEpoch()
	if c.newestConfig != nil {
		config, termEpoch = c.newestConfig, c.newestConfig.TermEpoch
	}
	return &Tombstone{ReplicaId: c.id, Config: stripConfig(config, termEpoch)}
}

// PrepareDestroy returns the writes that replace the replica's Raft state with a tombstone. Its records stay.
func (r *Replica) PrepareDestroy() func(storage.Batch) {
	r.applyEvent(eventDestroy)
	// A read that finishes later still causes a Process, but no answer to a Release would reach this replica.
	r.leases.holder = lease.Holder{}
	id, tombstone := r.shardID, peer.Marshal(r.BuildTombstone())
	write := raftlog.Write{Shard: id, DeleteFrom: r.log.StartIndex() + 1, DeleteTo: r.lastIndex + 1}
	return func(batch storage.Batch) {
		write.AddTo(batch)
		for _, suffix := range []byte{shard.SuffixApplied, shard.SuffixConfig, shard.SuffixHardState, shard.SuffixLogStart} {
			batch.Delete(shard.EncodeReplicaKey(id, suffix))
		}
		batch.Put(shard.EncodeReplicaKey(id, shard.SuffixTombstone), tombstone)
	}
}

// Answer returns the reply of a removed replica to message, or nil. It holds no grant and is bound by none (rule 15).
func (t *Tombstone) Answer(message *Message) *Message {
	reply := &Message{ShardId: message.ShardId, From: message.To, To: message.From, Epoch: message.Epoch, Sequence: message.Sequence, IsReadGrant: message.IsReadGrant}
	switch {
	case message.Kind == Kind_KIND_GRANT || message.Kind == Kind_KIND_REVOKE:
		reply.Kind = Kind_KIND_RELEASE
	case message.Kind == Kind_KIND_RELEASE:
		reply.Kind = Kind_KIND_RELEASE_ACK
	// A leader that sends heartbeats here may have missed its successor.
	case message.Kind == Kind_KIND_INQUIRY || message.Kind.IsVoteRequest(), message.Kind == Kind_KIND_HEARTBEAT && message.TermEpoch <= t.Config.GetTermEpoch():
		reply.Kind, reply.Config = Kind_KIND_MEMBERS, t.Config
	case message.Kind.IsFromLeader() && message.TermEpoch > 0:
		// A lost entry may have removed this replica. No log has this index, so the leader removes it again.
		reply.Kind, reply.Index = Kind_KIND_SUSPECT, math.MaxUint64
	default:
		return nil
	}
	return reply
}
