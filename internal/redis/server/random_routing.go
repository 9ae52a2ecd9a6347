package server

import (
	"cmp"
	"math/bits"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/resp"
	"sunkv/internal/topology"
)

// An ioredis Cluster sends each command for a stopped node to a random one, until MOVED makes it fetch the map. Its WATCH and its
// block must then succeed at the same node only.

const (
	// maxConnectDelay is how long after a node's stop a new connection may belong to a client that has lost that node.
	maxConnectDelay = 10 * time.Minute
	// stopDetectionDelay exceeds the silence after which a node gets a substitute.
	stopDetectionDelay = time.Second
)

// randomRoutingState is the part of a clientLibrary that distinguishes such a client from a standalone one before isRouted is set.
type randomRoutingState struct {
	handshakeTime mono.Time
	// unexplainedTime is that of the first request for a foreign slot whose node was not known to have stopped, or 0.
	unexplainedTime mono.Time
	// stopTime is that of the last stop that explains a request, and redirectTime that of the first MOVED since then, or earlier.
	stopTime, redirectTime mono.Time
	// hasRandomBlock is set from a block for which detectRandomBlock returned true until the next MOVED.
	hasRandomBlock bool
}

// recordStops sets the stop time of the slots in previous whose node is not in current.
func (o *slotMapObserver) recordStops(previous, current []topology.SlotRange, now mono.Time) {
	for _, served := range previous {
		if !servesSlots(current, served.Node.ID) {
			for slot := served.First; slot <= served.Last; slot++ {
				o.stopTimes[slot].Store(int64(now))
			}
		}
	}
}

// detectRandomRouting reports whether an ioredis Cluster may have chosen this node at random for a request with slot.
func (c *connection) detectRandomRouting(slot uint16) bool {
	l, state := &c.library, &c.library.randomRouting
	if l.name != libraryIoredis || l.hasRequestedNotifications || c.isOwnSlot(c.server.config.Topology.ServingRanges(), slot) ||
		c.isOwnSlot(l.assumedMap.ranges, slot) || c.isOwnSlot(cmp.Or(l.slotChange.settledMap, l.assumedMap).ranges, slot) {
		return false
	}
	if l.isRouted {
		// A client that has lost one of two nodes has no choice.
		return !c.mayBeMisclassified(slot) || len(listServingNodes(c.listServingRanges())) > 2
	}
	// With RESP2, a standalone client has the same handshake as a Cluster.
	if c.protocol != resp.RESP3 {
		return false
	}
	stopTime := c.findStopTime(slot)
	switch {
	case stopTime == 0:
		state.unexplainedTime = cmp.Or(state.unexplainedTime, c.receiptTime)
		return false
	case state.unexplainedTime > stopTime || state.unexplainedTime != 0 && stopTime.Sub(state.unexplainedTime) > slotMapFetchDuration:
		// A client notices a stop only shortly before this node does.
		return false
	case state.redirectTime >= stopTime && c.receiptTime.Sub(state.redirectTime) > slotMapFetchDuration:
		return false
	}
	state.stopTime = max(state.stopTime, stopTime)
	return true
}

// findStopTime returns the time of the last stop of a node with slot that the client may have noticed, or 0.
func (c *connection) findStopTime(slot uint16) mono.Time {
	c.server.observeSlotMap()
	stopTime := mono.Time(c.server.slotMapObserver.stopTimes[slot].Load())
	if c.library.randomRouting.handshakeTime.Sub(stopTime) > maxConnectDelay {
		return 0
	}
	return stopTime
}

// mayBeMisclassified reports whether isRouted rests on few distinct slots, and no stop explains a request for slot, a foreign one.
func (c *connection) mayBeMisclassified(slot uint16) bool {
	return c.library.isRouted && bits.OnesCount64(c.library.ownSlotBits) < minRoutedSlotCount && c.findStopTime(slot) == 0
}

// detectRandomBlock is detectRandomRouting for a block without a WATCH.
func (c *connection) detectRandomBlock(slot uint16) bool {
	isRandom := c.detectRandomRouting(slot)
	c.library.randomRouting.hasRandomBlock = c.library.randomRouting.hasRandomBlock || isRandom
	return isRandom
}

// awaitStopDetection precedes a WATCH or a block for slot. A client notices a crash before this node does.
func (c *connection) awaitStopDetection(slot uint16) {
	if c.detectRandomRouting(slot) {
		return
	}
	delay := c.library.randomRouting.measureDetectionDelay(c.server.config.Clock.Now())
	if delay > 0 && !c.isOwnSlot(c.server.config.Topology.ServingRanges(), slot) {
		c.delayInput(c.library.randomRouting.measureDetectionDelay(c.receiptTime))
		c.restartDeadline()
	}
}

// measureDetectionDelay returns the time until this node would know of a crash that explains the request of unexplainedTime.
func (s *randomRoutingState) measureDetectionDelay(now mono.Time) time.Duration {
	if s.unexplainedTime == 0 {
		return 0
	}
	return max(stopDetectionDelay-now.Sub(s.unexplainedTime), 0)
}

// recordRedirect follows a MOVED for a request for which detectRandomRouting has returned true.
func (s *randomRoutingState) recordRedirect(now mono.Time) {
	if s.hasRandomBlock = false; s.redirectTime < s.stopTime {
		s.redirectTime = now
	}
}
