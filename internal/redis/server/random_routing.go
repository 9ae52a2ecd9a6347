package server

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"net"
	"strconv"
	"strings"
	"sync/atomic"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/resp"
	"sunkv/internal/topology"
)

// An ioredis Cluster sends each command for a node whose connection has closed to a random master, until it fetches the map. Its
// map therefore has one master, the node that answers. Each other range has a master without a host, which ioredis skips, and its
// node as a replica. The client still routes by slot, and it announces each connection's role with READONLY or READWRITE.
//
// Only a connection that starts as a master's sends neither. The client's first one sends CLUSTER INFO by default, and one that
// follows a MOVED is opened just before a fetch of the map.

const (
	refresherName = "ioredis-cluster(refresher)"
	// minRoleVersion is the first major version of ioredis that gets a map with one master.
	minRoleVersion = 6
	// hostBucketCount is the size of mapFetchLog.lastByHost.
	hostBucketCount = 1 << 12
)

// connectionRole is the role of this node in the client's map.
type connectionRole uint8

const (
	roleUnknown connectionRole = iota
	// roleFirstMaster is inferred from CLUSTER INFO.
	roleFirstMaster
	roleMaster
	roleReplica
)

// mapFetch is a fetch of the map by a client for which this node was a master already.
type mapFetch struct {
	// nextTime is the mono.Time of the next such fetch from the same host, or 0.
	nextTime atomic.Int64
}

// mapFetchLog holds the last mapFetch by hash of the client's host, and the mono.Time of the last of all.
type mapFetchLog struct {
	lastByHost [hostBucketCount]atomic.Pointer[mapFetch]
	lastTime   atomic.Int64
}

// randomRoutingState is the part of a clientLibrary that distinguishes an ioredis Cluster from a standalone client.
type randomRoutingState struct {
	supportsRoles         bool
	role                  connectionRole
	acceptTime, checkTime mono.Time
	// mayFollowRedirect is set if the first request came at once, and was not for a foreign slot.
	mayFollowRedirect bool
	// acceptWatchSequence is openWatchTracker.lastSequence at acceptTime.
	acceptWatchSequence uint64
	// blockShards holds the shards with a block. reconnectCheckEnd is lostWatchWindow after the first request.
	blockShards       shardSet
	reconnectCheckEnd mono.Time
	// lastFetch is the host's element of mapFetchLog.lastByHost. acceptFetch was its value at acceptTime, and checkedFetch
	// at checkTime, when foreignShards was last emptied.
	lastFetch                 *atomic.Pointer[mapFetch]
	acceptFetch, checkedFetch *mapFetch
	foreignShards             shardSet
}

func (s *Server) newRandomRoutingState(clientAddress net.Addr) randomRoutingState {
	host, _, _ := net.SplitHostPort(clientAddress.String())
	lastFetch := &s.mapFetches.lastByHost[maphash.String(nameSeed, host)%hostBucketCount]
	lastFetch.CompareAndSwap(nil, new(mapFetch))
	now := s.config.Clock.Now()
	return randomRoutingState{acceptTime: now, acceptWatchSequence: s.openWatches.lastSequence.Load(), lastFetch: lastFetch, acceptFetch: lastFetch.Load()}
}

func (c *connection) recordLibraryVersion(version []byte) {
	majorText, _, _ := bytes.Cut(version, []byte("."))
	major, _ := strconv.Atoi(string(majorText))
	c.library.randomRouting.supportsRoles = major >= minRoleVersion
}

func (c *connection) runReadOnly([][]byte) error {
	c.setRole(roleReplica)
	return c.replyOK()
}

func (c *connection) runReadWrite([][]byte) error {
	c.setRole(roleMaster)
	return c.replyOK()
}

func (c *connection) setRole(role connectionRole) {
	c.library.randomRouting.role, c.library.randomRouting.foreignShards = role, nil
}

// recordClusterInfo recognizes the ready check of a Cluster, which follows its first fetch of the map and precedes any request.
func (c *connection) recordClusterInfo() {
	l, fetchTime := &c.library, mono.Time(c.server.mapFetches.lastTime.Load())
	l.hasSentClusterInfo = true
	if l.randomRouting.role == roleUnknown && l.lastShard == "" && fetchTime != 0 && c.receiptTime.Sub(fetchTime) < slotMapFetchDuration {
		c.setRole(roleFirstMaster)
	}
}

// chooseSoleMaster returns the only master in the reply to CLUSTER SLOTS, or 0 if all nodes of ranges are masters.
func (c *connection) chooseSoleMaster(ranges []topology.SlotRange) topology.NodeID {
	state, self := &c.library.randomRouting, c.server.config.Topology.Self().ID
	switch {
	case !c.mayHaveRole() || !strings.HasPrefix(c.name, refresherName):
		return 0
	case !servesSlots(ranges, self):
		return ranges[0].Node.ID
	case state.role != roleReplica:
		// The temporary connection has the options of the client's other one, whose role does not change.
		state.lastFetch.Swap(new(mapFetch)).nextTime.Store(int64(c.receiptTime))
		c.server.mapFetches.lastTime.Store(int64(c.receiptTime))
	}
	return self
}

// mayHaveRole reports whether the handshake can be that of a Cluster whose map has one master.
func (c *connection) mayHaveRole() bool {
	return c.library.randomRouting.supportsRoles && c.library.name == libraryIoredis && !c.library.hasRequestedNotifications
}

// isRouted reports whether the connection is known to belong to an ioredis Cluster.
func (c *connection) isRouted() bool {
	return c.library.hasManyOwnSlots || c.library.randomRouting.role != roleUnknown && c.mayHaveRole() || c.hasStaleCountedMap()
}

// hasStaleCountedMap reports whether a client with a countedMap may have missed a change. The count can mistake a standalone
// client, so this ends slotMapFetchDuration after a MOVED.
func (c *connection) hasStaleCountedMap() bool {
	l := &c.library
	if l.countedMap == nil {
		return false
	}
	current := c.server.observeSlotMap()
	return current != l.countedMap && (current != l.assumedMap || c.receiptTime.Sub(l.fetchTime) < slotMapFetchDuration)
}

// acceptsForeignRedirect reports whether a request for a foreign slot may get MOVED. With RESP2, a standalone client can start
// with READONLY or CLUSTER INFO too.
func (c *connection) acceptsForeignRedirect() bool {
	return c.isRouted() && (c.library.hasManyOwnSlots || c.library.countedMap != nil || c.protocol == resp.RESP3 || c.library.randomRouting.role == roleMaster)
}

// mayBeUnannouncedMaster reports whether a connection without a role can be that of a Cluster to its master.
func (c *connection) mayBeUnannouncedMaster() bool {
	if !c.mayHaveRole() {
		return false
	}
	// With RESP3, a standalone client requests notifications by default. With RESP2, its handshake is the same as a master's.
	if c.protocol == resp.RESP3 {
		return c.server.mapFetches.lastTime.Load() != 0
	}
	state := &c.library.randomRouting
	fetchTime := mono.Time(state.acceptFetch.nextTime.Load())
	return state.mayFollowRedirect && fetchTime != 0 && fetchTime.Sub(state.acceptTime) < slotMapFetchDuration
}

// detectRandomRouting reports whether an ioredis Cluster has sent a request with slot to this node instead of the one in its map.
func (c *connection) detectRandomRouting(slot uint16) bool {
	l := &c.library
	return c.isRouted() && !c.isOwnSlot(c.server.config.Topology.ServingRanges(), slot) &&
		!c.isOwnSlot(l.assumedMap.ranges, slot) && !c.isOwnSlot(cmp.Or(l.slotChange.settledMap, l.assumedMap).ranges, slot)
}

// recordForeignShard precedes a WATCH or a block. It reports whether that is a Cluster's first for shard at another node's slot
// since it may have fetched the map, and so may have been connected to that node.
func (c *connection) recordForeignShard(shard string, slot uint16) (isFirst bool) {
	state, ranges := &c.library.randomRouting, c.server.config.Topology.ServingRanges()
	if !c.isRouted() && !c.mayBeUnannouncedMaster() || c.isOwnSlot(ranges, slot) {
		return false
	}
	// The fetch can be that of another client on the host, so it counts once per lostWatchWindow.
	lastFetch := state.lastFetch.Load()
	if state.foreignShards == nil || c.isRouted() && state.checkedFetch != lastFetch && c.receiptTime.Sub(state.checkTime) >= lostWatchWindow {
		state.checkedFetch, state.checkTime, state.foreignShards = lastFetch, c.receiptTime, make(shardSet)
	}
	// The shard default has slots at every node.
	owners := [...]topology.NodeID{findSlotOwner(ranges, slot).ID, findSlotOwner(c.library.assumedMap.ranges, slot).ID}
	return state.foreignShards.add(maphash.String(nameSeed, shard) ^ maphash.Comparable(nameSeed, owners))
}
