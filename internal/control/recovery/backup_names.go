package recovery

import (
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// SavedNameLister returns the names that backups have in the record shard with index, which starts at 1, also together
// with an error. It is first called once the cluster shard serves.
type SavedNameLister func(index int) ([]string, error)

// nameReserver reserves the names of shards of which only a backup knows, so that they do not read as empty. The evidence of a
// returning node replaces such a reservation, as does a restore.
type nameReserver struct {
	// listNames is nil if no name is to be reserved.
	listNames     SavedNameLister
	reservedCount int
	// failure is the first error of listNames. It ends no recovery, since that was forced.
	failure string
}

// reserveMissingNames adds to the rebuilt records of the record shard with index. A dropped name has a record already.
func (r *nameReserver) reserveMissingNames(index int, records noticelog.RecordSet) {
	if r.listNames == nil {
		return
	}
	names, err := r.listNames(index)
	if err != nil && r.failure == "" {
		r.failure = err.Error()
	}
	for _, name := range names {
		if records[name] == nil && !topology.IsDetachedShard(name) {
			records[name] = &catalog.Record{Version: 1, IsReserved: true, Placeholder: peer.Marshal(&shard.Config{Name: []byte(name)})}
			r.reservedCount++
		}
	}
}
