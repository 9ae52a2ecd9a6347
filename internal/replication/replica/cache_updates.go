package replica

import (
	"slices"

	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/shard"
	"sunkv/internal/version"
)

// This file has the changes of a cache's notices and records.

// stepOpen starts the subscription at the leader's applied state.
func (c *Cache) stepOpen(leader lease.Peer, message *Message) {
	r, data := &c.base, message.Subscription
	state := data.GetState()
	if c.isOpen || state.GetConfig().ShardID() != r.shardID {
		return // A duplicate of the request can open the subscription again. Its updates fit or end it.
	}
	records := c.Records()
	c.isResumed = records != nil && r.state.SharesHistory(data.Base) && data.Base.Index == r.state.Index &&
		records.Resume(state.Index, slices.Concat(data.Effects...)) == nil
	if !c.isResumed {
		c.replaceRecords(c.pool.NewCache(uint64(r.shardID), state.Index))
	}
	c.Records().SetTermEpoch(shard.ComputeTermEpoch(message.Term))
	c.isOpen, c.leaselessSince = true, 0
	r.state, r.leader, r.term, r.commit, r.lastIndex = state, leader.Replica, message.Term, state.Index, state.Index
	c.adoptConfig()
	if !c.mayHoldRecords(state.Config.Settings, state.Version) || !c.appendNotices(message) {
		c.Erase()
		return
	}
	c.acknowledge(leader)
}

// stepUpdate is rule L2: it takes only an update that continues both the notices and the effects of its leader's term.
func (c *Cache) stepUpdate(leader lease.Peer, message *Message) {
	r, effects := &c.base, message.Subscription.GetEffects()
	lastIndex := message.Index + uint64(len(message.Entries))
	switch {
	case !c.isOpen || message.Term != r.term:
		c.unsubscribe()
	case lastIndex <= r.lastIndex && message.Commit <= r.state.Index: // A duplicate.
	case message.Index != r.lastIndex, message.Commit != r.state.Index+uint64(len(effects)), message.Commit > lastIndex:
		c.unsubscribe()
	case !c.appendNotices(message) || !c.applyEffects(effects):
		c.Erase()
	default:
		c.acknowledge(leader)
	}
}

// acknowledge takes effect after Process has published the notices to readers (rule 13).
func (c *Cache) acknowledge(leader lease.Peer) {
	r := &c.base
	r.send(leader, &Message{Kind: Kind_KIND_UPDATE_ACK, Term: r.term, Index: r.lastIndex, Commit: r.state.Index, HasReadConflict: r.readState.takeConflict()})
}

// mayHoldRecords reports whether the cache may keep its records under an entry with settings, which may be nil, and entryVersion.
func (c *Cache) mayHoldRecords(settings *shard.Settings, entryVersion uint32) bool {
	r := &c.base
	if version.Number(entryVersion) > r.findMaxVersion() {
		return false
	}
	return r.keepsCache(settings, c.region)
}

// keepsCache reports whether an unapplied entry with settings, which may be nil, leaves a cache in region intact (rule L7).
func (c *core) keepsCache(settings *shard.Settings, region string) bool {
	return settings == nil || settings.Phase == shard.Phase_PHASE_SERVING && (&shard.Config{Settings: settings}).AllowsRegion(region) &&
		settings.SuccessorId == 0 && settings.QuarantineVersion == c.state.Config.Settings.GetQuarantineVersion()
}

// appendNotices returns false if the cache must erase itself. That precedes the commit of a drop, a replacement, a restriction or a quarantine.
func (c *Cache) appendNotices(message *Message) bool {
	r := &c.base
	for _, encoded := range message.Entries {
		notice, err := decodeEntry(encoded.Decode(r.lastIndex + 1))
		if err != nil || !c.mayHoldRecords(notice.command.Settings, notice.command.Version) {
			return false
		}
		r.unapplied, r.lastIndex = append(r.unapplied, notice), notice.index
		r.adoptEntry(notice)
	}
	return true
}

// applyEffects applies the first len(effects) notices. It returns false if effects are malformed.
func (c *Cache) applyEffects(effects [][]byte) bool {
	if len(effects) == 0 {
		return true
	}
	r, records := &c.base, c.Records()
	task, update := &ApplyTask{entries: r.unapplied[:len(effects)]}, &txn{state: r.state.CopyShallow()}
	r.requests.addWatches(task, false)
	var pending recordcache.Effects
	for position, notice := range task.entries {
		update.beginEntry(notice)
		notice.applyToConfig(update.state)
		update.state.TimestampMs = notice.command.advanceTimestamp(update.state.TimestampMs)
		if pending = append(pending, effects[position]...); len(task.watches) > 0 || position == len(effects)-1 {
			if records.Apply(notice.index, pending) != nil {
				r.finishWatches(task.watches)
				return false
			}
			pending = pending[:0]
			c.runWatches(task, notice, update.state.TimestampMs)
		}
	}
	oldConfig := r.state.Config
	if r.state, r.commit, r.unapplied = update.state, update.state.Index, r.unapplied[len(effects):]; len(r.unapplied) == 0 {
		r.unapplied = nil
	}
	if r.state.Config != oldConfig || slices.ContainsFunc(task.entries, func(notice *entry) bool { return notice.members != nil }) {
		c.adoptConfig()
	}
	if r.requests != nil {
		for _, notice := range task.entries {
			r.requests.finishEntry(notice, entryResult{})
		}
	}
	r.finishWatches(task.watches)
	return true
}

// adoptConfig exchanges heartbeats with the voters of the applied configuration, whose node leases the grants rest on.
func (c *Cache) adoptConfig() {
	r := &c.base
	config := r.state.Config
	r.removePeers(func(peer *peerState) bool { return !config.FindReplica(peer.Replica).IsVoter() })
	for _, member := range config.Members {
		if member.IsVoter() {
			r.ensurePeer(lease.Peer{Replica: member.ReplicaId, Node: member.Node()})
		}
	}
	r.summarizeConfig()
	r.leases.needsEvaluation = true
}

// InstallFill is rule D3 for a fill from the state origin of any replica. It reports whether the fill was passed to the records.
func (c *Cache) InstallFill(origin *shard.FillOrigin, fill recordcache.Fill) bool {
	return c.isOpen && c.base.state.SharesHistory(origin) && c.Records().Install(origin.Index, fill) == nil
}
