package server

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/bits"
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
)

// clientLibrary is what a connection has revealed of its client.
type clientLibrary struct {
	// name is that of CLIENT SETINFO LIB-NAME, without a suffix in parentheses.
	name                      string
	hasRequestedNotifications bool
	hasSentClusterInfo        bool
	// ownSlotBits has bit slot%64 set for each requested slot of this node, unless that had all slots.
	ownSlotBits    uint64
	hasForeignSlot bool
	handshakeTime  mono.Time
	// missingOwnRequestCount counts down from minOwnRequestCount.
	missingOwnRequestCount int
	// acceptsMigrations is read by the goroutine of announceMigrations.
	acceptsMigrations atomic.Bool
}

func (c *connection) noteLibraryName(text []byte) {
	switch name, _, _ := bytes.Cut(text, []byte("(")); string(name) {
	case libraryIoredis:
		c.library.name, c.slotMap = libraryIoredis, fetchedSlotMap{ranges: c.listServingRanges(), checkTime: c.receiptTime, isAssumed: true}
		c.library.handshakeTime = c.receiptTime
	case libraryNodeRedis:
		c.library.name = libraryNodeRedis
	}
}

// noteSlot records a request of a connection whose slot map is assumed.
func (c *connection) noteSlot(slot uint16) {
	assumed, self := &c.slotMap, c.server.config.Topology.Self().ID
	if findSlotOwner(assumed.ranges, slot).ID != self && findSlotOwner(c.listServingRanges(), slot).ID != self {
		c.library.hasForeignSlot = c.library.hasForeignSlot || c.receiptTime.Sub(c.library.handshakeTime) >= slotMapFetchDuration
		c.library.ownSlotBits, c.library.missingOwnRequestCount = 0, minOwnRequestCount
	} else if len(assumed.ranges) > 1 {
		c.library.ownSlotBits |= 1 << (slot % 64)
		c.library.missingOwnRequestCount = max(c.library.missingOwnRequestCount-1, 0)
	}
}

// isIoredisCluster reports whether a connection of ioredis belongs to its Cluster class. With RESP3, only its standalone
// class requests notifications by default. With RESP2, Cluster sends CLUSTER INFO on one of its connections.
func (c *connection) isIoredisCluster() bool {
	l := &c.library
	return !l.hasRequestedNotifications && !l.hasForeignSlot && l.missingOwnRequestCount == 0 &&
		(c.protocol == resp.RESP3 || l.hasSentClusterInfo || bits.OnesCount64(l.ownSlotBits) >= minRoutedSlotCount)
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
	for ticks := time.Tick(slotMapCheckInterval); ; {
		select {
		case <-s.draining:
			return
		case <-ticks:
		}
		current := s.config.Topology.ServingRanges()
		if push := encodeMigrations(announced, current); push != nil {
			s.visitConnections(func(c *connection) {
				if c.library.acceptsMigrations.Load() {
					_, _ = c.stream.Write(push)
				}
			})
		}
		announced = current
	}
}

// encodeMigrations returns the SMIGRATED push for a change of the slot map, or nil if no slot has another address.
// Every node sends the whole change under the same id, because node-redis fails if it applies two parts concurrently.
func encodeMigrations(before, after []topology.SlotRange) []byte {
	var entries []byte
	entryCount, digest := 0, crc32.NewIEEE()
	for len(before) > 0 && len(after) > 0 {
		source, target := before[0], after[0]
		first, last := max(source.First, target.First), min(source.Last, target.Last)
		if source.Node.ClientAddress != target.Node.ClientAddress {
			entries = resp.AppendStrings(entries, source.Node.ClientAddress, target.Node.ClientAddress, fmt.Sprintf("%d-%d", first, last))
			entryCount++
			fmt.Fprintln(digest, source.Node.ID, target.Node.ID, first, last)
		}
		if source.Last == last {
			before = before[1:]
		}
		if target.Last == last {
			after = after[1:]
		}
	}
	if entryCount == 0 {
		return nil
	}
	header := resp.AppendInteger(resp.RESP3.AppendPush(nil, 3, "SMIGRATED"), int64(digest.Sum32()))
	return append(resp.AppendArray(header, entryCount), entries...)
}
