package lifecycle

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// These keys are part of the stored format.
const (
	// noticeKeyPrefix sorts after every other key of topology.ClusterShardName, so that a listing ends with the notices.
	noticeKeyPrefix = "~notice/"
	positionKey     = string(storage.PrefixNode) + "lifecycle/position"
	// localKeyPrefix precedes the key of a notice in this node's own store, from which the catalog can be rebuilt.
	localKeyPrefix   = string(storage.PrefixNode) + "lifecycle/"
	localNoticeLimit = localKeyPrefix + "~notice0"
)

// gossipInterval is the time between two reports of this node's position to one of its peers.
const gossipInterval = time.Second

// noticeLog is this node's view of the notices. A node reads the catalog only after a peer has reported a higher
// position, so an idle cluster does not poll it.
type noticeLog struct {
	// stored is durable, and knownSequence is the last notice that is known to exist.
	stored        *Position
	knownSequence uint64
	// isFetching is set from the read of a page until it is durable, and isStoring while it is being written.
	isFetching, isStoring bool
	isReconciling         bool
	reconciliationCount   int
	gossipCount           int
	gossipTimer           eventloop.Timer
	// lateFenceCount counts the consecutive calls of enforceLateFence that found such a fence.
	lateFenceCount int
}

func encodeNoticeKey(sequence uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(noticeKeyPrefix), sequence))
}

// decodeNoticeKey returns 0 for any other key than a notice's.
func decodeNoticeKey(key string) uint64 {
	if encoded, isNotice := strings.CutPrefix(key, noticeKeyPrefix); isNotice && len(encoded) == 8 {
		return binary.BigEndian.Uint64([]byte(encoded))
	}
	return 0
}

func decodeNotices(records []*catalog.Record) ([]*Notice, error) {
	notices := make([]*Notice, len(records))
	for index, record := range records {
		notices[index] = &Notice{}
		if err := notices[index].UnmarshalVT(record.Value); err != nil {
			return nil, fmt.Errorf("a lifecycle notice is corrupt: %w", err)
		}
	}
	return notices, nil
}

// loadNoticePage returns some of this node's stored notices, from firstSequence on.
func loadNoticePage(reader storage.Reader, firstSequence uint64) ([]*Notice, error) {
	var records []*catalog.Record
	err := reader.Scan([]byte(localKeyPrefix+encodeNoticeKey(firstSequence)), []byte(localNoticeLimit), false, func(_, value []byte) bool {
		records = append(records, &catalog.Record{Value: bytes.Clone(value)})
		return len(records) < catalog.MaxPageSize
	})
	notices, decodeErr := decodeNotices(records)
	return notices, cmp.Or(err, decodeErr)
}

func (s *Service) startNoticeLog() error {
	log := &s.notices
	log.stored = &Position{}
	if err := storage.LoadMessage(s.config.Engine, positionKey, log.stored); err != nil {
		return err
	}
	s.config.Detector.SetFenceSequence(log.stored.FenceSequence)
	s.config.Detector.RaiseNoticeSequence(log.stored.Sequence)
	s.config.Network.Handle(kindPosition, s.receivePosition)
	log.knownSequence, log.gossipTimer = log.stored.Sequence, s.config.Loop.NewTimer(s.gossipPosition)
	log.gossipTimer.Reset(eventloop.AlignDelay(s.config.Loop, gossipInterval))
	return nil
}

// HasMissedFence implements multiraft.Config.HasMissedFence.
func (s *Service) HasMissedFence(config *shard.Config) bool {
	sequence := s.config.Detector.PeerFenceSequence()
	s.learnSequence(sequence)
	stored, name := s.notices.stored, string(config.Name)
	if s.forks.holdsReplica(config) {
		return true
	}
	if name == topology.ClusterShardName {
		// The missed notices are read from this shard, unless a recovery has replaced it.
		return catalog.IsFromLaterEpoch(sequence, config)
	}
	return sequence > stored.Sequence || s.awaitsDropCheck(config) ||
		len(stored.UnreconciledIndexes) > 0 && !topology.IsSystemShard(name) && slices.Contains(stored.UnreconciledIndexes, s.findRecordShardIndex(name))
}

func (s *Service) gossipPosition() {
	log := &s.notices
	log.gossipTimer.Reset(eventloop.AlignDelay(s.config.Loop, gossipInterval))
	if peers := s.listGossipTargets(); len(peers) > 0 {
		log.gossipCount++
		s.sendPosition(peers[log.gossipCount%len(peers)])
	}
	s.fetchNotices()
	s.reconcileRecords()
	s.abandonUnverifiableID()
	s.enforceLateFence()
	s.forks.continueScan()
}

// listGossipTargets returns the peers. A retired node may have none and needs the notices that delete its data, so it uses all members.
func (s *Service) listGossipTargets() (targets []topology.NodeID) {
	if !s.config.Membership.IsRetired(s.config.Topology.Self().ID) {
		return s.config.Liveness.Peers()
	}
	for _, node := range s.config.Topology.Nodes() {
		targets = append(targets, node.ID)
	}
	return targets
}

func (s *Service) sendPosition(to topology.NodeID) {
	s.config.Network.Send(to, peer.ClassLiveness, kindPosition, peer.Marshal(&Position{Sequence: s.notices.stored.Sequence}))
}

func (s *Service) receivePosition(message peer.Message) {
	var position Position
	if position.UnmarshalVT(message.Payload) != nil {
		return
	}
	if position.Sequence < s.notices.stored.Sequence {
		s.sendPosition(message.From)
	}
	s.learnSequence(position.Sequence)
}

func (s *Service) learnSequence(sequence uint64) {
	if sequence > s.notices.knownSequence {
		s.notices.knownSequence = sequence
		s.fetchNotices()
	}
}

// appendNotice commits notice after the last one. After an error it may be committed all the same, and may be repeated.
func (s *Service) appendNotice(notice *Notice, done func(error)) {
	clusterShard := s.config.Catalog.FindSystemShard(topology.ClusterShardName)
	sequence, record := max(s.notices.knownSequence, clusterShard.GetIncarnation())+1, &catalog.Record{Version: 1, Value: peer.Marshal(notice)}
	s.config.Store.Append(cmp.Or(clusterShard, &shard.Config{Name: []byte(topology.ClusterShardName)}), encodeNoticeKey(sequence), record, s.computeCatalogDeadline(), func(key string, err error) {
		s.learnSequence(decodeNoticeKey(key))
		done(err)
	})
}

// fetchNotices reads the next page if this node is behind. gossipPosition repeats it after a failure.
func (s *Service) fetchNotices() {
	log := &s.notices
	if log.isFetching || log.knownSequence <= log.stored.Sequence {
		return
	}
	log.isFetching = true
	s.config.Store.List(topology.ClusterShardName, encodeNoticeKey(log.stored.Sequence+1), s.computeCatalogDeadline(), func(page *catalog.Result, err error) {
		if err != nil || len(page.Records) == 0 {
			log.isFetching = false
			return
		}
		if notices, err := decodeNotices(page.Records); err != nil {
			s.config.Loop.Fail(err)
		} else {
			s.storeNotices(log.stored.CloneVT(), notices)
		}
	})
}

// storeNotices makes the effects of the notices after position durable together with the new position, and then acts on them.
func (s *Service) storeNotices(position *Position, notices []*Notice) {
	log, batch := &s.notices, s.config.Engine.NewBatch()
	log.isStoring = true
	for _, notice := range notices {
		position.Sequence = max(position.Sequence+1, notice.Sequence)
		notice.Sequence = position.Sequence
		batch.Put([]byte(localKeyPrefix+encodeNoticeKey(notice.Sequence)), peer.Marshal(notice))
		if notice.RebuiltIndex != 0 && !slices.Contains(position.UnreconciledIndexes, notice.RebuiltIndex) {
			position.UnreconciledIndexes = append(position.UnreconciledIndexes, notice.RebuiltIndex)
		}
		if notice.IsForced {
			position.FenceSequence = position.Sequence
		}
		if notice.Retires {
			batch.Put(shard.EncodeReplicaKey(shard.ID(notice.ShardId), shard.SuffixRetired), nil)
		}
		s.recordDeletion(batch, notice)
	}
	batch.Put([]byte(positionKey), peer.Marshal(position))
	s.config.Loop.Submit(eventloop.QueueBulk, func() error { return batch.Commit(true) }, func() {
		log.stored, log.knownSequence = position, max(log.knownSequence, position.Sequence)
		log.isFetching, log.isStoring = false, false
		s.config.Detector.SetFenceSequence(position.FenceSequence)
		s.config.Detector.RaiseNoticeSequence(position.Sequence)
		for _, notice := range notices {
			s.applyNotice(notice)
		}
		s.deletionTimer.Reset(0)
		s.config.Host.RecheckDiskVerification()
		for _, node := range s.config.Liveness.Peers() {
			s.sendPosition(node)
		}
		s.fetchNotices()
		s.reconcileRecords()
	})
}

func (s *Service) applyNotice(notice *Notice) {
	if notice.Retires {
		s.config.Host.Fence(shard.ID(notice.ShardId))
	}
	if len(notice.DroppedName) > 0 {
		s.config.Router.ForgetDroppedShard(string(notice.DroppedName), shard.ID(notice.ShardId))
		s.config.ForgetDemand(string(notice.DroppedName), notice.DropTimestampMs)
	}
}
