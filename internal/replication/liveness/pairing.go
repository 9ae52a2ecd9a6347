package liveness

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// An idle node's CPU time is mostly one wake-up per received packet. Two idle nodes therefore pair their heartbeats,
// which takes two packets per interval instead of four. The node with the lower id sends an invitation. The other one
// sends its own heartbeat as a reply, in the packet of its response, and skips its round. The first holds the response
// to that reply until its next invitation. For leases, a held response is a response that the network delayed.

// idleDelay is how long after its last activity a node pairs its heartbeats.
const idleDelay = 2 * time.Second

// pairing is the state of paired heartbeats with one peer.
type pairing struct {
	// hasReplied reports that this node replied to the peer's last heartbeat. It skips its rounds before skipUntil.
	hasReplied bool
	skipUntil  mono.Time
	// invitedAt is the send time of the last round's invitation or 0, and answeredAt that of the last answered heartbeat.
	invitedAt, answeredAt mono.Time
	// heldResponse, if set, has waited for the next round since heldSince.
	heldResponse *HeartbeatResponse
	heldSince    mono.Time
}

// RecordActivity suspends pairing for idleDelay, so that leases and round trip times are as fresh as possible.
func (m *Monitor) RecordActivity() { m.idleAt = m.config.Loop.Now().Add(idleDelay) }

// IsReplying reports whether heartbeats to node are replies, instead of being sent at multiples of HeartbeatInterval.
func (m *Monitor) IsReplying(node topology.NodeID) bool {
	state := m.peers[node]
	return state != nil && m.skipsRound(state, m.config.Loop.Now())
}

// OnReply sets a handler whose periodic messages to node share the packet of each reply.
func (m *Monitor) OnReply(handler func(node topology.NodeID)) { m.replyHandler = handler }

func (m *Monitor) skipsRound(state *peerState, now mono.Time) bool {
	return now < state.skipUntil && now >= m.idleAt
}

// sendRound sends what is due to one peer at a multiple of HeartbeatInterval.
func (m *Monitor) sendRound(state *peerState, now mono.Time) {
	m.sendHeldResponse(state, now)
	state.invitedAt = 0
	switch {
	case !state.isNeeded(now):
		// A peer that gets no heartbeat is not silent. It counts as new if it is needed again.
		state.lastResponse, state.firstContact = 0, now
	case m.skipsRound(state, now):
	case now >= m.idleAt && state.isResponsive && m.config.Self.ID < state.id:
		state.invitedAt = m.sendHeartbeat(state, Role_ROLE_INVITATION)
	default:
		m.sendHeartbeat(state, Role_ROLE_UNPAIRED)
	}
}

// respond sends or holds the response to a heartbeat that has the given role. isRenewal reports that the response only
// extends an existing node lease.
func (m *Monitor) respond(state *peerState, role Role, response *HeartbeatResponse, isRenewal bool, now mono.Time) {
	// A reply to the last round's invitation then gets its response one interval after it was sent. A later one cannot wait.
	if role == Role_ROLE_REPLY && isRenewal && state.heldResponse == nil && state.invitedAt != 0 && state.invitedAt == state.answeredAt {
		state.heldResponse, state.heldSince = response, now
		return
	}
	m.config.Network.Send(state.id, peer.ClassLiveness, kindHeartbeatResponse, peer.Marshal(response))
}

func (m *Monitor) sendHeldResponse(state *peerState, now mono.Time) {
	if response := state.heldResponse; response != nil {
		state.heldResponse, response.HeldNanoseconds = nil, int64(now.Sub(state.heldSince))
		m.config.Network.Send(state.id, peer.ClassLiveness, kindHeartbeatResponse, peer.Marshal(response))
	}
}

// sendReply answers a heartbeat whose role invites that with one of its own. Replies overlap the rounds by one interval when
// pairing begins or ends, so that no heartbeats, responses or messages of OnReply are ever further apart than without it.
func (m *Monitor) sendReply(state *peerState, role Role, now mono.Time) {
	hadReplied := state.hasReplied
	state.hasReplied, state.skipUntil = role == Role_ROLE_INVITATION && now >= m.idleAt && state.isNeeded(now), 0
	if !state.hasReplied && !hadReplied {
		return
	}
	replyRole := Role_ROLE_UNPAIRED
	if state.hasReplied {
		if replyRole = Role_ROLE_REPLY; hadReplied {
			state.skipUntil = now.Add(HeartbeatInterval)
		}
	}
	m.sendHeartbeat(state, replyRole)
	if m.replyHandler != nil {
		m.replyHandler(state.id)
	}
}
