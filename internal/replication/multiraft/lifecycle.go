package multiraft

import (
	"fmt"

	"sunkv/internal/kv"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// loadGroups starts a group for every stored hard state.
func (h *Host) loadGroups() error {
	shards, err := scanReplicaRecords(h.config.Engine)
	for index, records := range shards {
		if records.id.FindPartition(h.config.count) != h.config.index {
			continue
		}
		if records.hasRecord(shard.SuffixRetired) {
			h.Caches.MarkRetired(records.id)
		}
		if err == nil && records.hasRecord(shard.SuffixHardState) {
			err = h.loadGroup(&shards[index])
		}
	}
	return err
}

func (h *Host) loadGroup(records *replicaRecords) error {
	id := records.id
	stored := replica.Stored{HardState: &raftlog.HardState{}, IsInstalling: h.useCopier().IsInstalling(id)}
	start := &raftlog.Position{}
	var err error
	if stored.State, err = shard.LoadState(records, id); err != nil {
		return err
	}
	if err := shard.LoadReplicaRecord(records, id, shard.SuffixHardState, stored.HardState); err != nil {
		return err
	}
	if err := shard.LoadReplicaRecord(records, id, shard.SuffixLogStart, start); err != nil {
		return err
	}
	if stored.Log, err = raftlog.LoadLog(h.config.Engine, id, start, stored.State.GetIndex()); err != nil {
		return err
	}
	loaded, err := replica.Load(&h.env, id, stored)
	if err != nil {
		return err
	}
	g := h.addGroup(id, loaded)
	h.held = append(h.held, g)
	if records.hasRecord(shard.SuffixRetired) {
		h.Fence(id)
	}
	if g.FindMemberNode() != h.config.Self.ID {
		h.markOrphan(g)
	}
	if stored.IsInstalling {
		h.config.Loop.Defer(func() { h.finishInstall(g) })
	}
	if g.State().HasReadDamage {
		h.config.Loop.Defer(func() { h.reportDamagedState(g) })
	}
	if g.State().Config.HasRemoved(g.ID()) {
		g.Remove()
	}
	return nil
}

func (h *Host) addGroup(id shard.ID, added *replica.Replica) *group {
	g := &group{Replica: added, id: id}
	h.insertGroup(g)
	h.registerName(g)
	h.totals.update(g)
	return g
}

// registerName makes a group reachable by its name while it is visible and not detached, unless a newer shard of that name is here.
func (h *Host) registerName(g *group) {
	if g.machine == nil && g.IsInitialized() {
		g.name = topology.FindBaseName(string(g.State().Config.Name))
		g.isSystem = topology.IsSystemShard(g.name)
		h.index.addGroup(g)
		g.machine = h.config.SelectMachine(g.name)
		g.conflictTester, _ = g.machine.(kv.ConflictTester)
	}
	if g.machine != nil && g.isAttached == g.IsDetached() {
		g.isAttached = !g.isAttached
		if other := h.findName(g.name); g.isAttached && g.isVisible() && (other == nil || other.State().Config.Incarnation <= g.State().Config.Incarnation) {
			h.names.Store(g.name, g)
		}
	}
	if g.machine != nil && (!g.isAttached || !g.isVisible()) {
		h.names.CompareAndDelete(g.name, g)
	}
}

// findTombstone returns the tombstone of id, which is empty if there is none. If ok is false, no replica of id may
// start or answer.
func (h *Host) findTombstone(id shard.ID) (tombstone *replica.Tombstone, ok bool) {
	tombstone = &replica.Tombstone{}
	isRetired, err := shard.IsRetired(h.config.Engine, id)
	if isRetired {
		return nil, false
	}
	if err == nil {
		err = shard.LoadReplicaRecord(h.config.Engine, id, shard.SuffixTombstone, tombstone)
	}
	if err != nil {
		h.config.Loop.Fail(err)
		return nil, false
	}
	return tombstone, true
}

// CreateShard implements shard.Host.
func (h *Host) CreateShard(config *shard.Config) {
	h.readClock()
	id, member := config.ShardID(), config.FindNode(h.config.Self.ID)
	if member == nil || config.Generation != 1 || h.groups[id] != nil || h.useCopier().HasCopy(id) {
		return
	}
	if tombstone, ok := h.findTombstone(id); !ok || tombstone.ReplicaId >= member.ReplicaId {
		return
	}
	if !h.isCreationHeld(id, config, nil) {
		created, err := replica.Create(&h.env, config)
		if g := h.startGroup(id, created, err); g != nil && h.isVoteHeld(id, h.config.Self.ID, nil) {
			g.Hold()
			h.held = append(h.held, g)
		}
	}
}

// HasStarted reports whether this node has, or has had, a replica of id.
func (h *Host) HasStarted(id shard.ID) bool {
	if h.groups[id] != nil {
		return true
	}
	tombstone, mayStart := h.findTombstone(id)
	return !mayStart || tombstone.ReplicaId != 0
}

func (h *Host) startGroup(id shard.ID, created *replica.Replica, err error) *group {
	if err != nil {
		h.config.Loop.Fail(fmt.Errorf("create a replica of shard %x: %w", id, err))
		return nil
	}
	g := h.addGroup(id, created)
	g.Release()
	h.raiseLoadedTermEpoch(g)
	h.markDirty(g)
	return g
}

// dispatch hands a message to its replica. It creates one that a leader or a candidate expects, and answers for one
// that was removed.
func (h *Host) dispatch(from topology.NodeID, message *replica.Message) {
	if h.Caches.DispatchMessage(from, message) {
		return
	}
	if message.Kind.IsVoteRequest() {
		h.observeVoteRequest(from, message)
	}
	if message.Kind.IsVoteRequest() && message.Config != nil {
		h.CreateShard(message.Config)
	}
	id := shard.ID(message.ShardId)
	g := h.groups[id]
	h.Links.RevokeIfRefused(from, message)
	switch {
	case message.To == 0, h.isMessageHeld(message):
	case message.Kind == replica.Kind_KIND_CREATE:
		h.CreateShard(message.Config)
	case message.Kind == replica.Kind_KIND_PREFETCH:
		h.prefetchState(from, message)
	case g != nil && (g.IsHeld() || g.IsFenced()), g != nil && h.isVoteRequestHeld(from, message):
		h.Links.RefuseGrants(from, message)
	case g != nil && g.ID() == message.To && (!g.IsRemoved() || message.Kind == replica.Kind_KIND_RELEASE_ACK):
		h.stepGroup(g, from, message)
	case g != nil && g.ID() >= message.To:
		h.Links.AnswerAsRemoved(from, message, g.BuildTombstone())
	case g != nil && g.isVisible() && g.State().Config.FindReplica(g.ID()).IsVoter():
		// This voter has missed its replacement. The sender's configuration removes it, and decides whether it is archived.
		h.QueryMembership(id, from, message.From)
		h.Links.RefuseGrants(from, message)
	case g != nil:
		// A node holds one member of a shard, so a later member here proves that this one was removed.
		g.Remove()
		h.markDirty(g)
		h.Links.RefuseGrants(from, message)
	default:
		h.dispatchToAbsent(from, message)
	}
}

func (h *Host) dispatchToAbsent(from topology.NodeID, message *replica.Message) {
	id := shard.ID(message.ShardId)
	tombstone, ok := h.findTombstone(id)
	if !ok {
		h.Links.RefuseGrants(from, message)
		return
	}
	// A replica that granted and crashed before its first write has left no tombstone (rule 15).
	if tombstone.ReplicaId >= message.To || message.Kind == replica.Kind_KIND_RELEASE {
		h.Links.AnswerAsRemoved(from, message, tombstone)
		return
	}
	// A follower's read grant can overtake the leader's first message.
	isExpected := message.Kind.IsFromLeader() || message.Kind.IsVoteRequest() || message.Kind == replica.Kind_KIND_GRANT && message.IsReadGrant
	if !isExpected || h.config.Liveness.FindIssuedNodeLease(from) == nil ||
		h.isCreationHeld(id, message.Config, message.VoterNodes, from) || h.isVoteRequestHeld(from, message) {
		h.Links.RefuseGrants(from, message)
		return
	}
	created, err := replica.NewUninitialized(&h.env, id, message.To)
	if g := h.startGroup(id, created, err); g != nil {
		h.stepGroup(g, from, message)
	}
}

func (h *Host) finishInstall(g *group) {
	h.useCopier().FinishInstall(g.id, func() {
		g.FinishInstall()
		h.reportDamagedState(g)
		h.markDirty(g)
	})
}

// destroyGroup deletes a removed replica, and hands its records to the Copier.
func (h *Host) destroyGroup(g *group) {
	if g.isDivergedLearner() {
		g.disposal = archiveRecords
	}
	if h.awaitsLogReplay(g) {
		return
	}
	job, archivedState := logJob{Owner: g, ShardID: g.id}, g.State()
	if replay := g.replay; replay != nil && replay.state != nil {
		// PrepareDestroy deletes the applied state that these writes include.
		job.ExtraWrites, archivedState = append(job.ExtraWrites, func(batch storage.Batch) { replay.writes.CopyWrites(batch) }), replay.state
	}
	job.ExtraWrites = append(job.ExtraWrites, g.PrepareDestroy())
	if g.IsInitialized() {
		isQuarantined, isUncompared := g.State().Config.IsQuarantined(g.ID()), g.BuildTombstone().Config.IsUncompared(g.ID())
		if isQuarantined || g.disposal == archiveRecords || isUncompared {
			job.ExtraWrites = append(job.ExtraWrites, h.useCopier().PrepareArchive(archivedState, isUncompared && !isQuarantined))
		}
		job.ExtraWrites = append(job.ExtraWrites, h.useCopier().PrepareRetain(h.findRetainedState(g)))
	}
	h.logWriter.QueueJob(job)
}

func (h *Host) finishDestroy(g *group) {
	h.deleteGroup(g)
	delete(h.orphans, g.id)
	h.index.tree.Delete(g)
	if g.IsInitialized() {
		h.names.CompareAndDelete(g.name, g)
		h.useCopier().FinishRetain(g.id)
		h.markChanged(g)
	}
}
