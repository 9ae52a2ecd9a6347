package lifecycle

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/shard"
)

// markQuarantined sets isQuarantined. Settings that are older than a replica's own may precede its rebuild.
func (v inventory) markQuarantined() {
	for index, held := range v.replicaInfos {
		if held.Config == nil {
			continue
		}
		v.replicaInfos[index].isQuarantined = slices.ContainsFunc(v.replicaInfos, func(other nodeReplicaInfo) bool {
			settings := other.LoggedSettings
			return other.ShardId == held.ShardId && settings.GetVersion() >= held.LoggedSettings.GetVersion() && slices.Contains(settings.GetQuarantinedReplicas(), held.ReplicaId)
		})
	}
}

// mayBeDamaged reports whether these records may differ from others of the same state.
func (h nodeReplicaInfo) mayBeDamaged() bool {
	return h.isQuarantined || h.isSelected || h.GetArchiveId() != 0
}

// compareHistories is positive if a holds a later state of the shard than b. As in an election, a later term wins over
// a higher index.
func compareHistories(a, b *ReplicaInfo) int {
	switch {
	case shard.ComputeTermEpoch(a.Term) != shard.ComputeTermEpoch(b.Term), a.Config != nil && b.Config != nil:
	case a.Config != nil:
		return -compareHistories(b, a)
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
func (v inventory) computePreference(source nodeReplicaInfo) int {
	switch {
	case source.IsInstalling:
		return -1
	case source.Config == nil:
		return 0
	case source.node.Region != v.homeRegion:
		return 1
	}
	return 2
}

// selectNewest returns the newest of candidates that can be exported. The result has no ReplicaInfo if none can.
func (v inventory) selectNewest(candidates []nodeReplicaInfo) nodeReplicaInfo {
	selectNewer := func(current, other nodeReplicaInfo) nodeReplicaInfo {
		if other.GetIndex() > 0 && (current.ReplicaInfo == nil ||
			cmp.Or(compareHistories(other.ReplicaInfo, current.ReplicaInfo), v.computePreference(other)-v.computePreference(current)) > 0) {
			return other
		}
		return current
	}
	// compareHistories is transitive only among replicas, and among copies.
	var copied, replica nodeReplicaInfo
	for _, candidate := range candidates {
		if candidate.Config == nil {
			copied = selectNewer(copied, candidate)
		} else {
			replica = selectNewer(replica, candidate)
		}
	}
	return selectNewer(replica, copied)
}

// findNewest returns the source with the most history. A quarantined replica, and then an archive, is used only if
// nothing else can be exported.
func (v inventory) findNewest(name string) (nodeReplicaInfo, error) {
	var intact, quarantined []nodeReplicaInfo
	for _, replicaInfo := range v.replicaInfos {
		switch {
		case replicaInfo.isDropped():
			return nodeReplicaInfo{}, newError(ErrConflict, "shard %q is being dropped: finish with sunkv shard drop --force", name)
		case replicaInfo.isQuarantined:
			quarantined = append(quarantined, replicaInfo)
		default:
			intact = append(intact, replicaInfo)
		}
	}
	for _, candidates := range [][]nodeReplicaInfo{intact, quarantined, v.listArchives()} {
		if source := v.selectNewest(candidates); source.GetIsInstalling() {
			return source, fmt.Errorf("node %s is still merging a catch-up into the newest replica of shard %q: try again", source.node.Name, name)
		} else if source.ReplicaInfo != nil {
			return source, nil
		}
	}
	advice := "drop it with --force, and restore a backup"
	if len(v.silentNodes) > 0 {
		advice = "start the silent nodes " + strings.Join(listNodeNames(v.silentNodes), ", ") + ". Only if their disks are permanently lost, " + advice
	}
	return nodeReplicaInfo{}, newError(ErrConflict, "no node that answers holds a complete copy of shard %q: %s", name, advice)
}

func (h nodeReplicaInfo) isDropped() bool { return h.Config.Phase() == shard.Phase_PHASE_DROPPED }

// hasFinishedLoading reports whether some answer shows that the shard has left shard.Phase_PHASE_LOADING.
func (v inventory) hasFinishedLoading() bool {
	return slices.ContainsFunc(v.replicaInfos, func(held nodeReplicaInfo) bool { return held.Index > 0 || len(held.Archives) > 0 || held.isDropped() })
}

// hasNewerQuarantined reports whether a quarantined replica, or the archive of one, has entries that source lacks.
func (v inventory) hasNewerQuarantined(source nodeReplicaInfo) bool {
	return slices.ContainsFunc(v.replicaInfos, func(held nodeReplicaInfo) bool {
		return held.isQuarantined && held.Index > 0 && compareHistories(held.ReplicaInfo, source.ReplicaInfo) > 0
	}) || slices.ContainsFunc(v.listArchives(), func(archive nodeReplicaInfo) bool { return archive.Index > source.Index })
}
