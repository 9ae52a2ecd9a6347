package server

import (
	"hash/maphash"
	"slices"
	"strconv"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/topology"
)

// A client can keep an old slot map for any time, and a WATCH for longer than lostWatchWindow. Refusing first blocks for any mark
// would then never end, so these checks select the marks: those from before a change, and those of a WATCH at the wrong node.

// minWatchMarkAge selects marks of any age.
const minWatchMarkAge = time.Nanosecond

// newWatchMark backdates the mark, because this node and its clients can learn of a change later than the slot's new owner.
// A node that has just started does not, or the first marks of a new cluster would precede its first maps.
func (c *connection) newWatchMark(shard string) kv.Request {
	nodeID := uint64(c.server.config.Topology.Self().ID)
	if c.receiptTime.Sub(c.server.observeSlotMap().firstMapTime) < 2*slotChangeWindow {
		return command.NewWatchMark(shard, nodeID)
	}
	return command.NewBackdatedWatchMark(shard, nodeID, slotChangeWindow)
}

// markMisroutedWatch precedes a WATCH that gets no MOVED. If slot is another node's, a fetch of the map sends the block there.
func (c *connection) markMisroutedWatch(shard string, slot uint16) error {
	s := c.server
	if !c.hasClusterHandshake() || c.isOwnSlot(s.config.Topology.ServingRanges(), slot) {
		return nil
	}
	markKey := strconv.Itoa(int(c.protocol)) + shard
	if s.misroutedMarks.contains(markKey, c.receiptTime) {
		return nil
	}
	if _, err := c.submitMarkRequest(command.NewMisroutedWatchMark(shard, uint64(s.config.Topology.Self().ID), c.protocol)); err != nil {
		return err
	}
	s.misroutedMarks.add(markKey)
	return nil
}

// selectWatchMarks returns the marks that refuse a block for shard. It records the block, so that a retry passes.
func (c *connection) selectWatchMarks(shard string, block *transactionState) (filter command.WatchMarkFilter) {
	if !c.mayFollowSlotMap() {
		return filter
	}
	s, slot := c.server, block.watchSlot
	if shard != command.DefaultShard {
		slot = topology.ComputeSlot(shard)
	} else if block.hasSlot {
		slot = block.slot
	}
	current := s.slotMapObserver.current.Load()
	if !c.library.slotChange.recordFilteredShard(current, shard, slot) {
		return filter
	}
	if c.library.name == libraryIoredis && c.isOwnSlot(s.config.Topology.ServingRanges(), slot) {
		filter.IncludesMisrouted, filter.Protocol = true, c.protocol
	}
	uptime := c.receiptTime.Sub(s.startTime)
	if uptime >= lostWatchWindow && uptime < command.WatchMarkLifetime && (c.isRouted() || c.protocol == resp.RESP3 && c.mayHaveRole()) {
		// mayReplaceWatcher covers the first lostWatchWindow.
		filter.MinAge = uptime
	}
	if s.hasAlwaysServedAlone(current) {
		return filter
	}
	windowEnd, stableDuration := c.library.slotChange.lostWatchEnd, s.measureStableDuration(current)
	if stableDuration < command.WatchMarkLifetime && (c.hasClusterHandshake() || windowEnd != 0 && c.receiptTime < windowEnd.Add(command.WatchMarkLifetime)) {
		filter.MinForeignAge = max(stableDuration, minWatchMarkAge)
	}
	return filter
}

// recordFilteredShard reports whether a block is the first for shard in the map current. In the shard default, slots count
// together only if every map has had them in one range.
func (s *slotChangeState) recordFilteredShard(current *observedSlotMap, shard string, slot uint16) (isFirst bool) {
	if s.filteredMap != current {
		s.filteredMap, s.filteredShards = current, make(shardSet)
	}
	rangeIndex, _ := slices.BinarySearch(current.boundaries, slot+1)
	return s.filteredShards.add(maphash.String(nameSeed, shard) + uint64(rangeIndex))
}
