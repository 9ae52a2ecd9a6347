package bootstrap

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	clusterstate "sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/control/membership/gossip"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// The time between attempts to join grows from gossip.TickInterval to maxJoinInterval.
	maxJoinInterval = time.Second
	joinTimeout     = 3 * time.Second
	// joinIntervalPerCandidate lengthens that time before init, so that a join address gets at most 100 requests a second.
	joinIntervalPerCandidate = 10 * time.Millisecond
	// A node counts for the init record until it has missed maxMissedAttemptCount attempts.
	maxMissedAttemptCount = 5
	maxCandidateCount     = 8 * topology.MaxPositionCount
	// rememberedAddressCount is how many stored members a node asks in one attempt, besides its join addresses.
	rememberedAddressCount = 3
)

// join is the state of both sides: a node that asks to join, and a node that is asked before the cluster exists.
type join struct {
	method       *peer.Method
	attemptCount int
	nextAttempt  mono.Time
	// askedAddresses holds the addresses with a request outstanding.
	askedAddresses map[string]bool
	// hasReplied holds whether the last request to an address got a reply. It lacks the addresses that are down.
	hasReplied map[string]bool
	// isAdmissionPending keeps several members from admitting this node at once, which would make them conflict.
	isAdmissionPending bool
	// isProbingOriginal delays joining until CheckForOriginal has finished.
	isProbingOriginal bool
	refusal           string
	// candidates holds the nodes that have asked this one to join recently, and are not listed members.
	candidates []*candidate
	// roundTrips is the smallest round trip of a request to each region.
	roundTrips map[string]time.Duration
}

type candidate struct {
	member      *clusterstate.Member
	expiresAt   mono.Time
	orphanCount int
	// remainingCopyCount and existingMember are those of the last JoinRequest.
	remainingCopyCount uint32
	existingMember     string
}

func (c *candidate) describeRemoval() string {
	if c.remainingCopyCount == 0 {
		return "it was removed"
	}
	return fmt.Sprintf("it was removed, and stays for archives or copies that may be the last ones (%d): keep its data directory, "+
		"and see its /v1/stats and sunkv shard copies", c.remainingCopyCount)
}

// ListJoiningNodes returns the nodes that have recently asked this one to join, and are not admitted.
func (s *Service) ListJoiningNodes() (nodes []adminapi.JoiningNode) {
	for _, c := range s.join.candidates {
		known := s.layout().State.FindMember(c.member.NodeID())
		// A removed node without orphans and copies is about to exit.
		if s.config.Loop.Now() >= c.expiresAt || known != nil && !known.IsUnlisted() || known.IsRetired() && c.orphanCount == 0 && c.remainingCopyCount == 0 {
			continue
		}
		node := adminapi.JoiningNode{Node: c.member.ToNode(), OrphanCount: c.orphanCount}
		node.Cause = "the catalog has not committed its admission, or no member can dial its peer address " + c.member.PeerAddress
		if known.IsRetired() {
			node.Cause = c.describeRemoval()
		} else if err := clusterstate.NewEditor(s.layout()).AdmitNode(node.Node, s.config.Gossip.IsAlive); err != nil {
			node.Cause = err.Error()
		}
		if nodes = append(nodes, node); len(nodes) == adminapi.MaxJoiningNodeCount {
			break
		}
	}
	return nodes
}

// CandidateCount returns the number of nodes, including this one, that wait here for the cluster to be initialized.
func (s *Service) CandidateCount() int { return len(s.listCandidates()) }

// TryJoin asks other nodes to admit this one, until the State lists it with its current name and addresses.
func (s *Service) TryJoin() {
	j, now, self := &s.join, s.config.Loop.Now(), s.findSelf()
	if now < j.nextAttempt || j.isProbingOriginal || !self.IsUnlisted() && self.ToNode() == s.config.Self && !s.config.Gossip.IsCutOff() {
		return
	}
	j.attemptCount++
	j.nextAttempt = now.Add(min(time.Duration(j.attemptCount)*gossip.TickInterval/8, maxJoinInterval))
	addresses := slices.Clone(s.config.JoinAddresses)
	for count := 0; count < rememberedAddressCount && len(s.layout().Nodes) > 0; count++ {
		addresses = append(addresses, s.layout().Nodes[s.config.Loop.Rand().IntN(len(s.layout().Nodes))].PeerAddress)
	}
	for _, address := range addresses {
		if !j.askedAddresses[address] && address != s.config.Self.PeerAddress {
			j.askedAddresses[address] = true
			s.askToJoin(address, func() { delete(j.askedAddresses, address) })
		}
	}
}

func (s *Service) askToJoin(address string, done func()) {
	s.config.Network.Discover(address, func(node topology.Node, clusterID uint64, err error) {
		if ownClusterID := s.layout().State.ClusterId; err != nil || node.ID == s.config.Self.ID || ownClusterID != 0 && clusterID != ownClusterID {
			s.config.Logger.Debug("not joining through an address", "address", address, "cluster_id", clusterID, "error", err)
			delete(s.join.hasReplied, address)
			done()
			return
		}
		s.recordAddress(node)
		s.sendMovedNodes(node.ID)
		s.sendJoinRequest(address, node, clusterID != 0, done)
	})
}

// sendJoinRequest asks a member for admission only after a reply from it, for which it has dialed this node's PeerAddress.
// A node that no member can dial would get slots, and fail all their requests.
func (s *Service) sendJoinRequest(address string, node topology.Node, isMember bool, done func()) {
	j := &s.join
	hadReplied := j.hasReplied[address]
	isAdmission := isMember && !j.isAdmissionPending && hadReplied
	j.isAdmissionPending = j.isAdmissionPending || isAdmission
	request, sent := &JoinRequest{Node: s.describeSelf(), Version: s.layout().State.Version}, s.config.Loop.Now()
	request.OrphanCount, request.IsAnnouncement = uint32(s.config.CountOrphans()), isMember && !isAdmission
	request.RemainingCopyCount = uint32(s.config.CountRemainingCopies())
	request.ExistingMember, _ = s.findOwnDialer()
	j.method.Call(node.ID, peer.ClassReplication, peer.Marshal(request), joinTimeout, func(payload []byte, err error) {
		j.isAdmissionPending = j.isAdmissionPending && !isAdmission
		if j.hasReplied[address] = err == nil; err != nil && hadReplied {
			delete(j.hasReplied, address) // An admission also times out while the catalog is unavailable.
		}
		if err == nil && isMember && !hadReplied && !j.isAdmissionPending {
			s.sendJoinRequest(address, node, isMember, done)
			return
		}
		done()
		var reply JoinReply
		if err == nil && !request.IsAnnouncement && reply.UnmarshalVT(payload) == nil {
			s.recordJoinRoundTrip(node.Region, sent)
			s.receiveJoinReply(&reply)
		}
	})
}

// IsUndialable reports whether other nodes accept this node's connections, but none replies to its requests to join.
func (s *Service) IsUndialable() bool {
	return len(s.join.hasReplied) > 0 && !slices.Contains(slices.Collect(maps.Values(s.join.hasReplied)), true)
}

func (s *Service) recordJoinRoundTrip(region string, sent mono.Time) {
	if known, ok := s.join.roundTrips[region]; !ok || s.config.Loop.Now().Sub(sent) < known {
		s.join.roundTrips[region] = s.config.Loop.Now().Sub(sent)
	}
}

func (s *Service) receiveJoinReply(reply *JoinReply) {
	if reply.Refusal != "" && reply.Refusal != s.join.refusal {
		s.config.Logger.Error("the cluster refuses this node", "cause", reply.Refusal)
	}
	s.join.refusal = reply.Refusal
	s.join.nextAttempt = max(s.join.nextAttempt, s.config.Loop.Now().Add(time.Duration(reply.RetryAfterMs)*time.Millisecond))
	s.config.AdoptState(reply.State)
}

func (s *Service) serveJoin(message peer.Message, reply func([]byte)) {
	var request JoinRequest
	if request.UnmarshalVT(message.Payload) != nil || request.Node.NodeID() != message.From {
		return
	}
	answer := func(err error) {
		result := &JoinReply{State: s.layout().State.Subtract(request.Version), RetryAfterMs: uint32(s.computeRetryDelay().Milliseconds())}
		if errors.Is(err, clusterstate.ErrInvalid) {
			// A refused node that has a State needs the current one to find the shards of its replicas.
			if result.Refusal = err.Error(); request.Version == 0 {
				result.State = nil
			}
		}
		reply(peer.Marshal(result))
	}
	node := request.Node.ToNode()
	known := s.layout().State.FindMember(node.ID)
	err := clusterstate.ValidateNode(node)
	if err == nil && (known == nil || known.IsUnlisted()) {
		s.addCandidate(node, &request)
	}
	if err == nil {
		s.recordAddress(node)
		s.sendMovedNodes(node.ID)
	}
	switch {
	case request.IsAnnouncement:
		reply(nil)
	case err != nil, s.layout().State.Version == 0, known.IsRetired(), !known.IsUnlisted() && known.ToNode() == node:
		answer(err)
	default:
		edit := s.layout().State.NewEdit(node.ID, &clusterstate.Edit_Admission{Admission: request.Node})
		// The trial keeps a node that is refused on every attempt from writing to the catalog each time.
		if err := clusterstate.NewEditor(s.layout()).Apply(edit, s.config.Gossip.IsAlive); err != nil {
			answer(err)
		} else {
			s.config.SubmitEdit(edit, answer)
		}
	}
}

// computeRetryDelay returns how long a node that has asked this one to join should wait before its next attempt.
func (s *Service) computeRetryDelay() time.Duration {
	if s.layout().State.Version > 0 {
		return 0
	}
	return time.Duration(len(s.join.candidates)) * joinIntervalPerCandidate
}

func (s *Service) addCandidate(node topology.Node, request *JoinRequest) {
	now := s.config.Loop.Now()
	s.join.candidates = slices.DeleteFunc(s.join.candidates, func(c *candidate) bool {
		return c.member.PeerAddress == node.PeerAddress || now >= c.expiresAt
	})
	if len(s.join.candidates) < maxCandidateCount {
		lifetime := maxMissedAttemptCount * max(maxJoinInterval, s.computeRetryDelay())
		s.join.candidates = append(s.join.candidates, &candidate{
			member: describeCandidate(node, request.Node.AdmittedBootId), expiresAt: now.Add(lifetime), orphanCount: int(request.OrphanCount), existingMember: request.ExistingMember,
			remainingCopyCount: request.RemainingCopyCount,
		})
	}
}

// FindCandidateBootID returns the boot in which id last asked this node to join, or 0.
func (s *Service) FindCandidateBootID(id topology.NodeID) uint64 {
	for _, c := range s.join.candidates {
		if c.member.NodeID() == id {
			return c.member.AdmittedBootId
		}
	}
	return 0
}

func describeCandidate(node topology.Node, bootID uint64) *clusterstate.Member {
	member := clusterstate.NewMember(node)
	member.AdmittedBootId = bootID
	return member
}

func (s *Service) describeSelf() *clusterstate.Member {
	return describeCandidate(s.config.Self, uint64(s.config.BootID))
}

func (s *Service) listCandidates() []*clusterstate.Member {
	members := []*clusterstate.Member{s.describeSelf()}
	for _, c := range s.join.candidates {
		if s.config.Loop.Now() < c.expiresAt {
			members = append(members, c.member)
		}
	}
	return members
}
