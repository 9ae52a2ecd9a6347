package peerlink

import (
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// These are shares of the configured capacity of a link. There is no maximum, because that may be too low.
	initialBacklogShare, minBacklogShare = 0.5, 0.125
	// The share shrinks if the echo of an append takes maxBacklogDelay more than a round trip, and grows otherwise.
	backlogShareIncrease, backlogShareDecrease = 1.125, 0.75
	maxBacklogDelay                            = 100 * time.Millisecond
	// While commits wait for a backlog, the share starts at 1 and doubles, until the first echo is maxSlowStartDelay late.
	maxSlowStartDelay = maxBacklogDelay / 2
	// backlogPacerLifetime is how long an unused pacer keeps its share.
	backlogPacerLifetime = 5 * time.Second
)

// backlogPacer spaces the backlog that all shards of this node send to one other node.
type backlogPacer struct {
	share        float64
	nextSendTime mono.Time
	// The append sent at sampleTime should be echoed by sampleDeadline, which is 0 between samples.
	sampleTime, sampleDeadline mono.Time
	// doublingTime is when a doubling of share took effect, or 0 once a sample has tested it.
	doublingTime mono.Time
	hasLateEcho  bool
}

// ReserveBacklogTime implements replica.Links.
func (s *Set) ReserveBacklogTime(node topology.NodeID, byteCount int, isAwaited bool) mono.Time {
	now, rate, l := s.clock.Now, s.ReadLinkRate(), s.ensureLink(node)
	if !rate.IsKnown() {
		return now
	}
	if l.backlog == nil || now.Sub(l.backlog.nextSendTime) > backlogPacerLifetime {
		l.backlog = &backlogPacer{share: initialBacklogShare}
	}
	pacer := l.backlog
	if isAwaited && !pacer.hasLateEcho {
		pacer.share = max(pacer.share, 1)
	}
	sendTime, isBusy := max(now, pacer.nextSendTime), pacer.nextSendTime > now
	pacer.nextSendTime = sendTime.Add((flow.Rate(pacer.share) * rate).ComputeTransferTime(byteCount))
	if pacer.sampleDeadline != 0 && now >= pacer.sampleDeadline {
		pacer.adjustShare(s.IsDelivered(node, pacer.sampleTime), isBusy, isAwaited)
	}
	if pacer.sampleDeadline == 0 {
		pacer.startSample(sendTime, s.config.Liveness.BaseRoundTrip(node))
	}
	return sendTime
}

// adjustShare ends the current sample.
func (p *backlogPacer) adjustShare(isDelivered, isBusy, isAwaited bool) {
	wasDoubled := p.doublingTime != 0
	p.sampleDeadline, p.doublingTime, p.hasLateEcho = 0, 0, p.hasLateEcho || !isDelivered
	switch {
	case !isDelivered && wasDoubled:
		p.share /= 2
	case !isDelivered:
		p.share = max(p.share*backlogShareDecrease, minBacklogShare)
	case isBusy && isAwaited && !p.hasLateEcho:
		p.share, p.doublingTime = 2*p.share, p.nextSendTime
	case isBusy:
		p.share *= backlogShareIncrease
	}
}

// startSample samples the append sent at sendTime, unless that follows a doubling too closely to show its effect.
func (p *backlogPacer) startSample(sendTime mono.Time, roundTrip time.Duration) {
	if p.doublingTime == 0 {
		p.sampleTime, p.sampleDeadline = sendTime, p.nextSendTime.Add(roundTrip+maxBacklogDelay)
	} else if sendTime.Sub(p.doublingTime) >= maxBacklogDelay {
		p.sampleTime, p.sampleDeadline = sendTime, p.nextSendTime.Add(roundTrip+maxSlowStartDelay)
	}
}
