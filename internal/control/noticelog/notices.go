package noticelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// These keys are part of the stored format.
const (
	// KeyPrefix sorts after every other key of topology.ClusterShardName, so that a listing ends with the notices.
	KeyPrefix   = "~notice/"
	positionKey = string(storage.PrefixNode) + "lifecycle/position"
	// LocalKeyPrefix precedes the key of a notice in this node's own store, from which the catalog can be rebuilt.
	LocalKeyPrefix   = string(storage.PrefixNode) + "lifecycle/"
	localNoticeLimit = LocalKeyPrefix + "~notice0"
)

// gossipInterval is the time between two reports of this node's position to one of its peers.
const gossipInterval = time.Second

// EncodeKey returns the key of the notice with sequence in topology.ClusterShardName.
func EncodeKey(sequence uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(KeyPrefix), sequence))
}

// DecodeKey returns 0 for any other key than a notice's.
func DecodeKey(key string) uint64 {
	if encoded, isNotice := strings.CutPrefix(key, KeyPrefix); isNotice && len(encoded) == 8 {
		return binary.BigEndian.Uint64([]byte(encoded))
	}
	return 0
}

// DecodeNotices returns the notices in the values of records.
func DecodeNotices(records []*catalog.Record) ([]*Notice, error) {
	notices := make([]*Notice, len(records))
	for index, record := range records {
		notices[index] = &Notice{}
		if err := notices[index].UnmarshalVT(record.Value); err != nil {
			return nil, fmt.Errorf("a lifecycle notice is corrupt: %w", err)
		}
	}
	return notices, nil
}

// LoadPage returns some of this node's stored notices, from firstSequence on.
func LoadPage(reader storage.Reader, firstSequence uint64) ([]*Notice, error) {
	var records []*catalog.Record
	err := reader.Scan([]byte(LocalKeyPrefix+EncodeKey(firstSequence)), []byte(localNoticeLimit), false, func(_, value []byte) bool {
		records = append(records, &catalog.Record{Value: bytes.Clone(value)})
		return len(records) < catalog.MaxPageSize
	})
	notices, decodeErr := DecodeNotices(records)
	return notices, cmp.Or(err, decodeErr)
}

// Start loads the stored position and the pending deletions, and starts the gossip.
func (l *Log) Start(listener Listener) error {
	l.listener = listener
	if err := l.loadDeletions(); err != nil {
		return err
	}
	l.stored = &Position{}
	if err := storage.LoadMessage(l.config.Engine, positionKey, l.stored); err != nil {
		return err
	}
	l.config.Detector.SetFenceSequence(l.stored.FenceSequence)
	l.config.Detector.RaiseNoticeSequence(l.stored.Sequence)
	l.config.Network.Handle(operation.KindPosition, l.receivePosition)
	l.knownSequence, l.gossipTimer = l.stored.Sequence, l.config.Loop.NewTimer(l.gossipPosition)
	l.gossipTimer.Reset(eventloop.AlignDelay(l.config.Loop, gossipInterval))
	return nil
}

func (l *Log) gossipPosition() {
	l.gossipTimer.Reset(eventloop.AlignDelay(l.config.Loop, gossipInterval))
	if peers := l.listGossipTargets(); len(peers) > 0 {
		l.gossipCount++
		l.SendPosition(peers[l.gossipCount%len(peers)])
	}
	l.FetchNotices()
	l.refillNotices()
	l.listener.OnGossipInterval()
}

// listGossipTargets returns the peers. A retired node may have none and needs the notices that delete its data, so it uses all members.
func (l *Log) listGossipTargets() (targets []topology.NodeID) {
	if !l.config.Membership.IsRetired(l.config.Topology.Self().ID) {
		return l.config.Liveness.Peers()
	}
	for _, node := range l.config.Topology.Nodes() {
		targets = append(targets, node.ID)
	}
	return targets
}

// SendPosition tells the node to of the last notice that this node has stored.
func (l *Log) SendPosition(to topology.NodeID) {
	l.config.Network.Send(to, peer.ClassLiveness, operation.KindPosition, peer.Marshal(&Position{Sequence: l.stored.Sequence}))
}

func (l *Log) receivePosition(message peer.Message) {
	var position Position
	if position.UnmarshalVT(message.Payload) != nil {
		return
	}
	if position.Sequence < l.stored.Sequence {
		l.SendPosition(message.From)
	}
	l.LearnSequence(position.Sequence)
}

// LearnSequence records that the notice with sequence exists, and fetches those that this node lacks.
func (l *Log) LearnSequence(sequence uint64) {
	if sequence > l.knownSequence {
		l.knownSequence = sequence
		l.FetchNotices()
	}
}

// Append commits notice after the last one. After an error it may be committed all the same, and may be repeated.
func (l *Log) Append(notice *Notice, done func(error)) {
	clusterShard := l.config.Catalog.FindSystemShard(topology.ClusterShardName)
	sequence, record := max(l.knownSequence, clusterShard.GetIncarnation())+1, &catalog.Record{Version: 1, Value: peer.Marshal(notice)}
	l.config.Store.Append(cmp.Or(clusterShard, &shard.Config{Name: []byte(topology.ClusterShardName)}), EncodeKey(sequence), record, operation.ComputeCatalogDeadline(l.config.Loop), func(key string, err error) {
		l.LearnSequence(DecodeKey(key))
		done(err)
	})
}

// FetchNotices reads the next page if this node is behind. gossipPosition repeats it after a failure.
func (l *Log) FetchNotices() {
	if l.isFetching || !l.IsBehind() {
		return
	}
	l.isFetching = true
	l.readPage(l.stored.Sequence+1, func(notices []*Notice) { l.storeNotices(l.stored.CloneVT(), notices) })
}

// ComputeReadDeadline returns the deadline of a read of the catalog without which a reconciliation cannot end. It allows four round
// trips to the nearest other region, for searches of the leader and attempts, so that a node with delayed messages succeeds too.
func (l *Log) ComputeReadDeadline() mono.Time {
	var minRoundTrip time.Duration
	for _, id := range l.config.Liveness.Peers() {
		node, isMember := l.config.Topology.Node(id)
		if roundTrip := l.config.Liveness.RoundTrip(id); isMember && node.Region != l.config.Topology.Self().Region && l.config.Liveness.IsResponsive(id) {
			minRoundTrip = min(cmp.Or(minRoundTrip, roundTrip), roundTrip)
		}
	}
	return max(operation.ComputeCatalogDeadline(l.config.Loop), l.config.Loop.Now().Add(4*minRoundTrip))
}

// readPage gives store the catalog's notices from firstSequence on. If it gets none, it clears isFetching instead.
func (l *Log) readPage(firstSequence uint64, store func([]*Notice)) {
	l.config.Store.List(topology.ClusterShardName, EncodeKey(firstSequence), l.ComputeReadDeadline(), func(page *catalog.Result, err error) {
		if err != nil || len(page.Records) == 0 {
			l.isFetching = false
			return
		}
		if notices, err := DecodeNotices(page.Records); err != nil {
			l.config.Loop.Fail(err)
		} else {
			store(notices)
		}
	})
}

// storeNotices makes the effects of the notices after position durable together with the new position, and then acts on them.
func (l *Log) storeNotices(position *Position, notices []*Notice) {
	batch := l.config.Engine.NewBatch()
	l.isStoring = true
	if !l.config.Membership.KeepsAllNotices() {
		if err := collectNotices(l.config.Engine, batch, position); err != nil {
			l.config.Loop.Fail(err)
		}
	}
	for _, notice := range notices {
		position.Sequence = max(position.Sequence+1, notice.Sequence)
		notice.Sequence = position.Sequence
		batch.Put([]byte(LocalKeyPrefix+EncodeKey(notice.Sequence)), peer.Marshal(notice))
		if notice.RebuiltIndex != 0 && !slices.Contains(position.UnreconciledIndexes, notice.RebuiltIndex) {
			position.UnreconciledIndexes = append(position.UnreconciledIndexes, notice.RebuiltIndex)
		}
		if notice.IsForced {
			position.FenceSequence = position.Sequence
		}
		if notice.Retires {
			l.putRetiredMark(batch, notice)
		}
		l.recordDeletion(batch, notice)
	}
	batch.Put([]byte(positionKey), peer.Marshal(position))
	l.config.Loop.Submit(eventloop.QueueBulk, func() error { return batch.Commit(true) }, func() {
		l.stored, l.knownSequence = position, max(l.knownSequence, position.Sequence)
		l.isFetching, l.isStoring = false, false
		l.config.Detector.SetFenceSequence(position.FenceSequence)
		l.config.Detector.RaiseNoticeSequence(position.Sequence)
		for _, notice := range notices {
			l.applyNotice(notice)
		}
		l.deletionTimer.Reset(0)
		l.config.Gate.Release()
		for _, node := range l.config.Liveness.Peers() {
			l.SendPosition(node)
		}
		l.FetchNotices()
		l.listener.OnPositionStored()
	})
}

func (l *Log) applyNotice(notice *Notice) {
	if notice.Retires {
		l.config.Host.Fence(shard.ID(notice.ShardId))
	}
	if len(notice.FormerName) > 0 {
		l.config.Router.ForgetDroppedShard(string(notice.FormerName), shard.ID(notice.ShardId))
	}
	if len(notice.DroppedName) > 0 {
		l.config.Router.ForgetDroppedShard(string(notice.DroppedName), shard.ID(notice.ShardId))
		l.config.ForgetDemand(string(notice.DroppedName), notice.DropTimestampMs)
	}
}

// NewAppendStep returns a step that calls Append.
func (l *Log) NewAppendStep(notice *Notice) operation.Step {
	return func(done func(error)) { l.Append(notice, done) }
}

// MarkReconciled durably removes recordShardIndex from Position.UnreconciledIndexes. It does nothing while notices are being fetched.
func (l *Log) MarkReconciled(recordShardIndex uint32) {
	if l.isFetching {
		return
	}
	position := l.stored.CloneVT()
	position.UnreconciledIndexes = slices.DeleteFunc(position.UnreconciledIndexes, func(other uint32) bool { return other == recordShardIndex })
	l.isFetching = true
	l.storeNotices(position, nil)
}
