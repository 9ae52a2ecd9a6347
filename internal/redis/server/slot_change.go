package server

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/topology"
)

// The cluster clients of ioredis and node-redis send a slot's next command to its new node while earlier ones are still on
// their way to the old node. The new node therefore delays the first such command. An old node that was paused or
// isolated cannot finish within that delay, and fences its connections instead.
const (
	// slotChangeDelay and the silence after which a node gets a substitute together exceed minPause.
	slotChangeDelay = 700 * time.Millisecond
	// slotChangeWindow is how long after a change a new connection may belong to a client that has followed it.
	slotChangeWindow = 10 * time.Second
	// resubscribeDuration is how long after a pause node-redis may have its subscriptions at both this node and another.
	resubscribeDuration = time.Second
	// halfCloseDelay is how long a client's FIN may take to follow its retransmitted input.
	halfCloseDelay = 20 * time.Millisecond
)

var errFenced = fmt.Errorf("%w: the client may have replaced this connection while the node was unreachable", kv.ErrUnavailable)

// slotChangeState is the part of a clientLibrary that orders its commands across changes of the slot map.
type slotChangeState struct {
	// settledMap is the map whose slots need no delay, or nil before the first request.
	settledMap *observedSlotMap
	// foreignSlotMap is that of the first request, or the last in which a foreign slot has started a lostWatchWindow.
	foreignSlotMap *observedSlotMap
	// hasDelayedForeignSlot is set from the delay of a slot that is another node's until the next change of settledMap.
	hasDelayedForeignSlot bool
	// checkedShards holds the hashes of the shards with a WATCH or a block in the lostWatchWindow that ends at lostWatchEnd.
	checkedShards shardSet
	lostWatchEnd  mono.Time
	// filteredShards holds the shards that selectWatchMarks has seen while filteredMap was current.
	filteredShards shardSet
	filteredMap    *observedSlotMap
	// isStandalone is set by a request for another node's slot while the map is stable.
	isStandalone bool
	// mayRouteBySlot is set from a request for an own slot, while the map names several nodes, until isStandalone.
	mayRouteBySlot atomic.Bool
	// needsHalfCloseCheck is set from a call of fence until the next write of ioredis.
	needsHalfCloseCheck atomic.Bool
}

// mayFollowSlotMap reports whether the connection can belong to the cluster client of ioredis or node-redis.
func (c *connection) mayFollowSlotMap() bool {
	l := &c.library
	return c.isRouted() || !l.slotChange.isStandalone && (l.name == libraryNodeRedis || l.name == libraryIoredis && !l.hasRequestedNotifications)
}

// measureStableDuration returns the time since the slot map of this node or, after a pause, of the others last changed.
func (s *Server) measureStableDuration(current *observedSlotMap) time.Duration {
	return min(s.config.Clock.Now().Sub(current.changedAt), time.Since(s.pauses.last.Load().endedAt))
}

// waitForPreviousOwner precedes each request for shard.
func (c *connection) waitForPreviousOwner(shard string) {
	if !c.mayFollowSlotMap() {
		return
	}
	// A client routes a key without a hash tag by its whole name.
	hasSlot := shard != command.DefaultShard
	s, state, slot := c.server, &c.library.slotChange, topology.ComputeSlot(shard)
	current, isOwn := s.slotMapObserver.current.Load(), c.isOwnSlot(s.config.Topology.ServingRanges(), slot)
	if current == nil || state.settledMap == nil || c.isOwnSlot(current.ranges, slot) != isOwn {
		current = s.observeSlotMap()
	}
	if hasSlot && hasSeveralNodes(current.ranges) {
		state.isStandalone = !isOwn && !c.isRouted() && !c.mayBeUnannouncedMaster() && s.measureStableDuration(current) >= slotChangeWindow
		state.mayRouteBySlot.Store(!state.isStandalone)
	}
	switch {
	case state.settledMap == nil:
		state.settledMap, state.foreignSlotMap = current, current
		routing := &c.library.randomRouting
		routing.mayFollowRedirect = (isOwn || !hasSlot) && c.receiptTime.Sub(routing.acceptTime) < slotMapFetchDuration
		c.startReconnectChecks()
		if s.hasAlwaysServedAlone(current) {
			return
		}
		stableDuration := s.measureStableDuration(current)
		if stableDuration < lostWatchWindow && c.mayResultFromChange(current, stableDuration) {
			c.suspectLostWatches()
		}
		if stableDuration < slotChangeWindow {
			c.delayInput(slotChangeDelay)
			c.restartDeadline()
		}
	case current != state.settledMap && (!hasSlot || isOwn && !c.isOwnSlot(current.previousRanges, slot) || isOwn && !c.isOwnSlot(state.settledMap.ranges, slot)):
		state.settledMap, state.hasDelayedForeignSlot = current, false
		c.suspectLostWatches()
		c.delayInput(slotChangeDelay)
	case hasSlot && c.detectRandomRouting(slot) && !state.hasDelayedForeignSlot:
		// The client may have learned of a change from another node.
		state.hasDelayedForeignSlot = true
		c.suspectLostWatches()
		c.delayInput(slotChangeDelay)
	case hasSlot && !isOwn && !state.isStandalone && state.foreignSlotMap != current && s.measureStableDuration(current) < slotChangeWindow:
		// The client's map lags, so it may have just moved to this node, which has already returned the slot.
		state.foreignSlotMap = current
		c.suspectLostWatches()
	}
}

func (s *Server) hasAlwaysServedAlone(current *observedSlotMap) bool {
	// The first map of a node that has just started can lack the others.
	return current.previousRanges == nil && !hasSeveralNodes(current.ranges) && s.isOnlyNodeOfRegion()
}

// isOnlyNodeOfRegion is false until this node knows the members.
func (s *Server) isOnlyNodeOfRegion() bool {
	self, nodes := s.config.Topology.Self(), s.config.Topology.Nodes()
	return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.Region == self.Region && node.ID != self.ID })
}

// delayInput submits the queued requests, and returns once duration has passed since the receipt of the current command.
func (c *connection) delayInput(duration time.Duration) {
	_ = c.pipeline.flush(nil, 0)
	time.Sleep(duration - c.server.config.Clock.Now().Sub(c.receiptTime))
	c.socket.notePause(c.server.pauses.findRecentPause(resumedReadWindow))
}

// isIsolated reports whether this node hears neither the other nodes of its region nor another region.
func (s *Server) isIsolated(current *observedSlotMap) bool {
	if s.config.HasNoResponsivePeer != nil && s.config.HasNoResponsivePeer() && !hasSeveralNodes(current.ranges) {
		// A node watches too few nodes of a large region to find that suspect.
		return hasSeveralNodes(current.previousRanges)
	}
	clusterView := s.config.Topology
	return hasSeveralNodes(current.previousRanges) &&
		!slices.ContainsFunc(current.ranges, func(served topology.SlotRange) bool { return served.Node.ID != clusterView.Self().ID }) &&
		!slices.ContainsFunc(clusterView.Regions(), func(region string) bool {
			return region != clusterView.Self().Region && clusterView.RegionHealth(region) == topology.Live
		})
}

// fence follows a time in which the other nodes may have named a substitute. It is safe for concurrent use.
//
// node-redis keeps its old connection for 5 s, and reconnects if that ends. ioredis half-closes it at once, and would use
// random nodes if this one closed a connection that it still needs.
func (c *connection) fence() {
	switch state := &c.library.slotChange; {
	case !state.mayRouteBySlot.Load():
	case c.library.acceptsMigrations.Load():
		c.socket.isFenced.Store(true)
		c.limitReadTime(drainReadTimeout)
	default:
		state.needsHalfCloseCheck.Store(true)
	}
}

// findRecentResumeTime returns the end of a pause within resubscribeDuration, if another node can have named a substitute, or 0.
func (s *Server) findRecentResumeTime() mono.Time {
	if s.pauses.findRecentPause(resubscribeDuration) == 0 {
		return 0
	}
	if current := s.observeSlotMap(); !hasSeveralNodes(current.ranges) && !hasSeveralNodes(current.previousRanges) {
		return 0
	}
	return s.config.Clock.Now().Add(-time.Since(s.pauses.last.Load().endedAt))
}

// checkFence returns the reply to a write of a connection that its client may have replaced.
func (c *connection) checkFence() error {
	if check := &c.library.slotChange.needsHalfCloseCheck; check.Load() {
		check.Store(false)
		if c.delayInput(halfCloseDelay); c.socket.IsClosed() {
			c.socket.isFenced.Store(true)
		}
	}
	if c.socket.isFenced.Load() {
		return c.server.newFailure(codeUnavailable, errFenced)
	}
	return nil
}
