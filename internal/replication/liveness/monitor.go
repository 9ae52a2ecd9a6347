// Package liveness exchanges heartbeats between pairs of nodes. It yields the node leases that leases rest on, failure
// detection, round trip times and cluster time. docs/internals/leases.md numbers the rules that the comments cite.
package liveness

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/boundedclock"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// NodeLeaseDuration is how long a node lease lasts at the node that made it.
	NodeLeaseDuration = 1500 * time.Millisecond
	// HeartbeatInterval is the time between heartbeats to one peer.
	HeartbeatInterval = 250 * time.Millisecond
	// SilenceTimeout is how long a peer may be silent, or a write to the disk pending, before this node stops renewing.
	SilenceTimeout = 600 * time.Millisecond

	// validDuration is how long a holder relies on a node lease. The margin covers clock rates of 0.95 to 1.05.
	validDuration = NodeLeaseDuration * 9 / 10
	// unwatchedLifetime is how long heartbeats continue after neither node needs the other.
	unwatchedLifetime = 30 * time.Second
	// contactTimeout is how long a new peer counts as responsive before its first response.
	contactTimeout = 1500 * time.Millisecond
)

const (
	kindHeartbeat = peer.KindBaseLiveness + iota
	kindHeartbeatResponse
)

// Observer receives a Monitor's notifications, within the Monitor's own event.
type Observer interface {
	// OnPeerChange reports that a node lease to or from node began or ended, or that IsResponsive changed.
	OnPeerChange(node topology.NodeID)
}

// Config holds a Monitor's dependencies.
type Config struct {
	Loop          eventloop.Loop
	Network       peer.Network
	Self          topology.Node
	BootID        topology.BootID
	HasPartitions bool
	// FindRegion returns the region of a node, or "" if it is unknown.
	FindRegion func(topology.NodeID) string
	// CountRegions returns the number of regions in the cluster, including unreachable ones.
	CountRegions func() int
	// ReadLocations, if set, returns the groups of colocated regions.
	ReadLocations func() topology.Locations
	// CountRegionNodes returns the number of nodes in the region of Self, including unreachable ones. nil stands for 1.
	CountRegionNodes func() int
	// Versions, DiskSpace and Logger may be nil.
	DiskSpace *diskspace.Ledger
	Logger    *slog.Logger
}

type peerState struct {
	id         topology.NodeID
	watchCount int
	// watchedUntil is unwatchedLifetime after this node's last Unwatch, and requestedUntil after the peer's last Heartbeat.IsWatching.
	watchedUntil, requestedUntil mono.Time

	firstContact mono.Time
	lastResponse mono.Time
	// silenceStart is lastResponse, or the end of this node's first pause since then.
	silenceStart mono.Time
	// responsiveSince is when isResponsive was last set.
	responsiveSince mono.Time
	isResponsive    bool
	isDiskLow       bool
	disk            diskReport
	roundTrip       time.Duration
	// baseRoundTrip follows the smallest round trip, and rises slowly if the path changes.
	baseRoundTrip time.Duration
	// minRoundTrip and maxRoundTrip are the extremes since responsiveSince.
	minRoundTrip, maxRoundTrip time.Duration
	// node leases holds this node's unexpired node leases, one per boot of the peer.
	issuedLeases []*IssuedNodeLease
	// lastIssuedLease is the newest of them, also once it has ended.
	lastIssuedLease *IssuedNodeLease
	// heldLeases holds the peer's node leases to this node, oldest first.
	heldLeases []*HeldNodeLease
	clocks     peerClocks
	// hasPreciseTime is from the last response, however late that was.
	hasPreciseTime bool
	pairing
	slowness
	stability
	// syncLatency is from the peer's last heartbeat.
	syncLatency time.Duration
	// slowReportCount is the number of consecutive heartbeats with slowSyncLatency. HasRecentStalls ends at stallMemoryEnd.
	slowReportCount int
	stallMemoryEnd  mono.Time
}

// isNeeded reports whether either node watches the other, or did so recently.
func (s *peerState) isNeeded(now mono.Time) bool {
	return s.watchCount > 0 || now < max(s.watchedUntil, s.requestedUntil)
}

// recordRoundTrip takes the round trip of a heartbeat whose response the peer held for heldDuration.
func (s *peerState) recordRoundTrip(roundTrip, heldDuration time.Duration) {
	if s.roundTrip = roundTrip; heldDuration > 0 { // The peer's clock may be faster than this node's.
		s.roundTrip = max(roundTrip-heldDuration, time.Microsecond)
	}
	if s.baseRoundTrip == 0 {
		s.baseRoundTrip = min(s.roundTrip, SilenceTimeout)
	}
	s.baseRoundTrip = min(s.roundTrip, s.baseRoundTrip+time.Millisecond)
	if !s.isResponsive {
		s.minRoundTrip, s.maxRoundTrip = s.roundTrip, s.roundTrip
	}
	s.minRoundTrip, s.maxRoundTrip = min(s.roundTrip, s.minRoundTrip), max(s.roundTrip, s.maxRoundTrip)
}

// Monitor tracks a node's peers. Except for ClusterTime and RecordApplyProgress, its methods must be called on the event loop.
type Monitor struct {
	config    Config
	peers     map[topology.NodeID]*peerState
	peerOrder []*peerState
	observers []Observer
	clock     clusterClock
	isolation isolation
	lastEpoch uint64
	isDiskLow bool
	// detectorPendingSince is when the rollback detector submitted its unfinished write, or 0.
	detectorPendingSince mono.Time
	// logPendingSince is when the oldest unfinished log write was submitted, or 0.
	logPendingSince mono.Time
	// isReadStalled is the argument of SetReadStalled.
	isReadStalled bool
	// applyProgressAt is when the apply worker last got a job or applied a write, or 0 while it has no job.
	applyProgressAt       atomic.Int64
	expiredNodeLeaseCount uint64
	// observedAt is when the monitor last checked for a pause, and resumedAt when it last found one.
	observedAt, resumedAt mono.Time
	heartbeatTimer        eventloop.Timer
	expiryTimer           eventloop.Timer
	nextExpiry            mono.Time
	roundTripHandlers     []func(topology.NodeID, time.Duration)
	replyHandler          func(topology.NodeID)
	syncHistory           syncHistory
	// pauseCount is the length of the last series of pauses, and slowRegionCount is from the last round's classifyRegions.
	pauseCount      int
	slowRegionCount uint32
	isImpaired      bool
	// unhealthyNodes holds the peers that were silent or slow in that round, and silentRegions the regions of the former.
	unhealthyNodes []uint64
	silentRegions  []string
	// recoveryEnd is when IsRecovering ends, and unstableUntil when HasUnstablePeers does.
	recoveryEnd, unstableUntil mono.Time
	// idleAt is when this node starts to pair its heartbeats.
	idleAt       mono.Time
	boundedClock boundedclock.Clock
}

// NewMonitor starts a Monitor.
func NewMonitor(config Config) *Monitor {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	// Epochs count up from a random origin, so that no boot repeats the epoch of another.
	m := &Monitor{config: config, peers: make(map[topology.NodeID]*peerState), lastEpoch: config.Loop.Rand().Uint64() >> 1}
	m.observedAt = config.Loop.Now()
	m.updateClock()
	m.RecordActivity()
	config.Network.Handle(kindHeartbeat, m.receiveHeartbeat)
	config.Network.Handle(kindHeartbeatResponse, m.receiveResponse)
	// In a mass failover, thousands of replicas' timers are due at once.
	m.expiryTimer = config.Loop.NewPriorityTimer(m.checkExpiries)
	m.heartbeatTimer = config.Loop.NewPriorityTimer(m.sendHeartbeats)
	m.heartbeatTimer.Reset(HeartbeatInterval)
	return m
}

// Observe adds an observer.
func (m *Monitor) Observe(observer Observer) { m.observers = append(m.observers, observer) }

// ObserveRoundTrips adds a handler for the round trip time of every heartbeat.
func (m *Monitor) ObserveRoundTrips(handler func(node topology.NodeID, roundTrip time.Duration)) {
	m.roundTripHandlers = append(m.roundTripHandlers, handler)
}

// Watch exchanges heartbeats with node until a matching Unwatch.
func (m *Monitor) Watch(node topology.NodeID) {
	if node != m.config.Self.ID {
		m.ensurePeer(node).watchCount++
	}
}

// Unwatch undoes one Watch.
func (m *Monitor) Unwatch(node topology.NodeID) {
	if state := m.peers[node]; state != nil {
		state.watchCount--
		state.watchedUntil = m.config.Loop.Now().Add(unwatchedLifetime)
	}
}

// Peers returns the nodes with which heartbeats are exchanged, in order of first contact.
func (m *Monitor) Peers() []topology.NodeID {
	nodes := make([]topology.NodeID, len(m.peerOrder))
	for index, state := range m.peerOrder {
		nodes[index] = state.id
	}
	return nodes
}

// PeerCount returns the length of Peers.
func (m *Monitor) PeerCount() int { return len(m.peerOrder) }

// IsResponsive reports whether node answered a heartbeat within SilenceTimeout. This node is always responsive, and
// a node that is not a peer never is.
func (m *Monitor) IsResponsive(node topology.NodeID) bool {
	state := m.peers[node]
	return node == m.config.Self.ID || state != nil && state.isResponsive
}

// SilentFor returns how long a peer that is not responsive has been silent. It returns 0 for a responsive peer, for a
// new peer whose first response may still be on its way, and for a node that is not a peer.
func (m *Monitor) SilentFor(node topology.NodeID) time.Duration {
	state := m.peers[node]
	if state == nil || state.isResponsive {
		return 0
	}
	silence := m.config.Loop.Now().Sub(max(state.lastResponse, state.firstContact))
	if state.lastResponse == 0 && silence < contactTimeout {
		return 0
	}
	return silence
}

// ResponsiveSince returns the time from which node has responded without a gap, or now if it is not responsive.
func (m *Monitor) ResponsiveSince(node topology.NodeID, now mono.Time) mono.Time {
	if !m.IsResponsive(node) || m.peers[node] == nil {
		return now
	}
	return m.peers[node].responsiveSince
}

// RoundTrip returns the last measured round trip to node, or 0.
func (m *Monitor) RoundTrip(node topology.NodeID) time.Duration {
	if state := m.peers[node]; state != nil {
		return state.roundTrip
	}
	return 0
}

// BaseRoundTrip returns the round trip to node without queueing, or 0.
func (m *Monitor) BaseRoundTrip(node topology.NodeID) time.Duration {
	if state := m.peers[node]; state != nil {
		return state.baseRoundTrip
	}
	return 0
}

// EstimatePathRoundTrip is BaseRoundTrip, but follows within a second a longer path that began with a silence. The round
// trip must have been nearly constant since, which that of a flooded link rarely is.
func (m *Monitor) EstimatePathRoundTrip(node topology.NodeID) time.Duration {
	state := m.peers[node]
	if state == nil || !state.isResponsive || state.lastResponse.Sub(state.responsiveSince) < SilenceTimeout ||
		state.maxRoundTrip > state.minRoundTrip+state.minRoundTrip/8 {
		return m.BaseRoundTrip(node)
	}
	return max(state.baseRoundTrip, min(state.minRoundTrip, SilenceTimeout))
}

// SetLogPendingSince records when the oldest unfinished log write was submitted, or 0 if there is none.
func (m *Monitor) SetLogPendingSince(since mono.Time) {
	if since == 0 && m.IsLogStalled() {
		m.config.Logger.Warn("a log write was slow enough to endanger leases", "duration", m.config.Loop.Now().Sub(m.logPendingSince))
	}
	m.logPendingSince = since
	m.RecordActivity()
}

// SetDetectorPendingSince is SetLogPendingSince for the rollback detector's own writes. While one is stalled, the detector can
// drop shard messages, so that no replica would attempt a log write.
func (m *Monitor) SetDetectorPendingSince(since mono.Time) { m.detectorPendingSince = since }

// IsLogStalled reports whether a log write has been pending for SilenceTimeout. A write of the rollback detector gets twice
// as long, because it can wait behind a log write.
func (m *Monitor) IsLogStalled() bool {
	now := m.config.Loop.Now()
	return m.logPendingSince != 0 && now.Sub(m.logPendingSince) >= SilenceTimeout ||
		m.detectorPendingSince != 0 && now.Sub(m.detectorPendingSince) >= 2*SilenceTimeout
}

// ExpiredNodeLeaseCount returns how many node leases of this node have expired while it watched their holder.
func (m *Monitor) ExpiredNodeLeaseCount() uint64 { return m.expiredNodeLeaseCount }

func (m *Monitor) ensurePeer(node topology.NodeID) *peerState {
	state := m.peers[node]
	if state == nil {
		state = &peerState{id: node, firstContact: m.config.Loop.Now()}
		m.peers[node] = state
		m.peerOrder = append(m.peerOrder, state)
		m.config.Loop.Defer(func() { m.sendHeartbeatIfNeeded(state) })
	}
	return state
}

func (m *Monitor) notify(node topology.NodeID) {
	m.updateIsolation()
	for _, observer := range m.observers {
		observer.OnPeerChange(node)
	}
}

func (m *Monitor) sendHeartbeats() {
	m.heartbeatTimer.Reset(eventloop.AlignDelay(m.config.Loop, HeartbeatInterval))
	// While all peers answer, this moves the expiry timer beyond the next heartbeat, so it never wakes the node.
	m.checkExpiries()
	now := m.config.Loop.Now()
	m.peerOrder = slices.DeleteFunc(m.peerOrder, func(state *peerState) bool {
		if state.isNeeded(now) || len(state.issuedLeases) > 0 {
			return false
		}
		delete(m.peers, state.id)
		return true
	})
	m.classifyRegions()
	m.updateInstability(now)
	m.compareWithPeers(now)
	for _, state := range m.peerOrder {
		m.sendRound(state, now)
	}
	m.updateClock()
}

// sendHeartbeatIfNeeded precedes the next round. A late message of a peer that neither node needs must not restart the exchange.
func (m *Monitor) sendHeartbeatIfNeeded(state *peerState) {
	if state.isNeeded(m.config.Loop.Now()) {
		m.sendHeartbeat(state, Role_ROLE_UNPAIRED)
	}
}

// sendHeartbeat returns the send time.
func (m *Monitor) sendHeartbeat(state *peerState, role Role) mono.Time {
	now := m.config.Loop.Now()
	heartbeat := &Heartbeat{
		SendTime: int64(now),
		// Rule 16: a node that cannot hear the peer, cannot write or apply its log, or is slow lets the peer's node lease lapse.
		Renew:     state.isResponsive && !m.IsLogStalled() && !m.IsApplyStalled() && !m.withholdsRenewal(state, now),
		IsDiskLow: m.isDiskLow,
		// Only heartbeats of the peer tell whether a delay or a silence is its fault. Without watchedUntil, two nodes on a
		// congested link would keep each other as peers for as long as it is congested.
		IsWatching:       state.watchCount > 0 || now < state.watchedUntil && (state.slowSince != 0 || !state.isResponsive),
		Role:             role,
		NeedsClusterTime: !m.IsClusterTimeAgreed(),
	}
	m.reportSlowness(state, heartbeat, now)
	heartbeat.SyncLatencyMs = uint32(m.FindSyncLatency(m.config.Self.ID, now).Milliseconds())
	disk := m.findDiskReport(m.config.Self.ID)
	heartbeat.DiskAvailableBytes, heartbeat.DiskReserveBytes = disk.availableBytes, disk.reserveBytes
	m.config.Network.Send(state.id, peer.ClassLiveness, kindHeartbeat, peer.Marshal(heartbeat))
	return mono.Time(heartbeat.SendTime)
}

func (m *Monitor) receiveHeartbeat(message peer.Message) {
	var heartbeat Heartbeat
	if heartbeat.UnmarshalVT(message.Payload) != nil || message.From == m.config.Self.ID {
		return
	}
	now := m.config.Loop.Now()
	state := m.ensurePeer(message.From)
	state.isDiskLow, state.disk = heartbeat.IsDiskLow, diskReport{availableBytes: heartbeat.DiskAvailableBytes, reserveBytes: heartbeat.DiskReserveBytes}
	isChanged := state.isLagging && !heartbeat.OmitsUnhealthyNodes && !slices.Equal(state.unhealthyNodes, heartbeat.UnhealthyNodes)
	state.recordHeartbeat(&heartbeat)
	state.recordSyncLatency(time.Duration(heartbeat.SyncLatencyMs)*time.Millisecond, now)
	isChanged = m.updateImpairment(state) || isChanged
	if heartbeat.IsWatching {
		state.requestedUntil = now.Add(unwatchedLifetime)
	}
	response := &HeartbeatResponse{BootId: uint64(message.FromBoot), SendTime: heartbeat.SendTime}
	if heartbeat.NeedsClusterTime {
		m.updateClock() // The sender refuses some requests meanwhile, so it does not wait for the next round.
	}
	m.reportClocks(state, response, now)
	m.reportBoundedClock(response, now)
	isLeaseChanged := false
	if heartbeat.Renew && !m.IsDegraded(message.From) {
		response.Epoch, isLeaseChanged = m.renewNodeLease(state, message.FromBoot, now)
	}
	m.respond(state, heartbeat.Role, response, response.Epoch != 0 && !isLeaseChanged, now)
	m.sendReply(state, heartbeat.Role, now)
	if isChanged || isLeaseChanged {
		m.notify(message.From)
	}
}

func (m *Monitor) receiveResponse(message peer.Message) {
	var response HeartbeatResponse
	state := m.peers[message.From]
	now := m.config.Loop.Now()
	// Rule 2: a response to an earlier boot carries a time of another clock.
	if state == nil || response.UnmarshalVT(message.Payload) != nil || response.BootId != uint64(m.config.BootID) || mono.Time(response.SendTime) > now {
		return
	}
	sendTime := mono.Time(response.SendTime)
	if sendTime < state.answeredAt {
		return // An overtaken response must not revive a peer that has failed since.
	}
	// A round trip across this node's own pause would be taken for congestion.
	if sendTime >= m.FindPauseEnd(now) || state.roundTrip == 0 {
		state.recordRoundTrip(now.Sub(sendTime), time.Duration(response.HeldNanoseconds))
	}
	state.lastResponse, state.silenceStart, state.answeredAt = now, now, sendTime
	m.observeClocks(state, &response, now)
	m.checkBoundedClock(message.From, &response, now)
	m.scheduleExpiry(now.Add(SilenceTimeout))
	isChanged := response.Epoch != 0 && m.extendHeldLease(state, response.Epoch, sendTime, now)
	awaitedVerdict := m.awaitsSlownessVerdict(state)
	isChanged = state.updateSlowness(now) || isChanged
	if state.hasPreciseTime != response.IsClusterTimePrecise {
		state.hasPreciseTime, isChanged = response.IsClusterTimePrecise, isChanged || !m.clock.isPrecise
	}
	if !state.isResponsive {
		state.isResponsive, state.responsiveSince, isChanged = true, now, true
		m.sendHeartbeatIfNeeded(state)
	} else if awaitedVerdict && !m.awaitsSlownessVerdict(state) {
		m.sendHeartbeatIfNeeded(state) // The node lease may be about to end.
	}
	state.updateStability(now)
	for _, handler := range m.roundTripHandlers {
		handler(message.From, state.roundTrip)
	}
	if isChanged {
		m.notify(message.From)
	}
}

func (m *Monitor) scheduleExpiry(at mono.Time) {
	if m.nextExpiry == 0 || at < m.nextExpiry {
		m.nextExpiry = at
		m.expiryTimer.Reset(at.Sub(m.config.Loop.Now()))
	}
}

// checkExpiries reports the node leases, held leases and peers that have timed out, and schedules the next check.
func (m *Monitor) checkExpiries() {
	m.nextExpiry = 0
	now := m.config.Loop.Now()
	m.observePause(now)
	for _, state := range slices.Clone(m.peerOrder) {
		isChanged := m.expireNodeLeases(state, now)
		isChanged = m.expireHeldLeases(state, now) || isChanged
		if silentAt := state.silenceStart.Add(SilenceTimeout); state.isResponsive && now >= silentAt {
			state.isResponsive, isChanged = false, true
			state.updateStability(now)
		} else if state.isResponsive {
			m.scheduleExpiry(silentAt)
		}
		if isChanged {
			m.notify(state.id)
		}
	}
}

// WatchFromPartition is Watch or Unwatch for a caller that may run on a partition.
func (m *Monitor) WatchFromPartition(node topology.NodeID, isWatched bool) {
	change := m.Unwatch
	if isWatched {
		change = m.Watch
	}
	if m.config.HasPartitions {
		m.config.Loop.Post(func() { change(node) })
	} else {
		change(node)
	}
}
