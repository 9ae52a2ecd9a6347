package bootstrap

import (
	"slices"
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// The cluster shard records a new address only once its own voters and their witnesses reach each other. Until then, both
// sides of each request to join tell each other where they have found members. The receiver trusts only a handshake.

const (
	movedNodeLifetime = 5 * time.Second
	// maxMovedNodeCount bounds the nodes in one message.
	maxMovedNodeCount = 64
)

type movedNode struct {
	id        topology.NodeID
	address   string
	expiresAt mono.Time
}

// recordAddress takes a node that has just answered at its PeerAddress.
func (s *Service) recordAddress(node topology.Node) {
	now := s.config.Loop.Now()
	s.movedNodes = slices.DeleteFunc(s.movedNodes, func(moved movedNode) bool { return moved.id == node.ID || now >= moved.expiresAt })
	if member := s.layout().State.FindMember(node.ID); member != nil && member.PeerAddress != node.PeerAddress {
		s.movedNodes = append(s.movedNodes, movedNode{id: node.ID, address: node.PeerAddress, expiresAt: now.Add(movedNodeLifetime)})
	}
}

// sendMovedNodes sends a random sample of movedNodes.
func (s *Service) sendMovedNodes(to topology.NodeID) {
	message := &MovedNodes{}
	for _, index := range s.config.Loop.Rand().Perm(len(s.movedNodes)) {
		if moved := s.movedNodes[index]; moved.id != to && len(message.Nodes) < maxMovedNodeCount {
			message.Nodes = append(message.Nodes, &clusterstate.Member{Id: uint64(moved.id), PeerAddress: moved.address})
		}
	}
	if len(message.Nodes) > 0 {
		s.config.Network.Send(to, peer.ClassReplication, kindMovedNodes, peer.Marshal(message))
	}
}

func (s *Service) receiveMovedNodes(message peer.Message) {
	var received MovedNodes
	if received.UnmarshalVT(message.Payload) != nil {
		return
	}
	for _, node := range received.Nodes {
		address := node.PeerAddress
		isKnown := slices.ContainsFunc(s.movedNodes, func(moved movedNode) bool {
			return moved.id == node.NodeID() && moved.address == address && s.config.Loop.Now() < moved.expiresAt
		})
		if isKnown || s.dialedAddresses[address] {
			continue
		}
		s.dialedAddresses[address] = true
		s.config.Network.Discover(address, func(found topology.Node, _ uint64, err error) {
			delete(s.dialedAddresses, address)
			if err == nil {
				s.recordAddress(found)
			}
		})
	}
}
