package cluster

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
	"sunkv/internal/topology"
)

var errNoSlotMap = errors.New("this node has no slot map, because it has not joined an initialized cluster")

// RunCommand appends the reply to CLUSTER with arguments, or returns its error. sharingLibrary is the name of the client's library
// if that needs the constant slot map, and otherwise empty.
func (p *Policy) RunCommand(buffer []byte, arguments [][]byte, sharingLibrary string, now mono.Time) ([]byte, error) {
	switch {
	case command.IsSubcommand(arguments, "slots", 0):
		announced, err := p.fetchSlotMap(sharingLibrary, now)
		return appendSlots(buffer, announced), err
	case command.IsSubcommand(arguments, "nodes", 0):
		announced, err := p.fetchSlotMap(sharingLibrary, now)
		return appendNodes(buffer, announced), err
	case command.IsSubcommand(arguments, "info", 0):
		return resp.AppendBulk(buffer, fmt.Sprintf("cluster_state:ok\r\ncluster_slots_assigned:%[1]d\r\ncluster_slots_ok:%[1]d\r\n"+
			"cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:%[2]d\r\ncluster_size:%[2]d\r\n",
			topology.SlotCount, len(listServingNodes(p.view.listServingRanges())))), nil
	case command.IsSubcommand(arguments, "myid", 0):
		announced, err := p.view.chooseSlotMap(sharingLibrary)
		return resp.AppendBulk(buffer, formatNodeID(announced.selfID)), err
	case command.IsSubcommand(arguments, "keyslot", 1):
		return resp.AppendInteger(buffer, int64(computeClientSlot(arguments[1]))), nil
	}
	return nil, command.NewSubcommandError("cluster", arguments)
}

// fetchSlotMap returns the connection's slot map, and records an exact one for Route.
func (p *Policy) fetchSlotMap(sharingLibrary string, now mono.Time) (announcedSlotMap, error) {
	if len(p.view.config.Topology.Regions()) == 0 {
		// With all slots, this node would become the client's only one, although it may never be admitted.
		return announcedSlotMap{}, p.view.config.Failures.Refuse(errNoSlotMap)
	}
	announced, err := p.view.chooseSlotMap(sharingLibrary)
	if sharingLibrary == "" {
		p.fetched = fetchedSlotMap{ranges: announced.ranges, checkTime: now}
	}
	return announced, err
}

func appendSlots(buffer []byte, announced announcedSlotMap) []byte {
	reply := resp.AppendArray(buffer, len(announced.ranges))
	for _, slotRange := range announced.ranges {
		host, port := splitClientAddress(slotRange.Node)
		reply = resp.AppendInteger(resp.AppendInteger(resp.AppendArray(reply, 3), int64(slotRange.First)), int64(slotRange.Last))
		reply = resp.AppendInteger(resp.AppendBulk(resp.AppendArray(reply, 3), host), int64(port))
		reply = resp.AppendBulk(reply, formatNodeID(slotRange.Node.ID))
	}
	return reply
}

func appendNodes(buffer []byte, announced announcedSlotMap) []byte {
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
	return resp.AppendBulk(buffer, text.String())
}

func splitClientAddress(node topology.Node) (host string, port int) {
	host, portText, _ := net.SplitHostPort(node.ClientAddress)
	port, _ = strconv.Atoi(portText)
	return host, port
}

// formatNodeID returns the 40 hexadecimal digits that clients expect.
func formatNodeID(id topology.NodeID) string { return fmt.Sprintf("%040x", uint64(id)) }

// computeClientSlot returns the slot by which a cluster client routes a key or a channel, also one without a hash tag.
func computeClientSlot(name []byte) uint16 {
	return topology.HashToSlot(string(spec.FindSlotName(name)))
}
