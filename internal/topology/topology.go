// Package topology defines the identities of nodes and the view of the cluster that every service shares.
package topology

import (
	"sort"
	"time"
)

// NodeID identifies a node together with its disk. It is random, never 0 and never reused.
type NodeID uint64

// BootID identifies one run of a node's process. It is random, never 0 and never reused.
type BootID uint64

// Node describes a member of the cluster.
type Node struct {
	ID     NodeID `json:"id,string"`
	Name   string `json:"name"`
	Region string `json:"region"`
	// Zone is empty, or names the nodes of Region that can fail together.
	Zone          string `json:"zone,omitempty"`
	PeerAddress   string `json:"peer_address"`
	ClientAddress string `json:"client_address"`
	AdminAddress  string `json:"admin_address"`
}

// Health is what this node believes about another. It affects speed and placement, never safety.
type Health uint8

const (
	// Live nodes answer heartbeats, as far as this node knows.
	Live Health = iota
	// Suspect nodes are silent, but not yet due for repair.
	Suspect
	// Draining nodes work, but are being removed: their replicas must move away.
	Draining
	// Lost nodes are due for repair, removed, or superseded by a new node id: their replicas must be replaced.
	Lost
)

// IsSilent reports whether h is Suspect or Lost.
func (h Health) IsSilent() bool { return h == Suspect || h == Lost }

// SlotRange assigns the slots First to Last, inclusive, to a node.
type SlotRange struct {
	First, Last uint16
	Node        Node
}

// BrokenPath states that a node of FromRegion does not hear the node To of another region, although a third region does.
type BrokenPath struct {
	FromRegion string
	To         NodeID
}

// Topology is a node's current view of the cluster. It is safe for concurrent use and never blocks. Callers must
// not modify returned slices.
type Topology interface {
	Self() Node
	Node(id NodeID) (Node, bool)
	// Nodes returns all members, sorted by region and name.
	Nodes() []Node
	// Regions returns the names of all regions, sorted.
	Regions() []string
	// SlotOwner returns the node of region on which the slot's replicas belong, or 0 if the region has none.
	SlotOwner(region string, slot uint16) NodeID
	// SlotSubstitute returns the live node of region that serves the slot whenever its owner is silent, or 0.
	SlotSubstitute(region string, slot uint16) NodeID
	// EarlierOwners returns the nodes of region that owned the slot before and may still hold replicas of it.
	EarlierOwners(region string, slot uint16) []NodeID
	// ServingRanges returns the slot map of this node's region, with a live substitute for each failed owner.
	ServingRanges() []SlotRange
	Health(id NodeID) Health
	// RegionHealth is Suspect while most nodes of region are silent, and Lost once it is due for repair.
	RegionHealth(region string) Health
	BrokenPaths() []BrokenPath
	// RoundTrip returns the smallest recently measured round trip between two regions.
	RoundTrip(from, to string) time.Duration
	// Locations returns the groups of colocated regions that the cluster has agreed on. provisional adds those that
	// the latest round trips suggest, which may be noise.
	Locations() (confirmed, provisional Locations)
	Settings() Settings
}

// ListRegionNodes returns the entries of topology.Nodes that are in region.
func ListRegionNodes(topology Topology, region string) []Node {
	nodes := topology.Nodes()
	nodes = nodes[sort.Search(len(nodes), func(index int) bool { return nodes[index].Region >= region }):]
	return nodes[:sort.Search(len(nodes), func(index int) bool { return nodes[index].Region > region })]
}
