package devcluster

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"sunkv/internal/node"
	"sunkv/internal/platform/memorybudget"

	"sunkv/internal/tools/netemu"
)

// Options describe a cluster. Binary and Directory are required.
type Options struct {
	// Binary is the path of the sunkv executable.
	Binary string
	// Directory holds cluster.json, and each node's data directory and log. Starting on it again keeps the data.
	Directory string
	// Regions and RTTMillis default to netemu.DefaultRegions and netemu.DefaultRTTMillis if Regions is nil. Otherwise a nil
	// RTTMillis means no delay.
	Regions   []string
	RTTMillis [][]float64
	// NodesPerRegion defaults to 1.
	NodesPerRegion int
	// BasePort is the first of 10 ports per node. With 0, the cluster chooses free ports.
	BasePort int
	// LinkMbitS caps every link, and is stored in the cluster's settings. 0 means uncapped.
	LinkMbitS float64
	// DisableEmulator connects the nodes directly: without delays, caps, link faults or WANBytes. It saves two sockets
	// per connection in this process, and is off because regions then have no distance. Turn it on for hundreds of nodes, or
	// to measure CPU time: journal/first-release-results.md has such runs.
	DisableEmulator bool
	// Policy is the placement policy. If it is empty, the cluster's setting is not changed.
	Policy string
	// BoundedClocks turns on that setting. If it is false, the cluster's setting is not changed.
	BoundedClocks bool
	// CertsDirectory, if set, is a directory that `sunkv certs` wrote. All nodes then require TLS and passwords.
	CertsDirectory string
	// NodeFlags are appended to the command line of every node.
	NodeFlags []string
	// BuildCommandPrefix, if set, returns a command that executes a node's command line, such as taskset.
	BuildCommandPrefix func(Node) []string
	// MemoryLimitBytes, unless it is 0, replaces each node's share of the memory. A GOMEMLIMIT in BuildCommandPrefix has no effect.
	MemoryLimitBytes int64
	// Logger receives faults and unexpected exits of nodes. It may be nil.
	Logger *slog.Logger
}

func (o *Options) applyDefaults() {
	if o.Regions == nil {
		o.Regions, o.RTTMillis = netemu.DefaultRegions, netemu.DefaultRTTMillis
	}
	if o.NodesPerRegion == 0 {
		o.NodesPerRegion = 1
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
}

func (o *Options) validate() error {
	hasWrongLength := func(row []float64) bool { return len(row) != len(o.Regions) }
	switch {
	case o.Binary == "" || o.Directory == "":
		return fmt.Errorf("binary is %q and directory is %q: expected two paths", o.Binary, o.Directory)
	case len(o.Regions) < 3:
		return fmt.Errorf("regions are %q: expected at least 3", o.Regions)
	case o.RTTMillis != nil && (len(o.RTTMillis) != len(o.Regions) || slices.ContainsFunc(o.RTTMillis, hasWrongLength)):
		return fmt.Errorf("round trips are %v: expected %d rows and columns", o.RTTMillis, len(o.Regions))
	case o.NodesPerRegion < 1 || o.NodesPerRegion > maxNodeCount/len(o.Regions):
		return fmt.Errorf("nodes per region is %d: expected 1 to %d", o.NodesPerRegion, maxNodeCount/len(o.Regions))
	case o.BasePort < 0 || o.BasePort > 65536-o.nodeCount()*portsPerNode:
		return fmt.Errorf("port is %d: expected 0 to %d for %d nodes", o.BasePort, 65536-o.nodeCount()*portsPerNode, o.nodeCount())
	case !(o.LinkMbitS >= 0):
		return fmt.Errorf("link capacity is %v Mbit/s: expected 0 or more", o.LinkMbitS)
	}
	return nil
}

func (o *Options) nodeCount() int { return len(o.listNodeRegions()) }

// listNodeRegions applies SUNKV_REGION_SIZES, such as singapore=10,oregon=10.
func (o *Options) listNodeRegions() (regions []string) {
	for _, region := range o.Regions {
		count := o.NodesPerRegion
		if _, rest, isListed := strings.Cut(os.Getenv("SUNKV_REGION_SIZES"), region+"="); isListed {
			_, _ = fmt.Sscanf(rest, "%d", &count)
		}
		regions = append(regions, slices.Repeat([]string{region}, count)...)
	}
	return regions
}

func (o *Options) getRoundTrip(from, to string) time.Duration {
	if o.RTTMillis == nil {
		return 0
	}
	return time.Duration(o.RTTMillis[slices.Index(o.Regions, from)][slices.Index(o.Regions, to)] * float64(time.Millisecond))
}

// computeCacheMiB divides the default cache of one node among all of them.
func (o *Options) computeCacheMiB() string {
	return strconv.Itoa(node.ComputeDefaultCacheMiB(len(o.Regions) * o.NodesPerRegion))
}

// formatMemoryLimit returns the environment variable that gives each node its share of the memory. The shares of a large
// cluster overlap, since its nodes are unevenly loaded.
func (o *Options) formatMemoryLimit() string {
	const minLimitBytes = 2 << 30
	return fmt.Sprint("GOMEMLIMIT=", cmp.Or(o.MemoryLimitBytes, max(memorybudget.DetectLimit()/int64(o.nodeCount()), minLimitBytes)))
}
