package multiraft

import (
	"math"
	"slices"
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// The first round of campaigns fits the slowest link.
	firstCampaignCount = 256
	// targetCampaignDelay is the queueing delay that a round may cause, and maxCampaignDelay the longest wait for its echo.
	targetCampaignDelay, maxCampaignDelay = 100 * time.Millisecond, time.Second
)

var campaignLaw = flow.Law{MinLimit: 32, MaxLimit: math.MaxInt32, Decrease: 0.5, Increase: 4}

// campaignWindow adapts the pace of elections to the real capacity of the links, whatever link_mbit_s says. A round of
// campaigns ends when the voters have echoed its pre-votes, and the delay of those echoes sizes the next one.
type campaignWindow struct {
	flow.Window
	lastPermitAt mono.Time
	voters       []campaignVoter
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
	if w.Used > 0 && !slices.ContainsFunc(w.voters, func(voter campaignVoter) bool { return voter.node == to }) {
		w.voters = append(w.voters, campaignVoter{node: to, roundTrip: h.config.Liveness.RoundTrip(to)})
	}
}

// countFreeCampaigns returns the number of campaigns that may start now.
func (h *Host) countFreeCampaigns() int {
	w := &h.campaigns.window
	elapsed := h.env.Now.Sub(w.lastPermitAt)
	if w.Limit() == 0 || elapsed > 2*maxCampaignDelay {
		*w = campaignWindow{Window: flow.NewWindow(campaignLaw, firstCampaignCount)}
	}
	if !w.IsFull() {
		return w.CountFree()
	}
	longestDelay, isPending := time.Millisecond, false
	for index := range w.voters {
		voter := &w.voters[index]
		if h.config.Liveness.IsResponsive(voter.node) && !h.Links.IsDelivered(voter.node, w.lastPermitAt) {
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
	w.FinishRound(float64(w.Limit()), longestDelay, targetCampaignDelay)
	return w.CountFree()
}
