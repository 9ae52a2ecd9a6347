package server

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/topology"
)

// Two libraries fetch the slot map on a temporary connection, so their other connections never qualify for MOVED by a
// fetch. A standalone client takes MOVED as an error, and must not get it.

const (
	libraryIoredis   = "ioredis"
	libraryNodeRedis = "node-redis"
	// minRoutedSlotCount distinct slots of this node, and none of another, show that a client routes by slot.
	minRoutedSlotCount = 24
	// MOVED makes an ioredis Cluster open a connection and send it the slot's whole range, until it has fetched the map.
	// A slot of another node within slotMapFetchDuration is disregarded once minOwnRequestCount own ones follow in a row.
	slotMapFetchDuration = 3 * time.Second
	minOwnRequestCount   = 24
	// announcementDelay and the silence after which a node gets a substitute together exceed minPause.
	announcementDelay = 700 * time.Millisecond
	// For each source of a push in turn, node-redis waits 5 s for the unanswered commands, and then fails them. A source
	// therefore ends blocked reads after migrationBlockInterval, for migrationDuration plus that time for each source.
	migrationBlockInterval = 250 * time.Millisecond
	migrationDuration      = 2 * blockInterval
)

// clientLibrary is what a connection has revealed of its client.
type clientLibrary struct {
	// name is that of CLIENT SETINFO LIB-NAME, without a suffix in parentheses.
	name                      string
	hasRequestedNotifications bool
	hasSentClusterInfo        bool
	// assumedMap is the slot map that ioredis may have fetched on another connection from fetchTime on. It is nil for
	// other libraries. currentMap is that of checkTime.
	assumedMap, currentMap *observedSlotMap
	fetchTime, checkTime   mono.Time
	// redirect is unsent or recent, or nil.
	redirect *redirect
	// ownSlotBits has bit slot%64 set for each requested slot of this node, unless that had all slots.
	ownSlotBits    uint64
	hasForeignSlot bool
	// ownRequestCount counts those requests since the last one for another node's slot, which sets followsForeignSlot.
	ownRequestCount    int
	followsForeignSlot bool
	// hasManyOwnSlots is set for good once ownSlotBits has reached minRoutedSlotCount.
	hasManyOwnSlots bool
	// countedMap is the map in which a Cluster that cannot announce a role has reached minOwnRequestCount, or nil.
	countedMap *observedSlotMap
	// pipelinesWithinShard is also set for good. lastShard and lastReceiptTime are of the previous request.
	pipelinesWithinShard bool
	lastShard            string
	lastReceiptTime      mono.Time
	// acceptsMigrations is read by the goroutine of announceMigrations.
	acceptsMigrations atomic.Bool
	slotChange        slotChangeState
	randomRouting     randomRoutingState
	lastPoll          streamPoll
	batch             inputBatch
}

func (c *connection) noteLibraryName(text []byte) {
	switch name, _, _ := bytes.Cut(text, []byte("(")); string(name) {
	case libraryIoredis:
		l, current := &c.library, c.server.observeSlotMap()
		l.name, l.assumedMap, l.currentMap, l.fetchTime, l.checkTime = libraryIoredis, current, current, c.receiptTime, c.receiptTime
	case libraryNodeRedis:
		c.library.name = libraryNodeRedis
	}
}

// isOwnSlot reports whether ranges assigns slot to this node. Without ranges, listServingRanges does.
func (c *connection) isOwnSlot(ranges []topology.SlotRange, slot uint16) bool {
	return len(ranges) == 0 || findSlotOwner(ranges, slot).ID == c.server.config.Topology.Self().ID
}

// noteSlot records a request of a connection whose slot map is assumed.
func (c *connection) noteSlot(slot uint16) {
	switch l := &c.library; {
	case c.isRouted() || l.hasForeignSlot || l.hasRequestedNotifications:
	case !c.isOwnSlot(l.assumedMap.ranges, slot) && !c.isOwnSlot(c.server.config.Topology.ServingRanges(), slot):
		if l.countedMap != nil {
			l.ownSlotBits = 0
			return
		}
		// After a change of the map, this connection can be the target of another node's MOVED.
		l.hasForeignSlot = c.receiptTime.Sub(l.fetchTime) >= slotMapFetchDuration && c.server.observeSlotMap() == l.assumedMap
		l.ownSlotBits, l.ownRequestCount, l.followsForeignSlot = 0, 0, true
	case c.isOwnSlot(l.assumedMap.ranges, slot) && hasSeveralNodes(l.assumedMap.ranges) && hasSeveralNodes(c.server.config.Topology.ServingRanges()):
		l.ownSlotBits |= 1 << (slot % 64)
		l.ownRequestCount++
		l.hasManyOwnSlots = bits.OnesCount64(l.ownSlotBits) >= minRoutedSlotCount
		if l.countedMap == nil && !l.randomRouting.supportsRoles && l.ownRequestCount >= minOwnRequestCount && c.isIoredisCluster() {
			l.countedMap = l.assumedMap
		}
	}
}

// isIoredisCluster reports whether a connection of ioredis belongs to its Cluster class. With RESP3, only its standalone
// class requests notifications by default. With RESP2, Cluster sends CLUSTER INFO on one of its connections.
func (c *connection) isIoredisCluster() bool {
	l := &c.library
	return c.isRouted() || !l.hasRequestedNotifications && !l.hasForeignSlot && (!l.followsForeignSlot || l.ownRequestCount >= minOwnRequestCount) &&
		(c.protocol == resp.RESP3 || l.hasSentClusterInfo)
}

// runMaintNotifications accepts only node-redis. Other libraries learn of a new slot map through MOVED.
func (c *connection) runMaintNotifications(arguments [][]byte) error {
	c.library.hasRequestedNotifications = true
	if c.library.name != libraryNodeRedis || c.protocol != resp.RESP3 || len(arguments) < 2 {
		return newSubcommandError("client", arguments)
	}
	c.library.acceptsMigrations.Store(command.IsKeyword(arguments[1], "on"))
	c.server.startAnnouncer.Do(func() { go c.server.announceMigrations(c.listServingRanges()) })
	return c.replyOK()
}

// announceMigrations pushes each change of the slot map until Shutdown. A standalone client ignores the push.
func (s *Server) announceMigrations(announced []topology.SlotRange) {
	unchangedAt := time.Now()
	for ticks := time.Tick(monitorInterval); ; {
		select {
		case <-s.draining:
			return
		case <-ticks:
		}
		observed := s.observeSlotMap()
		current := observed.ranges
		if s.isIsolated(observed) {
			current = announced
		}
		if !slices.Equal(current, announced) && time.Since(unchangedAt) < monitorInterval+announcementDelay {
			continue
		}
		if push := encodeMigrations(announced, current, s.config.ReadSilenceDigest()); push != nil {
			if hasLostSlots(s.config.Topology.Self().ID, announced, current) {
				s.migrationEnd.Store(int64(s.config.Clock.Now().Add(migrationDuration + time.Duration(len(listServingNodes(announced)))*migrationBlockInterval)))
			}
			s.visitConnections(func(c *connection) {
				if c.library.acceptsMigrations.Load() {
					_, _ = c.stream.Write(push)
				}
			})
		}
		announced, unchangedAt = current, time.Now()
	}
}

// encodeMigrations returns the SMIGRATED push for a change of the slot map, or nil if no slot has another address.
// Every node sends the whole change under the same id, because node-redis fails if it applies two parts concurrently.
// It ignores an id that it has seen, so silenceDigest distinguishes the repeats of a change.
func encodeMigrations(before, after []topology.SlotRange, silenceDigest uint64) []byte {
	var entries []byte
	entryCount, digest := 0, crc32.NewIEEE()
	fmt.Fprintln(digest, silenceDigest)
	visitMigrations(before, after, func(source, target topology.Node, first, last uint16) {
		entries = resp.AppendStrings(entries, source.ClientAddress, target.ClientAddress, fmt.Sprintf("%d-%d", first, last))
		entryCount++
		fmt.Fprintln(digest, source.ID, target.ID, first, last)
	})
	if entryCount == 0 {
		return nil
	}
	header := resp.AppendInteger(resp.RESP3.AppendPush(nil, 3, "SMIGRATED"), int64(digest.Sum32()))
	return append(resp.AppendArray(header, entryCount), entries...)
}

// visitMigrations calls visit for each range of slots that has another address in after than in before.
func visitMigrations(before, after []topology.SlotRange, visit func(source, target topology.Node, first, last uint16)) {
	for len(before) > 0 && len(after) > 0 {
		source, target := before[0], after[0]
		first, last := max(source.First, target.First), min(source.Last, target.Last)
		if source.Node.ClientAddress != target.Node.ClientAddress {
			visit(source.Node, target.Node, first, last)
		}
		if source.Last == last {
			before = before[1:]
		}
		if target.Last == last {
			after = after[1:]
		}
	}
}

func hasLostSlots(node topology.NodeID, before, after []topology.SlotRange) (hasLost bool) {
	visitMigrations(before, after, func(source, _ topology.Node, _, _ uint16) { hasLost = hasLost || source.ID == node })
	return hasLost
}

// isAwaitedByMigration reports whether node-redis may be waiting for this connection's replies after a push.
func (c *connection) isAwaitedByMigration() bool {
	return c.library.acceptsMigrations.Load() && c.mayFollowSlotMap() && c.server.config.Clock.Now() < mono.Time(c.server.migrationEnd.Load())
}
