package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// suspectInterval is how often one command tries a node that has failed.
	suspectInterval = 3 * time.Second
	// suspectFailureCount consecutive failures reported by a node make it suspect. One can be due to one shard.
	suspectFailureCount = 3
	// A region's slot map is fetched again after slotMapMaxAge, or after a failure and slotMapMinAge.
	slotMapMaxAge = 30 * time.Second
	slotMapMinAge = time.Second
)

type node struct {
	pool   *connectionPool
	region *region
	// nextTrial is when a command may try the node again, or nil if the node is not suspect.
	nextTrial    atomic.Pointer[time.Time]
	failureCount atomic.Int32
	// isUnreachable is set from a connection failure until the node answers a probe or a command.
	isUnreachable     atomic.Bool
	probeTimeoutCount atomic.Int32
	// probePool has one connection, so that blocked reads cannot delay a probe.
	probePool *connectionPool
	// regionProbePool has one connection, whose reads attract no shard.
	regionProbePool *connectionPool
	// isolationStart is when the node began to refuse reads that another node serves, or nil.
	isolationStart atomic.Pointer[time.Time]
	readiness      readiness
	// nodeSet.mutex guards the other fields.
	isProbing, isProbingIsolation bool
	nextProbe, nextIsolationProbe time.Time
	isolationProbeCount           int
}

func (n *node) recordSuccess() {
	n.failureCount.Store(0)
	n.nextTrial.Store(nil)
	n.isUnreachable.Store(false)
	n.region.lastAnswerNanos.Store(time.Now().UnixNano())
}

func (n *node) markSuspect() { n.nextTrial.Store(new(time.Now().Add(suspectInterval))) }

// admitCommand reports whether the node is healthy, or it is the caller's turn to try it.
func (n *node) admitCommand() bool {
	nextTrial := n.nextTrial.Load()
	return nextTrial == nil || time.Now().After(*nextTrial) && n.nextTrial.CompareAndSwap(nextTrial, new(time.Now().Add(suspectInterval)))
}

// region is guarded by nodeSet.mutex.
type region struct {
	// nodes only grows. It starts with the configured addresses.
	nodes        []*node
	slots        []redis.ClusterSlot
	fetchTime    time.Time
	isFetching   bool
	fetchedCount int
	// lastAnswerNanos is the Unix time of the last successful command. It needs no lock.
	lastAnswerNanos atomic.Int64
}

func (r *region) listReachableNodes() []*node {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(known *node) bool { return known.isUnreachable.Load() })
}

// nodeSet holds the connection pools and slot maps of all regions.
type nodeSet struct {
	options *Options
	fetches sync.WaitGroup
	// isProbeDenied is set once the user has lacked the permission for the read of a region probe.
	isProbeDenied atomic.Bool

	mutex       sync.Mutex
	regions     []*region
	isClosed    bool
	regionProbe regionProbe
	// regionFailureTime is when all nodes of a region were last marked unreachable.
	regionFailureTime time.Time
}

func newNodeSet(options *Options) *nodeSet {
	s := &nodeSet{options: options}
	for _, addresses := range options.Regions {
		added := new(region)
		for _, address := range addresses {
			s.openNode(added, address)
		}
		s.regions = append(s.regions, added)
	}
	return s
}

func (s *nodeSet) openNode(owner *region, address string) *node {
	index := slices.IndexFunc(owner.nodes, func(known *node) bool { return known.pool.address == address })
	if index < 0 {
		probeOptions := *s.options
		probeOptions.DisableDemand = true
		added := &node{
			pool: newConnectionPool(s.options, address, s.options.PoolSize), probePool: newConnectionPool(s.options, address, 1),
			regionProbePool: newConnectionPool(&probeOptions, address, 1), region: owner,
		}
		added.pool.hook, added.probePool.hook = &added.readiness, &added.readiness
		index, owner.nodes = len(owner.nodes), append(owner.nodes, added)
	}
	return owner.nodes[index]
}

func (s *nodeSet) close() (err error) {
	defer s.fetches.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	for _, closed := range s.regions {
		for _, known := range closed.nodes {
			err = errors.Join(err, known.pool.close(), known.probePool.close(), known.regionProbePool.close())
		}
	}
	return err
}

// refreshSlots starts to fetch a region's slot map if it is older than maxAge. Commands never wait for it, because any
// node serves any key. The caller holds s.mutex.
func (s *nodeSet) refreshSlots(stale *region, maxAge time.Duration) {
	if stale.isFetching || s.isClosed || time.Since(stale.fetchTime) < maxAge {
		return
	}
	sources := stale.listReachableNodes()
	if len(sources) == 0 {
		return
	}
	source := sources[stale.fetchedCount%len(sources)]
	stale.isFetching = true
	stale.fetchedCount++
	s.fetches.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), s.options.AttemptTimeout)
		defer cancel()
		fetch := redis.NewClusterSlotsCmd(ctx, "cluster", "slots")
		source.pool.sendRequest(ctx, newRequest(fetch), "")
		slots, err := fetch.Result()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		stale.isFetching, stale.fetchTime = false, time.Now()
		if err != nil || s.isClosed {
			return
		}
		stale.slots = slots
		for _, slotRange := range slots {
			for _, member := range slotRange.Nodes {
				s.openNode(stale, member.Addr)
			}
		}
	})
}

// findSlotOwner returns nil if the region's map is not known yet. The caller holds s.mutex.
func (s *nodeSet) findSlotOwner(searched *region, slot uint16) *node {
	s.refreshSlots(searched, slotMapMaxAge)
	for _, slotRange := range searched.slots {
		if slotRange.Start <= int(slot) && int(slot) <= slotRange.End && len(slotRange.Nodes) > 0 && !s.isClosed {
			return s.openNode(searched, slotRange.Nodes[0].Addr)
		}
	}
	return nil
}

// route is the sequence of nodes that one request tries.
type route struct {
	set  *nodeSet
	slot uint16
	// failed holds the nodes to skip until all have been tried.
	failed []*node
}

func (s *nodeSet) newRoute(slot uint16) *route { return &route{set: s, slot: slot} }

// chooseNode prefers nodes that are ready and not suspect, then nearer regions, then the slot's owner.
func (r *route) chooseNode() *node {
	r.set.mutex.Lock()
	defer r.set.mutex.Unlock()
	if probe := &r.set.regionProbe; probe.firstIndex > 0 {
		r.set.startRegionProbe(probe.key, 0)
	}
	isUntried := func(candidate *node) bool { return !slices.Contains(r.failed, candidate) }
	if chosen := r.findNode(func(candidate *node) bool { return isUntried(candidate) && r.set.admitCommand(candidate) }); chosen != nil {
		return chosen
	}
	if chosen := r.findNode(func(candidate *node) bool { return isUntried(candidate) && !candidate.isUnreachable.Load() }); chosen != nil {
		return chosen
	}
	// A node that has refused the request is a better choice than one that does not answer.
	if index := slices.IndexFunc(r.failed, func(candidate *node) bool { return !candidate.isUnreachable.Load() }); index >= 0 {
		reachable := r.failed[index]
		r.failed = nil
		return cmp.Or(r.findNode(r.set.admitCommand), reachable)
	}
	if chosen := r.findNode(isUntried); chosen != nil {
		return chosen
	}
	r.failed = nil
	return r.findNode(isUntried)
}

// admitCommand is node.admitCommand for a node that answers, is ready and is not isolated. It probes any other. The caller holds s.mutex.
func (s *nodeSet) admitCommand(candidate *node) bool {
	if candidate.isUnreachable.Load() || !candidate.readiness.isReady() {
		s.startProbe(candidate)
		return false
	} else if candidate.hasBeenIsolated(0) {
		s.startNodeProbe(candidate)
		return false
	}
	return candidate.admitCommand()
}

func (r *route) findNode(isAcceptable func(*node) bool) *node {
	for offset := range r.set.regions {
		searched := r.set.regions[(r.set.regionProbe.firstIndex+offset)%len(r.set.regions)]
		owner := r.set.findSlotOwner(searched, r.slot)
		if owner != nil && isAcceptable(owner) {
			return owner
		}
		canSubstitute := func(other *node) bool {
			return (owner == nil || !other.readiness.hasStartedWith(&owner.readiness)) && isAcceptable(other)
		}
		if index := slices.IndexFunc(searched.nodes, canSubstitute); index >= 0 {
			return searched.nodes[index]
		}
	}
	return nil
}

func (r *route) recordFailure(target *node, kind failureKind, err error) {
	r.set.mutex.Lock()
	defer r.set.mutex.Unlock()
	switch kind {
	case redirected:
		r.set.refreshSlots(target.region, 0)
	case connectionFailed:
		target.markSuspect()
		r.set.markUnreachable(target, err, slices.ContainsFunc(r.failed, func(other *node) bool { return other.region == target.region }))
		r.failed = append(r.failed, target)
		r.set.refreshSlots(target.region, slotMapMinAge)
	case storeFailed:
		if target.failureCount.Add(1) >= suspectFailureCount {
			target.markSuspect()
		}
		// The region's other nodes would forward to the same replicas over the same links.
		r.failed = append(r.failed, target.region.nodes...)
	}
}
