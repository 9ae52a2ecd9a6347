package server

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"strings"
	"sync"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/topology"
)

const (
	// lostWatchWindow is how long after a connection's first command for a gained slot any mark refuses its blocks. See selectWatchMarks for later ones.
	lostWatchWindow = time.Minute
	// watchMarkInterval is how often a node renews a shard's mark: see command.NewWatchMark.
	watchMarkInterval = command.WatchMarkLifetime / 2
	// These limit watchMarks.shards and a shardSet.
	maxWatchMarkCount    = 1 << 16
	maxCheckedShardCount = 1 << 10
)

var (
	nameSeed = maphash.MakeSeed()

	errLeftoverWatch = fmt.Errorf("%w: this connection still watched another shard from before a change of the slot map", kv.ErrUnavailable)
)

// watchMarks holds the shards that this node has marked since startTime.
type watchMarks struct {
	mutex     sync.Mutex
	shards    map[string]struct{}
	startTime mono.Time
}

func (m *watchMarks) contains(shard string, now mono.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.shards == nil || len(m.shards) >= maxWatchMarkCount || now.Sub(m.startTime) >= watchMarkInterval {
		m.shards, m.startTime = make(map[string]struct{}), now
	}
	_, found := m.shards[shard]
	return found
}

func (m *watchMarks) add(shard string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.shards[shard] = struct{}{}
}

// markWatch precedes a WATCH in shard whose first key has slot, while the pipeline is idle.
func (c *connection) markWatch(shard string, slot uint16) error {
	if c.waitForPreviousOwner(shard); !c.mayFollowSlotMap() {
		return nil
	}
	if state := &c.library.slotChange; shard == command.DefaultShard {
		// Its keys have many slots, so this WATCH does not show that the client has changed its map.
		delete(state.checkedShards, maphash.String(nameSeed, shard))
		c.suspectEarlierWatch(c.recordPreviousOwner(slot))
	} else {
		c.suspectEarlierWatch(c.mayHaveLostWatch(shard))
	}
	if c.server.watchMarks.contains(shard, c.receiptTime) {
		return nil
	}
	if err := c.probeEarlierMark(shard); err != nil {
		return err
	}
	if _, err := c.submitMarkRequest(c.newWatchMark(shard)); err != nil {
		return err
	}
	c.server.watchMarks.add(shard)
	return nil
}

// suspectEarlierWatch precedes a WATCH. isFirst is set if no WATCH or block has come since the client may have used another node for it.
func (c *connection) suspectEarlierWatch(isFirst bool) {
	if isFirst && c.hasClusterHandshake() {
		c.transaction.mayHaveForeignWatch = true
	}
}

// recordPreviousOwner reports whether a WATCH or block in the shard default is the first in a lostWatchWindow among the slots that had the
// same node as slot in the previous map.
func (c *connection) recordPreviousOwner(slot uint16) (isFirst bool) {
	state := &c.library.slotChange
	if c.receiptTime >= state.lostWatchEnd {
		return false
	}
	var ownerID topology.NodeID
	if ranges := c.server.observeSlotMap().previousRanges; len(ranges) > 0 {
		ownerID = findSlotOwner(ranges, slot).ID
	}
	return state.checkedShards.add(maphash.Comparable(nameSeed, ownerID))
}

// addWatchMarkCheck makes block, which writes, fail if one of its WATCH commands may be on another connection.
func (c *connection) addWatchMarkCheck(block *kv.Request, state *transactionState) {
	if block.Shard == command.DefaultShard && state.hasSlot {
		c.recordPreviousOwner(state.slot)
	}
	filter, nodeID := c.selectWatchMarks(block.Shard, state), uint64(c.server.config.Topology.Self().ID)
	switch {
	case c.needsWatchMarkCheck(block.Shard, state):
		command.RequireNoWatchMark(block)
	case filter != command.WatchMarkFilter{}:
		if state.mayHaveForeignWatch {
			filter.MinForeignAge = minWatchMarkAge
		}
		command.RequireNoSelectedWatchMark(block, nodeID, filter)
	case state.mayHaveForeignWatch:
		command.RequireNoForeignWatchMark(block, nodeID)
	}
}

func (c *connection) submitMarkRequest(request kv.Request) (result []byte, err error) {
	responses := make(chan kv.Response, 1)
	request.Deadline = c.receiptTime.Add(c.server.config.Deadline)
	c.server.config.Executor.Submit(&request, func(response kv.Response) {
		response.Result = bytes.Clone(response.Result)
		responses <- response
	})
	response := <-responses
	if response.Err != nil {
		return nil, c.server.newFailure(codeUnavailable, response.Err)
	}
	c.renewDeadline()
	return response.Result, nil
}

// redirectWatch returns MOVED for a WATCH that an ioredis Cluster has sent to a random node. Its block may reach the slot's owner,
// which checks only a connection's first one.
func (c *connection) redirectWatch(firstKey []byte) error {
	slot := computeClientSlot(firstKey)
	if !c.acceptsForeignRedirect() || !c.detectRandomRouting(slot) {
		return nil
	}
	c.suspectLostWatches()
	l := &c.library
	l.randomRouting.foreignShards = nil
	if current := c.server.observeSlotMap(); l.countedMap != nil && !l.hasManyOwnSlots && l.assumedMap != current {
		l.assumedMap, l.fetchTime = current, c.receiptTime
	}
	return newMovedError(slot, findSlotOwner(c.listServingRanges(), slot))
}

// mayResultFromChange reports whether a cluster client may use this connection because of a change stableDuration ago.
// An ioredis Cluster connects when it needs a node, and node-redis when it learns of one.
func (c *connection) mayResultFromChange(current *observedSlotMap, stableDuration time.Duration) bool {
	s, maxDelay := c.server, announcementDelay+slotMapFetchDuration
	if !servesSlots(current.previousRanges, s.config.Topology.Self().ID) || c.receiptTime.Sub(s.startTime) < lostWatchWindow || s.pauses.findRecentPause(lostWatchWindow) > 0 {
		// The other nodes can learn of this one's return later.
		maxDelay = slotChangeWindow
	}
	return c.library.name == libraryIoredis || stableDuration-s.config.Clock.Now().Sub(c.library.randomRouting.acceptTime) < maxDelay
}

// suspectLostWatches starts a lostWatchWindow.
func (c *connection) suspectLostWatches() {
	state := &c.library.slotChange
	state.lostWatchEnd, state.checkedShards = c.receiptTime.Add(lostWatchWindow), make(shardSet)
}

// noteCheckedShard reports whether this is the first WATCH or block for shard since suspectLostWatches.
func (s *slotChangeState) noteCheckedShard(shard string) (isFirst bool) {
	return s.checkedShards.add(maphash.String(nameSeed, shard))
}

// shardSet holds hashes of shards. It is emptied when it is full, and a nil one stays empty.
type shardSet map[uint64]struct{}

func (s shardSet) add(hash uint64) (isNew bool) {
	_, found := s[hash]
	if s != nil && !found {
		if len(s) >= maxCheckedShardCount {
			clear(s)
		}
		s[hash] = struct{}{}
	}
	return !found
}

// needsWatchMarkCheck reports whether a block that writes to shard may have its WATCH on another connection. It records the
// block, so that a retry passes. The block's own watches can be left over from one that went to another node.
func (c *connection) needsWatchMarkCheck(shard string, state *transactionState) bool {
	// Without roles, nothing shows that the client has fetched the map and lost another connection.
	isRerouted := state.hasSlot && (c.recordForeignShard(shard, state.slot) || c.library.randomRouting.role == roleUnknown && c.detectRandomRouting(state.slot))
	mayBeReconnected := c.mayReplaceWatcher(shard)
	return (!state.block.HasWatches() || c.hasMapChangedSinceWatch(state)) && c.mayHaveLostWatch(shard) || isRerouted || mayBeReconnected
}

func (c *connection) hasMapChangedSinceWatch(state *transactionState) bool {
	return state.watchMap != nil && state.watchMap != c.server.slotMapObserver.current.Load()
}

// translateCrossSlotError returns UNAVAILABLE for a CROSSSLOT that leftover watches may have caused, and otherwise err.
func (c *connection) translateCrossSlotError(err error) error {
	state := &c.transaction
	if err == nil || state.watchMap == nil || !state.block.HasWatches() || !strings.HasPrefix(err.Error(), "CROSSSLOT") {
		return err
	}
	if c.hasMapChangedSinceWatch(state) || c.isRouted() && !c.isOwnSlot(c.server.config.Topology.ServingRanges(), state.watchSlot) {
		return c.server.newFailure(codeUnavailable, errLeftoverWatch)
	}
	return err
}

// mayHaveLostWatch reports whether a block is the first for shard in a lostWatchWindow.
func (c *connection) mayHaveLostWatch(shard string) bool {
	state := &c.library.slotChange
	if c.receiptTime >= state.lostWatchEnd {
		state.checkedShards = nil
		return false
	}
	return state.noteCheckedShard(shard)
}

// expireIdleWatches frees many watched keys after stallTimeout without input. Closing the connection would let ioredis send
// the block on a new one.
func (c *connection) expireIdleWatches() {
	if c.awaitInput(stallTimeout); c.reader.Buffered() == 0 {
		c.discardWatches(command.Errorf("ERR the connection sent nothing for %v with over %d bytes of watched keys", stallTimeout, smallItemBytes))
	}
}
