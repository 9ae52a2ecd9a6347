package stopreservation

import (
	"fmt"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/topology"
)

const (
	// MaxDuration limits one reservation.
	MaxDuration         = time.Hour
	maxReservationCount = 512
	maxOwnerLength      = 128
)

func validateOwner(owner string) error {
	if owner == "" || len(owner) > maxOwnerLength {
		return operation.NewError(operation.ErrInvalid, "the owner has %d bytes: expected a name of 1 to %d bytes that no other tool uses", len(owner), maxOwnerLength)
	}
	return nil
}

// selectNodes returns the nodes of request, which are all in one region.
func selectNodes(clusterView topology.Topology, request adminapi.StopRequest) (nodes []topology.Node, err error) {
	if (len(request.Names) == 0) == (request.Zone == "") || (request.Zone == "") != (request.Region == "") {
		return nil, operation.NewError(operation.ErrInvalid, "expected either names of nodes, or a region and a zone")
	}
	nodes = slices.DeleteFunc(slices.Clone(clusterView.Nodes()), func(node topology.Node) bool {
		return !slices.Contains(request.Names, node.Name) && (node.Region != request.Region || node.Zone != request.Zone)
	})
	for _, name := range request.Names {
		if !slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.Name == name }) {
			return nil, operation.NewError(operation.ErrInvalid, "no node is named %.200q", name)
		}
	}
	if len(nodes) == 0 {
		return nil, operation.NewError(operation.ErrInvalid, "no node is in zone %.200q of region %.200q", request.Zone, request.Region)
	}
	if first, last := nodes[0], nodes[len(nodes)-1]; first.Region != last.Region {
		return nil, operation.NewError(operation.ErrInvalid, "nodes %s and %s are in different regions, and could be two voters of a shard", first.Name, last.Name)
	}
	return nodes, nil
}

func listNames(nodes []topology.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

func (l *Ledger) deleteReservations(shouldDelete func(*Reservation) bool) {
	l.Reservations = slices.DeleteFunc(l.Reservations, shouldDelete)
}

func (l *Ledger) hasNode(name string) bool {
	return slices.ContainsFunc(l.Reservations, func(held *Reservation) bool { return slices.Contains(held.NodeNames, name) })
}

// addReservation fails unless all reserved nodes are in one region, where a shard has one voter. To leave that region
// its capacity, they must also be in one zone, or be at most a third of its nodes.
func (l *Ledger) addReservation(added *Reservation, clusterView topology.Topology, nowMs int64) error {
	l.deleteReservations(func(held *Reservation) bool { return held.Id == added.Id })
	l.Reservations = append(l.Reservations, added)
	regionNodes := topology.ListRegionNodes(clusterView, added.Region)
	maxNodeCount := max(1, len(regionNodes)/3)
	reserved := slices.DeleteFunc(slices.Clone(regionNodes), func(node topology.Node) bool { return !l.hasNode(node.Name) })
	exceedsLimit := len(reserved) > maxNodeCount && slices.ContainsFunc(reserved, func(node topology.Node) bool { return node.Zone == "" || node.Zone != reserved[0].Zone })
	switch oldest := l.Reservations[0]; {
	case exceedsLimit && oldest == added:
		return operation.NewError(operation.ErrInvalid, "%d nodes would stop at once: expected those of one zone, or at most %d of the %d nodes of region %s",
			len(reserved), maxNodeCount, len(regionNodes), added.Region)
	case exceedsLimit || oldest.Region != added.Region:
		return fmt.Errorf("node %s is reserved by %q for another %v, or until `sunkv node release`",
			oldest.NodeNames[0], oldest.Owner, (time.Duration(oldest.ExpiryMs-nowMs) * time.Millisecond).Round(10*time.Second))
	case len(l.Reservations) > maxReservationCount:
		return fmt.Errorf("%d reservations have not expired, which is the limit", maxReservationCount)
	}
	return nil
}

func (l *Ledger) releaseNodes(owner string, names []string) {
	l.deleteReservations(func(held *Reservation) bool {
		held.NodeNames = slices.DeleteFunc(held.NodeNames, func(name string) bool { return held.Owner == owner && slices.Contains(names, name) })
		return len(held.NodeNames) == 0
	})
}
