// Package campaign paces the elections of the shards without a waiting request. It starts them in batches per other voter,
// busiest shards first. See journal/batched-failover.md.
package campaign

import (
	"math"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// A node starts up to maxBatchCount elections per minBatchInterval. A busy loop starts one batch per iteration, and so
// finishes the elections that it has begun before it adds many more.
const (
	maxBatchCount    = 128
	minBatchInterval = 2 * time.Millisecond
	// On a slow link, a batch has the elections of batchDuration.
	batchDuration = 60 * time.Millisecond
	// linkBytes is what an election takes of the node's share of a link, and compressedLinkBytes the same from version 7.
	linkBytes, compressedLinkBytes = 192, 40
	// minRate bounds the effect of a link_mbit_s that is far too low, in elections per second.
	minRate = 100
	// The shards of a node that has restarted mostly have leaders, whose messages need the link. For slowStartDuration,
	// its pace is therefore divided by slowStartFactor, except for that many campaigns per election that it has won.
	slowStartDuration, slowStartFactor = 8 * time.Second, 32
	// From massElectionCount campaigns and votes within massElectionWindow, the loop does not yield to reads. Those
	// could otherwise leave it a tenth of the processors while shards have no leader.
	massElectionCount, massElectionWindow = 256, 2 * time.Second
)

// Config holds a Scheduler's dependencies.
type Config[Group any] struct {
	Loop     eventloop.Loop
	Links    replica.Links
	Liveness *liveness.Monitor
	Topology topology.Topology
	Versions *version.Gate
	// CountFailovers returns the number of elections that this node has won without a handoff.
	CountFailovers func() int
	// Permit is replica.Replica.PermitCampaign for a group that has left its queue.
	Permit func(Group) (isNeeded bool)
}

// Scheduler belongs to the event loop.
type Scheduler[Group any] struct {
	config Config[Group]
	clock  *eventloop.EventClock
	timer  eventloop.Timer
	queues []*pairQueue[Group]
	window window
	// sequence counts the calls of Add, and permitCount the permits since startedAt.
	sequence               uint64
	permitCount            int
	startedAt, nextBatchAt mono.Time
	// electionCount is the number of campaigns and votes in the period that ends at electionCountEnd.
	electionCount    int
	electionCountEnd mono.Time
}

// NewScheduler returns the Scheduler of a node that starts now.
func NewScheduler[Group any](config Config[Group], clock *eventloop.EventClock) *Scheduler[Group] {
	s := &Scheduler[Group]{config: config, clock: clock, startedAt: clock.Now, window: window{links: config.Links, liveness: config.Liveness}}
	s.timer = config.Loop.NewTimer(s.startBatch)
	return s
}

// CountElection records a campaign of this node, or a vote request to it.
func (s *Scheduler[Group]) CountElection() {
	if s.clock.Now >= s.electionCountEnd {
		s.electionCount, s.electionCountEnd = 0, s.clock.Now.Add(massElectionWindow)
	}
	if s.electionCount++; s.electionCount >= massElectionCount {
		s.config.Loop.SuspendYielding(massElectionWindow)
	}
}

// RecordPreVote records that a pre-vote has been queued for the node to.
func (s *Scheduler[Group]) RecordPreVote(to topology.NodeID) { s.window.addVoter(to) }

// computeRate returns the elections per second that the node's share of a link carries.
func (s *Scheduler[Group]) computeRate() float64 {
	bytesPerSecond := float64(s.config.Links.ReadLinkRate()) / float64(flow.CountLinkUsers(s.config.Topology))
	if bytesPerSecond <= 0 {
		return math.Inf(1)
	}
	if s.clock.Now.Sub(s.startedAt) < slowStartDuration && s.permitCount >= slowStartFactor*s.config.CountFailovers() {
		return max(bytesPerSecond/linkBytes/slowStartFactor, minRate)
	}
	if s.config.Versions.IsActive(7) {
		return max(bytesPerSecond/compressedLinkBytes, minRate)
	}
	return max(bytesPerSecond/linkBytes, minRate)
}

// startBatch permits the campaigns of one queue. A group that has found a leader meanwhile does not count against the batch.
func (s *Scheduler[Group]) startBatch() {
	s.clock.ReadClock()
	defer s.scheduleBatch()
	q := s.selectQueue()
	if q == nil {
		return
	}
	now, rate, count := s.clock.Now, s.computeRate(), 0
	maxCount := min(int(min(math.Ceil(rate*batchDuration.Seconds()), maxBatchCount)), s.window.countFree(now))
	for count < maxCount && q.entries.Len() > 0 {
		if next, _ := q.entries.DeleteMin(); s.config.Permit(next.group) {
			count++
			s.window.addCampaign(now)
			s.CountElection()
		}
	}
	s.permitCount += count
	s.nextBatchAt = now.Add(max(time.Duration(float64(count)/rate*float64(time.Second)), minBatchInterval))
}
