package inventory

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
)

func (v Inventory) Describe(config *shard.Config) adminapi.Copies {
	copies := adminapi.Copies{Name: string(config.Name), ID: config.ShardID().FormatHex(), Copies: []adminapi.Copy{}, SilentNodes: []string{}}
	for _, replicaInfo := range v.ReplicaInfos {
		if replicaInfo.HasData {
			copies.Copies = append(copies.Copies, replicaInfo.Describe())
		}
	}
	for _, archive := range v.listArchives() {
		copies.Copies = append(copies.Copies, archive.Describe())
	}
	for _, node := range v.SilentNodes {
		copies.SilentNodes = append(copies.SilentNodes, node.Name)
	}
	return copies
}

// ListPresumedCopies returns the value of adminapi.Copies.PresumedCopies for the shard of the catalog's record.
func (v Inventory) ListPresumedCopies(record *shard.Config) (presumed []adminapi.Copy) {
	config, commitIndex := record, uint64(0)
	for _, answer := range v.ReplicaInfos {
		if answer.Config != nil && !answer.IsOrphan && answer.CommitIndex >= commitIndex {
			config, commitIndex = answer.Config, answer.CommitIndex
		}
	}
	// The settings do not name the node of a former member, and an archive outlives the quarantine that has caused it.
	mayHaveArchives := config.GetSettings().GetQuarantineVersion() > 0 || len(config.GetSettings().GetUncomparedReplicas()) > 0
	for _, node := range v.SilentNodes {
		if config.FindNode(node.ID).IsVoter() {
			presumed = append(presumed, adminapi.Copy{Node: node.Name, Region: node.Region, Kind: adminapi.CopyKindReplica})
		} else if mayHaveArchives {
			presumed = append(presumed, adminapi.Copy{Node: node.Name, Region: node.Region, Kind: adminapi.CopyKindArchive})
		}
	}
	return presumed
}

func (h Answer) Describe() adminapi.Copy {
	described := adminapi.Copy{Node: h.Node.Name, Region: h.Node.Region, Kind: adminapi.CopyKindIncomplete, Index: h.Index, SizeBytes: h.SizeBytes, IsDamaged: h.IsDamaged}
	if h.ArchiveId != 0 {
		described.Kind, described.ArchiveID, described.IsMovable = adminapi.CopyKindArchive, FormatArchiveID(h.ArchiveId), h.IsMovable
	} else if h.IsQuarantined {
		described.Kind, described.ArchiveID = adminapi.CopyKindQuarantined, h.formatQuarantineID()
	} else if h.IsOrphan {
		described.Kind = adminapi.CopyKindOrphan
	} else if h.Config != nil {
		described.Kind = adminapi.CopyKindReplica
	} else if h.Index > 0 {
		described.Kind = adminapi.CopyKindRetained
	}
	if h.IsSelected || h.IsDamaged && described.ArchiveID == "" {
		described.ArchiveID = h.FormatSelectionID()
	}
	if h.TimestampMs != 0 {
		described.ChangedAt = time.UnixMilli(h.TimestampMs).UTC()
	}
	return described
}

// FormatSelectionID returns an id that selects the replica only in its present state, and so not after a rebuild.
func (h Answer) FormatSelectionID() string {
	return FormatArchiveID(xxhash.Sum64String(fmt.Sprint(h.ShardId, uint64(h.Node.ID), h.Term, h.Index)))
}

// formatQuarantineID returns the id of a quarantined replica. ReplicaId alone repeats in each incarnation of a name.
func (h Answer) formatQuarantineID() string {
	return FormatArchiveID(xxhash.Sum64String(fmt.Sprint(h.ShardId, h.ReplicaId)))
}
