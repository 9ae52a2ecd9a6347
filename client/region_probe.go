package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// isolationProbeKey is in a shard that need not exist, so that reading it moves no replica.
const isolationProbeKey = "{sunkv-client-probe}"

var errIsolatedNode = errors.New("the node reaches no other region")

// publisherFailoverDelay exceeds the 10 s for which an isolated node keeps its messages. Those of a later node would discard them.
const publisherFailoverDelay = 12 * time.Second

// regionProbe fails over for PUBLISH, for subscriptions, and for commands whose contexts end before a node can refuse them. The nodes of an
// isolated region answer PING, so it reads a key instead. nodeSet.mutex guards it.
type regionProbe struct {
	// firstIndex is the index of the region that routes try first. Those before it have refused to read key.
	firstIndex int
	key        string
	isRunning  bool
	nextStart  time.Time
	// failureTime is the start of the consecutive probes that have found a later first region, or zero.
	failureTime time.Time
}

// startRegionProbe updates s.regionProbe in the background, unless it has just done so. Routes leave a region once it has failed
// for failoverDelay. The caller holds s.mutex.
func (s *nodeSet) startRegionProbe(key string, failoverDelay time.Duration) {
	if s.regionProbe.isRunning || s.isClosed || len(s.regions) == 1 || time.Now().Before(s.regionProbe.nextStart) {
		return
	}
	s.regionProbe.isRunning = true
	failureTime := cmp.Or(s.regionProbe.failureTime, time.Now())
	s.fetches.Go(func() {
		canRead := func(tested *region) bool { return s.canReadKey(tested, key) }
		index := slices.IndexFunc(s.regions, canRead)
		// The shard itself may have been unavailable until now.
		if index > 0 && canRead(s.regions[0]) {
			index = 0
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		// A shard that no region can read says nothing about the regions.
		previous := s.regionProbe
		if index < 0 && key != previous.key {
			index, key = previous.firstIndex, previous.key
		}
		s.regionProbe = regionProbe{firstIndex: max(index, 0), key: key, nextStart: time.Now().Add(pingInterval)}
		if index > previous.firstIndex && time.Since(failureTime) < failoverDelay {
			s.regionProbe.firstIndex, s.regionProbe.failureTime = previous.firstIndex, failureTime
		}
	})
}

func (s *nodeSet) canReadKey(tested *region, key string) bool {
	s.mutex.Lock()
	nodes := tested.listReachableNodes()
	for _, known := range tested.nodes {
		// No route visits the nodes before firstIndex.
		if known.isUnreachable.Load() {
			s.startProbe(known)
		} else if known.hasBeenIsolated(0) {
			s.startNodeProbe(known)
		}
	}
	s.mutex.Unlock()
	probeRoute, hasRefused := s.newRoute(0), false
	for _, target := range nodes {
		if target.isUnreachable.Load() || target.hasBeenIsolated(0) {
			continue
		}
		kind, err := s.readKey(target, key)
		if kind == storeFailed && !hasRefused {
			// Only this node may be isolated.
			s.probeNode(target)
			hasRefused = true
			continue
		} else if kind != connectionFailed {
			return kind != storeFailed
		}
		probeRoute.recordFailure(target, kind, err)
		// A failure can mark the whole region, until its working nodes have answered.
		s.waitForProbes(context.Background())
	}
	return false
}

func (s *nodeSet) readKey(target *node, key string) (failureKind, error) {
	ctx, cancel := context.WithTimeout(context.Background(), s.options.AttemptTimeout)
	defer cancel()
	read := newRequest(redis.NewIntCmd(ctx, "exists", key))
	if key != isolationProbeKey || !s.isProbeDenied.Load() {
		target.pool.sendRequest(ctx, read, "")
		if !redis.IsPermissionError(read.commands[0].Err()) {
			kind, _, err := read.findFailure()
			return kind, err
		}
		s.isProbeDenied.Store(true)
	}
	// A node denies a command by itself, also in an isolated region. TIME reads the default shard, and needs access to no key.
	read = newRequest(redis.NewTimeCmd(ctx, "time"))
	if target.regionProbePool.sendRequest(ctx, read, ""); redis.IsPermissionError(read.commands[0].Err()) {
		return fetchIsolation(ctx, target)
	}
	kind, _, err := read.findFailure()
	return kind, err
}

// fetchIsolation replaces readKey for a user that may read no shard.
func fetchIsolation(ctx context.Context, target *node) (failureKind, error) {
	info := redis.NewStringCmd(ctx, "info", "isolation")
	read := newRequest(info)
	if target.regionProbePool.sendRequest(ctx, read, ""); strings.Contains(info.Val(), "isolated:1") {
		return storeFailed, errIsolatedNode
	}
	kind, _, err := read.findFailure()
	return kind, err
}

// probeIsolation starts a probe for requests that succeed in an isolated region too.
func (s *nodeSet) probeIsolation(failoverDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := isolationProbeKey
	if s.regionProbe.firstIndex > 0 {
		key = s.regionProbe.key
	}
	s.startRegionProbe(key, failoverDelay)
}

// watchRegion probes the regions until ctx ends, and calls onIsolated once watched is isolated, or routes have skipped its region for
// isolationTickCount ticks.
func (s *nodeSet) watchRegion(ctx context.Context, watched *node, onIsolated func()) {
	// One probe can fail while a region's working nodes are marked unreachable.
	const isolationTickCount = 3
	for skippedCount := 0; skippedCount < isolationTickCount && !watched.hasBeenIsolated(0); {
		sleepWithContext(ctx, pingInterval)
		if ctx.Err() != nil {
			return
		}
		s.mutex.Lock()
		if skippedCount++; slices.Index(s.regions, watched.region) >= s.regionProbe.firstIndex {
			skippedCount = 0
		}
		s.startNodeProbe(watched)
		s.mutex.Unlock()
		s.probeIsolation(0)
	}
	onIsolated()
}
