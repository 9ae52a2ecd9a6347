package flow

import (
	"math"
	"slices"
	"sync"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// MinBacklogBytes exceeds what the transport delivers before it acknowledges, and still counts as queued.
	MinBacklogBytes = 256 << 10
	// One forwarded write of minLargeBytes is no queue. It shows no delivery until its end, on a link of any rate.
	minLargeBytes = 2 * MinBacklogBytes
	// MaxBacklogDelay is the wait beyond the round trip that leaves a write time for its other links.
	MaxBacklogDelay = 400 * time.Millisecond
	// A queue exists once minOverdueBytes are unacknowledged overdueDelay after their round trip.
	minOverdueBytes, overdueDelay = 32 << 10, 50 * time.Millisecond
	// The limit outlasts a queue by backlogMemory. Otherwise all writes that have waited for its end would be sent at once.
	backlogMemory = 5 * time.Second
	// Deliveries are interrupted below interruptedShare of their rate in the preceding referenceDuration, unless over maxLoadGrowth
	// times that rate is sent. The delay then counts as that of the path for pathMemory, up to maxPathRoundTrip.
	interruptedShare, maxLoadGrowth                 = 0.6, 2
	referenceDuration, pathMemory, maxPathRoundTrip = time.Second, 30 * time.Second, time.Second
	// Samples are at least deliverySampleInterval apart, and span deliveryHistory.
	deliverySampleInterval, deliveryHistory = 25 * time.Millisecond, 2 * time.Second
)

// BacklogMeter is a peer.Network that compares the queue of peer.ClassReplication to each node with what that node has recently
// received. A heartbeat shows a queue only after it has crossed it, when a flood has made it several times as long.
type BacklogMeter struct {
	peer.Network
	loop  eventloop.Loop
	peers map[topology.NodeID]*deliveryLog
	mutex *sync.Mutex
	// limits holds the recent results of FindQueueLimit, in a partition.
	limits map[topology.NodeID]cachedLimit
}

type deliveryLog struct {
	sentBytes int64
	// samples has the oldest first, and is never empty.
	samples []deliverySample
	// limitedUntil is backlogMemory after the link last had a queue.
	limitedUntil mono.Time
	// pathRoundTrip is that of a longer path, until pathUntil.
	pathRoundTrip time.Duration
	pathUntil     mono.Time
	// The last forwarded write of at least minLargeBytes that has found no queue has largeBytes, and ends at largeEndBytes of sentBytes.
	largeBytes, largeEndBytes int64
}

type deliverySample struct {
	sampledAt                 mono.Time
	sentBytes, deliveredBytes int64
}

// NewBacklogMeter returns a BacklogMeter of network. All senders of large messages in peer.ClassReplication must use it.
func NewBacklogMeter(network peer.Network, loop eventloop.Loop) *BacklogMeter {
	return &BacklogMeter{Network: network, loop: loop, mutex: new(sync.Mutex), peers: make(map[topology.NodeID]*deliveryLog)}
}

// Send implements peer.Network.
func (m *BacklogMeter) Send(to topology.NodeID, class peer.Class, kind peer.Kind, payload []byte) bool {
	if class != peer.ClassReplication {
		return m.Network.Send(to, class, kind, payload)
	}
	m.mutex.Lock()
	log := m.updateLog(to)
	m.mutex.Unlock()
	isForwarded := kind/peer.KindsPerService == peer.KindBaseRouter/peer.KindsPerService
	isFirstLarge := isForwarded && len(payload) >= minLargeBytes && m.QueuedBytes(to, class) < MinBacklogBytes
	isSent := m.Network.Send(to, class, kind, payload)
	if isSent {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if log.sentBytes += int64(len(payload)); isFirstLarge {
			log.largeBytes, log.largeEndBytes = int64(len(payload)), log.sentBytes
		}
	}
	return isSent
}

// updateLog returns the log of node, with a new sample if one is due.
func (m *BacklogMeter) updateLog(node topology.NodeID) *deliveryLog {
	log, now := m.peers[node], m.loop.Now()
	if log == nil {
		log = &deliveryLog{}
		m.peers[node] = log
	} else if now.Sub(log.samples[len(log.samples)-1].sampledAt) < deliverySampleInterval {
		return log
	}
	for len(log.samples) > 1 && now.Sub(log.samples[1].sampledAt) > deliveryHistory {
		log.samples = log.samples[1:]
	}
	log.samples = append(log.samples, deliverySample{now, log.sentBytes, log.sentBytes - int64(m.QueuedBytes(node, peer.ClassReplication))})
	return log
}

// findSample returns the last sample up to limit, or else the oldest.
func (l *deliveryLog) findSample(limit mono.Time) deliverySample {
	index := len(l.samples) - 1
	for index > 0 && l.samples[index].sampledAt > limit {
		index--
	}
	return l.samples[index]
}

// detectQueue tells a queue from a longer path if bytes are overdue. A flood leaves the rate of deliveries at least as high
// as it was, whereas a longer path interrupts them.
func (l *deliveryLog) detectQueue(deliveredBytes int64, roundTrip time.Duration, now mono.Time) {
	overdueTime := now.Add(-roundTrip - overdueDelay)
	if l.findSample(overdueTime).sentBytes-deliveredBytes < minOverdueBytes {
		return
	}
	oldest := l.samples[slices.IndexFunc(l.samples, func(sample deliverySample) bool { return sample.sentBytes-deliveredBytes >= minOverdueBytes })]
	age, earlier := now.Sub(oldest.sampledAt), l.findSample(oldest.sampledAt.Add(-referenceDuration))
	referenceRate := Rate(float64(oldest.deliveredBytes-earlier.deliveredBytes) / max(oldest.sampledAt.Sub(earlier.sampledAt), referenceDuration).Seconds())
	usualBytes := referenceRate.ComputeBytes(age)
	isInterrupted := float64(deliveredBytes-oldest.deliveredBytes) < interruptedShare*usualBytes && float64(l.sentBytes-oldest.sentBytes) <= maxLoadGrowth*usualBytes
	if isInterrupted && now >= l.limitedUntil && age <= maxPathRoundTrip {
		l.pathRoundTrip, l.pathUntil = age+overdueDelay, now.Add(pathMemory)
	} else {
		l.limitedUntil = now.Add(backlogMemory)
	}
}

// FindQueueLimit returns the queued bytes behind which a message to node would wait for MaxBacklogDelay, or math.MaxInt if
// the link has had no queue recently, so that a burst passes. roundTrip excludes queueing.
func (m *BacklogMeter) FindQueueLimit(node topology.NodeID, roundTrip time.Duration) int {
	if m.limits == nil {
		return m.computeQueueLimit(node, roundTrip)
	}
	cached, now := m.limits[node], m.loop.Now()
	if now >= cached.expiresAt {
		cached = cachedLimit{m.computeQueueLimit(node, roundTrip), now.Add(5 * time.Millisecond)}
		m.limits[node] = cached
	}
	return cached.limitBytes
}

type cachedLimit struct {
	limitBytes int
	expiresAt  mono.Time
}

func (m *BacklogMeter) computeQueueLimit(node topology.NodeID, roundTrip time.Duration) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	log, now := m.peers[node], m.loop.Now()
	if log == nil || roundTrip <= 0 {
		return math.MaxInt
	}
	if now < log.pathUntil {
		roundTrip = max(roundTrip, log.pathRoundTrip)
	}
	queuedBytes := int64(m.QueuedBytes(node, peer.ClassReplication))
	deliveredBytes := log.sentBytes - queuedBytes
	if queuedBytes >= MinBacklogBytes || now < log.limitedUntil {
		m.updateLog(node).detectQueue(deliveredBytes, roundTrip, now)
	}
	if now >= log.limitedUntil {
		return math.MaxInt
	}
	minBytes := MinBacklogBytes + min(max(log.largeEndBytes-deliveredBytes, 0), log.largeBytes)
	return int(max(deliveredBytes-log.findSample(now.Add(-roundTrip-MaxBacklogDelay)).deliveredBytes, minBytes))
}

// Share returns a BacklogMeter with the same logs, for a partition's port.
func (m *BacklogMeter) Share(port peer.Network) *BacklogMeter {
	return &BacklogMeter{Network: port, loop: m.loop, peers: m.peers, mutex: m.mutex, limits: map[topology.NodeID]cachedLimit{}}
}
