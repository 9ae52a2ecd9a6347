package checksum

import (
	"maps"
	"math"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
)

const (
	// period is the time between two background checks of a shard. At 1.9 TB, a node then reads 3 MB/s on average.
	period       = 7 * 24 * time.Hour
	scanInterval = time.Minute
	// verificationDelay lets the members settle between a change of a replica and its verification.
	verificationDelay = 2 * time.Second
	// maxVerificationCount bounds the comparisons of record sums that start per verificationDelay.
	maxVerificationCount = 256
	// maxScanAdvance bounds the shards that become due at once if cluster time steps.
	maxScanAdvance = time.Hour
	// A node establishes the record sums of establishmentCount shards at once, because a small one takes several round trips.
	establishmentCount = 8
	// A node that starts checks a random sample of its replicas, of up to startSampleBytes, because recovery from a
	// crash and changes to a stopped node's files are the likeliest causes of a difference.
	startSampleBytes = 1 << 30

	idsPerMillisecond = math.MaxUint64 / uint64(period/time.Millisecond)
)

// schedule starts the background checks. A cursor passes over all shard ids once per period of cluster time, and a shard
// is checked by the node that leads it then. So the schedule needs no stored state, and survives restarts and handoffs.
type schedule struct {
	service *Service
	timer   eventloop.Timer
	cursor  uint64
	// The queues hold the shards that are due, that have no record sum, and in which a difference is known.
	periodic, establishments, repairs *checkQueue
	// changedShards holds the replicas that are unverified or have no record sum, and wait for verificationDelay.
	changedShards map[shard.ID]bool
	// unsummedShards holds the local replicas without a record sum.
	unsummedShards map[shard.ID]bool
	// unverifiableShards holds those whose check has ended as adminapi.CheckUnverified, which a repetition cannot change.
	unverifiableShards map[shard.ID]bool
	// unconfirmedShards holds the unverified local voters beside an uncompared former one, with their shard's name.
	unconfirmedShards map[shard.ID]string
	// scannedShards holds the unverified replicas for which a check was queued.
	scannedShards map[shard.ID]bool
}

func (s *schedule) start(service *Service) {
	config := service.config
	*s = schedule{
		service: service, timer: config.Loop.NewTimer(s.queueDueShards),
		periodic:       newCheckQueue(service, 1),
		establishments: newCheckQueue(service, establishmentCount),
		repairs:        newCheckQueue(service, 1),
		changedShards:  map[shard.ID]bool{}, unsummedShards: map[shard.ID]bool{}, unverifiableShards: map[shard.ID]bool{}, scannedShards: map[shard.ID]bool{},
		unconfirmedShards: map[shard.ID]string{},
	}
	s.cursor = s.computeCursor()
	s.timer.Reset(scanInterval)
	var ids []shard.ID
	config.Host.ScanReplicas(func(held *shard.Config) bool {
		ids = append(ids, held.ShardID())
		return true
	}, func() { service.runAfter(scanInterval, func() { s.queueSample(ids) }) })
}

func (s *schedule) queueSample(ids []shard.ID) {
	config := s.service.config
	var sampledBytes uint64
	for _, index := range config.Loop.Rand().Perm(len(ids))[:min(len(ids), eventloop.VisitBatchCount)] {
		status, exists := config.Host.Status(ids[index])
		if costBytes := max(status.UserBytes, minCheckCostBytes); exists && sampledBytes+costBytes <= startSampleBytes {
			sampledBytes += costBytes
			s.periodic.add(string(status.Config.Name))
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
	config.Host.ScanReplicas(func(held *shard.Config) bool {
		id := held.ShardID()
		status, _ := config.Host.Status(id)
		if status.IsLeader && len(status.Config.Settings.GetQuarantinedReplicas()) > 0 {
			s.repairs.add(string(status.Config.Name))
		} else if status.IsLeader && isDue(id, previous, s.cursor) {
			s.periodic.add(string(status.Config.Name))
		}
		s.trackShard(id)
		s.service.announceRepair(id, status)
		return true
	}, s.service.startArchiveComparisons)
	for _, name := range slices.Sorted(maps.Keys(s.service.divergent)) {
		s.repairs.add(name)
	}
	eventloop.VisitInBatches(config.Loop, config.Copier.ListCopyIDs(), func(id shard.ID) {
		if isDue(id, previous, s.cursor) {
			config.Copier.VerifyRecords(id, staging.BackgroundScanRate)
		}
	}, func() {})
}

// trackShard follows a change of a local replica, such as an installation or an election.
func (s *schedule) trackShard(id shard.ID) {
	config := s.service.config
	status, exists := config.Host.Status(id)
	if config.Copier.IsUnverified(id) && status.Config.FindNode(config.Topology.Self().ID).IsVoter() && status.Config.HasUncomparedFormerVoter() {
		s.unconfirmedShards[id] = string(status.Config.Name)
	} else {
		delete(s.unconfirmedShards, id)
	}
	if exists && !status.HasRecordSum {
		s.unsummedShards[id] = true
	} else {
		delete(s.unsummedShards, id)
		delete(s.unverifiableShards, id)
	}
	s.service.requireHashes(id)
	if !s.unsummedShards[id] && !config.Copier.IsUnverified(id) {
		delete(s.scannedShards, id)
		return
	}
	if len(s.changedShards) == 0 {
		s.service.runAfter(verificationDelay, s.verifyChangedShards)
	}
	s.changedShards[id] = true
}

// verifyChangedShards skips shards with a quarantine, whose repair may be running. Its end is another change.
func (s *schedule) verifyChangedShards() {
	service, ids, startedCount := s.service, slices.Sorted(maps.Keys(s.changedShards)), 0
	clear(s.changedShards)
	eventloop.VisitInBatches(service.config.Loop, ids, func(id shard.ID) {
		status, exists := service.config.Host.Status(id)
		switch {
		case !exists || status.Leader == 0 || service.quarantinedShards[id]:
		case !status.HasRecordSum:
			if status.IsLeader && !s.unverifiableShards[id] && service.areVotersUp(status.Config) {
				s.establishments.add(string(status.Config.Name))
			}
		case !service.config.Copier.IsUnverified(id):
		case startedCount >= maxVerificationCount:
			s.trackShard(id)
		default:
			startedCount++
			service.verifyCopiedReplica(status)
		}
	}, func() {})
}
