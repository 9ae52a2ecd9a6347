package liveness

// startState tells a restart of one node or region from a restart of the whole cluster.
type startState struct {
	// isStarting is Heartbeat.IsStarting.
	isStarting       bool
	hasEarlierRegion bool
}

// SetStarting sets whether heartbeats report that this node has yet to become ready in this boot.
func (m *Monitor) SetStarting(isStarting bool) { m.start.isStarting = isStarting }

// HasEarlierRegion reports whether a peer in another region was already ready at its first heartbeat to this boot.
func (m *Monitor) HasEarlierRegion() bool { return m.start.hasEarlierRegion }

func (m *Monitor) observeStart(state *peerState, heartbeat *Heartbeat) {
	state.wasStarting = state.wasStarting || heartbeat.IsStarting
	if m.start.isStarting && !state.wasStarting && m.config.FindRegion(state.id) != m.config.Self.Region {
		m.start.hasEarlierRegion = true
	}
}
