package gossip

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// extraWatchInterval is the time between two updates of extraWatches.
const extraWatchInterval = 2 * time.Second

// extraWatches is the nodes that this one watches on behalf of suspects of its region. Without them, nodes that fail
// together with their neighbors would never be reported by a majority of regions.
type extraWatches struct {
	// nodes are watched. They were candidates throughout the time between two updates, so short silences start no heartbeats.
	nodes, candidates []topology.NodeID
	nextUpdate        mono.Time
}

func (s *Service) updateExtraWatches() {
	w, now := &s.extraWatches, s.config.Loop.Now()
	if now < w.nextUpdate && len(w.candidates) == 0 {
		return
	}
	candidates := s.layout.ListUnwatchedNodes(s.self, s.View().Suspects)
	nodes := slices.DeleteFunc(slices.Clone(candidates), func(node topology.NodeID) bool {
		return node == s.config.Self.ID || !slices.Contains(w.candidates, node)
	})
	if now < w.nextUpdate {
		w.candidates = nodes
		return
	}
	for _, node := range nodes {
		s.config.Liveness.Watch(node)
	}
	for _, node := range w.nodes {
		s.config.Liveness.Unwatch(node)
	}
	*w = extraWatches{nodes: nodes, candidates: candidates, nextUpdate: now.Add(extraWatchInterval)}
}

// listSilentExtraWatches returns the watched nodes that are not neighbors, and have been silent for dampedSilence.
func (s *Service) listSilentExtraWatches() (nodes []uint64) {
	for _, node := range s.extraWatches.nodes {
		if s.config.Liveness.SilentFor(node) >= dampedSilence && s.findNeighbor(node) == nil {
			nodes = append(nodes, uint64(node))
		}
	}
	return nodes
}
