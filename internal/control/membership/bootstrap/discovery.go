package bootstrap

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// discoveryLifetime is how long FindUnlistedNodes reuses its result.
const discoveryLifetime = 5 * time.Second

// ErrCloned stops a node whose data directory is a copy of that of a running node.
var ErrCloned = errors.New("the data directory is a copy of that of a running node")

// discovery is the state of FindUnlistedNodes.
type discovery struct {
	nodes     []topology.Node
	expiresAt mono.Time
	// waiters is not empty while addresses are being probed.
	waiters []func([]topology.Node)
}

// CheckForOriginal stops this node if its id still answers at the address that it is about to move away from.
func (s *Service) CheckForOriginal() {
	self, stored := s.config.Self, s.findSelf()
	if stored == nil || stored.PeerAddress == self.PeerAddress {
		return
	}
	s.join.isProbingOriginal = true
	s.config.Network.Discover(stored.PeerAddress, func(found topology.Node, _ uint64, err error) {
		// The stored address can be another name for this process.
		if err == nil && found.ID == self.ID && found.PeerAddress != self.PeerAddress {
			s.config.Loop.Fail(fmt.Errorf("%w, %q at %s: stop that node, or start this one on an empty directory", ErrCloned, found.Name, found.PeerAddress))
		} else {
			s.join.isProbingOriginal = false
		}
	})
}

// FindUnlistedNodes yields the running nodes of this cluster that Nodes leaves out. They were removed or replaced, or
// have a new id and cannot join without the catalog, and may hold the last copy of a shard. It finds those that have
// asked this node to join, and those at the address of a member that is not live.
func (s *Service) FindUnlistedNodes(done func([]topology.Node)) {
	d := &s.discovery
	if nodes := d.nodes; s.config.Loop.Now() < d.expiresAt {
		s.config.Loop.Defer(func() { done(nodes) })
		return
	}
	if d.waiters = append(d.waiters, done); len(d.waiters) > 1 {
		return
	}
	d.nodes = nil
	for _, member := range s.listCandidates() {
		s.addUnlistedNode(member.ToNode())
	}
	addresses := s.listSilentAddresses()
	pendingCount := len(addresses) + 1
	finishProbe := func() {
		if pendingCount--; pendingCount > 0 {
			return
		}
		waiters := d.waiters
		d.waiters, d.expiresAt = nil, s.config.Loop.Now().Add(discoveryLifetime)
		for _, waiter := range waiters {
			waiter(d.nodes)
		}
	}
	s.config.Loop.Defer(finishProbe)
	for _, address := range addresses {
		s.config.Network.Discover(address, func(found topology.Node, clusterID uint64, err error) {
			if err == nil && clusterID == s.layout().State.ClusterId {
				s.addUnlistedNode(found)
			}
			finishProbe()
		})
	}
}

// ListUnlistedCandidates returns the nodes that have recently asked this one to join, and are not listed members.
func (s *Service) ListUnlistedCandidates() []*clusterstate.Member {
	return slices.DeleteFunc(s.listCandidates(), func(candidate *clusterstate.Member) bool { return !s.isUnlisted(candidate.NodeID()) })
}

func (s *Service) isUnlisted(id topology.NodeID) bool {
	member := s.layout().State.FindMember(id)
	return member == nil || member.IsUnlisted()
}

func (s *Service) addUnlistedNode(node topology.Node) {
	if s.isUnlisted(node.ID) && !slices.Contains(s.discovery.nodes, node) {
		s.discovery.nodes = append(s.discovery.nodes, node)
	}
}

// listSilentAddresses returns the members' addresses at which no live member is known. A node that is not a listed
// member itself gets no failure reports, and so knows of none.
func (s *Service) listSilentAddresses() []string {
	isLive := make(map[string]bool)
	var addresses []string
	for _, member := range s.layout().State.Members {
		addresses = append(addresses, member.PeerAddress)
		if s.findSelf().IsWorking() && s.config.Gossip.IsAlive(member.NodeID()) {
			isLive[member.PeerAddress] = true
		}
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return isLive[address] })
}
