package pubsub

import (
	"cmp"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
)

const (
	minWindowBytes, maxWindowBytes = 64 << 10, 8 << 20
	// burstBytes pass at once on an idle link of unknown capacity.
	burstBytes = 256 << 10
	// minSampleInterval stands in for a shorter round trip, and covers the delay of acknowledgements.
	minSampleInterval = 50 * time.Millisecond
	// stallTimeout is how long publishers wait for a full window. Later messages then skip that node.
	stallTimeout = time.Second
)

// window limits the bytes in flight to one node, so that a flood of messages leaves a link's queue short.
type window struct {
	limitBytes int
	// sampleBytes were in flight at sampleTime, or have been sent since.
	sampleBytes int
	sampleTime  mono.Time
	// fullSince is 0 while the window is open.
	fullSince mono.Time
}

// updateLimit allows half of a link whose capacity is known, and otherwise 1.5 times what the last round trip delivered.
func (w *window) updateLimit(now mono.Time, queuedBytes int, roundTrip time.Duration, linkMbitS float64) {
	roundTrip = max(roundTrip, minSampleInterval)
	elapsed := now.Sub(w.sampleTime)
	if elapsed < roundTrip {
		return
	}
	limit := max(1.5*float64(w.sampleBytes-queuedBytes)*roundTrip.Seconds()/elapsed.Seconds(), burstBytes)
	if linkMbitS > 0 {
		limit = linkMbitS * 1e6 / 8 / 2 * roundTrip.Seconds()
	}
	w.limitBytes, w.sampleBytes, w.sampleTime = min(max(int(limit), minWindowBytes), maxWindowBytes), queuedBytes, now
}

// mustWait reports whether the window to next is full and has not stalled, or next is a relay that cannot be used yet.
func (s *sender) mustWait(next hop) bool {
	now, queuedBytes, w := s.Loop.Now(), s.Network.QueuedBytes(next.node, peer.ClassPubSub), s.windows[next.node]
	if w == nil {
		w = &window{limitBytes: burstBytes}
		s.windows[next.node] = w
	}
	if home := s.Topology.Self().Region; next.region == home {
		w.limitBytes = maxWindowBytes
	} else {
		w.updateLimit(now, queuedBytes, s.Topology.RoundTrip(home, next.region), s.Topology.Settings().LinkMbitS)
	}
	if next.relay != nil && now < next.relay.startTime {
		return true
	}
	if queuedBytes < w.limitBytes {
		w.fullSince = 0
		return false
	}
	w.fullSince = cmp.Or(w.fullSince, now)
	return now.Sub(w.fullSince) < stallTimeout
}
