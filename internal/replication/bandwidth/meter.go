package bandwidth

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// rateWindow is the shortest interval over which traffic is averaged.
	rateWindow = 280 * time.Millisecond
	// A peer's uncongested round trip is the smallest of the last one to two baseWindows.
	baseWindow = time.Minute
	// sampleLifetime is how long a heartbeat describes the link.
	sampleLifetime = time.Second
)

type trafficSample struct {
	time                            mono.Time
	liveBytes, bulkBytes, sentBytes uint64
	// replicationBytes is a part of liveBytes.
	replicationBytes, requestedBytes int64
}

type roundTripHistory struct {
	node                                      topology.NodeID
	latest, previous, minimum, earlierMinimum time.Duration
	latestTime, windowStart                   mono.Time
}

// meter measures this node's traffic and queueing delay on one link.
type meter struct {
	samples []trafficSample
	peers   []*roundTripHistory
	// expectedBytes were reserved, and arrive as replication until expectedUntil. reclassifiedBytes have done so.
	expectedBytes, reclassifiedBytes uint64
	expectedUntil                    mono.Time
}

func (m *meter) observeRoundTrip(node topology.NodeID, roundTrip time.Duration, now mono.Time) {
	index := slices.IndexFunc(m.peers, func(history *roundTripHistory) bool { return history.node == node })
	if index < 0 {
		index = len(m.peers)
		m.peers = append(m.peers, &roundTripHistory{node: node, minimum: roundTrip, earlierMinimum: roundTrip, windowStart: now})
	}
	history := m.peers[index]
	if now.Sub(history.windowStart) > baseWindow {
		history.earlierMinimum, history.minimum, history.windowStart = history.minimum, roundTrip, now
	}
	history.previous = history.latest
	history.latest, history.latestTime, history.minimum = roundTrip, now, min(history.minimum, roundTrip)
}

// measureDelay fills in the queueing delays. A queue that all peers share delays every latest heartbeat. A queue of
// one sender takes two late heartbeats to detect, since one may be a busy processor.
func (m *meter) measureDelay(usage *Usage, now mono.Time) {
	m.peers = slices.DeleteFunc(m.peers, func(history *roundTripHistory) bool { return now.Sub(history.latestTime) > 2*baseWindow })
	for _, history := range m.peers {
		base := min(history.minimum, history.earlierMinimum)
		if now.Sub(history.latestTime) < sampleLifetime {
			usage.mergeDelay(cmp.Or(int64(base), 1), int64(history.latest-base))
			usage.MeasuredCount = 1
			usage.SustainedDelayNs = max(usage.SustainedDelayNs, int64(min(history.latest, history.previous)-base))
		}
	}
}

func (m *meter) measureTraffic(usage *Usage, network peer.Network, requestedBytes int64, now mono.Time) {
	latest := trafficSample{time: now, requestedBytes: requestedBytes}
	for class := range peer.ClassCount {
		sentBytes, receivedBytes := network.Traffic(usage.Region, class)
		latest.sentBytes += sentBytes
		if class == peer.ClassBulk {
			latest.bulkBytes = receivedBytes
		} else {
			latest.liveBytes += receivedBytes
		}
		if class == peer.ClassReplication {
			latest.replicationBytes = int64(receivedBytes)
		}
	}
	m.reclassify(&latest)
	m.samples = append(m.samples, latest)
	for len(m.samples) > 1 && now.Sub(m.samples[1].time) >= rateWindow {
		m.samples = m.samples[1:]
	}
	first := m.samples[0]
	seconds := float32(max(now.Sub(first.time), rateWindow).Seconds())
	usage.LiveRate = float32(latest.liveBytes-first.liveBytes) / seconds
	usage.ReplicationRate = float32(max(latest.replicationBytes-first.replicationBytes, 0)) / seconds
	usage.BulkRate = float32(latest.bulkBytes-first.bulkBytes) / seconds
	usage.RequestedRate = float32(max(latest.requestedBytes-first.requestedBytes, 0)) / seconds
	usage.SentRate = float32(latest.sentBytes-first.sentBytes) / seconds
}

// reclassify moves the expected bytes that have arrived from the live traffic of latest to its bulk traffic.
func (m *meter) reclassify(latest *trafficSample) {
	if latest.time >= m.expectedUntil || len(m.samples) == 0 {
		m.expectedBytes = 0
	} else {
		arrivedBytes := min(m.expectedBytes, latest.liveBytes-m.reclassifiedBytes-m.samples[len(m.samples)-1].liveBytes)
		m.expectedBytes, m.reclassifiedBytes = m.expectedBytes-arrivedBytes, m.reclassifiedBytes+arrivedBytes
	}
	latest.liveBytes, latest.bulkBytes = latest.liveBytes-m.reclassifiedBytes, latest.bulkBytes+m.reclassifiedBytes
	latest.replicationBytes -= int64(m.reclassifiedBytes)
}

func (u *Usage) mergeDelay(roundTripNs, queueDelayNs int64) {
	if roundTripNs > 0 && (u.RoundTripNs == 0 || queueDelayNs < u.QueueDelayNs) {
		u.RoundTripNs, u.QueueDelayNs = roundTripNs, queueDelayNs
	}
}

// merge adds other nodes' view of the same link.
func (u *Usage) merge(other *Usage) {
	u.LiveRate += other.LiveRate
	u.ReplicationRate += other.ReplicationRate
	u.BulkRate += other.BulkRate
	u.RequestedRate += other.RequestedRate
	u.SentRate += other.SentRate
	u.UnweightedRate += other.UnweightedRate
	u.Weight += other.Weight
	u.Urgency = max(u.Urgency, other.Urgency)
	u.mergeDelay(other.RoundTripNs, other.QueueDelayNs)
	if u.MeasuredCount += other.MeasuredCount; u.MeasuredCount > 0 {
		u.SustainedDelayNs += (other.SustainedDelayNs - u.SustainedDelayNs) * int64(other.MeasuredCount) / int64(u.MeasuredCount)
	}
}
