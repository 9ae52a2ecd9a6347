package balancing

import (
	"maps"
	"slices"
	"strings"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// writeLoad is the number of reads that cost a node as much processor time as one write.
	writeLoad = 10
	// minLoadWindow is the shortest time over which load is averaged.
	minLoadWindow = roundInterval / 2
	// scanIntervalPerReplica keeps the scans of the replicas below about 1% of the event loop's time.
	scanIntervalPerReplica = time.Millisecond
	maxWaitingReplyCount   = 16
	// maxRestrictionCount bounds the size of a report. Nine regions have 466 possible restrictions.
	maxRestrictionCount = 512
)

// meter measures this node's slots.
type meter struct {
	config *Config

	// counts holds the load since windowStart, and loads the rates of the window before.
	counts, loads map[uint16]int64
	windowStart   mono.Time

	// slotBytes, voterBytes and restrictions are the results of the last scan, which began when the replicas had scannedBytes.
	slotBytes      map[uint16]int64
	voterBytes     map[string]int64
	restrictions   map[string]*Restriction
	scannedBytes   uint64
	hasShardChange bool
	nextScanTime   mono.Time
	waitingReplies []func([]byte)

	reclaim reclaimEstimator
}

// OnShardChange implements shard.Observer.
func (m *meter) OnShardChange(shard.ID) { m.hasShardChange = true }

// CountRequests adds client commands of this region to the load of a shard's slot.
func (s *Service) CountRequests(shardName string, readCount, writeCount uint32) {
	s.meter.counts[topology.ComputeSlot(shardName)] += int64(readCount) + writeLoad*int64(writeCount)
}

func (m *meter) serveReport(_ peer.Message, reply func([]byte)) {
	isScanDue := (m.hasShardChange || m.scannedBytes != m.config.Host.ReplicaBytes()) && m.config.Loop.Now() >= m.nextScanTime
	switch waitingCount := len(m.waitingReplies); {
	case waitingCount == 0 && !isScanDue:
		reply(m.encodeReport())
	case waitingCount < maxWaitingReplyCount:
		if m.waitingReplies = append(m.waitingReplies, reply); waitingCount == 0 {
			m.scanReplicas()
		}
	}
}

// findRegionMember returns the member that stands for the shard's data in region: its voter, or else its first learner.
func findRegionMember(config *shard.Config, region string) (found *shard.Member) {
	for _, member := range config.Members {
		if member.Region == region && (found == nil || member.IsVoter() && !found.IsVoter()) {
			found = member
		}
	}
	return found
}

func (m *meter) recordRestriction(config *shard.Config) {
	allowedRegions := config.GetSettings().GetAllowedRegions()
	if len(allowedRegions) == 0 || len(m.restrictions) >= maxRestrictionCount {
		return
	}
	if _, isInService := m.config.Host.Status(config.ShardID()); isInService && config.Phase() != shard.Phase_PHASE_DROPPED {
		if key := strings.Join(allowedRegions, ","); m.restrictions[key] == nil {
			m.restrictions[key] = &Restriction{AllowedRegions: allowedRegions, ShardName: config.Name}
		}
	}
}

func (m *meter) scanReplicas() {
	host, self, replicaCount := m.config.Host, m.config.Membership.Self(), 0
	m.slotBytes, m.voterBytes, m.scannedBytes, m.hasShardChange = make(map[uint16]int64), make(map[string]int64), host.ReplicaBytes(), false
	m.restrictions = make(map[string]*Restriction)
	host.ScanReplicas(func(config *shard.Config) bool {
		replicaCount++
		m.recordRestriction(config)
		status, _ := host.Status(config.ShardID())
		if status.UserBytes == 0 || findRegionMember(config, self.Region).Node() != self.ID || topology.IsSystemShard(string(config.Name)) {
			return true
		}
		m.slotBytes[topology.ComputeSlot(string(config.Name))] += int64(status.UserBytes)
		// A joint configuration counts as the one that follows it.
		remainsVoter := func(member *shard.Member) bool { return member.IsVoter() && member.Role != shard.Role_ROLE_OUTGOING }
		hasRegionVoter := slices.ContainsFunc(config.Members, func(member *shard.Member) bool { return member.Region == self.Region && remainsVoter(member) })
		for _, member := range config.Members {
			if hasRegionVoter && remainsVoter(member) {
				m.voterBytes[member.Region] += int64(status.UserBytes)
			}
		}
		return true
	}, func() {
		m.nextScanTime = m.config.Loop.Now().Add(time.Duration(replicaCount) * scanIntervalPerReplica)
		for _, reply := range m.waitingReplies {
			reply(m.encodeReport())
		}
		m.waitingReplies = nil
	})
}

func (m *meter) encodeReport() []byte {
	if window := m.config.Loop.Now().Sub(m.windowStart); window >= minLoadWindow {
		m.counts, m.loads, m.windowStart = make(map[uint16]int64), m.counts, m.config.Loop.Now()
		for slot, count := range m.loads {
			m.loads[slot] = int64(float64(count) / window.Seconds())
		}
	}
	report := m.sampleCapacity()
	if !m.config.Versions.IsActive(7) {
		report.HeadroomBytes, report.CompressionRatio = 0, 0
	}
	slots := slices.AppendSeq(slices.Collect(maps.Keys(m.slotBytes)), maps.Keys(m.loads))
	slices.Sort(slots)
	for _, slot := range slices.Compact(slots) {
		report.Slots = append(report.Slots, &SlotUsage{Slot: uint32(slot), Bytes: m.slotBytes[slot], Load: m.loads[slot]})
	}
	for _, region := range slices.Sorted(maps.Keys(m.voterBytes)) {
		report.VoterBytes = append(report.VoterBytes, &RegionBytes{Region: region, Bytes: m.voterBytes[region]})
	}
	for _, key := range slices.Sorted(maps.Keys(m.restrictions)) {
		report.Restrictions = append(report.Restrictions, m.restrictions[key])
	}
	return peer.Marshal(report)
}
