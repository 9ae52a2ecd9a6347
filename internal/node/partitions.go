package node

import (
	"os"
	"runtime"
	"strconv"

	"sunkv/internal/platform/eventloop"
)

// createPartitions reads SUNKV_PARTITIONS, and SUNKV_DESIGN, which is fork-join (the default), loops or fork-join-one-router.
// Outside tokyo, which has the measured node, it reads SUNKV_OTHER_PARTITIONS.
func (b *boot) createPartitions() (partitions []eventloop.Partition, hasOneRouter bool) {
	count, _ := strconv.Atoi(os.Getenv("SUNKV_PARTITIONS"))
	design := os.Getenv("SUNKV_DESIGN")
	if b.self.Region != "tokyo" {
		count, _ = strconv.Atoi(os.Getenv("SUNKV_OTHER_PARTITIONS"))
		design = "loops"
	}
	if os.Getenv("SUNKV_CONTENTION") != "" {
		runtime.SetMutexProfileFraction(20)
	}
	if count == 0 {
		return nil, false
	}
	hasOneRouter = design == "fork-join-one-router"
	for _, partition := range b.loop.NewPartitions(count, design != "loops") {
		partitions = append(partitions, partition)
	}
	return partitions, hasOneRouter
}

func (c nodeCollector) samplePartitions(s *samples) {
	var busiest, total float64
	for _, partition := range c.loop.Partitions() {
		busiest, total = max(busiest, partition.BusyTime().Seconds()), total+partition.BusyTime().Seconds()
	}
	stats := c.loop.GroupStats()
	s.add(counter, "partition_max_busy_seconds_total", "Busy time of the busiest partition.", busiest)
	s.add(counter, "partition_busy_seconds_total", "Busy time of all partitions.", total)
	s.add(counter, "partition_stops_total", "Times that the node loop stopped the partitions.", float64(stats.StopCount))
	s.add(counter, "partition_stop_wait_seconds_total", "Time that the node loop waited for that.", stats.StopWait.Seconds())
	s.add(counter, "partition_stopped_seconds_total", "Time that the node loop ran.", stats.Stopped.Seconds())
	s.add(counter, "node_lock_wait_seconds_total", "Time that partitions waited for the node lock.", stats.NodeLockWait.Seconds())
}
