package client

import (
	"slices"
	"time"
)

// nodeProbeInterval is the time between two probes of one node's isolation.
const nodeProbeInterval = 2 * time.Second

// hasBeenIsolated reports whether n has been unable to read for duration, although another node of its region or of a nearer one can.
func (n *node) hasBeenIsolated(duration time.Duration) bool {
	start := n.isolationStart.Load()
	return start != nil && time.Since(*start) >= duration
}

// startNodeProbe updates target.isolationStart in the background, unless it has just done so. An isolated node still answers
// PING, PUBLISH and SUBSCRIBE. The caller holds s.mutex.
func (s *nodeSet) startNodeProbe(target *node) {
	if target.isProbingIsolation || s.isClosed || time.Now().Before(target.nextIsolationProbe) {
		return
	}
	// The region probe ends at the first region that works, so it says nothing about later ones.
	compared := s.regions[min(slices.Index(s.regions, target.region), s.regionProbe.firstIndex)]
	others := slices.DeleteFunc(compared.listReachableNodes(), func(other *node) bool { return other == target || other.hasBeenIsolated(0) })
	if len(others) == 0 && !target.hasBeenIsolated(0) {
		return
	}
	target.isProbingIsolation = true
	target.isolationProbeCount++
	otherIndex := target.isolationProbeCount % max(len(others), 1)
	s.fetches.Go(func() {
		start := time.Now()
		readKey := func(tested *node) failureKind {
			kind, _ := s.readKey(tested, isolationProbeKey)
			return kind
		}
		// The last read rules out that the shard itself was unavailable until then.
		if kind := readKey(target); kind == noFailure {
			target.isolationStart.Store(nil)
		} else if kind == storeFailed && !target.hasBeenIsolated(0) && len(others) > 0 && readKey(others[otherIndex]) == noFailure && readKey(target) == storeFailed {
			target.isolationStart.Store(&start)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		target.isProbingIsolation, target.nextIsolationProbe = false, time.Now().Add(nodeProbeInterval)
	})
}

func (s *nodeSet) probeNode(target *node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startNodeProbe(target)
}
