package replica

// The Raft library's state of a shard spans a dozen objects, which are rarely in the CPU's cache. The conditions in this file
// spare a shard in a steady state the calls that could cause no output.

// isSettled reports whether peer has acknowledged the whole log, all of which is committed, and needs no announcement of that.
// Raft then gets its acknowledgement from stepWithheldAcks once this no longer holds, and does not get its heartbeat responses.
func (l *leadership) isSettled(peer *peerState) bool {
	f := peer.follower
	return f.isPipelined && f.ack.Index == l.lastIndex && l.commit == l.lastIndex && !l.needsCommitIndex(peer)
}

// reportAppliedIndex tells Raft the applied index. Raft needs it to campaign and to change the members, and the log must reach it.
// On the fast path, syncRaft does that.
func (c *core) reportAppliedIndex() {
	if !c.isOnFastPath() {
		reportApplied(&c.rawNode, &c.state.Index)
	}
}
