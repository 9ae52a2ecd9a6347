package liveness

import (
	"slices"
	"sync/atomic"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// maxHeldLeaseCount bounds the epochs that are remembered per peer.
const maxHeldLeaseCount = 4

// IssuedNodeLease is one epoch of this node's commitment to honor its grants to one boot of a peer.
type IssuedNodeLease struct {
	Epoch uint64
	Boot  topology.BootID
	// Since is when that boot of the peer first renewed. It is at least as old.
	Since mono.Time
	// ResumedAt is the last renewal that only a pause of this node has kept in time, or 0.
	ResumedAt mono.Time

	until mono.Time
	// postponedUntil replaces an earlier until after a pause of this node.
	postponedUntil mono.Time
	lastSequence   atomic.Uint64
	// declineCount is the number of calls of Decline without a CancelDecline.
	declineCount atomic.Int64
	hasEnded     bool
}

// HasEnded reports whether the node lease has expired, which ends its grants. Observers are told when this changes.
func (p *IssuedNodeLease) HasEnded() bool { return p.hasEnded }

// IsRenewed reports whether the peer has asked for renewal within SilenceTimeout.
func (p *IssuedNodeLease) IsRenewed(now mono.Time) bool {
	return p.until.Sub(now) > NodeLeaseDuration-SilenceTimeout
}

// NextSequence returns a number for a new grant. It increases within the epoch.
func (p *IssuedNodeLease) NextSequence() uint64 {
	return p.lastSequence.Add(1)
}

// Decline stops renewing the node lease, so that it ends within NodeLeaseDuration (rule 18).
func (p *IssuedNodeLease) Decline() { p.declineCount.Add(1) }

// CancelDecline undoes one Decline. After the last, a node lease that has not ended is renewed again.
func (p *IssuedNodeLease) CancelDecline() { p.declineCount.Add(-1) }

// HeldNodeLease is one epoch of a peer's node lease to this node.
type HeldNodeLease struct {
	Epoch uint64

	validUntil    atomic.Int64
	firstReceived mono.Time
	// isExpired is the state that observers were last told.
	isExpired bool
}

// IsValid reports whether the peer's node lease certainly holds at now. It is safe for concurrent use.
func (s *HeldNodeLease) IsValid(now mono.Time) bool { return int64(now) < s.validUntil.Load() }

// FindIssuedNodeLease returns the node lease to the boot of node that renewed last, or nil if none is in force.
func (m *Monitor) FindIssuedNodeLease(node topology.NodeID) *IssuedNodeLease {
	var latest *IssuedNodeLease
	if state := m.peers[node]; state != nil {
		for _, issuedLease := range state.issuedLeases {
			if latest == nil || issuedLease.until > latest.until {
				latest = issuedLease
			}
		}
	}
	return latest
}

// FindHeldNodeLease returns the held lease of node in epoch, or nil if no response with that epoch is remembered.
func (m *Monitor) FindHeldNodeLease(node topology.NodeID, epoch uint64) *HeldNodeLease {
	if state := m.peers[node]; state != nil {
		for _, held := range state.heldLeases {
			if held.Epoch == epoch {
				return held
			}
		}
	}
	return nil
}

// IsEpochOver reports whether an epoch of node that existed at knownAt can never be valid again. That is so once node
// has answered a later heartbeat in another epoch, which began over NodeLeaseDuration ago.
func (m *Monitor) IsEpochOver(node topology.NodeID, epoch uint64, knownAt mono.Time) bool {
	state := m.peers[node]
	return state != nil && slices.ContainsFunc(state.heldLeases, func(held *HeldNodeLease) bool {
		lastSendTime := mono.Time(held.validUntil.Load()).Add(-validDuration)
		return held.Epoch != epoch && lastSendTime > max(knownAt, held.firstReceived.Add(NodeLeaseDuration))
	})
}

// renewNodeLease implements rule 1. It returns epoch 0 if it declines, and reports whether any node lease began or ended.
func (m *Monitor) renewNodeLease(state *peerState, boot topology.BootID, now mono.Time) (epoch uint64, isChanged bool) {
	isChanged = m.expireNodeLeases(state, now)
	index := slices.IndexFunc(state.issuedLeases, func(issuedLease *IssuedNodeLease) bool { return issuedLease.Boot == boot })
	if index < 0 {
		m.lastEpoch++
		index, isChanged = len(state.issuedLeases), true
		added := &IssuedNodeLease{Epoch: m.lastEpoch, Boot: boot, Since: now}
		if last := state.lastIssuedLease; last != nil && last.Boot == boot {
			added.Since = last.Since
		}
		state.issuedLeases, state.lastIssuedLease = append(state.issuedLeases, added), added
	}
	issuedLease := state.issuedLeases[index]
	if issuedLease.declineCount.Load() > 0 {
		return 0, isChanged
	}
	if issuedLease.until != 0 && now >= issuedLease.until {
		issuedLease.ResumedAt, isChanged = now, true
	}
	issuedLease.until = now.Add(NodeLeaseDuration)
	m.scheduleExpiry(issuedLease.until)
	return issuedLease.Epoch, isChanged
}

// expireNodeLeases ends the node leases that are due, and reports whether there were any.
func (m *Monitor) expireNodeLeases(state *peerState, now mono.Time) bool {
	m.observePause(now)
	issuedLeaseCount := len(state.issuedLeases)
	state.issuedLeases = slices.DeleteFunc(state.issuedLeases, func(issuedLease *IssuedNodeLease) bool {
		end := max(issuedLease.until, issuedLease.postponedUntil)
		if issuedLease.hasEnded = now >= end; !issuedLease.hasEnded {
			m.scheduleExpiry(end)
		} else if state.watchCount > 0 {
			m.expiredNodeLeaseCount++
			m.config.Logger.Warn("the leases of a peer expired", "peer_id", uint64(state.id), "peer_region", m.config.FindRegion(state.id),
				"is_responsive", state.isResponsive, "missed_revocation", issuedLease.declineCount.Load() > 0, "round_trip", state.roundTrip)
		}
		return issuedLease.hasEnded
	})
	return len(state.issuedLeases) < issuedLeaseCount
}

// extendHeldLease implements rule 2, and reports whether the held lease became valid.
func (m *Monitor) extendHeldLease(state *peerState, epoch uint64, sendTime, now mono.Time) bool {
	held := m.FindHeldNodeLease(state.id, epoch)
	if held == nil {
		if len(state.heldLeases) == maxHeldLeaseCount {
			// A HeldNodeLease is never extended once it is forgotten, so whatever refers to it expires for good.
			state.heldLeases[0].validUntil.Store(0)
			state.heldLeases = slices.Delete(state.heldLeases, 0, 1)
		}
		held = &HeldNodeLease{Epoch: epoch, firstReceived: now, isExpired: true}
		state.heldLeases = append(state.heldLeases, held)
	}
	wasValid := !held.isExpired && held.IsValid(now)
	validUntil := max(mono.Time(held.validUntil.Load()), sendTime.Add(validDuration))
	held.validUntil.Store(int64(validUntil))
	if !held.IsValid(now) {
		return false
	}
	held.isExpired = false
	m.scheduleExpiry(validUntil)
	return !wasValid
}

// expireHeldLeases reports whether any held lease has expired since the last call.
func (m *Monitor) expireHeldLeases(state *peerState, now mono.Time) (isChanged bool) {
	for _, held := range state.heldLeases {
		if held.IsValid(now) {
			m.scheduleExpiry(mono.Time(held.validUntil.Load()))
		} else if !held.isExpired {
			held.isExpired, isChanged = true, true
		}
	}
	return isChanged
}
