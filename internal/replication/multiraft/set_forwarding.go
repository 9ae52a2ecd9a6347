package multiraft

import (
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// These methods of a Set call those of the shard's partition.

func (s *Set) Status(id shard.ID) (shard.Status, bool) {
	return s.find(id).Status(id)
}

func (s *Set) ListVoterNodes(id shard.ID) []topology.NodeID {
	return s.find(id).ListVoterNodes(id)
}

func (s *Set) ListLearnerNodes(id shard.ID) []topology.NodeID {
	return s.find(id).ListLearnerNodes(id)
}

func (s *Set) Progress(id shard.ID, node topology.NodeID) shard.Progress {
	return s.find(id).Progress(id, node)
}

func (s *Set) Reconfigure(id shard.ID, change shard.Change) error {
	return s.find(id).Reconfigure(id, change)
}

func (s *Set) UpdateSettings(id shard.ID, settings *shard.Settings) error {
	return s.find(id).UpdateSettings(id, settings)
}

func (s *Set) AddLearner(id shard.ID, node topology.Node) error {
	return s.find(id).AddLearner(id, node)
}

func (s *Set) RemoveLearner(id shard.ID, node topology.NodeID) error {
	return s.find(id).RemoveLearner(id, node)
}

func (s *Set) SwapVoter(id shard.ID, incoming, outgoing topology.NodeID) error {
	return s.find(id).SwapVoter(id, incoming, outgoing)
}

func (s *Set) TransferLeader(id shard.ID, node topology.NodeID) error {
	return s.find(id).TransferLeader(id, node)
}

func (s *Set) ListCaches(id shard.ID) []shard.CacheInfo {
	return s.find(id).Caches.ListCaches(id)
}

func (s *Set) CloseCache(id shard.ID, node topology.NodeID) {
	s.find(id).Caches.CloseCache(id, node)
}

func (s *Set) InviteCache(id shard.ID, node topology.NodeID) {
	s.find(id).Caches.InviteCache(id, node)
}

func (s *Set) HasCacheGrants(id shard.ID) bool {
	return s.find(id).HasCacheGrants(id)
}

func (s *Set) EraseCache(id shard.ID) {
	s.find(id).EraseCache(id)
}

func (s *Set) HasCachedRecords(id shard.ID) bool {
	return s.find(id).HasCachedRecords(id)
}

func (s *Set) QueryMembership(id shard.ID, node topology.NodeID, replicaID uint64) {
	s.find(id).QueryMembership(id, node, replicaID)
}

func (s *Set) ComputeLoggedSettings(id shard.ID) *shard.Settings {
	return s.find(id).ComputeLoggedSettings(id)
}

func (s *Set) RequireLogForElection(id shard.ID, term, index uint64) bool {
	return s.find(id).RequireLogForElection(id, term, index)
}

func (s *Set) HasStarted(id shard.ID) bool {
	return s.find(id).HasStarted(id)
}

func (s *Set) RetainOrphan(id shard.ID) {
	s.find(id).RetainOrphan(id)
}

func (s *Set) PurgeOrphan(id shard.ID, termEpoch uint32) {
	s.find(id).PurgeOrphan(id, termEpoch)
}

func (s *Set) SetDamaged(id shard.ID, isDamaged bool) {
	s.find(id).SetDamaged(id, isDamaged)
}

func (s *Set) SetHashedEpoch(id shard.ID, epoch uint64) {
	s.find(id).SetHashedEpoch(id, epoch)
}

func (s *Set) StartRebuild(id shard.ID, sources []topology.NodeID) (minIndex uint64, err error) {
	return s.find(id).StartRebuild(id, sources)
}

func (s *Set) IsRebuilding(id shard.ID) bool {
	return s.find(id).IsRebuilding(id)
}

func (s *Set) CancelRebuild(id shard.ID) {
	s.find(id).CancelRebuild(id)
}

func (s *Set) Inspect(id shard.ID) (shard.Inspection, bool) {
	return s.find(id).Inspect(id)
}

func (s *Set) Fence(id shard.ID) {
	s.find(id).Fence(id)
}

func (s *Set) Purge(id shard.ID) {
	s.find(id).Purge(id)
}

func (s *Set) InstallFill(id shard.ID, origin *shard.FillOrigin, fill []byte) {
	s.find(id).Caches.InstallFill(id, origin, fill)
}

func (s *Set) RecordFill(id shard.ID, requester topology.NodeID, payload []byte, resultBytes int, done func(*shard.FillOrigin, []byte)) {
	s.find(id).Caches.RecordFill(id, requester, payload, resultBytes, done)
}

func (s *Set) RecordLocalRequest(id shard.ID) { s.find(id).RecordLocalRequest(id) }

func (s *Set) SetReturningHolders(id shard.ID, nodes []topology.NodeID) {
	s.find(id).SetReturningHolders(id, nodes)
}
