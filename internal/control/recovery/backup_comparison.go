package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backup"
	"sunkv/internal/control/backupfile"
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
	Index, Term          uint64
	TimestampMs          int64
	RecordSum, SizeBytes uint64
	AllowedRegions       []string
	// IsConfirmed is false if the backup may be that of a clone.
	IsConfirmed bool
	// Read calls its argument with the records, which are verified when the last has been read.
	Read func(func(backupfile.Source) error) error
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
	slices.SortStableFunc(states, func(a, b SavedState) int {
		return cmp.Or(cmp.Compare(b.TimestampMs, a.TimestampMs), cmp.Compare(b.Index, a.Index))
	})
	return states, err
}

// explainRefusal returns why s, which is later than source, may not replace it without an operator, or "".
func (s SavedState) explainRefusal(source inventory.Answer) string {
	switch {
	case !s.IsConfirmed:
		return "it is unconfirmed, or from before cluster version 7"
	case source.MayBeDamaged():
		return "the source is an archive, a quarantined replica or the operator's choice"
	case s.ShardID != shard.ID(source.ShardId) || shard.ComputeTermEpoch(s.Term) < shard.ComputeTermEpoch(source.Term) || s.TimestampMs < source.TimestampMs:
		return "it may be from another history, and lack writes of the source"
	}
	return ""
}

func (s SavedState) newRefusal(source inventory.Answer, cause string) error {
	return operation.NewError(operation.ErrConflict, "the backup %s in %s has a later state of shard %q than node %s: index %d of id %s from %s, instead of index %d. "+
		"The recovery does not use it, because %s. To use it, stop the clients, run sunkv shard drop --force, and then sunkv restore with --backup %[1]s --shard %[3]q. "+
		"To lose its writes, pass --ignore-backups", s.BackupID, s.Destination, s.Name, source.Node.Name, s.Index, s.ShardID.FormatHex(),
		time.UnixMilli(s.TimestampMs).UTC().Format(time.RFC3339), source.Index, cause)
}

// selectLaterState returns the state that replaces source, or nil. laterStates and findErr are the results of listLaterStates.
func selectLaterState(source inventory.Answer, laterStates []SavedState, findErr error) (*SavedState, error) {
	if findErr != nil {
		return nil, operation.NewError(operation.ErrConflict, "a backup that is unreadable may have a later state than node %s: repair that, or pass --ignore-backups: %v", source.Node.Name, findErr)
	} else if len(laterStates) == 0 {
		return nil, nil
	} else if cause := laterStates[0].explainRefusal(source); cause != "" {
		return nil, laterStates[0].newRefusal(source, cause)
	}
	return &laterStates[0], nil
}

// describeBackups sets the fields of described that are about backups. A plan scans no source, so it cannot compare record sums.
func (o *Operator) describeBackups(plan shardPlan, described *adminapi.RecoveryPlan) {
	laterStates, findErr := o.listLaterStates(plan)
	if later, err := selectLaterState(plan.source, laterStates, findErr); err != nil {
		described.BackupConflict = err.Error()
	} else if later != nil {
		described.BackupID = later.BackupID
	}
}

// compareWithBackups sets plan.laterState to a verified backup with writes that the verified source lacks, or returns ErrConflict
// if it cannot use one that may have such writes. allowedRegions are those of the successor.
func (o *Operator) compareWithBackups(plan *shardPlan, allowedRegions []string, areRegionsRequested bool) error {
	if plan.ignoresBackups {
		return nil
	}
	laterStates, findErr := o.listLaterStates(*plan)
	if len(laterStates) > 0 {
		// With the same sum, the later entries have had no effect on the records.
		if sum, err := o.backup.ComputeSum(plan.source, plan.sourceSums); err != nil {
			return err
		} else if sum == laterStates[0].RecordSum {
			laterStates = nil
		}
	}
	later, err := selectLaterState(plan.source, laterStates, findErr)
	if later == nil {
		return err
	}
	isExcluded := func(region string) bool { return !slices.Contains(later.AllowedRegions, region) }
	if !areRegionsRequested && len(later.AllowedRegions) > 0 && (len(allowedRegions) == 0 || slices.ContainsFunc(allowedRegions, isExcluded)) {
		return later.newRefusal(plan.source, fmt.Sprintf("it allows only the regions %q, unless sunkv shard recover --regions chooses them", later.AllowedRegions))
	}
	if err := later.Read(func(source backupfile.Source) error {
		return backup.VisitSource(source, func(_, _ []byte) error { return nil })
	}); err != nil {
		return later.newRefusal(plan.source, fmt.Sprintf("it is unreadable: %v", err))
	}
	plan.laterState = later
	return nil
}

// readSource calls read with the records of plan.laterState if that is later than source, and otherwise with those of source.
func (o *Operator) readSource(plan shardPlan, source inventory.Answer, read func(records backupfile.Source, backupID string) error) error {
	if later := plan.laterState; later != nil && later.isLaterThan(source.ReplicaInfo) {
		if cause := later.explainRefusal(source); cause != "" {
			return later.newRefusal(source, cause)
		}
		return later.Read(func(records backupfile.Source) error { return read(records, later.BackupID) })
	}
	download, err := o.backup.OpenSalvage(source)
	if err != nil {
		return err
	}
	defer download.Close()
	return read(download, "")
}
