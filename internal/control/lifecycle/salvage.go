package lifecycle

import (
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/shard"
)

// Salvage is Backup from the newest copy that answers. It needs no quorum and no catalog, and may miss acknowledged
// writes.
func (o *Operator) Salvage(name string) (*Download, error) { return o.SalvageArchive(name, "") }

// SalvageArchive is Salvage from the archive with archiveID, unless that is empty.
func (o *Operator) SalvageArchive(name, archiveID string) (*Download, error) {
	if err := validateName(name); err != nil {
		return nil, err
	}
	// Without the catalog, the id is 0 and the nodes find the shard by its name.
	first, catalogErr := o.lookUp(name)
	if catalogErr == nil && first == nil {
		return nil, fmt.Errorf("%w: %q", ErrNotFound, name)
	}
	source, err := o.findSalvageSource(name, archiveID, first.GetId())
	if predecessorID := first.GetSettings().GetPredecessorId(); errors.Is(err, ErrConflict) && predecessorID != 0 {
		source, err = o.findSalvageSource(name, archiveID, predecessorID)
	}
	if err != nil {
		return nil, err
	}
	download, err := o.openSalvage(source)
	if err == nil && source.Config == nil && first != nil {
		// A copy does not record its shard's settings.
		if download.header.AllowedRegions, err = o.findAllowedRegions(first, source); err != nil {
			download.Close()
		}
	}
	return download, err
}

// findSalvageSource ignores the shards of this name that a replica shows to be outdated.
func (o *Operator) findSalvageSource(name, archiveID string, id uint64) (nodeReplicaInfo, error) {
	result, err := o.collectSources(&Query{ShardId: id, Name: []byte(name)})
	if err != nil {
		return nodeReplicaInfo{}, err
	}
	var newest *shard.Config
	for _, replicaInfo := range result.replicaInfos {
		if replicaInfo.Config != nil && replicaInfo.Config.Incarnation >= newest.GetIncarnation() {
			newest = replicaInfo.Config
		}
	}
	result.replicaInfos = slices.DeleteFunc(result.replicaInfos, func(replicaInfo nodeReplicaInfo) bool { return newest != nil && replicaInfo.ShardId != newest.Id })
	return result.findSource(name, archiveID)
}
