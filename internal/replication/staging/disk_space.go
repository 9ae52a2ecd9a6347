package staging

import (
	"cmp"
	"math"
	"time"

	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
)

// Below diskspace.OptionalCopyFactor, a merge frees the merged part of its spool after each maxUnfreedBatchCount batches. Below
// diskspace.CatchUpFactor it writes one batch per slowMergeInterval, and below diskspace.MergeFactor none.
const (
	maxUnfreedBatchCount = 16
	slowMergeInterval    = 50 * time.Millisecond
)

const (
	// maxStallDuration is how long an incomplete area waits for disk space before it is discarded. The next pass then learns
	// the shard's present size from its first chunk.
	maxStallDuration = 10 * time.Second
	// minOverflowBytes exceeds what a pass receives before it knows that size.
	minOverflowBytes = 32 << 20
	// A spool is small if it takes at most the inverse of smallSpoolDivisor of the available space.
	smallSpoolDivisor = 8
	// quorumSpoolDivisor replaces it if a quorum needs the replica. With a lower one, canWriteLocalCopy could pause the merge halfway.
	quorumSpoolDivisor = 2 * diskspace.StoredCopyCount
	// minQuorumFloorBytes covers the merge of the last spool above the floor, and the next segment of the log.
	minQuorumFloorBytes = 16 << 20
	// batchOverheadBytes covers a cursor and a state.
	batchOverheadBytes = 1 << 10
)

// spaceState is what a transfer knows of its need for disk space.
type spaceState struct {
	// precedingBytes is the space that smaller catch-ups still need.
	precedingBytes uint64
	// stallTime is since when the rest of the transfer has not fit, or 0.
	stallTime mono.Time
	// overflowBytes is the most user data with which a pass has stalled. overflowCount counts those beyond minOverflowBytes.
	overflowBytes, overflowCount uint64
	// overflowShardBytes is the size that the shard had when a pass was last discarded.
	overflowShardBytes uint64
	// isRefusedBelowReserve is set for maxStallDuration once a chunk has exceeded its chunkLimit.
	isRefusedBelowReserve bool
}

// hasDiskSpace reports whether the rest of t fits on the disk.
func (s *Service) hasDiskSpace(t *transfer) bool {
	disk := s.config.DiskSpace
	if int64(s.estimateDiskBytes(t)+t.space.precedingBytes) <= disk.ComputeCopyHeadroom(s.findReserveFactor(t)) {
		return true
	}
	if s.fitsBelowReserve(t) {
		// One pass at a time uses that space.
		return t.stream != nil || len(s.receiver.streams) == 0 && s.receiver.unwrittenBytes == 0
	}
	// Compression may make a catch-up fit, so it may try in the space that nothing else needs.
	return t.catchUp != nil && int64(t.estimateOverflowBytes()+t.space.precedingBytes) < disk.ComputeHeadroom(diskspace.OptionalCopyFactor)
}

// canStartPass is hasDiskSpace for a pass that has no stream yet. A repair copy must also fit beside the received chunks and
// the rest of the open repair streams, because their credit cannot be revoked.
func (s *Service) canStartPass(t *transfer) bool {
	if !t.isRepairCopy() || t.stripe != nil { // The stripes of a pass are admitted together.
		return s.hasDiskSpace(t)
	}
	inFlightBytes := s.receiver.repairBytes + uint64(s.receiver.unwrittenBytes)
	return int64(s.estimateDiskBytes(t)+inFlightBytes) <= s.config.DiskSpace.ComputeCopyHeadroom(diskspace.RepairFactor)
}

// fitsBelowReserve reports whether the disk is below diskspace.CatchUpFactor, and t is a small catch-up of a replica whose shard
// has not grown, or that a quorum needs. Such a replica may have no other way to get deletions.
func (s *Service) fitsBelowReserve(t *transfer) bool {
	if t.currentArea() != &t.spool || t.space.isRefusedBelowReserve || !s.isDiskNearlyFull() {
		return false
	}
	return t.shardBytes <= s.computeMaxShardBytes(t) && t.spool.cursor.GetWrittenBytes()+batchOverheadBytes <= s.computeMaxSpoolBytes(t)
}

func (s *Service) isDiskNearlyFull() bool {
	return s.config.DiskSpace.ComputeHeadroom(diskspace.CatchUpFactor) < minPassBytes
}

func (s *Service) computeMaxSpoolBytes(t *transfer) uint64 {
	disk := s.config.DiskSpace
	if s.isNeededForQuorum(t) {
		return max(s.computeQuorumGrowthBytes(), uint64(max(disk.ComputeQuorumHeadroom(), 0))/smallSpoolDivisor)
	}
	return uint64(max(disk.ComputeHeadroom(0), 0)) / smallSpoolDivisor
}

// computeQuorumGrowthBytes returns what the next catch-up that a quorum needs may add to a nearly full disk. Together, they
// leave at least half of the headroom that the first one found, for the deletions of the shards that are up to date.
func (s *Service) computeQuorumGrowthBytes() uint64 {
	headroomBytes := uint64(max(s.config.DiskSpace.ComputeHeadroom(0), 0))
	s.quorumFloorBytes = cmp.Or(s.quorumFloorBytes, max(headroomBytes/2, minQuorumFloorBytes))
	return min(headroomBytes/quorumSpoolDivisor, subtractSaturating(headroomBytes, s.quorumFloorBytes))
}

// isNeededForQuorum reports whether t is a voter's catch-up, and the voters that have enough space and reach the leader are no quorum.
func (s *Service) isNeededForQuorum(t *transfer) bool {
	return t.catchUp != nil && t.catchUp.isVoter && !t.catchUp.Config.HasQuorum(func(member *shard.Member) bool {
		return s.config.Liveness.CanAcknowledge(t.catchUp.Leader, member.Node())
	})
}

// computeMaxShardBytes returns the largest shard that t may copy onto a nearly full disk. There, compactions may be unable
// to free a discarded pass, so it is repeated only once the shard has shrunk or the disk has more space.
func (s *Service) computeMaxShardBytes(t *transfer) uint64 {
	status, _ := s.host.Status(t.id)
	if 2*t.space.overflowBytes > s.computeMaxSpoolBytes(t) {
		return min(status.UserBytes, subtractSaturating(t.space.overflowShardBytes, 1))
	}
	if s.isNeededForQuorum(t) {
		// The shard cannot shrink until this replica has caught up.
		return status.UserBytes + s.computeQuorumGrowthBytes()
	}
	return status.UserBytes
}

// computeChunkLimit returns the limit of the next chunk of t, or nil.
func (s *Service) computeChunkLimit(t *transfer) *chunkLimit {
	switch {
	case !s.isDiskNearlyFull():
		return nil
	case s.fitsBelowReserve(t):
		return &chunkLimit{recordBytes: s.computeMaxSpoolBytes(t) - t.spool.cursor.GetWrittenBytes(), shardBytes: s.computeMaxShardBytes(t)}
	}
	// The chunk was in flight when its pass ran out of space.
	return &chunkLimit{recordBytes: s.computeMaxSpoolBytes(t), shardBytes: math.MaxUint64}
}

// refusePass follows a chunk that exceeded its limit. discardIfStalled discards the earlier chunks.
func (s *Service) refusePass(t *transfer, shardBytes uint64) {
	t.shardBytes, t.space.isRefusedBelowReserve = shardBytes, true
	s.receiver.abandonPass(t)
}

// chargeRecords counts a batch with recordBytes against the free space, until the measurements include it.
func (s *Service) chargeRecords(recordBytes uint64) {
	s.config.DiskSpace.ChargeBytes(estimateBatchBytes(recordBytes))
}

// estimateBatchBytes returns the most disk space that a batch with recordBytes takes.
func estimateBatchBytes(recordBytes uint64) int64 {
	return diskspace.StoredCopyCount * int64(recordBytes+batchOverheadBytes)
}

// canWriteLocalCopy reports whether the disk has free space for the next batch of a merge or an archive. A merge may use
// the quorum headroom, since its replica applies no entry until it ends.
func (s *Service) canWriteLocalCopy(t *transfer) bool {
	disk, spoolBytes := s.config.DiskSpace, int64(t.spool.cursor.GetWrittenBytes())
	return disk.ComputeHeadroom(diskspace.MergeFactor) >= 0 || t.openArchive == nil && spoolBytes > 0 && diskspace.StoredCopyCount*spoolBytes <= disk.ComputeQuorumHeadroom()
}

// isRepairCopy reports whether t is staged to replace a voter of a user shard.
func (t *transfer) isRepairCopy() bool {
	return t.catchUp == nil && t.isExemptFromQuota() && !t.request.IsPinned && !isSystemShard(t.request.Config.Name)
}

func (s *Service) findReserveFactor(t *transfer) float64 {
	switch {
	case t.catchUp != nil && (t.catchUp.IsInitialized || t.catchUp.isVoter):
		return diskspace.CatchUpFactor
	case t.isRepairCopy():
		return diskspace.RepairFactor
	case t.isUnstagedLearner():
	case t.catchUp != nil || t.isExemptFromQuota():
		return diskspace.GrowthFactor
	}
	return diskspace.OptionalCopyFactor
}

// isUnstagedLearner reports whether t is the first pass of a user shard's learner that no request has admitted. Only reads add such a learner.
func (t *transfer) isUnstagedLearner() bool {
	return t.catchUp != nil && t.request == nil && t.copy.cursor.GetBaseIndex() == 0 && !isSystemShard(t.catchUp.Config.Name)
}

// estimateDiskBytes returns the space that the rest of the current pass of t needs.
func (s *Service) estimateDiskBytes(t *transfer) uint64 {
	cursor := t.currentArea().cursor
	presentBytes := cursor.GetSizeBytes()
	if cursor.GetBaseIndex() > 0 {
		if cursor.BaseIndex == cursor.OriginIndex {
			status, _ := s.host.Status(t.id)
			presentBytes = status.UserBytes
		}
		presentBytes += t.passBytes
	}
	// The shard's growth is a lower bound of its changes, and its size an upper bound.
	neededBytes := max(subtractSaturating(t.shardBytes, presentBytes), min(t.estimateOverflowBytes(), subtractSaturating(t.shardBytes, t.passBytes)), minPassBytes)
	if t.catchUp == nil {
		neededBytes = max(neededBytes, t.estimateRemainingBytes())
	}
	// Repeated overflows show that the records take more space than their user data.
	return neededBytes + neededBytes/4*subtractSaturating(t.space.overflowCount, 1)
}

// estimateOverflowBytes returns the rest of the current pass, assuming that a pass which has stalled was half complete.
func (t *transfer) estimateOverflowBytes() uint64 {
	return subtractSaturating(2*t.space.overflowBytes, t.passBytes)
}

// allocateDiskSpace gives the free space to the smallest catch-ups, and discards the transfers that have stalled.
func (s *Service) allocateDiskSpace(done func()) {
	if !s.isDiskNearlyFull() {
		s.quorumFloorBytes = 0
	}
	var catchUpIDs []shard.ID
	var allocatedBytes uint64
	computeSizeKey := func(t *transfer) sortKey { return sortKey{value: float64(s.estimateDiskBytes(t)), id: t.id} }
	allocateBytes := func(t *transfer) {
		t.space.precedingBytes = allocatedBytes
		// A catch-up whose sources fail must not hold back the others.
		if t.catchUp != nil && len(t.failures.sources) == 0 && s.hasDiskSpace(t) {
			allocatedBytes += s.estimateDiskBytes(t)
		}
	}
	s.visitTransfers(s.transferIDs.List(), func(t *transfer) {
		if !t.needsPass() || t.isInstalling || t.isRetaining {
			t.space = spaceState{}
			return
		}
		s.discardIfStalled(t)
		if t.catchUp != nil && t.shardBytes > 0 {
			catchUpIDs = append(catchUpIDs, t.id)
		} else {
			t.space.precedingBytes = 0
		}
	}, func() {
		s.sortTransfers(catchUpIDs, computeSizeKey, func(ids []shard.ID) { s.visitTransfers(ids, allocateBytes, done) })
	})
}

// discardIfStalled frees the space of a transfer that cannot finish. It would otherwise never receive the deletions that
// make it fit, and might keep the node below its reserve. An exact copy stays, since a shard can be recovered from it.
func (s *Service) discardIfStalled(t *transfer) {
	space, cursor, now := &t.space, t.currentArea().cursor, s.config.Loop.Now()
	if s.hasDiskSpace(t) || t.catchUp == nil && !s.config.DiskSpace.IsLow() {
		space.stallTime = 0
		return
	}
	s.config.Engine.ReclaimSpace()
	if space.stallTime = cmp.Or(space.stallTime, now); now.Sub(space.stallTime) < maxStallDuration {
		return
	}
	shardBytes := t.shardBytes
	if space.stallTime = 0; t.catchUp != nil {
		t.shardBytes, space.isRefusedBelowReserve = 0, false
	}
	if cursor != nil && (!cursor.isExact() || t.currentArea() == &t.spool && cursor.BaseIndex > cursor.OriginIndex) {
		space.overflowShardBytes = shardBytes
		if space.overflowBytes = max(space.overflowBytes, t.passBytes); t.passBytes > minOverflowBytes {
			space.overflowCount++
		}
		s.restartArea(t, "the rest of it does not fit on the disk")
		s.advance(t)
	}
}

// mergeState describes the part of an installing spool that is merged, and may still take disk space.
type mergeState struct {
	unfreedBatchCount int
	// hasFreed is false while that may include batches from before a restart.
	hasFreed bool
}

// continueMerge does not rely on compactions to free the spool, since they need space themselves.
func (s *Service) continueMerge(t *transfer) {
	isPaused := !s.canWriteLocalCopy(t)
	isDue := t.merge.unfreedBatchCount >= maxUnfreedBatchCount || isPaused && (t.merge.unfreedBatchCount > 0 || !t.merge.hasFreed)
	if cursor := t.spool.cursor; isDue && s.computeDiskDeficit() > 0 {
		s.submitJob(t, eventloop.QueueBulk, func() error { return freeMergedRecords(s.config.Engine, t.id, cursor) }, func() { t.merge = mergeState{hasFreed: true} })
	} else {
		s.paceLocalCopy(t, s.continueInstall)
	}
}

// paceLocalCopy calls writeNextBatch, which starts a job that merges a spool or fills an archive, once the disk allows it.
// Neither can be discarded. The wait counts as a job of t.
func (s *Service) paceLocalCopy(t *transfer, writeNextBatch func(*transfer)) {
	if s.config.DiskSpace.ComputeHeadroom(diskspace.CatchUpFactor) >= 0 {
		writeNextBatch(t)
		return
	}
	t.isBusy = true
	s.config.Loop.NewTimer(func() {
		if t.isBusy = false; s.canWriteLocalCopy(t) && !t.isRetaining {
			s.chargeRecords(min(t.spool.cursor.GetWrittenBytes(), mergeBatchBytes))
			writeNextBatch(t)
		} else {
			s.advance(t)
		}
	}).Reset(slowMergeInterval)
}

// computeDiskDeficit returns the bytes of unrequested copies that must go to free disk space. It can be negative.
func (s *Service) computeDiskDeficit() float64 {
	return -float64(s.config.DiskSpace.ComputeHeadroom(diskspace.OptionalCopyFactor))
}

// CountOversizedCopies returns the number of required transfers that wait for disk space, as of the last maintenance round.
func (s *Service) CountOversizedCopies() int { return s.oversizedCount }
