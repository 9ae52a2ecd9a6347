package lifecycle

import (
	"encoding/binary"
	"fmt"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// serveArchiveDeletion replies before the archive is deleted.
func (s *Service) serveArchiveDeletion(message peer.Message, reply func([]byte)) {
	archiveID, _ := binary.Uvarint(message.Payload)
	s.config.Staging.DeleteArchive(archiveID)
	reply(nil)
}

// findArchive asks by name, which needs no catalog. It then asks by shard id, because an archive keeps the name from before a replacement.
func (o *Operator) findArchive(request adminapi.ArchiveDeletion) (inventory.Answer, error) {
	findSource := func(query *inventory.Query) (inventory.Answer, error) {
		result, err := o.inventory.CollectSources(query)
		if err != nil {
			return inventory.Answer{}, err
		}
		return result.FindSource(request.Name, request.ArchiveID)
	}
	archive, err := findSource(&inventory.Query{Name: []byte(request.Name)})
	if err != nil && !topology.IsSystemShard(request.Name) {
		if current, _ := o.commands.LookUp(request.Name); current != nil {
			return findSource(&inventory.Query{ShardId: current.Id})
		}
	}
	return archive, err
}

// DeleteArchive deletes an archive of any shard, including a system shard, and returns its description. With the id
// of a superseded shard, it deletes all data of that shard.
func (o *Operator) DeleteArchive(request adminapi.ArchiveDeletion) (adminapi.Copy, error) {
	if request.ArchiveID == "" {
		return adminapi.Copy{}, operation.NewError(operation.ErrInvalid, "archive_id is empty: expected an id from sunkv shard copies")
	}
	archive, err := o.findArchive(request)
	if err != nil {
		if id, findErr := o.findNamedID(request.Name, request.ArchiveID); id != 0 && findErr == nil {
			return adminapi.Copy{PredecessorID: request.ArchiveID}, o.deletePredecessor(request.Name, id)
		}
		return adminapi.Copy{}, err
	}
	if archive.IsSelected {
		return adminapi.Copy{}, operation.NewError(operation.ErrInvalid, "%s is a replica of shard %q, expected an archive: see sunkv shard copies", request.ArchiveID, request.Name)
	}
	if archive.IsQuarantined {
		return adminapi.Copy{}, operation.NewError(operation.ErrConflict, "%s is a quarantined replica of shard %q, expected an archive: run sunkv shard check", request.ArchiveID, request.Name)
	}
	if err := o.requestArchiveDeletion(archive); err != nil {
		return adminapi.Copy{}, err
	}
	// A restriction may have moved the archive, or a part of it, until now.
	remaining, err := o.inventory.CollectSources(&inventory.Query{ShardId: archive.ShardId})
	if err != nil {
		return adminapi.Copy{}, err
	}
	for _, held := range remaining.ListArchivesWithID(archive.ArchiveId) {
		if err := o.requestArchiveDeletion(held); err != nil {
			return adminapi.Copy{}, err
		}
	}
	_, err = o.inventory.WaitForNodes(shard.ID(archive.ShardId), "deleted the archive", func(replicaInfo *inventory.ReplicaInfo) bool {
		// A chunk that was in flight can leave a part without an index, which its node deletes after a timeout.
		return !slices.ContainsFunc(replicaInfo.Archives, func(other *inventory.ReplicaInfo) bool {
			return other.ArchiveId == archive.ArchiveId && other.Index >= archive.Index
		})
	})
	return archive.Describe(), err
}

func (o *Operator) requestArchiveDeletion(archive inventory.Answer) error {
	if err := o.caller.RunStep(func(done func(error)) {
		payload := binary.AppendUvarint(nil, archive.ArchiveId)
		o.service.archiveDeletions.Call(archive.Node.ID, peer.ClassReplication, payload, inventory.QueryTimeout, func(_ []byte, err error) { done(err) })
	}); err != nil {
		return fmt.Errorf("delete archive %s on node %s: %w", inventory.FormatArchiveID(archive.ArchiveId), archive.Node.Name, err)
	}
	return nil
}
