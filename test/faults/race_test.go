//go:build race

package faults

import "runtime"

// Under the race detector, a cluster with few processors falls behind its open-loop load, whose connections then use up
// the file descriptors of this process.
func init() {
	const processorsPerCluster = 4
	maxClusterCount = min(maxClusterCount, max(runtime.GOMAXPROCS(0)/processorsPerCluster, 1))
}
