package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
)

// Salvage is Backup from the newest copy that answers. It needs no quorum and no catalog, and may miss acknowledged
// writes.
func (o *Operator) Salvage(name string) (*Download, error) { return o.SalvageArchive(name, "") }

// SalvageArchive is Salvage from the archive with archiveID, unless that is empty.
func (o *Operator) SalvageArchive(name, archiveID string) (*Download, error) {
	if err := operation.ValidateName(name); err != nil {
		return nil, err
	}
	// Without a record in the catalog, the id is 0 and the nodes find the shard by its name.
	first, catalogErr := o.commands.LookUp(name)
	source, newest, err := o.findSalvageSource(name, archiveID, first.GetId())
	for _, predecessorID := range cmp.Or(first, newest).ListPredecessorIDs() {
		if errors.Is(err, operation.ErrConflict) || errors.Is(err, operation.ErrInvalid) {
			source, newest, err = o.findSalvageSource(name, archiveID, predecessorID)
		}
	}
	if errors.Is(err, operation.ErrInvalid) {
		// archiveID may be the id of a superseded shard, or of one of its archives.
		_, ids, _ := o.inventory.CollectNamed(&shard.Config{Name: []byte(name)})
		for index := 0; index < len(ids) && errors.Is(err, operation.ErrInvalid); index++ {
			sourceID := archiveID
			if shard.ID(ids[index]).FormatHex() == archiveID {
				sourceID = ""
			}
			source, newest, err = o.findSalvageSource(name, sourceID, ids[index])
			first = cmp.Or(newest, &shard.Config{Id: ids[index]})
		}
	}
	// A recovered catalog can lack a shard that was never dropped.
	if catalogErr == nil && first == nil && (errors.Is(err, operation.ErrConflict) || source.GetIsRetired()) {
		return nil, fmt.Errorf("%w: %q", operation.ErrNotFound, name)
	}
	if err != nil {
		return nil, err
	}
	if source.IsDamaged && !source.AllowsDamage {
		sources, err := o.inventory.CollectSources(&inventory.Query{ShardId: source.ShardId})
		return nil, cmp.Or(err, sources.RequireIntact(name, source))
	}
	regions, err := o.findSalvageRegions(name, archiveID, first, source)
	if err != nil {
		return nil, err
	}
	download, err := o.OpenSalvage(source)
	if err != nil {
		return nil, err
	}
	download.header.Name = []byte(name) // The source may have missed a replacement.
	if config := cmp.Or(newest, first); config != nil && source.Config == nil {
		o.addMissingSettings(download.header, config)
	}
	if regions != nil {
		download.header.AllowedRegions = regions.AllowedRegions
	} else if source.Config == nil && source.ArchiveId == 0 && first == nil && newest == nil {
		download.header.AllowedRegions = []string{UnknownRegion}
	}
	return download, nil
}

// UnknownRegion is the only allowed region of a salvaged copy from before version 6 whose regions are unknown. No cluster has it, so every
// release refuses to restore the shard unless the operator chooses its regions.
const UnknownRegion = "(unknown)"

// findSalvageRegions returns settings with the newest allowed regions that are known, or nil. source may have missed a
// restriction, or a drop, for which it returns ErrNotFound unless the operator has chosen source.
func (o *Operator) findSalvageRegions(name, archiveID string, first *shard.Config, source inventory.Answer) (*shard.Settings, error) {
	if first != nil {
		if regions, err := o.inventory.FindAllowedRegions(first, source); err == nil {
			return &shard.Settings{AllowedRegions: regions}, nil
		}
	}
	answers, err := o.inventory.CollectSources(&inventory.Query{ShardId: cmp.Or(first.GetId(), source.ShardId), ReadsNotices: true})
	if archiveID == "" && slices.ContainsFunc(answers.ReplicaInfos, inventory.Answer.GetHasDropNotice) {
		return nil, fmt.Errorf("%w: %q was dropped, which node %s has missed", operation.ErrNotFound, name, source.Node.Name)
	}
	return answers.FindNewestSettings(), err
}

// findSalvageSource ignores the shards of this name that a replica or a complete copy shows to be outdated. newest is the
// configuration of a replica of the remaining one, or nil.
func (o *Operator) findSalvageSource(name, archiveID string, id uint64) (source inventory.Answer, newest *shard.Config, err error) {
	result, err := o.inventory.CollectSources(&inventory.Query{ShardId: id, Name: []byte(name)})
	if err != nil {
		return source, nil, err
	}
	for _, replicaInfo := range result.ReplicaInfos {
		if replicaInfo.Config != nil && replicaInfo.Config.Incarnation >= newest.GetIncarnation() {
			newest = replicaInfo.Config
		}
	}
	newestID, incarnation := newest.GetId(), newest.GetIncarnation()
	for _, replicaInfo := range result.ReplicaInfos {
		if replicaInfo.Index > 0 && replicaInfo.CopyIncarnation > incarnation {
			newestID, incarnation = replicaInfo.ShardId, replicaInfo.CopyIncarnation
		}
	}
	if newestID != newest.GetId() {
		newest = nil
	}
	result.ReplicaInfos = slices.DeleteFunc(result.ReplicaInfos, func(replicaInfo inventory.Answer) bool { return newestID != 0 && replicaInfo.ShardId != newestID })
	source, err = result.FindSource(name, archiveID)
	return source, newest, err
}

func (o *Operator) OpenSalvage(source inventory.Answer) (*Download, error) {
	download, err := o.openDownload(source.Node, &ExportRequest{ShardId: source.ShardId, IsSalvage: true, ArchiveId: source.ArchiveId, AllowsDamage: source.AllowsDamage}, operation.MaxAttemptCount)
	if err == nil && source.MayBeDamaged() {
		download.header.Origin.ArchiveId = cmp.Or(source.ArchiveId, source.ReplicaId)
	}
	return download, err
}
