package pubsub

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const windowPollInterval = 2 * time.Millisecond

type publication struct {
	publisher Publisher
	channel   Topic
	payload   []byte
	deadline  mono.Time
	done      func(subscriberCount int, err error)

	// isResolved is set once the query has yielded registrations or err.
	isResolved    bool
	registrations []*Registration
	err           error
	// heldBytes is positive once the publication is held. needsQuery is set while its last query has failed.
	heldBytes  int
	needsQuery bool
	// A publication whose patterns exceed maxPagedResultBytes is sent in parts. registrations cover the patterns from firstPattern
	// to just before nextPattern, which are empty for the first and for the last part.
	firstPattern, nextPattern string
	// originBoot and lastSequence number the Messages of a publication that has been handed off. originBoot is otherwise 0.
	originBoot, lastSequence uint64
	// isHandedOff is set once this node has given the publication to its successor.
	isHandedOff bool
}

// hop is a node that gets one copy of a message, for targets.
type hop struct {
	node    topology.NodeID
	region  string
	targets []nodeBoot
}

// nodeBoot identifies the process that made a Registration.
type nodeBoot struct{ node, boot uint64 }

func (r *Registration) toNodeBoot() nodeBoot { return nodeBoot{node: r.Node, boot: r.Boot} }

// sender sends the messages of this node's publishers.
type sender struct {
	*Config
	querier  *querier
	receiver *receiver
	outbox   *outbox
	// queues holds each publisher's unsent messages. The callers of Publish and maxHeldBytes bound it.
	queues              map[int64][]*publication
	retries, heldChecks *eventloop.KeyedTimer[int64]
	notices             *stopNotices
	relays              map[string]topology.NodeID
	lastSequence        uint64
	// successor is the node that gets the held messages. It is 0 until isHandoffDue is set.
	successor    topology.NodeID
	isHandoffDue bool
	// heldPublishers has the keys of the queues with held messages. Other goroutines read it and heldBytes.
	heldPublishers sync.Map
	heldBytes      atomic.Int64
}

func newSender(queries *querier, local *receiver) *sender {
	config := queries.Config
	s := &sender{
		Config: config, querier: queries, receiver: local, outbox: local.outbox,
		queues:  make(map[int64][]*publication),
		notices: queries.recovery.notices, relays: make(map[string]topology.NodeID),
	}
	s.retries = eventloop.NewKeyedTimer(config.Loop, s.drainQueue)
	s.heldChecks = eventloop.NewKeyedTimer(config.Loop, s.checkHeldMessages)
	s.outbox.onTimeout, local.onHandoff = s.checkRelay, s.adoptMessage
	return s
}

func (s *sender) publish(publisherID int64, added *publication) {
	s.queues[publisherID] = append(s.queues[publisherID], added)
	s.resolveMessage(added, added.deadline, nil)
}

// resolveMessage queries the registrations of queued. onSuccess may be nil, and runs before queued is sent.
func (s *sender) resolveMessage(queued *publication, deadline mono.Time, onSuccess func()) {
	query := newQuery(queued.channel)
	query.IncludesPatterns, queued.needsQuery = queued.channel.Kind == Kind_KIND_CHANNEL, false
	query.AllowsPages, query.FirstPattern = queued.publisher.IsApplied, []byte(queued.firstPattern)
	s.querier.queryPages(query, deadline, nil, func(found []*Registration, nextPattern string, err error) {
		if queued.isHandedOff {
			return
		}
		if own := s.querier.recovery.registrar.findOwnRegistration(queued.channel); own != nil && err == nil {
			found = mergeRegistration(found, own)
		}
		queued.registrations, queued.nextPattern, queued.err = found, nextPattern, err
		queued.needsQuery = err != nil && s.holdMessage(queued)
		if err == nil && onSuccess != nil {
			onSuccess()
		}
		if queued.isResolved = !queued.needsQuery; s.queues[queued.publisher.ConnectionID][0] == queued {
			s.drainQueue(queued.publisher.ConnectionID)
		}
	})
}

// mergeRegistration adds a registration to the sorted result of a query.
func mergeRegistration(found []*Registration, added *Registration) []*Registration {
	index, exists := slices.BinarySearchFunc(found, added, compareRegistrations)
	if !exists {
		return slices.Insert(found, index, added)
	}
	found[index].UpdateSequence = max(found[index].UpdateSequence, added.UpdateSequence)
	return found
}

func (s *sender) drainQueue(publisherID int64) {
	queue := s.queues[publisherID]
	for ; len(queue) > 0 && queue[0].isResolved; queue[0], queue = nil, queue[1:] {
		next := queue[0]
		if hops := s.listHops(next.registrations); !slices.ContainsFunc(hops, s.mustWait) {
			s.sendMessage(next, hops)
			if next.nextPattern == "" {
				s.finishMessage(next, sumSubscribers(next.registrations), next.err)
			} else if s.holdMessage(next) {
				next.firstPattern, next.registrations, next.isResolved, next.needsQuery = next.nextPattern, nil, false, true
				break
			} else {
				s.finishMessage(next, sumSubscribers(next.registrations), errTooMuchWork)
			}
		} else if next.heldBytes > 0 {
			s.retries.Add(publisherID, heldWindowPollInterval)
			break
		} else if s.Loop.Now() < next.deadline {
			s.retries.Add(publisherID, windowPollInterval)
			break
		} else if s.holdMessage(next) {
			s.heldChecks.Add(publisherID, 0) // The messages behind it have reached their deadline too.
			break
		} else {
			s.finishMessage(next, 0, kv.ErrPublishWindowFull)
		}
	}
	s.queues[publisherID] = queue
	if len(queue) == 0 {
		delete(s.queues, publisherID)
	}
}

// mustWait reports whether a publisher must wait for the window to next. It waits for no node that is failed or silent, whose
// messages the outbox keeps instead. All publishers wait during a handoff, so that the outbox drains.
func (s *sender) mustWait(next hop) bool {
	return s.successor != 0 || s.outbox.isWindowFull(next.node, s.outbox.countBytes(next.node)) && s.isAnswering(next.node)
}

// listHops returns the subscribers' nodes of this region, and the relay of each other region that has subscribers.
func (s *sender) listHops(registrations []*Registration) (hops []hop) {
	targets := make([]nodeBoot, len(registrations))
	for index, registration := range registrations {
		targets[index] = registration.toNodeBoot()
	}
	slices.SortFunc(targets, func(a, b nodeBoot) int { return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.boot, b.boot)) })
	self := s.Topology.Self()
	for _, target := range slices.Compact(targets) {
		member, isKnown := s.Topology.Node(topology.NodeID(target.node))
		index := slices.IndexFunc(hops, func(other hop) bool { return other.region == member.Region })
		if member.Region == self.Region || !isKnown {
			hops = append(hops, hop{node: topology.NodeID(target.node), region: member.Region, targets: []nodeBoot{target}})
		} else if index >= 0 {
			hops[index].targets = append(hops[index].targets, target)
		} else {
			hops = append(hops, hop{node: s.chooseRelay(member), region: member.Region, targets: []nodeBoot{target}})
		}
	}
	return hops
}

func (s *sender) sendMessage(sent *publication, hops []hop) {
	s.lastSequence++
	message := &Message{
		OriginBoot: uint64(s.BootID), Sequence: s.lastSequence, ClientId: sent.publisher.ClientID, ClientEpoch: sent.publisher.ClientEpoch,
		Shard: sent.channel.Shard, Kind: sent.channel.Kind, Channel: []byte(sent.channel.Name), Payload: sent.payload,
	}
	if sent.originBoot != 0 {
		sent.lastSequence++
		message.OriginBoot, message.Sequence = sent.originBoot, sent.lastSequence
	}
	if sent.firstPattern != "" {
		message.Kind = continuationKind
	}
	updateSequences := make(map[nodeBoot]uint64)
	for _, registration := range sent.registrations {
		target := registration.toNodeBoot()
		updateSequences[target] = max(updateSequences[target], registration.UpdateSequence)
		if registration.Kind == Kind_KIND_PATTERN {
			message.Patterns = append(message.Patterns, registration.Name)
		}
	}
	message.Patterns = slices.CompactFunc(message.Patterns, bytes.Equal)
	for _, next := range hops {
		message.Targets, message.TargetBoots, message.UpdateSequences = message.Targets[:0], message.TargetBoots[:0], message.UpdateSequences[:0]
		for _, target := range next.targets {
			message.Targets, message.TargetBoots = append(message.Targets, target.node), append(message.TargetBoots, target.boot)
			message.UpdateSequences = append(message.UpdateSequences, updateSequences[target])
		}
		if next.node == s.Topology.Self().ID {
			// The negative id of an adopted publication names no connection.
			message.ConnectionId, message.CommandNumber = max(sent.publisher.ConnectionID, 0), sent.publisher.CommandNumber
			s.receiver.receiveMessage(peer.Marshal(message), nil)
		} else {
			message.ConnectionId, message.CommandNumber = 0, 0
			s.outbox.sendMessage(next.node, peer.Marshal(message), nil)
		}
	}
}
