package bootstrap

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/control/catalog"
	clusterstate "sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/control/membership/gossip"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	initCallTimeout = 3 * time.Second
	// maxInitAttemptCount limits the ballots of one call, and initBackoff bounds the random delay between two of them.
	maxInitAttemptCount = 8
	initBackoff         = time.Second
	// ballotRoundShift leaves the low bits of a ballot to a random number that distinguishes the proposers.
	ballotRoundShift = 44
)

var (
	errPreempted   = errors.New("another node is initializing the cluster")
	errRecentStart = errors.New("a node at a join address has only just started")
)

// initializer agrees on the init record by single-decree Paxos. A proposer's quorum is itself and every node that it
// can reach by following join addresses, so two proposers whose join addresses lead to a common node choose one record.
type initializer struct {
	method *peer.Method
	// acceptor is replaced, never modified.
	acceptor      *Acceptor
	highestBallot uint64
}

// ballot is one attempt of a proposer.
type ballot struct {
	number    uint64
	settings  []byte
	acceptors []topology.NodeID
	addresses map[string]bool
	// prior is the reply with the highest accepted ballot.
	prior      *Acceptor
	candidates []*clusterstate.Member
	// existingMember is that of any reply, and retryDelay the longest InitReply.RetryAfterMs.
	existingMember string
	retryDelay     time.Duration
	pendingCount   int
	err            error
	done           func(error)
}

// Init forms a cluster from the nodes that wait to join, with the default settings changed by the JSON object patch.
// It succeeds without any change if the cluster is initialized already.
func (s *Service) Init(patch []byte, done func(error)) {
	settings, err := clusterstate.PatchSettings(clusterstate.DefaultSettings(), patch)
	s.config.Loop.Defer(func() {
		if err != nil {
			done(err)
		} else {
			s.attemptInit(settings, maxInitAttemptCount, done)
		}
	})
}

func (s *Service) attemptInit(settings []byte, attemptsLeft int, done func(error)) {
	if s.layout().State.Version > 0 {
		done(nil)
		return
	}
	random := s.config.Loop.Rand()
	round := max(s.initializer.highestBallot, s.initializer.acceptor.PromisedBallot)>>ballotRoundShift + 1
	b := &ballot{number: round<<ballotRoundShift | random.Uint64N(1<<ballotRoundShift), settings: settings, addresses: make(map[string]bool)}
	b.done = func(err error) {
		switch {
		case s.layout().State.Version > 0:
			done(nil)
		case errors.Is(err, errRecentStart) && attemptsLeft > 1:
			s.config.Loop.NewTimer(func() { s.attemptInit(settings, attemptsLeft-1, done) }).Reset(b.retryDelay)
		case errors.Is(err, errPreempted) && attemptsLeft > 1:
			s.config.Loop.NewTimer(func() { s.attemptInit(settings, attemptsLeft-1, done) }).Reset(time.Duration(random.Int64N(int64(initBackoff))))
		default:
			done(err)
		}
	}
	s.initializer.highestBallot = b.number
	s.prepareAt(b, s.config.Self)
}

// prepareAt asks a node for a promise, and then the nodes at its join addresses.
func (s *Service) prepareAt(b *ballot, node topology.Node) {
	if slices.Contains(b.acceptors, node.ID) {
		return
	}
	b.acceptors = append(b.acceptors, node.ID)
	b.addresses[node.PeerAddress] = true
	sent := s.config.Loop.Now()
	s.callAcceptor(b, node.ID, nil, s.proposeRecord, func(reply *InitReply) {
		s.recordJoinRoundTrip(node.Region, sent)
		if reply.Acceptor.AcceptedBallot > b.prior.GetAcceptedBallot() {
			b.prior = reply.Acceptor
		}
		b.candidates = append(b.candidates, reply.Candidates...)
		b.existingMember = cmp.Or(b.existingMember, reply.ExistingMember)
		b.retryDelay = max(b.retryDelay, time.Duration(reply.RetryAfterMs)*time.Millisecond)
		for _, address := range reply.JoinAddresses {
			s.prepareAtAddress(b, address)
		}
	})
}

func (s *Service) prepareAtAddress(b *ballot, address string) {
	if b.addresses[address] {
		return
	}
	b.addresses[address] = true
	b.pendingCount++
	s.config.Network.Discover(address, func(node topology.Node, _ uint64, err error) {
		if err != nil {
			err = fmt.Errorf("every join address must answer, but %s does not: %w", address, err)
		} else {
			s.prepareAt(b, node)
		}
		b.finishCall(err, s.proposeRecord)
	})
}

// finishCall counts a finished call. After the last one it ends the ballot on an error, or starts the next phase.
func (b *ballot) finishCall(err error, nextPhase func(*ballot)) {
	b.err = cmp.Or(b.err, err)
	if b.pendingCount--; b.pendingCount == 0 && b.err != nil {
		b.done(b.err)
	} else if b.pendingCount == 0 {
		nextPhase(b)
	}
}

func (s *Service) callAcceptor(b *ballot, node topology.NodeID, proposal *clusterstate.State, nextPhase func(*ballot), onAgreement func(*InitReply)) {
	b.pendingCount++
	request := peer.Marshal(&InitRequest{Ballot: b.number, Proposal: proposal})
	s.initializer.method.Call(node, peer.ClassReplication, request, initCallTimeout, func(payload []byte, err error) {
		var reply InitReply
		if err == nil {
			err = reply.UnmarshalVT(payload)
		}
		switch {
		case err != nil:
			err = fmt.Errorf("node %x at a join address: %w", node, err)
		case reply.Committed != nil:
			s.config.AdoptState(reply.Committed)
			err = errPreempted
		case reply.Acceptor.GetPromisedBallot() != b.number:
			s.initializer.highestBallot = max(s.initializer.highestBallot, reply.Acceptor.GetPromisedBallot())
			err = errPreempted
		default:
			onAgreement(&reply)
		}
		b.finishCall(err, nextPhase)
	})
}

func (s *Service) proposeRecord(b *ballot) {
	proposal := b.prior.GetAccepted()
	if proposal == nil {
		var err error
		if proposal, err = s.buildInitRecord(b.candidates, b.settings); err == nil && b.retryDelay > 0 {
			err = errRecentStart
		}
		if err = cmp.Or(newExistingClusterError(b.existingMember), err); err != nil {
			b.done(err)
			return
		}
	}
	for _, node := range b.acceptors {
		s.callAcceptor(b, node, proposal, func(b *ballot) {
			s.config.AdoptState(proposal)
			b.done(errors.New("the agreed init record is corrupt"))
		}, func(*InitReply) {})
	}
}

func (s *Service) serveInit(message peer.Message, reply func([]byte)) {
	var request InitRequest
	if request.UnmarshalVT(message.Payload) != nil {
		return
	}
	if s.layout().State.Version > 0 {
		reply(peer.Marshal(&InitReply{Committed: s.layout().State}))
		return
	}
	acceptor := s.initializer.acceptor
	if request.Ballot >= acceptor.PromisedBallot {
		acceptor = &Acceptor{PromisedBallot: request.Ballot, AcceptedBallot: acceptor.AcceptedBallot, Accepted: acceptor.Accepted}
		if request.Proposal != nil {
			acceptor.AcceptedBallot, acceptor.Accepted = request.Ballot, request.Proposal
		}
		s.initializer.acceptor = acceptor
	}
	s.config.StoreMessage(acceptorKey, acceptor, func() {
		existingMember, remaining := s.findExistingMember()
		reply(peer.Marshal(&InitReply{
			Acceptor: acceptor, JoinAddresses: s.config.JoinAddresses, Candidates: s.listCandidates(),
			ExistingMember: existingMember, RetryAfterMs: uint32(max(remaining, 0).Milliseconds()),
		}))
	})
}

// buildInitRecord puts the system shards in this node's region and the two nearest locations.
func (s *Service) buildInitRecord(candidates []*clusterstate.Member, settings []byte) (*clusterstate.State, error) {
	slices.SortStableFunc(candidates, func(a, b *clusterstate.Member) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	e := clusterstate.NewEditor(s.layout())
	for _, member := range slices.CompactFunc(candidates, func(a, b *clusterstate.Member) bool { return a.Id == b.Id }) {
		if err := e.AddRegion(member.Region); err != nil {
			return nil, fmt.Errorf("--region of node %q: %w", member.Name, err)
		}
		if err := e.AdmitBoot(member.ToNode(), member.AdmittedBootId, s.config.Gossip.IsAlive); err != nil {
			return nil, err
		}
	}
	e.Next.InitialRegions = countRegionNodes(e.Next.Members)
	e.AssignInitialSlots()
	// Version 0 has no system shards to validate.
	first, err := clusterstate.NewLayout(&clusterstate.State{Members: e.Next.Members, InitialRegions: e.Next.InitialRegions})
	if err != nil {
		return nil, err
	}
	regions := slices.Clone(first.RegionNames)
	if len(regions) < shard.VoterCount {
		return nil, fmt.Errorf("a cluster needs %d regions, but only nodes of %q have asked to join", shard.VoterCount, regions)
	}
	regions = s.chooseCatalogRegions(regions)
	random := s.config.Loop.Rand()
	e.Next.ClusterId, e.Next.Settings, e.Next.ClusterVersion = random.Uint64()|1, settings, uint32(s.config.InitialVersion)
	recordShardCount := catalog.MinRecordShardCount
	for _, initial := range e.Next.InitialRegions {
		recordShardCount = max(recordShardCount, int(initial.NodeCount))
	}
	for index, name := range catalog.ListSystemShardNames(cmp.Or(s.config.RecordShardCount, recordShardCount)) {
		voters := make([]topology.Node, shard.VoterCount)
		for voter := range voters {
			voters[voter] = first.Regions[regions[(index+voter)%shard.VoterCount]].FindOwner(topology.ComputeSlot(name)).ToNode()
		}
		e.Next.SystemShards = append(e.Next.SystemShards, peer.Marshal(shard.NewConfig(shard.ID(random.Uint64()|1), name, voters)))
	}
	return e.Next, nil
}

// chooseCatalogRegions sorts regions, and returns those of the system shards' voters. This node knows only its own round
// trips, so any two regions at about the same distance from it may be colocated.
func (s *Service) chooseCatalogRegions(regions []string) []string {
	findRoundTrip := func(region string) time.Duration {
		if region == s.config.Self.Region {
			return 0
		}
		return cmp.Or(s.join.roundTrips[region], gossip.UnknownRoundTrip)
	}
	slices.SortStableFunc(regions, func(a, b string) int { return cmp.Compare(findRoundTrip(a), findRoundTrip(b)) })
	chosen, _ := topology.SelectVoters(regions, shard.VoterCount, func(a, b string) bool {
		return (findRoundTrip(a) - findRoundTrip(b)).Abs() <= topology.MaxLocalRoundTrip
	})
	return chosen
}

// countRegionNodes lists the largest region first. Only the first region's nodes get adjacent ranges of slots, and that saves
// the most peers where the ranges are smallest.
func countRegionNodes(members []*clusterstate.Member) (regions []*clusterstate.InitialRegion) {
	for _, member := range members {
		index := slices.IndexFunc(regions, func(region *clusterstate.InitialRegion) bool { return region.Name == member.Region })
		if index < 0 {
			index, regions = len(regions), append(regions, &clusterstate.InitialRegion{Name: member.Region})
		}
		regions[index].NodeCount++
	}
	slices.SortFunc(regions, func(a, b *clusterstate.InitialRegion) int {
		return cmp.Or(cmp.Compare(b.NodeCount, a.NodeCount), cmp.Compare(a.Name, b.Name))
	})
	return regions
}
