package multiraft

import (
	"math"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
)

// A node starts up to campaignBatchCount elections per campaignInterval for shards without a waiting request. A busy
// loop starts one batch per iteration, and so finishes the elections that it has begun before it adds many more.
const (
	campaignBatchCount = 128
	campaignInterval   = 2 * time.Millisecond
	// campaignLinkBytes is what each of those elections takes of the node's share of a link. An election sends about
	// half as much each way, which leaves the rest to requests and heartbeats.
	campaignLinkBytes = 192
	// minCampaignsPerSecond bounds the effect of a link_mbit_s that is far too low.
	minCampaignsPerSecond = 100
	// The shards of a node that has restarted mostly have leaders, whose messages need the link. For slowStartDuration,
	// its pace is therefore divided by slowStartFactor, except for that many campaigns per election that it has won.
	slowStartDuration, slowStartFactor = 8 * time.Second, 32
	// From massElectionCount campaigns and votes within massElectionWindow, the loop does not yield to reads. Those
	// could otherwise leave it a tenth of the processors while shards have no leader.
	massElectionCount, massElectionWindow = 256, 2 * time.Second
)

// campaignQueue holds the groups that wait for a permit to campaign, in order of arrival.
type campaignQueue struct {
	active, idle []*group
	timer        eventloop.Timer
	nextBatchAt  mono.Time
	// electionCount is the number of campaigns and votes in the window that ends at windowEnd.
	electionCount int
	windowEnd     mono.Time
	// permitCount counts the permits since the node's start.
	permitCount int
	window      campaignWindow
}

func (q *campaignQueue) isEmpty() bool { return len(q.active) == 0 && len(q.idle) == 0 }

func (h *Host) queueCampaign(g *group) {
	q := &h.campaigns
	if g.isInCampaignQueue {
		return
	}
	if q.isEmpty() {
		q.nextBatchAt = max(q.nextBatchAt, h.env.Now)
		q.timer.Reset(q.nextBatchAt.Sub(h.env.Now))
	}
	if g.isInCampaignQueue = true; g.IsActive() {
		q.active = append(q.active, g)
	} else {
		q.idle = append(q.idle, g)
	}
}

func (h *Host) countElection() {
	q := &h.campaigns
	if h.env.Now >= q.windowEnd {
		q.electionCount, q.windowEnd = 0, h.env.Now.Add(massElectionWindow)
	}
	if q.electionCount++; q.electionCount >= massElectionCount {
		h.config.Loop.SuspendYielding(massElectionWindow)
	}
}

// computeCampaignPace returns the size of a batch and the time to the next one.
func (h *Host) computeCampaignPace() (batchCount int, interval time.Duration) {
	bytesPerSecond := float64(h.Links.ReadLinkRate()) / float64(flow.CountLinkUsers(h.config.Topology))
	if bytesPerSecond <= 0 {
		return campaignBatchCount, campaignInterval
	}
	if h.env.Now.Sub(h.env.StartedAt) < slowStartDuration && h.campaigns.permitCount >= slowStartFactor*h.env.FailoverCount {
		bytesPerSecond /= slowStartFactor
	}
	campaignsPerSecond := max(bytesPerSecond/campaignLinkBytes, minCampaignsPerSecond)
	count := min(math.Ceil(campaignsPerSecond*campaignInterval.Seconds()), campaignBatchCount)
	return int(count), max(time.Duration(count/campaignsPerSecond*float64(time.Second)), campaignInterval)
}

// permitCampaigns starts one batch. A group that has found a leader meanwhile does not count against it.
func (h *Host) permitCampaigns() {
	h.readClock()
	q, permittedCount := &h.campaigns, 0
	batchCount, interval := h.computeCampaignPace()
	// An iteration of a busy loop spans many intervals. Their batches start together, so that the rate stays the link's.
	batchCount = min(batchCount*(1+int(max(h.env.Now.Sub(q.nextBatchAt), 0)/interval)), campaignBatchCount, h.countFreeCampaigns())
	for _, groups := range []*[]*group{&q.active, &q.idle} {
		for len(*groups) > 0 && permittedCount < batchCount {
			g := (*groups)[0]
			*groups, g.isInCampaignQueue = (*groups)[1:], false
			if g.PermitCampaign() {
				permittedCount++
				q.window.Used, q.window.lastPermitAt = q.window.Used+1, h.env.Now
				h.countElection()
				h.markDirty(g)
			}
		}
		if len(*groups) == 0 {
			*groups = nil
		}
	}
	q.permitCount += permittedCount
	if q.nextBatchAt = h.env.Now.Add(interval); !q.isEmpty() {
		q.timer.Reset(interval)
	}
}
