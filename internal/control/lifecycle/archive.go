package lifecycle

import (
	"encoding/binary"
	"fmt"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

func formatArchiveID(archiveID uint64) string {
	if archiveID == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", archiveID)
}

// describeArchives returns the value of ReplicaInfo.Archives for shard id.
func (s *Service) describeArchives(id shard.ID) (archives []*ReplicaInfo) {
	for _, archive := range s.config.Staging.ListArchives() {
		if archive.ShardId != uint64(id) {
			continue
		}
		described := &ReplicaInfo{ShardId: archive.ShardId, ArchiveId: archive.Id, TimestampMs: archive.TimestampMs, SizeBytes: archive.SizeBytes}
		if archive.IsComplete {
			described.Index = archive.Index
		}
		archives = append(archives, described)
	}
	return archives
}

func (v inventory) listArchives() (archives []nodeReplicaInfo) {
	for _, replicaInfo := range v.replicaInfos {
		for _, archive := range replicaInfo.Archives {
			archives = append(archives, nodeReplicaInfo{ReplicaInfo: archive, node: replicaInfo.node})
		}
	}
	return archives
}

// findSource returns the archive or the replica with archiveID, or the result of findNewest if archiveID is empty.
func (v inventory) findSource(name, archiveID string) (nodeReplicaInfo, error) {
	if archiveID == "" {
		return v.findNewest(name)
	}
	for _, source := range slices.Concat(v.listArchives(), v.replicaInfos) {
		if source.describe().ArchiveID == archiveID {
			return source, nil
		}
		if source.isSelected = source.Index > 0 && source.formatSelectionID() == archiveID; source.isSelected {
			return source, nil
		}
	}
	return nodeReplicaInfo{}, newError(ErrInvalid, "no node that answers holds archive %.32q of shard %q: see sunkv shard copies", archiveID, name)
}

// serveArchiveDeletion replies before the archive is deleted.
func (s *Service) serveArchiveDeletion(message peer.Message, reply func([]byte)) {
	archiveID, _ := binary.Uvarint(message.Payload)
	s.config.Staging.DeleteArchive(archiveID)
	reply(nil)
}

// DeleteArchive deletes an archive of any shard, including a system shard, and returns its description. With the id
// of a superseded shard, it deletes all data of that shard.
func (o *Operator) DeleteArchive(request adminapi.ArchiveDeletion) (adminapi.Copy, error) {
	result, err := o.collectSources(&Query{Name: []byte(request.Name)})
	if err != nil {
		return adminapi.Copy{}, err
	}
	if request.ArchiveID == "" {
		return adminapi.Copy{}, newError(ErrInvalid, "archive_id is empty: expected an id from sunkv shard copies")
	}
	archive, err := result.findSource(request.Name, request.ArchiveID)
	if err != nil {
		if id, findErr := o.findNamedID(request.Name, request.ArchiveID); id != 0 && findErr == nil {
			return adminapi.Copy{PredecessorID: request.ArchiveID}, o.deletePredecessor(request.Name, id)
		}
		return adminapi.Copy{}, err
	}
	if archive.isSelected {
		return adminapi.Copy{}, newError(ErrInvalid, "%s is a replica of shard %q, expected an archive: see sunkv shard copies", request.ArchiveID, request.Name)
	}
	if archive.isQuarantined {
		return adminapi.Copy{}, newError(ErrConflict, "%s is a quarantined replica of shard %q, expected an archive: run sunkv shard check", request.ArchiveID, request.Name)
	}
	if err := o.runStep(func(done func(error)) {
		payload := binary.AppendUvarint(nil, archive.ArchiveId)
		o.service.archiveDeletions.Call(archive.node.ID, peer.ClassReplication, payload, queryTimeout, func(_ []byte, err error) { done(err) })
	}); err != nil {
		return adminapi.Copy{}, fmt.Errorf("delete archive %s on node %s: %w", request.ArchiveID, archive.node.Name, err)
	}
	_, err = o.waitForNodes(shard.ID(archive.ShardId), "deleted the archive", func(replicaInfo *ReplicaInfo) bool {
		return !slices.ContainsFunc(replicaInfo.Archives, func(other *ReplicaInfo) bool { return other.ArchiveId == archive.ArchiveId })
	})
	return archive.describe(), err
}
