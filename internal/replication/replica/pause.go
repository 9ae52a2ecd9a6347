package replica

import "sunkv/internal/platform/mono"

// skipPause returns when the timeout for the answer to a message of sentAt begins. After a pause of this node, all
// outstanding answers would otherwise be late.
func (c *core) skipPause(sentAt mono.Time) mono.Time {
	return max(sentAt, c.env.Liveness.FindPauseEnd(c.env.Now))
}

// extendAfterPause lets an election finish that a pause of this node has interrupted.
func (e *election) extendAfterPause() {
	if e.termSince == 0 || e.lastCampaign > e.termSince {
		return
	}
	if resumedAt := e.skipPause(e.termSince); resumedAt > e.termSince {
		e.campaignAt = max(e.campaignAt, resumedAt.Add(minElectionTimeout))
	}
}
