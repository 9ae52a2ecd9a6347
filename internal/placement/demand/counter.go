package demand

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	stripeCount = 64
	// maxShardsPerStripe bounds the counts that await the event loop.
	maxShardsPerStripe = 4096
	// maxReusedShardCount bounds the memory that a stripe keeps.
	maxReusedShardCount = 256
	// Requests are collected every eventloop.TimerResolution. Those that left the region wait less, because they may trigger a move.
	forwardedCollectDelay = 10 * time.Millisecond
)

type requestCounts struct{ reads, forwardedReads, waitingReads, missedReads, writes uint32 }

// counterStripe is padded to a cache line.
type counterStripe struct {
	mutex  sync.Mutex
	counts countTable
	_      [24]byte
}

// counter collects requests from all goroutines until the event loop takes them.
type counter struct {
	stripes [stripeCount]counterStripe
	// taken belongs to the event loop.
	taken countTable
	// hasLocal and hasForwarded report that a collection is scheduled with the respective delay.
	hasLocal, hasForwarded atomic.Bool
}

// ObserveRequest counts commandCount client commands at this node. isLocal is false if they had to be forwarded. It is
// safe for concurrent use.
func (s *Service) ObserveRequest(shardName string, commandCount uint32, isWrite, isLocal bool) {
	if topology.IsSystemShard(shardName) {
		return
	}
	hash := xxhash.Sum64String(shardName)
	s.counter.stripes[hash%stripeCount].add(hash/stripeCount, shardName, commandCount, isWrite, isLocal)
	if !isLocal && !isWrite {
		s.scheduleForwardedCollection()
	} else if !s.counter.hasLocal.Load() && s.counter.hasLocal.CompareAndSwap(false, true) {
		s.config.Loop.Post(s.scheduleCollection)
	}
}

func (s *Service) scheduleForwardedCollection() {
	if !s.counter.hasForwarded.Load() && s.counter.hasForwarded.CompareAndSwap(false, true) {
		s.config.Loop.Post(func() { s.forwardedTimer.Reset(forwardedCollectDelay) })
	}
}

// ObserveWait counts reads that this node has a lease for, but could not serve at once. It is safe for concurrent use.
func (s *Service) ObserveWait(shardName string, commandCount uint32) {
	s.updateCounts(shardName, func(counts *requestCounts) { counts.waitingReads += commandCount })
}

// ObserveMiss counts reads that this node sends to another region. It is safe for concurrent use.
func (s *Service) ObserveMiss(shardName string, commandCount uint32) {
	s.updateCounts(shardName, func(counts *requestCounts) { counts.missedReads += commandCount })
	s.scheduleForwardedCollection()
}

// CountSessionRequests returns the requests of this region's current session with a shard, up to this instant, as far as this node tracks it.
func (s *Service) CountSessionRequests(shardName string) (requestCount int) {
	if r := s.records[shardName]; r != nil {
		requestCount = r.requestCount
		s.updateCounts(shardName, func(counts *requestCounts) { requestCount += int(counts.reads + counts.writes) })
	}
	return requestCount
}

func (s *Service) updateCounts(shardName string, update func(*requestCounts)) {
	hash := xxhash.Sum64String(shardName)
	stripe := &s.counter.stripes[hash%stripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if counts := stripe.counts.ensureCounts(hash/stripeCount, shardName); counts != nil {
		update(counts)
	}
}

func (s *Service) scheduleCollection() {
	s.localTimer.Reset(eventloop.AlignDelay(s.config.Loop, eventloop.TimerResolution))
}

// collectPeriodically repeats itself while requests arrive, so that none of them has to wake the loop.
func (s *Service) collectPeriodically() {
	previous := s.activity.totals
	s.counter.hasLocal.Store(false)
	s.collectCounts()
	if s.activity.totals != previous {
		s.counter.hasLocal.Store(true)
		s.scheduleCollection()
	}
}

func (c *counterStripe) add(hash uint64, shardName string, commandCount uint32, isWrite, isLocal bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := c.counts.ensureCounts(hash, shardName)
	if counts == nil {
		return
	}
	if isWrite {
		counts.writes += commandCount
	} else if counts.reads += commandCount; !isLocal {
		counts.forwardedReads += commandCount
	}
}

// take returns the counts so far, and continues with empty.
func (c *counterStripe) take(empty countTable) countTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := c.counts
	c.counts = empty
	return counts
}

// takeStripe returns the counts of one stripe, which are valid until the next call. Their table is then reused, because a
// read that allocates can be made to assist the garbage collector.
func (c *counter) takeStripe(index int) []countSlot {
	c.taken.reset()
	c.taken = c.stripes[index].take(c.taken)
	return c.taken.sortSlots()
}

// collectCounts records the counts of this node's slots, and passes the others to their owners. While a scenario's
// clock stands still, requests load data and are not demand.
func (s *Service) collectCounts() {
	isRunning, now := s.config.Clock.IsRunning(), s.config.Clock.Now()
	s.advanceActivity(now)
	batches := make(map[topology.NodeID]*CountBatch)
	for index := range s.counter.stripes {
		counts := s.counter.takeStripe(index)
		if !isRunning || len(counts) == 0 {
			continue
		}
		for _, count := range counts {
			name, owner := count.name, s.findTracker(s.self.Region, count.name)
			s.countRequests(&count.requestCounts)
			if owner == s.self.ID {
				s.recordRequests(name, now, count.reads, count.writes)
				if r := s.records[name]; r != nil && s.subscriptions[name] == nil {
					r.ObserveWaits(int(count.reads-count.forwardedReads), int(count.waitingReads))
					r.ObserveMisses(int(count.missedReads))
				}
				continue
			}
			if s.transferRecord(name, owner, now, count.requestCounts) {
				continue
			}
			if batches[owner] == nil {
				batches[owner] = &CountBatch{}
			}
			batches[owner].Counts = append(batches[owner].Counts, &CountBatch_Count{Shard: []byte(name), Reads: count.reads, Writes: count.writes})
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(batches)) {
		if owner != 0 && s.config.Topology.Health(owner) == topology.Live {
			s.config.Network.Send(owner, peer.ClassReplication, kindCounts, peer.Marshal(batches[owner]))
		}
	}
}

func (s *Service) receiveCounts(message peer.Message) {
	var batch CountBatch
	if batch.UnmarshalVT(message.Payload) != nil {
		return
	}
	now := s.config.Clock.Now()
	for _, count := range batch.Counts {
		s.recordRequests(string(count.Shard), now, count.Reads, count.Writes)
	}
}
