package inventory

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
)

// markQuarantined sets IsQuarantined. Settings that are older than a replica's own may precede its rebuild.
func (v Inventory) markQuarantined() {
	for index, held := range v.ReplicaInfos {
		if held.Config == nil {
			continue
		}
		v.ReplicaInfos[index].IsQuarantined = slices.ContainsFunc(v.ReplicaInfos, func(other Answer) bool {
			settings := other.LoggedSettings
			return other.ShardId == held.ShardId && settings.GetVersion() >= held.LoggedSettings.GetVersion() && slices.Contains(settings.GetQuarantinedReplicas(), held.ReplicaId)
		})
	}
}

// MayBeDamaged reports whether these records may differ from others of the same state.
func (h Answer) MayBeDamaged() bool {
	return h.IsQuarantined || h.IsSelected || h.GetArchiveId() != 0
}

// CompareHistories is positive if a holds a later state of the shard than b. As in an election, a later term wins over
// a higher index.
func CompareHistories(a, b *ReplicaInfo) int {
	switch {
	case shard.ComputeTermEpoch(a.Term) != shard.ComputeTermEpoch(b.Term), a.Config != nil && b.Config != nil:
	case a.Config != nil:
		return -CompareHistories(b, a)
	case b.Config == nil, a.Index > b.Index:
		// a is a copy, so all its entries are committed, and any shorter history lacks some.
		return cmp.Compare(a.Index, b.Index)
	case a.Term%(1<<shard.TermEpochShift) == 0 && a.Index > b.CommitIndex:
		// a has stored no term, so nothing shows that the uncommitted entries of b include its own.
		return 1
	}
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// computePreference orders equally new sources. Only a replica has the shard's settings.
func (v Inventory) computePreference(source Answer) int {
	switch {
	case source.IsDamaged:
		return -2
	case source.IsInstalling:
		return -1
	case source.Config == nil:
		return 0
	case source.Node.Region != v.homeRegion:
		return 1
	}
	return 2
}

// selectNewest returns the newest of candidates that can be exported. The result has no ReplicaInfo if none can.
func (v Inventory) selectNewest(candidates []Answer) Answer {
	selectNewer := func(current, other Answer) Answer {
		if other.GetIndex() > 0 && (current.ReplicaInfo == nil ||
			cmp.Or(CompareHistories(other.ReplicaInfo, current.ReplicaInfo), v.computePreference(other)-v.computePreference(current)) > 0) {
			return other
		}
		return current
	}
	// CompareHistories is transitive only among replicas, and among copies.
	var copied, replica Answer
	for _, candidate := range candidates {
		if candidate.Config == nil {
			copied = selectNewer(copied, candidate)
		} else {
			replica = selectNewer(replica, candidate)
		}
	}
	return selectNewer(replica, copied)
}

// FindNewest returns the source with the most history. A quarantined replica, and then an archive, is used only if
// nothing else can be exported.
func (v Inventory) FindNewest(name string) (Answer, error) {
	var intact, quarantined []Answer
	for _, replicaInfo := range v.ReplicaInfos {
		switch {
		case replicaInfo.isDropped():
			return Answer{}, operation.NewError(operation.ErrConflict, "shard %q is being dropped: finish with sunkv shard drop --force", name)
		case replicaInfo.IsQuarantined:
			quarantined = append(quarantined, replicaInfo)
		default:
			intact = append(intact, replicaInfo)
		}
	}
	for _, candidates := range [][]Answer{intact, quarantined, v.listArchives()} {
		if source := v.selectNewest(candidates); source.GetIsInstalling() {
			return source, fmt.Errorf("node %s is still merging a catch-up into the newest replica of shard %q: try again", source.Node.Name, name)
		} else if source.ReplicaInfo != nil {
			return source, nil
		}
	}
	advice := "drop it with --force, and restore a backup. The drop deletes its archives too, so first back up those that sunkv shard copies lists"
	if len(v.SilentNodes) > 0 {
		advice = "start the silent nodes " + strings.Join(ListNodeNames(v.SilentNodes), ", ") + ". Only if their disks are permanently lost, " + advice
	}
	return Answer{}, operation.NewError(operation.ErrConflict, "no node that answers holds a complete copy of shard %q: %s", name, advice)
}

func (h Answer) isDropped() bool { return h.Config.Phase() == shard.Phase_PHASE_DROPPED }

// HasFinishedLoading reports whether some answer shows that the shard has left shard.Phase_PHASE_LOADING.
func (v Inventory) HasFinishedLoading() bool {
	return slices.ContainsFunc(v.ReplicaInfos, func(held Answer) bool { return held.Index > 0 || len(held.Archives) > 0 || held.isDropped() })
}

// HasNewerQuarantined reports whether a quarantined replica, or the archive of one, has entries that source lacks.
func (v Inventory) HasNewerQuarantined(source Answer) bool {
	return slices.ContainsFunc(v.ReplicaInfos, func(held Answer) bool {
		return held.IsQuarantined && held.Index > 0 && CompareHistories(held.ReplicaInfo, source.ReplicaInfo) > 0
	}) || slices.ContainsFunc(v.listArchives(), func(archive Answer) bool { return archive.Index > source.Index })
}

// RequireIntact returns ErrConflict if source is damaged, unless an operator has chosen it nevertheless. An older intact
// source lacks writes, so only an operator may prefer that.
func (v Inventory) RequireIntact(name string, source Answer) error {
	if !source.GetIsDamaged() || source.AllowsDamage {
		return nil
	}
	formatChoice := func(choice Answer) string {
		return fmt.Sprintf("--archive %s for node %s", cmp.Or(choice.Describe().ArchiveID, choice.FormatSelectionID()), choice.Node.Name)
	}
	choices := formatChoice(source) + " uses it anyway"
	if older := v.selectNewest(slices.DeleteFunc(slices.Clone(v.ReplicaInfos), Answer.GetIsDamaged)); older.ReplicaInfo != nil {
		choices += fmt.Sprintf(", and %s uses a copy that ends at index %d", formatChoice(older), older.Index)
	}
	return operation.NewError(operation.ErrConflict, "the records of shard %q at index %d on %s are damaged: restore a backup, or choose a source. %s",
		name, source.Index, source.Node.Name, choices)
}
