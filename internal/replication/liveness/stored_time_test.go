package liveness

import (
	"testing"
	"time"

	"sunkv/internal/platform/mono"
)

type memoryTimeStore struct{ monotonicNs, unixNs int64 }

func (s *memoryTimeStore) LoadTime() (monotonicNs, unixNs int64) { return s.monotonicNs, s.unixNs }

func (s *memoryTimeStore) StoreTime(monotonicNs, unixNs int64) {
	s.monotonicNs, s.unixNs = monotonicNs, unixNs
}

// restartProcesses stops all nodes for stopDuration, and starts those at indexes with wallError. Virtual time gives each boot
// another origin of its monotonic clock, so the stored readings are converted to that origin.
func (c *clockCluster) restartProcesses(stopDuration, wallError time.Duration, indexes ...int) {
	stores := make([]memoryTimeStore, len(c.nodes))
	for index, monitor := range c.monitors {
		monitor.UseTimeStore(&stores[index])
	}
	c.expectAgreement(len(c.nodes), 0)
	stopTimes := make([]mono.Time, len(c.nodes))
	for index, node := range c.nodes {
		stopTimes[index] = node.Now()
		node.Crash()
		c.nodes[index], c.monitors[index] = nil, nil
	}
	c.world.RunFor(stopDuration)
	c.setWallError(wallError, indexes...)
	c.startNodes(indexes...)
	for _, index := range indexes {
		stores[index].monotonicNs += int64(c.nodes[index].Now().Sub(stopTimes[index].Add(stopDuration)))
		c.monitors[index].UseTimeStore(&stores[index])
	}
}

func TestStoredTimeStandsForSilentNodesOfRegion(t *testing.T) {
	for name, testCase := range map[string]struct {
		stopDuration, wallError time.Duration
		indexes                 []int
		expectedCount           int
	}{
		"four of six nodes":       {10 * time.Second, 0, []int{0, 1, 2, 3}, 4},
		"one node in each region": {10 * time.Second, 0, []int{0, 1, 2}, 3},
		"a minority of regions":   {10 * time.Second, 0, []int{0, 3}, 0},
		"stepped wall clocks":     {10 * time.Second, time.Second, []int{0, 1, 2, 3}, 0},
		"a long stop":             {maxStoredTimeAge, 0, []int{0, 1, 2, 3}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClockCluster(t, 1, 3, 2)
			c.startNodes(c.listNodes(3, 2)...)
			c.restartProcesses(testCase.stopDuration, testCase.wallError, testCase.indexes...)
			c.expectAgreement(testCase.expectedCount, 0)
		})
	}
}
