package multiraft

import (
	"time"

	"sunkv/internal/eventloop"
	"sunkv/internal/mono"
)

// A node starts up to campaignBatchCount elections per campaignInterval for shards without a waiting request. A busy
// loop starts one batch per iteration, and so finishes the elections that it has begun before it adds many more.
const (
	campaignBatchCount = 128
	campaignInterval   = 2 * time.Millisecond
)

// campaignQueue holds the groups that wait for a permit to campaign, in order of arrival.
type campaignQueue struct {
	active, idle []*group
	timer        eventloop.Timer
	nextBatchAt  mono.Time
}

func (q *campaignQueue) isEmpty() bool { return len(q.active) == 0 && len(q.idle) == 0 }

func (h *Host) queueCampaign(g *group) {
	q := &h.campaigns
	if g.isInCampaignQueue {
		return
	}
	if q.isEmpty() {
		q.timer.Reset(q.nextBatchAt.Sub(h.env.Now))
	}
	if g.isInCampaignQueue = true; g.IsActive() {
		q.active = append(q.active, g)
	} else {
		q.idle = append(q.idle, g)
	}
}

// permitCampaigns starts one batch. A group that has found a leader meanwhile does not count against it.
func (h *Host) permitCampaigns() {
	h.readClock()
	q, permittedCount := &h.campaigns, 0
	for _, groups := range []*[]*group{&q.active, &q.idle} {
		for len(*groups) > 0 && permittedCount < campaignBatchCount {
			g := (*groups)[0]
			*groups, g.isInCampaignQueue = (*groups)[1:], false
			if g.PermitCampaign() {
				permittedCount++
				h.markDirty(g)
			}
		}
		if len(*groups) == 0 {
			*groups = nil
		}
	}
	if q.nextBatchAt = h.env.Now.Add(campaignInterval); !q.isEmpty() {
		q.timer.Reset(campaignInterval)
	}
}
