package campaign

import (
	"math"
	"slices"
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/topology"
)

const (
	// The first round of campaigns fits the slowest link.
	firstRoundCount = 256
	// targetRoundDelay is the queueing delay that a round may cause, and maxRoundDelay the longest wait for its echo.
	targetRoundDelay, maxRoundDelay = 100 * time.Millisecond, time.Second
)

var roundLaw = flow.Law{MinLimit: 32, MaxLimit: math.MaxInt32, Decrease: 0.5, Increase: 4}

// window adapts the pace of elections to the real capacity of the links, whatever link_mbit_s says. A round of
// campaigns ends when the voters have echoed its pre-votes, and the delay of those echoes sizes the next one.
type window struct {
	links    replica.Links
	liveness *liveness.Monitor

	round        flow.Window
	lastPermitAt mono.Time
	voters       []roundVoter
}

// roundVoter is a node that has got pre-votes. roundTrip is from before the first of them, so it excludes their queue.
type roundVoter struct {
	node      topology.NodeID
	roundTrip time.Duration
	// delay is how much longer than roundTrip the echo of the current round has taken so far.
	delay time.Duration
}

func (w *window) addCampaign(now mono.Time) { w.round.Used, w.lastPermitAt = w.round.Used+1, now }

func (w *window) addVoter(node topology.NodeID) {
	if w.round.Used > 0 && !slices.ContainsFunc(w.voters, func(voter roundVoter) bool { return voter.node == node }) {
		w.voters = append(w.voters, roundVoter{node: node, roundTrip: w.liveness.RoundTrip(node)})
	}
}

// countFree returns the number of campaigns that may start now.
func (w *window) countFree(now mono.Time) int {
	elapsed := now.Sub(w.lastPermitAt)
	if w.round.Limit() == 0 || elapsed > 2*maxRoundDelay {
		w.round, w.voters = flow.NewWindow(roundLaw, firstRoundCount), nil
	}
	if !w.round.IsFull() {
		return w.round.CountFree()
	}
	longestDelay, isPending := time.Millisecond, false
	for index := range w.voters {
		voter := &w.voters[index]
		if w.liveness.IsResponsive(voter.node) && !w.links.IsDelivered(voter.node, w.lastPermitAt) {
			voter.delay = elapsed - voter.roundTrip
			isPending = isPending || voter.delay < maxRoundDelay
		}
		longestDelay = max(longestDelay, voter.delay)
	}
	if isPending {
		return 0
	}
	for index := range w.voters {
		w.voters[index].delay = 0
	}
	w.round.FinishRound(float64(w.round.Limit()), longestDelay, targetRoundDelay)
	return w.round.CountFree()
}
