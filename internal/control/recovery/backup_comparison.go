package recovery

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// SavedState is the state of a shard in a backup.
type SavedState struct {
	Destination, BackupID, Name string
	ShardID                     shard.ID
	// Index and Term are those of its last Raft entry.
	Index, Term uint64
	TimestampMs int64
	RecordSum   uint64
}

// SavedStateFinder returns the newest state of the shard name in each known destination, also together with an error.
type SavedStateFinder func(name string) ([]SavedState, error)

// SetSavedStateFinder makes the recovery of a shard compare its source with the results of find.
func (o *Operator) SetSavedStateFinder(find SavedStateFinder) { o.findSavedStates = find }

// isLaterThan reports whether s has entries that source lacks. Indexes order only the states of one shard, and a
// source in a later term epoch may have lost entries at its start.
func (s SavedState) isLaterThan(source *inventory.ReplicaInfo) bool {
	switch {
	case s.ShardID != shard.ID(source.ShardId), shard.ComputeTermEpoch(s.Term) < shard.ComputeTermEpoch(source.Term):
		return source.TimestampMs != 0 && s.TimestampMs > source.TimestampMs
	case source.ArchiveId != 0:
		return s.Index > source.Index // An archive reports no term.
	}
	return inventory.CompareHistories(&inventory.ReplicaInfo{Index: s.Index, Term: s.Term}, source) > 0
}

// listLaterStates returns the saved states that are later than the source of plan, newest first, also together with an error.
func (o *Operator) listLaterStates(plan shardPlan) ([]SavedState, error) {
	if o.findSavedStates == nil || plan.isUnfinishedRestore() {
		return nil, nil
	}
	name := string(plan.first.Name)
	states, err := o.findSavedStates(name)
	// The archive of a replacement had the base name in earlier backups.
	if baseName := topology.FindBaseName(name); baseName != name && err == nil {
		var baseStates []SavedState
		baseStates, err = o.findSavedStates(baseName)
		states = append(states, slices.DeleteFunc(baseStates, func(state SavedState) bool { return state.ShardID != plan.lostID })...)
	}
	states = slices.DeleteFunc(states, func(state SavedState) bool { return !state.isLaterThan(plan.source.ReplicaInfo) })
	slices.SortStableFunc(states, func(a, b SavedState) int { return strings.Compare(b.BackupID, a.BackupID) })
	return states, err
}

// describeBackupConflict returns why the result of listLaterStates refuses the source of plan, or "".
func describeBackupConflict(plan shardPlan, laterStates []SavedState, err error) string {
	if len(laterStates) > 0 {
		later := laterStates[0]
		return fmt.Sprintf("the backup %s in %s has a later state of shard %q than node %s: index %d of id %s from %s, instead of index %d. "+
			"To use it, stop the clients, run sunkv shard drop --force, and then sunkv restore with --backup %[1]s --shard %[3]q. To lose those writes, pass --ignore-backups",
			later.BackupID, later.Destination, later.Name, plan.source.Node.Name, later.Index, later.ShardID.FormatHex(),
			time.UnixMilli(later.TimestampMs).UTC().Format(time.RFC3339), plan.source.Index)
	} else if err != nil {
		return fmt.Sprintf("a backup that is unreadable may have a later state of shard %q than node %s: repair that, or pass --ignore-backups: %v", plan.first.Name, plan.source.Node.Name, err)
	}
	return ""
}

// requireNoLaterBackup returns ErrConflict if a backup may have writes that the verified source of plan lacks. A later
// state with the same record sum has only entries without an effect on records.
func (o *Operator) requireNoLaterBackup(plan shardPlan) error {
	if plan.ignoresBackups {
		return nil
	}
	laterStates, findErr := o.listLaterStates(plan)
	if len(laterStates) > 0 {
		sum, err := o.backup.ComputeSum(plan.source, plan.sourceSums)
		if err != nil {
			return err
		}
		laterStates = slices.DeleteFunc(laterStates, func(state SavedState) bool { return state.RecordSum == sum })
	}
	if conflict := describeBackupConflict(plan, laterStates, findErr); conflict != "" {
		return operation.NewError(operation.ErrConflict, "%s", conflict)
	}
	return nil
}
