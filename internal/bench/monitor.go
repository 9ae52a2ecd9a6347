package bench

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/admin/api"
)

// userBytesWindow is the number of samples whose median gives the bytes of user data. One sample is not atomic across
// nodes, so it can count a shard that changes leader twice or not at all.
const userBytesWindow = 15

// clusterPeriod holds what the nodes and the emulator reported for the warm-up or for one day.
type clusterPeriod struct {
	HasWANBytes                                bool
	WANBytes, StagedBytes, ExpiredPromiseCount uint64
	StoredCopies                               float64
	// MaxLeaderlessMs is the nodes' maximum since their start, so it includes earlier periods.
	MaxLeaderlessMs int64
	Moves           map[string]api.ShardMoves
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
}

// monitor samples the nodes' counters, which restart from 0 with each process, and attributes their growth to periods.
type monitor struct {
	workload *Workload
	target   *Target
	origin   time.Time
	record   clusterRecord

	// lastStats holds each node's latest reply.
	lastStats    []api.Stats
	lastWANBytes uint64
	// leaderBytes holds the sum of LeaderBytes in each sample that all nodes answered.
	leaderBytes                   []uint64
	liveHandoffs, liveStagedBytes atomic.Int64
}

func newMonitor(w *Workload, target *Target, policy string) monitor {
	return monitor{workload: w, target: target, lastStats: make([]api.Stats, len(target.Nodes)), record: clusterRecord{
		Policy: policy, Nodes: target.Nodes, FaultDelays: make([]time.Duration, len(w.Faults)),
		Periods: make([]clusterPeriod, w.newDayClock().count+1), CanaryVoters: make([][]voterObservation, len(w.listCanaries())),
	}}
}

func (m *monitor) describeProgress() string {
	return fmt.Sprintf("  handoffs %d  staged %s", m.liveHandoffs.Load(), formatMegabytes(uint64(m.liveStagedBytes.Load())))
}

// takeBaseline discards everything that was counted before replay_start.
func (m *monitor) takeBaseline(ctx context.Context) error {
	if err := m.takeSample(ctx, &clusterPeriod{}, adminTimeout); err != nil {
		return fmt.Errorf("read the nodes' statistics at replay_start: %w", err)
	}
	m.liveHandoffs.Store(0)
	m.liveStagedBytes.Store(0)
	return nil
}

// sampleUntilEnd samples about every second, less often in a large cluster, and at the end of each period.
func (m *monitor) sampleUntilEnd(ctx context.Context) error {
	days := m.workload.newDayClock()
	interval := time.Second * time.Duration(min(1+len(m.target.Nodes)/24, 10))
	var offset time.Duration
	for index := range m.record.Periods {
		periodEnd := min(days.origin+time.Duration(index)*days.length, m.workload.ReplayDuration())
		for offset < periodEnd {
			offset = min(offset+interval, periodEnd)
			if err := sleepUntil(ctx, m.origin.Add(offset)); err != nil {
				return err
			}
			var observer sync.WaitGroup
			if len(m.workload.Faults) > 0 {
				observer.Go(func() { m.observeVoters(ctx, offset, interval*9/10) })
			}
			_ = m.takeSample(ctx, &m.record.Periods[index], interval*9/10) // A later sample catches up with a silent node.
			observer.Wait()
		}
	}
	return nil
}

func (m *monitor) takeSample(ctx context.Context, period *clusterPeriod, timeout time.Duration) error {
	if m.target.local != nil {
		wanBytes := m.target.local.WANBytes()
		period.HasWANBytes, period.WANBytes, m.lastWANBytes = true, period.WANBytes+wanBytes-m.lastWANBytes, wanBytes
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stats, errs := make([]api.Stats, len(m.lastStats)), make([]error, len(m.lastStats))
	var requests sync.WaitGroup
	for index := range stats {
		requests.Go(func() { errs[index] = m.target.newAdminClient(index).Get(ctx, "/v1/stats?moves=true", &stats[index]) })
	}
	requests.Wait()
	for index := range stats {
		if errs[index] == nil {
			m.addStats(period, index, stats[index])
		}
	}
	err := errors.Join(errs...)
	m.updateStoredCopies(period, err == nil)
	return err
}

func (m *monitor) addStats(period *clusterPeriod, nodeIndex int, current api.Stats) {
	previous := m.lastStats[nodeIndex]
	if previous.BootID != current.BootID {
		previous = api.Stats{}
	}
	m.lastStats[nodeIndex] = current
	period.StagedBytes += current.StagedBytes - previous.StagedBytes
	m.liveStagedBytes.Add(int64(current.StagedBytes - previous.StagedBytes))
	period.ExpiredPromiseCount += current.ExpiredPromiseCount - previous.ExpiredPromiseCount
	period.MaxLeaderlessMs = max(period.MaxLeaderlessMs, current.MaxLeaderlessMs)
	previousMoves := make(map[string]api.ShardMoves, len(previous.Moves))
	for _, moves := range previous.Moves {
		previousMoves[moves.Shard] = moves
	}
	if period.Moves == nil {
		period.Moves = map[string]api.ShardMoves{}
	}
	for _, moves := range current.Moves {
		if earlier := previousMoves[moves.Shard]; moves != earlier {
			total := period.Moves[moves.Shard]
			total.HandoffCount += moves.HandoffCount - earlier.HandoffCount
			total.VoterChangeCount += moves.VoterChangeCount - earlier.VoterChangeCount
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
			errs[index] = m.target.callAdmin(ctx, "find the preloaded shard "+canary.name, func(ctx context.Context, admin *api.Client) error {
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
			return fmt.Errorf("shard %s has %d voters among the listed nodes: expected 3", m.workload.listCanaries()[index].name, len(voters))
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

func (m *monitor) observeCanary(ctx context.Context, admin *api.Client, canaryIndex int, offset time.Duration) error {
	var shard api.Shard
	if err := admin.Get(ctx, "/v1/shard?name="+url.QueryEscape(m.workload.listCanaries()[canaryIndex].name), &shard); err != nil {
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
