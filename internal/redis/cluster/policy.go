package cluster

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/spec"
	"sunkv/internal/topology"
)

// slotMapCheckInterval is how often a Policy compares the map that its client fetched with the current one.
const slotMapCheckInterval = time.Second

// fetchedSlotMap is the slot map that a connection's client last received.
type fetchedSlotMap struct {
	// ranges is nil if the client has fetched no map since its last redirect.
	ranges []topology.SlotRange
	// newerRanges is the current map, or nil if it equalled ranges at checkTime.
	newerRanges []topology.SlotRange
	checkTime   mono.Time
}

// Policy decides which requests of one connection this node serves. The connection's goroutine calls its methods.
type Policy struct {
	view    *View
	fetched fetchedSlotMap
}

// NewPolicy returns the Policy of a new connection.
func (v *View) NewPolicy() Policy { return Policy{view: v} }

// HasSeveralNodes reports whether the connection has fetched a slot map with more than one node.
func (p *Policy) HasSeveralNodes() bool { return hasSeveralNodes(p.fetched.ranges) }

// Request describes a command to Route.
type Request struct {
	Shard       string
	ReceiptTime mono.Time
	IsWrite     bool
	// IsOrdered is set if the connection has other unanswered commands or watched keys. A redirected command runs after later
	// ones, and on a connection that has not seen WATCH.
	IsOrdered bool
}

// MovedError is the reply that redirects a client to the Owner of Slot.
type MovedError struct {
	Slot  uint16
	Owner topology.Node
}

func (e *MovedError) Error() string {
	host, port := splitClientAddress(e.Owner)
	return fmt.Sprintf("MOVED %d %s:%d", e.Slot, host, port)
}

// Route returns a *MovedError for a read whose slot has moved to another node since the client fetched the map, and otherwise
// nil. Any node can serve any key, so the redirect only makes the client refresh its map. Each redirect needs a fetch and a
// later change of the map, so nodes that disagree cannot send a client in a cycle.
func (p *Policy) Route(request Request) error {
	if p.fetched.ranges == nil || request.IsWrite {
		return nil
	}
	return p.findRedirect(request)
}

func (p *Policy) findRedirect(request Request) error {
	fetched, clusterView := &p.fetched, p.view.config.Topology
	if request.ReceiptTime.Sub(fetched.checkTime) >= slotMapCheckInterval {
		fetched.checkTime, fetched.newerRanges = request.ReceiptTime, clusterView.ServingRanges()
		if slices.Equal(fetched.ranges, fetched.newerRanges) {
			fetched.newerRanges = nil
		}
	}
	if fetched.newerRanges == nil || request.Shard == spec.DefaultShard || request.IsOrdered {
		return nil
	}
	slot, self := topology.ComputeSlot(request.Shard), clusterView.Self().ID
	owner := findSlotOwner(fetched.newerRanges, slot)
	if owner.ID == 0 || owner.ID == self || findSlotOwner(fetched.ranges, slot).ID != self {
		return nil
	}
	fetched.ranges, fetched.newerRanges = nil, nil
	return &MovedError{Slot: slot, Owner: owner}
}

func findSlotOwner(ranges []topology.SlotRange, slot uint16) (owner topology.Node) {
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].Last >= slot })
	if index < len(ranges) && ranges[index].First <= slot {
		return ranges[index].Node
	}
	return owner
}
