package server

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/topology"
)

// slotMapCheckInterval is how often a connection compares the map that it fetched with the current one.
const slotMapCheckInterval = time.Second

var errNoSlotMap = errors.New("this node has no slot map, because it has not joined an initialized cluster")

// fetchedSlotMap is the slot map that a connection's client last received.
type fetchedSlotMap struct {
	// ranges is nil if the client has fetched no map since its last redirect.
	ranges []topology.SlotRange
	// newerRanges is the current map, or nil if it equalled ranges at checkTime.
	newerRanges []topology.SlotRange
	checkTime   mono.Time
}

func findSlotOwner(ranges []topology.SlotRange, slot uint16) (owner topology.Node) {
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].Last >= slot })
	if index < len(ranges) && ranges[index].First <= slot {
		return ranges[index].Node
	}
	return owner
}

// findRedirect returns MOVED if the slot of c.request, a read, has moved to another node since this connection fetched
// the map. Any node can serve any key, so the redirect only makes the client refresh its map. Each redirect needs a
// fetch and a later change of the map, so nodes that disagree cannot send a client in a cycle.
func (c *connection) findRedirect() error {
	fetched, clusterView := &c.slotMap, c.server.config.Topology
	if c.receiptTime.Sub(fetched.checkTime) >= slotMapCheckInterval {
		fetched.checkTime, fetched.newerRanges = c.receiptTime, clusterView.ServingRanges()
		if slices.Equal(fetched.ranges, fetched.newerRanges) {
			fetched.newerRanges = nil
		}
	}
	// A redirected command runs after later ones, and on a connection that has not seen WATCH.
	if fetched.newerRanges == nil || c.request.Shard == command.DefaultShard || !c.isAlone() || c.transaction.block.Size() > 0 {
		return nil
	}
	slot, self := topology.ComputeSlot(c.request.Shard), clusterView.Self().ID
	owner := findSlotOwner(fetched.newerRanges, slot)
	if owner.ID == 0 || owner.ID == self || findSlotOwner(fetched.ranges, slot).ID != self {
		return nil
	}
	fetched.ranges, fetched.newerRanges = nil, nil
	return newMovedError(slot, owner)
}

func newMovedError(slot uint16, owner topology.Node) error {
	host, port := splitClientAddress(owner)
	return command.Errorf("MOVED %d %s:%d", slot, host, port)
}

func splitClientAddress(node topology.Node) (host string, port int) {
	host, portText, _ := net.SplitHostPort(node.ClientAddress)
	port, _ = strconv.Atoi(portText)
	return host, port
}

// formatNodeID returns the 40 hexadecimal digits that clients expect.
func formatNodeID(id topology.NodeID) string { return fmt.Sprintf("%040x", uint64(id)) }

// listServingRanges returns the region's slot map. Until there is one, this node takes every slot, since it can forward.
func (c *connection) listServingRanges() []topology.SlotRange {
	clusterView := c.server.config.Topology
	if ranges := clusterView.ServingRanges(); len(ranges) > 0 {
		return ranges
	}
	return []topology.SlotRange{{Last: topology.SlotCount - 1, Node: clusterView.Self()}}
}

// listServingNodes returns the distinct nodes of ranges, in order.
func listServingNodes(ranges []topology.SlotRange) (nodes []topology.Node) {
	for _, slotRange := range ranges {
		if !slices.Contains(nodes, slotRange.Node) {
			nodes = append(nodes, slotRange.Node)
		}
	}
	return nodes
}

// announcedSlotMap is the cluster as a client sees it. selfID is the node to which it is connected.
type announcedSlotMap struct {
	ranges []topology.SlotRange
	selfID topology.NodeID
}

// chooseSlotMap returns the constant map for a shared connection, and otherwise the exact one.
func (c *connection) chooseSlotMap() (announcedSlotMap, error) {
	if !c.isShared() {
		return announcedSlotMap{ranges: c.listExactRanges(), selfID: c.server.config.Topology.Self().ID}, nil
	}
	node, err := c.findRegionalNode()
	return announcedSlotMap{ranges: []topology.SlotRange{{Last: topology.SlotCount - 1, Node: node}}, selfID: node.ID}, err
}

// replySlotMap passes the connection's slot map to reply, and records an exact one for findRedirect.
func (c *connection) replySlotMap(reply func(announcedSlotMap)) error {
	if len(c.server.config.Topology.Regions()) == 0 {
		// With all slots, this node would become the client's only one, although it may never be admitted.
		return c.server.newFailure(codeUnavailable, errNoSlotMap)
	}
	announced, err := c.chooseSlotMap()
	if err != nil {
		return err
	}
	if !c.isShared() {
		c.slotMap = fetchedSlotMap{ranges: announced.ranges, checkTime: c.receiptTime}
	}
	reply(announced)
	return nil
}

func (c *connection) runCluster(arguments [][]byte) error {
	switch {
	case isSubcommand(arguments, "slots", 0):
		return c.replySlotMap(c.replySlots)
	case isSubcommand(arguments, "nodes", 0):
		return c.replySlotMap(c.replyNodes)
	case isSubcommand(arguments, "info", 0):
		return c.replyLines(fmt.Sprintf("cluster_state:ok\ncluster_slots_assigned:%[1]d\ncluster_slots_ok:%[1]d\n"+
			"cluster_slots_pfail:0\ncluster_slots_fail:0\ncluster_known_nodes:%[2]d\ncluster_size:%[2]d\n",
			topology.SlotCount, len(listServingNodes(c.listServingRanges()))))
	case isSubcommand(arguments, "myid", 0):
		announced, err := c.chooseSlotMap()
		if err != nil {
			return err
		}
		c.replies = resp.AppendBulk(c.replies, formatNodeID(announced.selfID))
	case isSubcommand(arguments, "keyslot", 1):
		c.replies = resp.AppendInteger(c.replies, int64(computeClientSlot(arguments[1])))
	default:
		return newSubcommandError("cluster", arguments)
	}
	return nil
}

func (c *connection) replySlots(announced announcedSlotMap) {
	reply := resp.AppendArray(c.replies, len(announced.ranges))
	for _, slotRange := range announced.ranges {
		host, port := splitClientAddress(slotRange.Node)
		reply = resp.AppendInteger(resp.AppendInteger(resp.AppendArray(reply, 3), int64(slotRange.First)), int64(slotRange.Last))
		reply = resp.AppendInteger(resp.AppendBulk(resp.AppendArray(reply, 3), host), int64(port))
		reply = resp.AppendBulk(reply, formatNodeID(slotRange.Node.ID))
	}
	c.replies = reply
}

func (c *connection) replyNodes(announced announcedSlotMap) {
	var text strings.Builder
	for _, node := range listServingNodes(announced.ranges) {
		flags := "master"
		if node.ID == announced.selfID {
			flags = "myself,master"
		}
		host, port := splitClientAddress(node)
		fmt.Fprintf(&text, "%s %s:%d@0 %s - 0 0 0 connected", formatNodeID(node.ID), host, port, flags)
		for _, slotRange := range announced.ranges {
			if slotRange.Node == node {
				fmt.Fprintf(&text, " %d-%d", slotRange.First, slotRange.Last)
			}
		}
		text.WriteByte('\n')
	}
	c.replies = resp.AppendBulk(c.replies, text.String())
}

// computeClientSlot returns the slot by which a cluster client routes a key or a channel, also one without a hash tag.
func computeClientSlot(name []byte) uint16 {
	return topology.ComputeSlot(string(command.FindSlotName(name)))
}
