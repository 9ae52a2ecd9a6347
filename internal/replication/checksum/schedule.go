package checksum

import (
	"maps"
	"math"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
)

const (
	// period is the time between two background checks of a shard. At 1.9 TB, a node then reads 3 MB/s on average.
	period       = 7 * 24 * time.Hour
	scanInterval = time.Minute
	// verificationDelay lets the members settle between a change of an unverified replica and its check.
	verificationDelay = 2 * time.Second
	// maxScanAdvance bounds the shards that become due at once if cluster time steps.
	maxScanAdvance = time.Hour
	maxQueueLength = 4096
	// A node that starts checks a random sample of its replicas, of up to startSampleBytes, because recovery from a
	// crash and changes to a stopped node's files are the likeliest causes of a difference.
	startSampleBytes = 1 << 30

	idsPerMillisecond = math.MaxUint64 / uint64(period/time.Millisecond)
)

// schedule runs one background check at a time. A cursor passes over all shard ids once per period of cluster time,
// and a shard is checked by the node that leads it then. So the schedule needs no stored state, and survives restarts
// and handoffs.
type schedule struct {
	service *Service
	timer   eventloop.Timer
	cursor  uint64
	// queue holds shard names. The first one is being checked if isChecking.
	queue      []string
	isChecking bool
	// changedShards holds the unverified replicas that wait for verificationDelay.
	changedShards map[shard.ID]bool
}

func (s *schedule) start(service *Service) {
	config := service.config
	s.service, s.timer = service, config.Loop.NewTimer(s.queueDueShards)
	s.cursor = s.computeCursor()
	s.timer.Reset(scanInterval)
	var ids []shard.ID
	config.Host.ScanReplicas(func(held *shard.Config) bool {
		ids = append(ids, held.ShardID())
		return true
	}, func() { s.queueSample(ids) })
}

func (s *schedule) queueSample(ids []shard.ID) {
	config := s.service.config
	var sampledBytes uint64
	for _, position := range config.Loop.Rand().Perm(len(ids))[:min(len(ids), eventloop.VisitBatchCount)] {
		status, isInService := config.Host.Status(ids[position])
		if costBytes := max(status.UserBytes, minRangeCostBytes); isInService && sampledBytes+costBytes <= startSampleBytes {
			sampledBytes += costBytes
			s.enqueue(string(status.Config.Name))
		}
	}
}

func (s *schedule) computeCursor() uint64 {
	return uint64(s.service.config.Liveness.ClusterTime().UnixMilli()%period.Milliseconds()) * idsPerMillisecond
}

// isDue reports whether a cursor that moved from previous to current has passed id. The differences wrap around.
func isDue(id shard.ID, previous, current uint64) bool {
	return current-uint64(id) < min(current-previous, uint64(maxScanAdvance.Milliseconds())*idsPerMillisecond)
}

func (s *schedule) queueDueShards() {
	config, previous := s.service.config, s.cursor
	s.cursor = s.computeCursor()
	s.timer.Reset(scanInterval)
	var unverifiedIDs []shard.ID
	config.Host.ScanReplicas(func(held *shard.Config) bool {
		id := held.ShardID()
		status, _ := config.Host.Status(id)
		s.service.announceRepair(id, status)
		if status.IsLeader && (isDue(id, previous, s.cursor) || len(status.Config.Settings.GetQuarantinedReplicas()) > 0) {
			s.enqueue(string(status.Config.Name))
		}
		if s.service.needsVerification(id) {
			unverifiedIDs = append(unverifiedIDs, id)
		}
		return true
	}, func() { s.finishScan(unverifiedIDs) })
}

func (s *schedule) finishScan(unverifiedIDs []shard.ID) {
	for _, name := range slices.Sorted(maps.Keys(s.service.divergent)) {
		s.enqueue(name)
	}
	s.queueUnverifiedShards(unverifiedIDs)
	s.service.startArchiveComparisons()
	s.startNextCheck()
}

// trackUnverifiedShard follows a change of a local replica, such as an installation. It does not wait for scanInterval,
// because damage on another voter stops the shard for as long as this one is unverified.
func (s *schedule) trackUnverifiedShard(id shard.ID) {
	if !s.service.config.Copier.IsUnverified(id) {
		return
	}
	if s.changedShards == nil {
		s.changedShards = map[shard.ID]bool{}
		s.service.runAfter(verificationDelay, s.queueChangedShards)
	}
	s.changedShards[id] = true
}

// queueChangedShards skips shards with a quarantine, whose repair may be running. Its end is another change.
func (s *schedule) queueChangedShards() {
	ids := slices.Sorted(maps.Keys(s.changedShards))
	s.changedShards = nil
	s.queueUnverifiedShards(slices.DeleteFunc(ids, func(id shard.ID) bool { return s.service.quarantinedShards[id] || !s.service.needsVerification(id) }))
	s.startNextCheck()
}

// queueUnverifiedShards leaves half of the queue to other shards. Its order is random, since some checks can keep failing.
func (s *schedule) queueUnverifiedShards(ids []shard.ID) {
	config := s.service.config
	for _, index := range config.Loop.Rand().Perm(len(ids)) {
		if len(s.queue) >= maxQueueLength/2 {
			return
		}
		status, _ := config.Host.Status(ids[index])
		s.enqueue(string(status.Config.Name))
	}
}

func (s *schedule) enqueue(name string) {
	if len(s.queue) < maxQueueLength && !slices.Contains(s.queue, name) {
		s.queue = append(s.queue, name)
	}
}

func (s *schedule) startNextCheck() {
	if s.isChecking || len(s.queue) == 0 {
		return
	}
	s.isChecking = true
	s.service.startCheck(adminapi.CheckRequest{Name: s.queue[0]}, backgroundBytesPerSecond, func() {
		s.queue, s.isChecking = s.queue[1:], false
		s.startNextCheck()
	})
}
