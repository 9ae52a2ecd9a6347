package router

import (
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// maxProbeDelay is how long a replica that knows no suitable leader delays its reply to a probe.
	maxProbeDelay        = 400 * time.Millisecond
	maxDelayedProbeCount = 1 << 16
	maxSmallResultBytes  = 4 << 10
)

type delayedProbe struct {
	minTerm uint64
	reply   func([]byte)
	timer   eventloop.Timer
}

// server executes the attempts of other nodes, and answers their probes.
type server struct {
	router *Router
	host   shard.Host
	// lastWriteAttempts holds the highest id of a write attempt from each boot. Entries are never removed, because a
	// duplicate can arrive after its sender has reported the refusal and stopped.
	lastWriteAttempts map[topology.BootID]uint64
	delayedProbes     map[shard.ID][]*delayedProbe
	delayedProbeCount int
	// longBlocks holds the unanswered reads whose BlockFor exceeds maxUnwatchedBlock.
	longBlocks map[attemptKey]struct{}
	delays     peer.DelayEstimator
	clocks     map[topology.NodeID]senderClock
	// callers holds the nodes that have sent an attempt or a probe, and so may have a cached route to this one.
	callers        map[topology.NodeID]bool
	resultBacklogs map[topology.NodeID]*resultBacklog
	resultQueues   map[topology.NodeID]*resultQueue
	// largePopShards holds, for each node, the shards whose pops have had large results since its link's queue was empty.
	largePopShards map[topology.NodeID]map[shard.ID]bool
	// resultCredits holds, for each node, the bytes that late results of writes with a token may still add to its link's queue.
	resultCredits map[topology.NodeID]int
	// fillBudgets holds the budget of the large fills to each region.
	fillBudgets map[string]*flow.Budget
}

func newServer(router *Router) *server {
	s := &server{
		router: router, host: router.config.Host, longBlocks: make(map[attemptKey]struct{}), callers: make(map[topology.NodeID]bool),
		lastWriteAttempts: make(map[topology.BootID]uint64), delayedProbes: make(map[shard.ID][]*delayedProbe),
		clocks: make(map[topology.NodeID]senderClock), resultQueues: make(map[topology.NodeID]*resultQueue),
		resultBacklogs: make(map[topology.NodeID]*resultBacklog), largePopShards: make(map[topology.NodeID]map[shard.ID]bool),
		resultCredits: make(map[topology.NodeID]int),
	}
	router.config.Network.Handle(kindClockExchange, s.receiveClockExchange)
	return s
}

// replyAddress is what the reply to an attempt needs of it.
type replyAddress struct {
	to           topology.NodeID
	class        peer.Class
	id           uint64
	relayTo      uint64
	shardID      shard.ID
	routeVersion uint64
	// deadline is that of a write.
	deadline mono.Time
	isPop    bool
	hasToken bool
	write    writeKey
	// fill is for the sender's cache, unless fillOrigin is nil.
	fill       []byte
	fillOrigin *shard.FillOrigin
	// isRemote becomes Reply.IsRemote.
	isRemote bool
}

func (s *server) receiveAttempt(message peer.Message) {
	var received Attempt
	if received.UnmarshalVT(message.Payload) != nil || (received.Write == nil) == (received.Read == nil && received.BlockedIdDeltas == nil) {
		return
	}
	s.callers[message.From] = true
	boot := message.FromBoot
	if received.OriginNode != 0 {
		boot = topology.BootID(received.OriginBoot)
	}
	if received.Write != nil {
		// A refusal is final only if no duplicate of the attempt runs later. An overtaken attempt counts as lost.
		if received.Id <= s.lastWriteAttempts[boot] {
			return
		}
		s.lastWriteAttempts[boot] = received.Id
	}
	if s.refuseIfExpired(&received, message) {
		return
	}
	address := replyAddress{
		to: message.From, class: message.Class, id: received.Id, relayTo: received.OriginNode,
		shardID: shard.ID(received.ShardId), routeVersion: received.RouteVersion, isPop: received.IsPop, hasToken: received.HasToken,
		deadline: s.router.loop.Now().Add(time.Duration(received.WriteTimeoutMs) * time.Millisecond),
		write:    writeKey{boot, received.Write.GetSequence()},
	}
	done := func(outcome shard.Outcome, result []byte) { s.sendReply(address, outcome, result) }
	if read := received.Read; read.GetNeedsFill() && s.router.config.Caches != nil {
		done = func(outcome shard.Outcome, result []byte) { s.replyWithFill(address, read, outcome, result) }
	}
	switch {
	case received.RelayTo != 0 && received.Read != nil && s.router.isRelayCongested(topology.NodeID(received.RelayTo)):
		address.shardID = 0
		s.sendReply(address, shard.OutcomeOverloaded, nil)
	case received.IsPop && s.hasResultBacklog(message.From, address.shardID), received.Write != nil && s.hasQueuedResult(address):
		done(shard.OutcomeOverloaded, nil)
	case received.RelayTo != 0:
		if !s.relayAttempt(&received, message) {
			// Without a route, the reply makes the sender search again.
			address.shardID = 0
			s.sendReply(address, shard.OutcomeRedirect, nil)
		}
	case received.Write != nil:
		received.Write.Session = uint64(boot)
		s.host.Propose(shard.ID(received.ShardId), received.Write, done)
	case received.Read == nil:
		s.refuseUnknownBlocks(boot, address, received.BlockedIdDeltas)
	case s.router.isLinkFull(message.From, peer.ClassRead, true):
		// Earlier results were much larger than the sender expected.
		done(shard.OutcomeOverloaded, nil)
	default:
		s.executeRead(shard.ID(received.ShardId), received.Read, &address.isRemote, s.trackLongBlock(attemptKey{boot, received.Id}, received.Read, done))
	}
}

func (s *server) executeRead(id shard.ID, read *Read, isRemote *bool, done func(shard.Outcome, []byte)) {
	status, hasReplica := s.host.Status(id)
	if len(read.CacheShard) > 0 && !status.HasLease {
		s.executeCacheRead(read, isRemote, done)
		return
	}
	if !hasReplica {
		done(shard.OutcomeRedirect, nil)
		return
	}
	s.host.Read(id, s.buildRequest(string(status.Config.Name), read), done)
}

func (s *server) buildRequest(name string, read *Read) *kv.Request {
	return &kv.Request{
		Shard: name, Keys: kv.Keys{Hashes: read.KeyHashes, All: read.AllKeys}, Payload: read.Payload,
		Deadline: s.router.loop.Now().Add(time.Duration(read.TimeoutMs) * time.Millisecond),
		BlockFor: time.Duration(read.BlockForMs) * time.Millisecond, WaitID: read.WaitId,
	}
}

func (s *server) sendReply(address replyAddress, outcome shard.Outcome, result []byte) {
	// The size of a result is known only now. Small ones still pass, so that a hot shard does not starve the others.
	if address.class == peer.ClassRead && len(result) > maxSmallResultBytes && s.router.isLinkFull(address.to, peer.ClassRead, false) {
		outcome, result = shard.OutcomeOverloaded, nil
	}
	if address.class == peer.ClassReplication && outcome == shard.OutcomeDone {
		if class, isTimely := s.chooseResultClass(address, len(result)); class == peer.ClassReplication || s.admitLargeResult(address, len(result), isTimely) {
			address.class = class
		} else {
			outcome, result = shard.OutcomeResultLost, nil
		}
	}
	reply := &Reply{Id: address.id, Outcome: uint32(outcome), Result: result, RelayTo: address.relayTo, Fill: address.fill, FillOrigin: address.fillOrigin, IsRemote: address.isRemote}
	// A detached shard has lost the name that the sender asks for, so it answers like a dropped one.
	if status, hasReplica := s.host.Status(address.shardID); hasReplica && !status.Config.IsDetached() {
		reply.AppliedIndex = status.AppliedIndex
		// A leader without a lease may have been deposed, which fills its queue and which an isolated node cannot learn. A route
		// without a leader makes the sender search. The status of a suspended leader or a candidate already names none.
		mayBeDeposed := !status.HasLease && (outcome == shard.OutcomeOverloaded || outcome == shard.OutcomeRedirect && s.router.config.Liveness.IsIsolated())
		if mayBeDeposed && status.IsLeader {
			status.Leader = 0
		}
		if mayBeDeposed || outcome == shard.OutcomeRedirect || computeStatusVersion(status) > address.routeVersion {
			reply.Route = buildRoute(status)
		}
	}
	if address.isPop && len(result) > maxSmallResultBytes {
		s.recordLargePop(address)
	}
	if address.class == peer.ClassLargeWrite {
		s.sendLargeResult(address, peer.Marshal(reply))
		s.router.config.Network.Send(address.to, peer.ClassReplication, kindReply, peer.Marshal(&Reply{Id: address.id, Outcome: outcomeResultQueued, RelayTo: address.relayTo}))
	} else {
		s.router.config.Network.Send(address.to, address.class, kindReply, peer.Marshal(reply))
	}
}

// relayAttempt returns false if the attempt did not leave this node.
func (s *server) relayAttempt(received *Attempt, message peer.Message) bool {
	target := topology.NodeID(received.RelayTo)
	received.RelayTo, received.OriginNode, received.OriginBoot = 0, uint64(message.From), uint64(message.FromBoot)
	// A relay may share no shard, and so no heartbeats, with its target.
	if received.Write != nil {
		s.router.startHeartbeats(target)
	}
	isReachable := s.router.config.Liveness.IsResponsive(target) || !s.router.isKnownSilent(target)
	return isReachable && s.router.config.Network.Send(target, message.Class, kindAttempt, peer.Marshal(received))
}

func (s *server) relayReply(reply *Reply, class peer.Class) {
	origin := topology.NodeID(reply.RelayTo)
	reply.RelayTo = 0
	s.router.config.Network.Send(origin, class, kindReply, peer.Marshal(reply))
}

func (s *server) receiveProbe(message peer.Message, reply func([]byte)) {
	var probe Probe
	if probe.UnmarshalVT(message.Payload) != nil {
		return
	}
	s.callers[message.From] = true
	if probe.RelayTo != 0 {
		s.relayProbe(&probe, reply)
		return
	}
	if probe.MinTerm == 0 {
		reply = s.serveCacheProbe(&probe, reply)
	}
	id, isExpected := s.host.FindShard(string(probe.Name))
	if first := probe.FirstConfig; (!isExpected || id != first.ShardID()) && len(first.GetMembers()) == shard.VoterCount && first.FindNode(s.router.self) != nil {
		s.host.CreateShard(first)
		// The sender's record may precede a replacement.
		if status, hasReplica := s.host.Status(first.ShardID()); !hasReplica || string(status.Config.Name) == string(probe.Name) {
			id, isExpected = first.ShardID(), true
		}
	}
	if !isExpected {
		reply(nil)
		return
	}
	if status, hasReplica := s.host.Status(id); hasReplica && s.knowsLeader(status, probe.MinTerm) || s.delayedProbeCount >= maxDelayedProbeCount {
		reply(s.encodeRoute(id))
		return
	}
	if record := s.router.config.RecordLocalRequest; record != nil && message.From == s.router.self {
		record(id)
	}
	// A replica with a waiting request elects first.
	s.executeRead(id, &Read{TimeoutMs: uint32(maxProbeDelay.Milliseconds())}, new(bool), func(shard.Outcome, []byte) {})
	s.delayProbe(id, &delayedProbe{minTerm: probe.MinTerm, reply: reply})
}

func (s *server) knowsLeader(status shard.Status, minTerm uint64) bool {
	return !s.isStalledLeader(status) && (status.IsLeader || status.Leader != 0 && status.Term >= minTerm)
}

// isStalledLeader reports a leader that is about to lose its lease. If it confirmed its role, the searching node would
// wait for another attempt's timeout instead of for the successor.
func (s *server) isStalledLeader(status shard.Status) bool {
	monitor := s.router.config.Liveness
	return status.IsLeader && (monitor.IsLogStalled() || monitor.IsApplyStalled())
}

func (s *server) encodeRoute(id shard.ID) []byte {
	status, hasReplica := s.host.Status(id)
	if !hasReplica {
		return nil
	}
	if s.isStalledLeader(status) {
		status.Leader = 0
	}
	route := buildRoute(status)
	route.IsLeaderResponsive = s.router.config.Liveness.IsResponsive(status.Leader)
	if describeWait := s.router.config.DescribeWait; describeWait != nil && status.Leader == 0 {
		route.WaitCause = describeWait(status.Config)
	}
	return peer.Marshal(route)
}

func (s *server) delayProbe(id shard.ID, delayed *delayedProbe) {
	delayed.timer = s.router.loop.NewTimer(func() {
		s.answerMatchingProbes(id, func(other *delayedProbe) bool { return other == delayed })
	})
	delayed.timer.Reset(maxProbeDelay)
	s.delayedProbes[id] = append(s.delayedProbes[id], delayed)
	s.delayedProbeCount++
}

// answerProbes answers the delayed probes of id that status satisfies.
func (s *server) answerProbes(id shard.ID, status shard.Status) {
	if len(s.delayedProbes[id]) > 0 {
		s.answerMatchingProbes(id, func(delayed *delayedProbe) bool { return s.knowsLeader(status, delayed.minTerm) })
	}
}

func (s *server) answerMatchingProbes(id shard.ID, matches func(*delayedProbe) bool) {
	s.delayedProbes[id] = slices.DeleteFunc(s.delayedProbes[id], func(delayed *delayedProbe) bool {
		if !matches(delayed) {
			return false
		}
		delayed.timer.Stop()
		delayed.reply(s.encodeRoute(id))
		s.delayedProbeCount--
		return true
	})
	if len(s.delayedProbes[id]) == 0 {
		delete(s.delayedProbes, id)
	}
}
