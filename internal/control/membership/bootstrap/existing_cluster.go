package bootstrap

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/topology"
)

// The nodes at all join addresses may have empty disks while other members of their cluster run. Those members keep
// dialing the addresses, which is the only evidence that Init would form a second cluster.

// dialerRecorder is a peer.Network that knows who has dialed its address, whichever node id the dialer expected.
type dialerRecorder interface {
	FindExistingMember() (member string, remaining time.Duration)
}

// findExistingMember describes a member of a cluster that has dialed this node or one of its candidates, or returns "".
// That result is conclusive only if remaining is not positive.
func (s *Service) findExistingMember() (member string, remaining time.Duration) {
	member, remaining = s.findOwnDialer()
	for _, c := range s.join.candidates {
		if s.config.Loop.Now() < c.expiresAt {
			member = cmp.Or(member, c.existingMember)
		}
	}
	return member, remaining
}

func (s *Service) findOwnDialer() (member string, remaining time.Duration) {
	if recorder, ok := s.config.Network.(dialerRecorder); ok {
		return recorder.FindExistingMember()
	}
	return "", 0
}

// CheckExistingCluster returns why this node, which has no cluster, must not form one, or nil.
func (s *Service) CheckExistingCluster() error {
	member, _ := s.findExistingMember()
	return newExistingClusterError(member)
}

// newExistingClusterError returns nil if member is "".
func newExistingClusterError(member string) error {
	if member == "" {
		return nil
	}
	return fmt.Errorf("%w: %s belongs to an initialized cluster, and expects a member at the address of an empty node: "+
		"mount that node's data directory, or add the named address to its --join; to form a new cluster, stop the old one and restart the empty nodes",
		clusterstate.ErrInvalid, member)
}

// DialLostNodes dials the addresses of the lost members of which this node is a witness, since no heartbeat does.
func (s *Service) DialLostNodes() {
	layout := s.layout()
	for _, member := range layout.State.Members {
		address := member.PeerAddress
		if member.IsWorking() || member.IsUnlisted() || s.dialedAddresses[address] || !slices.Contains(layout.ListWitnesses(member), s.config.Self.ID) {
			continue
		}
		s.dialedAddresses[address] = true
		s.config.Network.Discover(address, func(topology.Node, uint64, error) { delete(s.dialedAddresses, address) })
	}
}
