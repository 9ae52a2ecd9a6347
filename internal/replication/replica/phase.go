package replica

import (
	"errors"
	"fmt"

	"sunkv/internal/kv"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// checkPhase returns OutcomeDone if the shard's phase admits a load, or a client's request if isLoad is false.
func checkPhase(config *shard.Config, isLoad bool) shard.Outcome {
	switch phase := config.Phase(); {
	case phase == shard.Phase_PHASE_DROPPED, phase == shard.Phase_PHASE_SERVING && (isLoad || config.IsDetached()):
		return shard.OutcomeRedirect
	case phase == shard.Phase_PHASE_LOADING && !isLoad:
		return shard.OutcomeLoading
	}
	return shard.OutcomeDone
}

// admitsTokens reports whether the shard has been loaded to replace another, whose tokens it takes before it takes its name.
func admitsTokens(config *shard.Config) bool {
	return config.Phase() == shard.Phase_PHASE_SERVING && topology.IsIncomingShard(string(config.Name))
}

// checkWritePhase is checkPhase for a logged write.
func checkWritePhase(config *shard.Config, machine kv.StateMachine, write *shard.Write) shard.Outcome {
	outcome := checkPhase(config, write.IsLoad)
	if outcome != shard.OutcomeDone && !write.IsLoad && admitsTokens(config) {
		if importer, canImport := machine.(kv.TokenImporter); canImport && importer.IsTokenImport(write.Payload) {
			return shard.OutcomeDone
		}
	}
	return outcome
}

// checkRequest is checkPhase for a request that this replica would answer from its own records.
func (c *core) checkRequest(isLoad bool) shard.Outcome {
	if c.isQuarantined() || c.IsStopped() {
		return shard.OutcomeRedirect
	}
	return checkPhase(c.state.Config, isLoad)
}

// enterPhase reports whether the phase of settings may follow that of state, and prepares state for it and for their name.
func enterPhase(state *shard.State, settings *shard.Settings) bool {
	current := state.Config.Phase()
	if current == shard.Phase_PHASE_LOADING && settings.Phase == shard.Phase_PHASE_SERVING {
		// The loaded records assume that timestamps never decrease. The first maintenance entry finds what is due.
		state.TimestampMs, state.MaintenanceDue = max(state.TimestampMs, settings.Origin.GetTimestampMs()), 1
		return true
	}
	if current == shard.Phase_PHASE_SERVING && settings.Phase == current && len(settings.Name) > 0 {
		state.Config = state.Config.CloneVT()
		state.Config.Name, state.Config.Incarnation = settings.Name, settings.Incarnation
	}
	return current != shard.Phase_PHASE_DROPPED && (settings.Phase == current || settings.Phase == shard.Phase_PHASE_DROPPED)
}

// ErrUnknownEntry ends ReplayLog at an entry at which a replica would stop.
var ErrUnknownEntry = errors.New("the log entry needs a newer sunkv binary")

// ReplayLog applies the stored log entries after state to batch, committed or not, and returns the resulting state.
// It serves a replica that cannot learn which entries were acknowledged. The caller commits batch only as it destroys that replica.
func ReplayLog(reader storage.EntryReader, state *shard.State, batch storage.RecordBatch, machine kv.StateMachine, maxVersion version.Number) (*shard.State, error) {
	id, start := state.Config.ShardID(), &raftlog.Position{Index: state.Index, Term: state.Term}
	log, err := raftlog.LoadLog(reader, id, start, state.Index)
	if err != nil {
		return nil, err
	}
	entries, err := decodeEntries(nil, log.Cached())
	if err != nil {
		return nil, fmt.Errorf("log of shard %x: %w", id, err)
	}
	for len(entries) > 0 && err == nil {
		task := &ApplyTask{entries: entries, state: state, maxVersion: maxVersion}
		err = task.Run(batch, machine, func() bool { return true })
		entries, state = entries[len(task.entries):], task.state
		if task.isStopped {
			return nil, fmt.Errorf("entry %d of shard %x: %w", state.Index+1, id, ErrUnknownEntry)
		}
	}
	return state.CopyShallow(), err
}
