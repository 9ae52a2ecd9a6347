package multiraft

import (
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// A replica of an earlier term epoch can hold the last copy of writes whose loss an operator has accepted. This file
// completes the archive that its destruction leaves.

// isDivergedLearner reports whether g is a learner that was removed after a leader of a later term epoch had not matched it.
func (g *group) isDivergedLearner() bool {
	return g.IsSuspect(shard.ComputeTermEpoch(g.unmatchedTerm)) && g.NeedsMatch(g.unmatchedTerm) && !g.IsFenced() &&
		!g.State().Config.FindReplica(g.ID()).IsVoter() && !topology.IsSystemShard(g.name)
}

// logReplay holds the effects of a removed replica's unapplied entries. Any of them may have been acknowledged.
type logReplay struct {
	isComplete bool
	writes     *storage.Overlay
	// state follows the last entry. It is nil if the replay has failed.
	state *shard.State
}

// awaitsLogReplay reports whether the destruction of g must wait for g.replay, which the first call starts.
func (h *Host) awaitsLogReplay(g *group) bool {
	if g.replay != nil {
		return !g.replay.isComplete
	}
	applied := g.State()
	if lastIndex, _ := g.LastEntry(); g.disposal != archiveRecords || lastIndex <= applied.Index || applied.Config.IsQuarantined(g.ID()) {
		return false
	}
	engine, maxVersion := h.config.Engine, h.config.Versions.Info().Supported.Max
	g.replay = &logReplay{writes: storage.NewOverlay(engine)}
	var state *shard.State
	var err error
	h.config.Loop.Submit(eventloop.QueueBulk, func() error {
		state, err = replica.ReplayLog(engine, applied, g.replay.writes, g.machine, maxVersion)
		return nil
	}, func() {
		if g.replay.isComplete = true; err != nil {
			h.config.Logger.Warn("the archive will lack the replica's unapplied entries", "shard", g.name, "error", err)
		} else {
			// An unapplied drop or rename must not prevent or rename the archive.
			g.replay.state, state.Config = state, applied.Config
		}
		h.markDirty(g)
	})
	return true
}
