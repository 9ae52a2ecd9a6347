package bench

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/tools/loadgen"
)

// userBytesWindow is the number of samples whose median gives the bytes of user data. One sample is not atomic across
// nodes, so it can count a shard that changes leader twice or not at all.
const userBytesWindow = 15

// baselineTimeout is how long a silent node delays the start of the policy.
const baselineTimeout = 5 * time.Second

// clusterPeriod holds what the nodes and the emulator reported for the warm-up or for one day.
type clusterPeriod struct {
	HasWANBytes                                  bool
	WANBytes, StagedBytes, ExpiredNodeLeaseCount uint64
	StoredCopies                                 float64
	MaxLeaderlessMs                              int64
	Moves                                        map[string]adminapi.ShardMoves
}

// clusterRecord is the coordinator's result.
type clusterRecord struct {
	RunID  int64
	Policy string
	Nodes  []Node
	// Periods holds the warm-up, then each day.
	Periods []clusterPeriod
	// FaultDelays holds for each fault the time from its schedule until it was in effect. A rollback's copy takes seconds.
	FaultDelays []time.Duration
	// CanaryVoters holds at least one observation for each canary.
	CanaryVoters [][]voterObservation
	// BeforeOutages is a copy of Periods at the last sample before the first outage.
	BeforeOutages []clusterPeriod
	// Leadership has an element for each sample.
	Leadership []leadershipSample
	// StagingSeconds has the seconds of the replay in which a node staged bytes.
	StagingSeconds map[int32]bool
	// LastElections is indexed like Nodes.
	LastElections [][]lastElection
}

// monitor samples the nodes' counters, which restart from 0 with each process, and attributes their growth to periods.
type monitor struct {
	workload *Workload
	target   *Target
	origin   time.Time
	record   clusterRecord

	// lastStats holds each node's latest reply.
	lastStats []adminapi.Stats
	// isSilent tells for each node whether it missed the latest sample.
	isSilent []bool
	// elections describes the elections that the nodes reported in the latest sample.
	elections    electionSummary
	lastWANBytes uint64
	// leaderBytes holds the sum of LeaderBytes in each sample that all nodes answered.
	leaderBytes                                                           []uint64
	liveHandoffs, liveStagedBytes, liveExpiredNodeLeases, liveSilentNodes atomic.Int64
}

func newMonitor(w *Workload, target *Target, policy string) monitor {
	return monitor{workload: w, target: target, lastStats: make([]adminapi.Stats, len(target.Nodes)), isSilent: make([]bool, len(target.Nodes)), record: clusterRecord{
		Policy: policy, Nodes: target.Nodes, LastElections: make([][]lastElection, len(target.Nodes)), FaultDelays: make([]time.Duration, len(w.Faults)),
		Periods: make([]clusterPeriod, w.newDayClock().count+1), CanaryVoters: make([][]voterObservation, len(w.listCanaries())),
		StagingSeconds: map[int32]bool{},
	}}
}

func (m *monitor) describeProgress() string {
	text := fmt.Sprintf("  handoffs %d  staged %s", m.liveHandoffs.Load(), FormatMegabytes(uint64(m.liveStagedBytes.Load())))
	if expiredCount, silentCount := m.liveExpiredNodeLeases.Load(), m.liveSilentNodes.Load(); expiredCount+silentCount > 0 {
		text += fmt.Sprintf("  expired promises %d  silent nodes %d", expiredCount, silentCount)
	}
	return text
}

// takeBaseline discards everything that was counted so far.
func (m *monitor) takeBaseline(ctx context.Context) {
	m.takeSample(ctx, &clusterPeriod{}, baselineTimeout, true)
	m.liveHandoffs.Store(0)
	m.liveStagedBytes.Store(0)
	m.liveExpiredNodeLeases.Store(0)
}

// sampleUntilEnd samples about every second, less often in a large cluster. It also samples at the end of each period,
// before the first outage, and every second of a failover.
func (m *monitor) sampleUntilEnd(ctx context.Context) error {
	w := m.workload
	days, outages := w.newDayClock(), w.listOutages(nil)
	stride := min(1+len(m.target.Nodes)/24, 10)
	findNext := func(offset time.Duration) time.Duration {
		return min(offset+time.Duration(stride)*time.Second, outages.findNextSampleTime(offset))
	}
	var offset time.Duration
	for index := range m.record.Periods {
		periodEnd := min(days.origin+time.Duration(index)*days.length, w.ReplayDuration())
		for offset < periodEnd {
			previousOffset, previousStagedBytes := offset, m.liveStagedBytes.Load()
			offset = min(findNext(offset), periodEnd)
			if err := loadgen.SleepUntil(ctx, m.origin.Add(offset)); err != nil {
				return err
			}
			timeout := max(findNext(offset)-offset, time.Second) * 9 / 10
			if offset == w.ReplayDuration() {
				timeout = time.Duration(stride) * time.Second
			}
			var observer sync.WaitGroup
			if len(w.Faults) > 0 {
				observer.Go(func() { m.observeVoters(ctx, offset, timeout) })
			}
			// A node lists every shard that it ever moved, which takes it milliseconds and delays its requests.
			isBoundary := offset == periodEnd || offset == outages.findQuietEnd()
			needsMoves := stride == 1 || isBoundary || len(m.record.Leadership)%stride == 0 && timeout > time.Second
			m.takeSample(ctx, &m.record.Periods[index], timeout, needsMoves)
			m.record.Leadership = append(m.record.Leadership, m.sumLeadership(offset))
			for second := previousOffset; second < offset && m.liveStagedBytes.Load() > previousStagedBytes; second += time.Second {
				m.record.StagingSeconds[int32(second/time.Second)] = true
			}
			observer.Wait()
			if offset == outages.findQuietEnd() {
				m.copyPeriodsBeforeOutages()
			}
		}
	}
	return nil
}

func (m *monitor) copyPeriodsBeforeOutages() {
	for _, period := range m.record.Periods {
		period.Moves = maps.Clone(period.Moves)
		m.record.BeforeOutages = append(m.record.BeforeOutages, period)
	}
}

// sumLeadership describes the latest sample.
func (m *monitor) sumLeadership(offset time.Duration) leadershipSample {
	sum := leadershipSample{Offset: offset, Elections: m.elections}
	sum.SampleEndSeconds = time.Since(m.origin).Seconds()
	for index, stats := range m.lastStats {
		if !m.isSilent[index] {
			sum.NodeCount++
			sum.LeaderCount += stats.LeaderCount
			sum.OverdueVoterCount += stats.OverdueLeaderCount
		}
	}
	return sum
}

// takeSample skips the nodes that do not answer within timeout. A later sample catches up with them.
func (m *monitor) takeSample(ctx context.Context, period *clusterPeriod, timeout time.Duration, needsMoves bool) {
	if m.target.local != nil {
		wanBytes := m.target.local.WANBytes()
		period.HasWANBytes, period.WANBytes, m.lastWANBytes = true, period.WANBytes+wanBytes-m.lastWANBytes, wanBytes
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stats, path := make([]adminapi.Stats, len(m.lastStats)), "/v1/stats?moves="+strconv.FormatBool(needsMoves)
	var requests sync.WaitGroup
	for index := range stats {
		requests.Go(func() {
			m.isSilent[index] = m.target.newAdminClient(index).Get(ctx, path, &stats[index]) != nil
			if !m.isSilent[index] && !m.origin.IsZero() {
				m.record.LastElections[index] = recordLastElection(m.record.LastElections[index], &stats[index], time.Since(m.origin))
			}
		})
	}
	requests.Wait()
	m.elections = electionSummary{}
	var silentCount int64
	for index := range stats {
		if m.isSilent[index] {
			silentCount++
		} else {
			m.addStats(period, index, stats[index])
		}
	}
	m.liveSilentNodes.Store(silentCount)
	m.updateStoredCopies(period, silentCount == 0 || len(m.leaderBytes) == 0)
}

func (m *monitor) addStats(period *clusterPeriod, nodeIndex int, current adminapi.Stats) {
	previous := m.lastStats[nodeIndex]
	if previous.BootID != current.BootID {
		previous = adminapi.Stats{}
	}
	m.lastStats[nodeIndex] = current
	period.StagedBytes += current.StagedBytes - previous.StagedBytes
	m.liveStagedBytes.Add(int64(current.StagedBytes - previous.StagedBytes))
	period.ExpiredNodeLeaseCount += current.ExpiredNodeLeaseCount - previous.ExpiredNodeLeaseCount
	m.liveExpiredNodeLeases.Add(int64(current.ExpiredNodeLeaseCount - previous.ExpiredNodeLeaseCount))
	elections := summarizeElections(&previous, &current)
	m.elections.merge(elections)
	period.MaxLeaderlessMs = max(period.MaxLeaderlessMs, elections.MaxLeaderlessMs)
	if current.Moves == nil {
		m.lastStats[nodeIndex].Moves = previous.Moves
		return
	}
	previousMoves := make(map[string]adminapi.ShardMoves, len(previous.Moves))
	for _, moves := range previous.Moves {
		previousMoves[moves.Shard] = moves
	}
	if period.Moves == nil {
		period.Moves = map[string]adminapi.ShardMoves{}
	}
	for _, moves := range current.Moves {
		if earlier := previousMoves[moves.Shard]; moves != earlier {
			total := period.Moves[moves.Shard]
			total.HandoffCount += moves.HandoffCount - earlier.HandoffCount
			total.VoterChangeCount += moves.VoterChangeCount - earlier.VoterChangeCount
			total.LearnerChangeCount += moves.LearnerChangeCount - earlier.LearnerChangeCount
			period.Moves[moves.Shard] = total
			m.liveHandoffs.Add(int64(moves.HandoffCount - earlier.HandoffCount))
		}
	}
}

// updateStoredCopies assumes that a silent node still stores what it last reported.
func (m *monitor) updateStoredCopies(period *clusterPeriod, isComplete bool) {
	var storedBytes, leaderBytes uint64
	for _, stats := range m.lastStats {
		storedBytes += stats.ReplicaBytes + stats.RetainedBytes
		leaderBytes += stats.LeaderBytes
	}
	if isComplete {
		m.leaderBytes = append(m.leaderBytes, leaderBytes)
	}
	if recent := slices.Sorted(slices.Values(m.leaderBytes[max(len(m.leaderBytes)-userBytesWindow, 0):])); len(recent) > 0 {
		period.StoredCopies = max(period.StoredCopies, divide(storedBytes, recent[len(recent)/2]))
	}
}

func (m *monitor) observeInitialVoters(ctx context.Context) error {
	errs := make([]error, len(m.record.CanaryVoters))
	var requests sync.WaitGroup
	for index, canary := range m.workload.listCanaries() {
		requests.Go(func() {
			errs[index] = m.target.callAdmin(ctx, "find the preloaded shard "+canary.Name, func(ctx context.Context, admin *adminapi.Client) error {
				return m.observeCanary(ctx, admin, index, 0)
			})
		})
	}
	requests.Wait()
	for index, err := range errs {
		if err != nil {
			return err
		}
		// With too few known voters no time would count as healthy, and max_unavailable_ms would be 0.
		if voters := m.record.CanaryVoters[index][0].Voters; len(voters) < 2 {
			return fmt.Errorf("shard %s has %d voters among the listed nodes: expected 3", m.workload.listCanaries()[index].Name, len(voters))
		}
	}
	return nil
}

// observeVoters asks a different node each time. Without a reply, the previous observation stays in effect.
func (m *monitor) observeVoters(ctx context.Context, offset, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var requests sync.WaitGroup
	for index := range m.record.CanaryVoters {
		requests.Go(func() {
			_ = m.observeCanary(ctx, m.target.newAdminClient(index+int(offset/time.Second)), index, offset)
		})
	}
	requests.Wait()
}

func (m *monitor) observeCanary(ctx context.Context, admin *adminapi.Client, canaryIndex int, offset time.Duration) error {
	var shard adminapi.Shard
	if err := admin.Get(ctx, "/v1/shard?name="+url.QueryEscape(m.workload.listCanaries()[canaryIndex].Name), &shard); err != nil {
		return err
	}
	voters := slices.DeleteFunc(slices.Clone(m.target.Nodes), func(node Node) bool {
		return !slices.Contains(shard.VoterNodes, node.Name) || slices.Contains(shard.LostVoterNodes, node.Name)
	})
	observations := &m.record.CanaryVoters[canaryIndex]
	if len(*observations) == 0 || !slices.Equal((*observations)[len(*observations)-1].Voters, voters) {
		*observations = append(*observations, voterObservation{offset, voters})
	}
	return nil
}
