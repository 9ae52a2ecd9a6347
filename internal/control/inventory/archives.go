package inventory

import (
	"cmp"
	"fmt"
	"slices"

	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
)

func FormatArchiveID(archiveID uint64) string {
	if archiveID == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", archiveID)
}

// DescribeArchives returns the value of ReplicaInfo.Archives for shard id.
func (s *Service) DescribeArchives(id shard.ID) (archives []*ReplicaInfo) {
	for _, archive := range s.config.Staging.ListArchives() {
		if archive.ShardId != uint64(id) {
			continue
		}
		described := &ReplicaInfo{ShardId: archive.ShardId, ArchiveId: archive.Id, TimestampMs: archive.TimestampMs, SizeBytes: archive.SizeBytes, IsDamaged: archive.IsDamaged()}
		described.IsMovable = s.config.Staging.IsArchiveMovable(archive.Id)
		if archive.IsComplete {
			described.Index = archive.Index
		}
		archives = append(archives, described)
	}
	return archives
}

func (v Inventory) listArchives() (archives []Answer) {
	for _, replicaInfo := range v.ReplicaInfos {
		for _, archive := range replicaInfo.Archives {
			archives = append(archives, Answer{ReplicaInfo: archive, Node: replicaInfo.Node})
		}
	}
	return archives
}

// ListArchivesWithID has several elements while the archive moves.
func (v Inventory) ListArchivesWithID(archiveID uint64) []Answer {
	return slices.DeleteFunc(v.listArchives(), func(archive Answer) bool { return archive.ArchiveId != archiveID })
}

// FindSource returns the archive or the replica with archiveID, or the result of FindNewest if archiveID is empty.
func (v Inventory) FindSource(name, archiveID string) (Answer, error) {
	if archiveID == "" {
		return v.FindNewest(name)
	}
	// The target of a move lists the same id, but no index until it has all records.
	archives := v.listArchives()
	slices.SortStableFunc(archives, func(a, b Answer) int { return cmp.Compare(b.Index, a.Index) })
	for _, source := range slices.Concat(archives, v.ReplicaInfos) {
		source.AllowsDamage = source.IsDamaged || source.IsQuarantined
		source.IsSelected = source.Index > 0 && source.FormatSelectionID() == archiveID
		if source.Describe().ArchiveID == archiveID {
			return source, nil
		}
	}
	return Answer{}, operation.NewError(operation.ErrInvalid, "no node that answers holds archive %.32q of shard %q: see sunkv shard copies", archiveID, name)
}
