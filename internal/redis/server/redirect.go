package server

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/topology"
)

// All commands of an ioredis Cluster for one node share a connection, and it repeats a read that gets MOVED after the
// commands that it has sent meanwhile. So the read runs, and MOVED replaces its reply only if no later command of its shard
// has arrived by then. Commands of that shard that cross the MOVED are refused.
//
// Any change of its map can still reorder a client's unanswered commands, since it sends the later ones on another
// connection. A client that pipelines within a shard therefore keeps its map for as long as that works.

const redirectCancelled = -1

var errFollowsRedirect = fmt.Errorf("%w: it would overtake an earlier command of this connection that got MOVED", kv.ErrUnavailable)

// redirect is a MOVED for a connection whose slot map is assumed.
type redirect struct {
	shard   string
	reply   []byte
	slotMap *observedSlotMap
	// isMisrouted reports that the client has chosen this node at random, and can do so again after it has followed the redirect.
	isMisrouted bool
	// sentAt is 0, and then a mono.Time or redirectCancelled.
	sentAt atomic.Int64
}

// observedSlotMap is immutable. Each change of the map makes a new one.
type observedSlotMap struct {
	ranges, previousRanges []topology.SlotRange
	changedAt              mono.Time
	// firstMapTime is the changedAt of the first map with ranges.
	firstMapTime mono.Time
	// boundaries holds the sorted first slots of the ranges of this map and all earlier ones.
	boundaries []uint16
	// overlapEnd is the time until which a client can have one shard subscription at both this node and another, or 0.
	overlapEnd mono.Time
}

type slotMapObserver struct {
	mutex   sync.Mutex
	current atomic.Pointer[observedSlotMap]
	// delayed is the value that current had cutoverDelay ago.
	delayed atomic.Pointer[observedSlotMap]
}

func (s *Server) observeSlotMap() *observedSlotMap {
	observer := &s.slotMapObserver
	observer.mutex.Lock()
	defer observer.mutex.Unlock()
	ranges, previous := s.config.Topology.ServingRanges(), observer.current.Load()
	if previous != nil && slices.Equal(ranges, previous.ranges) {
		return previous
	}
	changed := &observedSlotMap{ranges: ranges, changedAt: s.config.Clock.Now()}
	if previous != nil {
		changed.previousRanges, changed.boundaries = previous.ranges, slices.Clone(previous.boundaries)
	}
	if changed.firstMapTime = changed.changedAt; len(changed.boundaries) > 0 {
		changed.firstMapTime = previous.firstMapTime
	}
	for _, served := range ranges {
		changed.boundaries = append(changed.boundaries, served.First)
	}
	slices.Sort(changed.boundaries)
	changed.boundaries = slices.Compact(changed.boundaries)
	changed.overlapEnd = s.computeOverlapEnd(previous, changed)
	observer.current.Store(changed)
	time.AfterFunc(cutoverDelay, func() {
		observer.mutex.Lock()
		defer observer.mutex.Unlock()
		if delayed := observer.delayed.Load(); delayed == nil || delayed.changedAt <= changed.changedAt && delayed != observer.current.Load() {
			observer.delayed.Store(changed)
		}
	})
	return changed
}

// checkRedirect precedes each request. It cancels an unsent redirect of shard, and returns an error after a recent one.
func (c *connection) checkRedirect(shard string) error {
	c.notePipelining(shard)
	last := c.library.redirect
	if last == nil {
		return nil
	}
	if shard == last.shard && last.sentAt.CompareAndSwap(0, redirectCancelled) {
		c.library.redirect = nil
		return nil
	}
	sentAt := mono.Time(last.sentAt.Load())
	if sentAt == 0 {
		return nil
	}
	c.library.assumedMap, c.library.fetchTime = last.slotMap, sentAt
	clusterView := c.server.config.Topology
	if c.receiptTime.Sub(sentAt) >= slotMapFetchDuration || last.isMisrouted && !c.library.pipelinesWithinShard {
		c.library.redirect = nil
	} else if shard == last.shard && findSlotOwner(clusterView.ServingRanges(), topology.ComputeSlot(shard)).ID != clusterView.Self().ID {
		return c.server.newFailure(codeUnavailable, errFollowsRedirect)
	}
	return nil
}

// findNewOwner returns the other node that serves slot, if a request for it shows that an ioredis Cluster has missed a change
// of the slot map.
func (c *connection) findNewOwner(slot uint16) (owner topology.Node, found bool) {
	l := &c.library
	if l.redirect != nil || !c.isIoredisCluster() {
		return owner, false
	}
	if c.receiptTime.Sub(l.checkTime) >= slotMapCheckInterval || l.currentMap != l.assumedMap {
		l.checkTime, l.currentMap = c.receiptTime, c.server.observeSlotMap()
	}
	// The client fetches the map from any node, so all of them need time to learn of the change.
	if l.currentMap == l.assumedMap || c.receiptTime.Sub(l.currentMap.changedAt) < slotMapCheckInterval {
		return owner, false
	}
	owner = findSlotOwner(l.currentMap.ranges, slot)
	return owner, owner.ID != 0 && owner.ID != c.server.config.Topology.Self().ID && c.needsRedirect(slot)
}

// planRedirect returns the redirect of c.request, a read, or nil.
func (c *connection) planRedirect() *redirect {
	l, slot := &c.library, topology.ComputeSlot(c.request.Shard)
	owner, found := c.findNewOwner(slot)
	if !found || c.reader.Buffered() > 0 || c.transaction.block.Size() > 0 {
		return nil
	}
	l.redirect = &redirect{
		shard: c.request.Shard, slotMap: l.currentMap, isMisrouted: !c.isOwnSlot(l.assumedMap.ranges, slot),
		reply: resp.AppendError(nil, newMovedError(slot, owner).Error()),
	}
	return l.redirect
}

// inputBatch describes the commands of an ioredis Cluster that have arrived together. It repeats a pipeline or a block only if
// all its writes get the same MOVED.
type inputBatch struct {
	// hasForeignSlot is set by the first command whose slot is another node's in the assumed map.
	hasForeignSlot bool
	// movedErr, unless it is nil, is the reply to the commands whose slot is another node's in staleMap.
	movedErr error
	staleMap *observedSlotMap
	// isComplete is set once a read has emptied the socket.
	isComplete bool
}

// redirectBatch returns MOVED for the writes that an ioredis Cluster has sent to a random node, because their node has stopped.
// It would continue with that until a read gets MOVED. A sole master gets all those writes, so they keep their order.
func (c *connection) redirectBatch(shard string, isWrite bool) error {
	l, batch := &c.library, &c.library.batch
	if !c.isRouted() || l.randomRouting.role != roleUnknown || shard == "" || shard == command.DefaultShard {
		return nil
	}
	slot := topology.ComputeSlot(shard)
	if c.isOwnSlot(cmp.Or(batch.staleMap, l.assumedMap).ranges, slot) {
		return nil
	}
	if batch.hasForeignSlot {
		return batch.movedErr
	}
	batch.hasForeignSlot = true
	// A repeated block would lose its WATCH.
	if !isWrite || c.pipeline.hasRequestFor(shard) || c.transaction.followsWatch() {
		return nil
	}
	target, found := c.findNewOwner(slot)
	if !found {
		return nil
	}
	// A later write may be on its way to the new owner. At the stopped node, the repeat fails instead of following it.
	if stopped := findSlotOwner(l.assumedMap.ranges, slot); l.pipelinesWithinShard && !servesSlots(l.currentMap.ranges, stopped.ID) {
		target = stopped
	}
	batch.movedErr, batch.staleMap = newMovedError(slot, target), l.assumedMap
	l.assumedMap, l.fetchTime = l.currentMap, c.receiptTime
	if servesSlots(l.currentMap.ranges, target.ID) {
		l.redirect = &redirect{shard: shard, slotMap: l.currentMap, isMisrouted: true}
		l.redirect.sentAt.Store(int64(c.receiptTime))
	}
	return batch.movedErr
}

func hasSeveralNodes(ranges []topology.SlotRange) bool {
	return slices.ContainsFunc(ranges, func(served topology.SlotRange) bool { return served.Node.ID != ranges[0].Node.ID })
}

func servesSlots(ranges []topology.SlotRange, node topology.NodeID) bool {
	return slices.ContainsFunc(ranges, func(served topology.SlotRange) bool { return served.Node.ID == node })
}

// needsRedirect takes a slot that belongs to another node.
func (c *connection) needsRedirect(slot uint16) bool {
	l, self := &c.library, c.server.config.Topology.Self().ID
	if !c.isOwnSlot(l.assumedMap.ranges, slot) {
		// The client sends the slots of a node whose connection has closed to random nodes.
		return c.acceptsForeignRedirect()
	}
	return !servesSlots(l.currentMap.ranges, self) || !l.pipelinesWithinShard
}

// notePipelining records whether a request for shard has arrived before the reply to an earlier one.
func (c *connection) notePipelining(shard string) {
	if l := &c.library; l.assumedMap != nil && !l.pipelinesWithinShard {
		l.pipelinesWithinShard = c.pipeline.hasRequestFor(shard) || shard == l.lastShard && (c.receiptTime == l.lastReceiptTime && !c.startsBatch || c.pipeline.hasUnwrittenReplies())
		l.lastShard, l.lastReceiptTime = shard, c.receiptTime
	}
}

// executeWithAssumedMap is execute for c.request, a single command of ioredis.
func (c *connection) executeWithAssumedMap() error {
	if c.request.Shard != command.DefaultShard {
		c.noteSlot(topology.ComputeSlot(c.request.Shard))
		if !c.request.Write {
			if planned := c.planRedirect(); planned != nil {
				return c.queueRequest(&operation{request: c.request, isAlone: c.isAlone(), redirect: planned})
			}
		}
	}
	return c.execute(&c.request, c.isAlone())
}
