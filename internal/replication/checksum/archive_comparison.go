package checksum

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// The archive of an uncompared voter may be the only state that is independent of the current voters. Each record
// of the leader that has not changed since the archive's index must be in the archive, with the same value. Each key
// of the archive must have a record or a tombstone at the leader, unless that has swept tombstones since.

// maxUnchangedBytes is the size of UnchangedRecords.Digests or ArchiveRange.ArchivedKeys from which no further record is added.
const maxUnchangedBytes = 128 << 10

// archiveComparison compares one local archive with the leader of its shard.
type archiveComparison struct {
	service *Service
	archive *staging.Archive
	// hasSentKeys reports that the pass over the archive's keys has ended, and that over the leader's records has begun.
	hasSentKeys bool
	// nextKey starts the first range of the pass that has not been found consistent.
	nextKey               []byte
	isRunning, isComplete bool
}

// startArchiveComparisons starts or continues up to maxRequestedCount comparisons. Its order is random, since some can keep failing.
func (s *Service) startArchiveComparisons() {
	var waiting []*archiveComparison
	current, runningCount := map[uint64]*archiveComparison{}, 0
	for _, archive := range s.config.Copier.ListArchives() {
		if !archive.IsComplete || !archive.IsUncompared {
			continue
		}
		c := cmp.Or(s.archiveComparisons[archive.Id], &archiveComparison{service: s, archive: archive})
		if current[archive.Id] = c; c.isRunning {
			runningCount++
		} else if !c.isComplete {
			waiting = append(waiting, c)
		}
	}
	s.archiveComparisons = current
	for _, index := range s.config.Loop.Rand().Perm(len(waiting))[:min(len(waiting), maxRequestedCount-runningCount)] {
		waiting[index].isRunning = true
		waiting[index].requestRange(true)
	}
}

// requestRange leaves the retry after any failure to the next call of startArchiveComparisons.
func (c *archiveComparison) requestRange(forceRefresh bool) {
	s := c.service
	s.config.Resolve(string(c.archive.Name), forceRefresh, func(id shard.ID, leader topology.NodeID, err error) {
		if err != nil || uint64(id) != c.archive.ShardId {
			c.isRunning = false
			return
		}
		request := &ArchiveRange{ShardId: c.archive.ShardId, ArchiveId: c.archive.Id, Index: c.archive.Index, TermEpoch: c.archive.TermEpoch, StartKey: c.nextKey}
		var nextArchivedKey []byte
		s.config.Loop.Submit(eventloop.QueueScan, func() (err error) {
			if !c.hasSentKeys {
				request.ArchivedKeys, nextArchivedKey, err = listArchivedKeys(s.config.Engine, c.archive, request.StartKey)
			}
			return err
		}, func() {
			s.unchangedRecords.Call(leader, peer.ClassBulk, peer.Marshal(request), callTimeout, func(encoded []byte, _ error) {
				c.compareRange(leader, encoded, nextArchivedKey)
			})
		})
	})
}

// listArchivedKeys returns the keys of one range of archive from startKey on, and the start of the next range or nil.
func listArchivedKeys(reader storage.Reader, archive *staging.Archive, startKey []byte) (keys [][]byte, nextKey []byte, err error) {
	keyBytes, valueBytes := 0, 0
	err = staging.ScanArchive(reader, shard.ID(archive.ShardId), archive.Id, startKey, func(key []byte, record storage.Record) bool {
		if keyBytes >= maxUnchangedBytes || valueBytes >= maxRangeBytes {
			nextKey = bytes.Clone(key)
			return false
		}
		keys, keyBytes, valueBytes = append(keys, bytes.Clone(key)), keyBytes+len(key), valueBytes+len(record.Value)
		return true
	})
	return keys, nextKey, err
}

func (c *archiveComparison) compareRange(leader topology.NodeID, encoded, nextArchivedKey []byte) {
	s, reply := c.service, &UnchangedRecords{}
	unmarshalErr := reply.UnmarshalVT(encoded)
	digests, err := shard.DecodeKeyDigests(reply.Digests)
	if cmp.Or(unmarshalErr, err) != nil || !reply.IsValid {
		c.isRunning, c.isComplete = false, reply.IsObsolete
		return
	}
	var isDifferent bool
	s.config.Loop.Submit(eventloop.QueueScan, func() (err error) {
		snapshot := s.config.Engine.NewSnapshot()
		defer snapshot.Close()
		isDifferent, err = contradictsArchive(snapshot, c.archive, digests)
		return err
	}, func() {
		switch s.stats.CheckedBytes += reply.ScannedBytes; {
		case isDifferent || reply.LacksArchivedKey:
			c.reportConflict(leader, reply.QuarantineVersion)
			return
		case !c.hasSentKeys:
			c.nextKey, c.hasSentKeys = nextArchivedKey, nextArchivedKey == nil
		case len(reply.NextKey) == 0:
			c.isRunning, c.isComplete = false, true
			return
		default:
			c.nextKey = reply.NextKey
		}
		s.runAfter(time.Duration(reply.ScannedBytes)*time.Second/backgroundBytesPerSecond, func() { c.requestRange(false) })
	})
}

// contradictsArchive reports whether archive lacks the value of one of digests. A deleted archive contradicts nothing.
func contradictsArchive(snapshot storage.Reader, archive *staging.Archive, digests []shard.KeyDigest) (bool, error) {
	if state, err := staging.LoadArchiveState(snapshot, shard.ID(archive.ShardId), archive.Id); state == nil {
		return false, err
	}
	for _, digest := range digests {
		if record, found, err := archive.LoadRecord(snapshot, digest.Key); err != nil {
			return false, err
		} else if !found || record.ComputeDigest().ValueHash != digest.ValueHash {
			return true, nil
		}
	}
	return false, nil
}

// reportConflict asks the leader to quarantine all members. The range is then repeated until the leader calls it obsolete.
func (c *archiveComparison) reportConflict(leader topology.NodeID, quarantineVersion uint64) {
	s := c.service
	s.config.Logger.Error("the archive of a replaced voter contradicts its shard", "shard", string(c.archive.Name), "archive", fmt.Sprintf("%016x", c.archive.Id))
	request := &Quarantine{ShardId: c.archive.ShardId, ConflictingArchive: c.archive.Id, BaseVersion: quarantineVersion}
	s.quarantine.Call(leader, peer.ClassReplication, peer.Marshal(request), retryInterval, func([]byte, error) {
		s.runAfter(retryInterval, func() { c.requestRange(true) })
	})
}

// serveUnchangedRecords replies to an ArchiveRange with UnchangedRecords.
func (s *Service) serveUnchangedRecords(message peer.Message, reply func([]byte)) {
	request, result := &ArchiveRange{}, &UnchangedRecords{}
	err := request.UnmarshalVT(message.Payload)
	status, _ := s.config.Host.Status(shard.ID(request.ShardId))
	if err != nil || !status.IsLeader {
		reply(nil)
		return
	}
	s.config.Loop.Submit(eventloop.QueueScan, func() error {
		snapshot := s.config.Engine.NewSnapshot()
		defer snapshot.Close()
		switch state, err := staging.LoadExactState(snapshot, shard.ID(request.ShardId)); {
		case state == nil:
			return err
		case shard.ComputeTermEpoch(state.Term) > request.TermEpoch || slices.Contains(state.Config.GetSettings().GetReportedArchives(), request.ArchiveId):
			result.IsObsolete = true
		case shard.ComputeTermEpoch(state.Term) == request.TermEpoch && state.Index >= request.Index && !state.Config.IsNodeQuarantined(status.Leader):
			result.IsValid, result.QuarantineVersion = true, state.Config.GetSettings().GetQuarantineVersion()
			if len(request.ArchivedKeys) > 0 {
				return result.lookUpKeys(snapshot, state, request)
			}
			return result.scanDigests(snapshot, request)
		}
		return nil
	}, func() { reply(peer.Marshal(result)) })
}

// lookUpKeys sets LacksArchivedKey. A tombstone of format 2 is under storage.PrefixData.
func (u *UnchangedRecords) lookUpKeys(snapshot storage.Reader, state *shard.State, request *ArchiveRange) error {
	horizon, err := staging.LoadTombstoneHorizon(snapshot, state)
	if err != nil || horizon > request.Index {
		return err
	}
	for _, key := range request.ArchivedKeys {
		value, found, err := snapshot.Get(storage.AppendShardKey(nil, storage.PrefixData, request.ShardId, key), nil)
		if err == nil && !found {
			_, found, err = snapshot.Get(storage.AppendShardKey(nil, storage.PrefixTombstone, request.ShardId, key), nil)
		}
		if err != nil {
			return err
		}
		u.ScannedBytes, u.LacksArchivedKey = u.ScannedBytes+uint64(len(key)+len(value)), u.LacksArchivedKey || !found
	}
	return nil
}

func (u *UnchangedRecords) scanDigests(snapshot storage.Reader, request *ArchiveRange) error {
	var encoded []byte
	return storage.ScanRecords(snapshot, request.ShardId, request.StartKey, func(key []byte, record storage.Record) bool {
		if u.ScannedBytes >= maxRangeBytes || len(u.Digests) >= maxUnchangedBytes {
			u.NextKey = bytes.Clone(key)
			return false
		}
		if u.ScannedBytes += uint64(len(key) + len(record.Value)); !record.IsTombstone && record.Index <= request.Index {
			encoded = record.ComputeDigest().Append(encoded[:0])
			u.Digests = shard.AppendRecord(u.Digests, key, encoded)
		}
		return true
	})
}
