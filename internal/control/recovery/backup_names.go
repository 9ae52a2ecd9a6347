package recovery

import (
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// SavedNameLister returns the name, id and allowed regions of the shards that backups have in the record shard with index, which
// starts at 1, also together with an error. It is first called once the cluster shard serves. A shard that was restored
// under an unknown id has the start of that restore as its Settings.DropTimestampMs: any later drop of its name is its own.
// Settings.Origin has a time at which the name had those allowed regions.
type SavedNameLister func(index int) ([]*shard.Config, error)

// nameReserver reserves the names of shards of which only a backup knows, so that they do not read as empty. The evidence of a
// returning node replaces such a reservation, as does a restore.
type nameReserver struct {
	// listNames is nil if no name is to be reserved.
	listNames     SavedNameLister
	reservedCount int
	// failure is the first error of listNames. It ends no recovery, which would leave the catalog unavailable.
	failure string
}

// reserveMissingNames adds to the rebuilt records of the record shard with index. drops lists that one's dropped shards.
func (r *nameReserver) reserveMissingNames(index int, records noticelog.RecordSet, drops []*shard.Config) error {
	if r.listNames == nil {
		return nil
	}
	savedShards, err := r.listNames(index)
	if err != nil && r.failure == "" {
		r.failure = err.Error()
	}
	dropsByID, lastDropTimesMs := make(map[uint64]*shard.Config), make(map[string]int64)
	for _, dropped := range drops {
		name := string(dropped.Name)
		dropsByID[dropped.Id], lastDropTimesMs[name] = dropped, max(lastDropTimesMs[name], dropped.Settings.GetDropTimestampMs())
	}
	for _, saved := range savedShards {
		name := string(saved.Name)
		if isNameDropped(saved, dropsByID[saved.Id], lastDropTimesMs[name]) || topology.IsDetachedShard(name) {
			continue
		}
		reservation, err := catalog.BuildSavedReservation(records[name], saved, lastDropTimesMs[name] > saved.Settings.GetOrigin().GetTimestampMs())
		if err != nil {
			return err
		} else if reservation != nil {
			records[name] = reservation
			r.reservedCount++
		}
	}
	return nil
}

// isNameDropped reports whether a drop has freed the name of saved. ownDrop is the drop of its id, or nil, and lastDropTimeMs the
// time of the last drop of its name. After a restore or a replacement, that name has a shard with another id.
func isNameDropped(saved, ownDrop *shard.Config, lastDropTimeMs int64) bool {
	switch restoreTimeMs := saved.Settings.GetDropTimestampMs(); {
	case restoreTimeMs != 0:
		return lastDropTimeMs > restoreTimeMs
	case ownDrop == nil:
		return false
	case topology.IsDetachedShard(string(ownDrop.Name)):
		return lastDropTimeMs > ownDrop.Settings.GetDropTimestampMs()
	}
	return true
}
