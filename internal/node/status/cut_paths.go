package status

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/topology"
)

const (
	cutSamplePeriod = 2 * time.Second
	// minCutSampleCount consecutive samples confirm a cut. The first reports of a failure or a restart look the same.
	minCutSampleCount = 3
)

// cutTracker follows the pairs of regions in which some running nodes do not hear each other.
type cutTracker struct {
	config       Config
	timer        eventloop.Timer
	sampleCounts map[string]int
}

func startCutTracker(config Config) *cutTracker {
	tracker := &cutTracker{config: config}
	tracker.timer = config.Loop.NewTimer(tracker.takeSample)
	tracker.timer.Reset(cutSamplePeriod)
	return tracker
}

// findCuts returns each pair in the form of a fault's target, such as "frankfurt/tokyo".
func (t *cutTracker) findCuts() map[string]bool {
	cuts := map[string]bool{}
	for id, regions := range t.config.FindCutRegions() {
		if node, isMember := t.config.Topology.Node(id); isMember && t.config.Topology.Health(id) != topology.Lost {
			for _, region := range regions {
				cuts[min(region, node.Region)+"/"+max(region, node.Region)] = true
			}
		}
	}
	return cuts
}

func (t *cutTracker) takeSample() {
	sampleCounts := map[string]int{}
	for cut := range t.findCuts() {
		sampleCounts[cut] = t.sampleCounts[cut] + 1
	}
	t.sampleCounts = sampleCounts
	t.timer.Reset(cutSamplePeriod)
}

// cutSummary describes the current cuts.
type cutSummary struct {
	hasCut bool
	// confirmed is sorted.
	confirmed []string
}

func (t *cutTracker) summarizeCuts() cutSummary {
	cuts := slices.Sorted(maps.Keys(t.findCuts()))
	return cutSummary{len(cuts) > 0, slices.DeleteFunc(cuts, func(cut string) bool { return t.sampleCounts[cut] < minCutSampleCount })}
}
