package replica

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/recordcache"
)

// The write window bounds entries, but a small entry can rewrite a large value or many records. Effects beyond
// maxEffectAmplification times their entries therefore share one budget per region, for all shards that this node leads.
const (
	maxEffectAmplification = 4
	// effectLinkShare is that budget, as a share of the configured capacity of a link.
	effectLinkShare = 0.25
	// Effects keep all values if the budget covers them within maxValueBacklog, and are sent at all within maxEffectBacklog.
	maxValueBacklog, maxEffectBacklog = 400 * time.Millisecond, 2 * time.Second
	// maxUpdateQueueDelay reveals a link that other nodes load too, or whose capacity is unknown.
	maxUpdateQueueDelay = 200 * time.Millisecond
	// maxQueuedEffectBytes bounds the effects that keep their values behind such a queue, however large their entries are.
	maxQueuedEffectBytes = 4 << 10
	// maxReducedValueBytes keeps the records that describe a key, such as a stream's length.
	maxReducedValueBytes = 128
)

// limitEffects returns the effects of task that the link to s can carry. An omitted value uncovers its key, so that a read
// fetches it. If canSend is false, the subscription must end.
func (l *leadership) limitEffects(s *subscription, task *ApplyTask) (effects [][]byte, canSend bool) {
	exemptBytes := maxEffectAmplification * task.sizeBytes
	excessBytes := task.effects.sizeBytes - exemptBytes
	isSmall := excessBytes <= 0 && task.effects.sizeBytes <= maxQueuedEffectBytes
	if isSmall || !l.isUpdateQueued(s) && (excessBytes <= 0 || l.env.reserveEffectBytes(s.region, excessBytes, maxValueBacklog)) {
		return task.effects.finished, true
	}
	excessBytes = -exemptBytes
	for _, whole := range task.effects.finished {
		reduced := recordcache.Effects(whole).OmitValuesAbove(maxReducedValueBytes)
		effects, excessBytes = append(effects, reduced), excessBytes+len(reduced)
	}
	return effects, excessBytes <= 0 || l.env.reserveEffectBytes(s.region, excessBytes, maxEffectBacklog)
}

func (l *leadership) isUpdateQueued(s *subscription) bool {
	return len(s.unacked) > 0 && l.env.Now.Sub(s.unacked[0].sentAt) > l.env.Liveness.BaseRoundTrip(s.Node)+maxUpdateQueueDelay
}

// reserveEffectBytes charges the budget of region, unless that would take longer than maxBacklog to cover byteCount.
func (e *Environment) reserveEffectBytes(region string, byteCount int, maxBacklog time.Duration) (isReserved bool) {
	endTime := max(e.Now, e.effectEndTimes[region]).Add((effectLinkShare * e.Links.ReadLinkRate()).ComputeTransferTime(byteCount))
	if endTime.Sub(e.Now) > maxBacklog {
		return false
	}
	if e.effectEndTimes == nil {
		e.effectEndTimes = make(map[string]mono.Time)
	}
	e.effectEndTimes[region] = endTime
	return true
}
