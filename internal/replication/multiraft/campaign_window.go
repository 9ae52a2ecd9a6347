package multiraft

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// The first round of campaigns fits the slowest link. Each later one has between half and maxCampaignGrowth times as many.
	firstCampaignCount, minCampaignCount = 256, 32
	maxCampaignGrowth                    = 4
	// targetCampaignDelay is the queueing delay that a round may cause, and maxCampaignDelay the longest wait for its echo.
	targetCampaignDelay, maxCampaignDelay = 100 * time.Millisecond, time.Second
)

// campaignWindow adapts the pace of elections to the real capacity of the links, whatever link_mbit_s says. A round of
// campaigns ends when the voters have echoed its pre-votes, and the delay of those echoes sizes the next one.
type campaignWindow struct {
	usedCount, limitCount int
	lastPermitAt          mono.Time
	voters                []campaignVoter
}

// campaignVoter is a node that has got pre-votes. roundTrip is from before the first of them, so it excludes their queue.
type campaignVoter struct {
	node      topology.NodeID
	roundTrip time.Duration
	// delay is how much longer than roundTrip the echo of the current round has taken so far.
	delay time.Duration
}

func (h *Host) recordPreVote(to topology.NodeID) {
	w := &h.campaigns.window
	if w.usedCount > 0 && !slices.ContainsFunc(w.voters, func(voter campaignVoter) bool { return voter.node == to }) {
		w.voters = append(w.voters, campaignVoter{node: to, roundTrip: h.config.Liveness.RoundTrip(to)})
	}
}

// countFreeCampaigns returns the number of campaigns that may start now.
func (h *Host) countFreeCampaigns() int {
	w := &h.campaigns.window
	elapsed := h.env.Now.Sub(w.lastPermitAt)
	if w.limitCount == 0 || elapsed > 2*maxCampaignDelay {
		*w = campaignWindow{limitCount: firstCampaignCount}
	}
	if w.usedCount < w.limitCount {
		return w.limitCount - w.usedCount
	}
	longestDelay, isPending := time.Millisecond, false
	for index := range w.voters {
		voter := &w.voters[index]
		if h.config.Liveness.IsResponsive(voter.node) && !h.IsDelivered(voter.node, w.lastPermitAt) {
			voter.delay = elapsed - voter.roundTrip
			isPending = isPending || voter.delay < maxCampaignDelay
		}
		longestDelay = max(longestDelay, voter.delay)
	}
	if isPending {
		return 0
	}
	for index := range w.voters {
		w.voters[index].delay = 0
	}
	factor := min(max(float64(targetCampaignDelay)/float64(longestDelay), 0.5), maxCampaignGrowth)
	w.usedCount, w.limitCount = 0, max(int(factor*float64(w.limitCount)), minCampaignCount)
	return w.limitCount
}
