// Package virtualfaults runs whole clusters in virtual time, under peak load and faults, and asserts the bounds of docs/guarantees.md.
package virtualfaults

import "flag"

var (
	seed           = flag.Uint64("seed", 1, "seed of the cluster and the load")
	nodesPerRegion = flag.Int("nodes-per-region", 0, "nodes in each region (default: 1 or 2, by test)")
)
