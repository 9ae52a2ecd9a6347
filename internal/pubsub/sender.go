package pubsub

import (
	"bytes"
	"slices"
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
}

// hop is a node that gets one copy of a message, for targets.
type hop struct {
	node    topology.NodeID
	region  string
	targets []uint64
	// relay is nil within this region.
	relay *relay
}

// sender sends the messages of this node's publishers.
type sender struct {
	*Config
	querier      *querier
	droppedCount *atomic.Uint64
	// queues holds each publisher's unsent messages. The callers of Publish bound it.
	queues       map[int64][]*publication
	retries      *eventloop.KeyedTimer[int64]
	windows      map[topology.NodeID]*window
	notices      *stopNotices
	linkUsers    *linkUsers
	relays       map[string]*relay
	lastSequence uint64
}

func newSender(config *Config, queries *querier, droppedCount *atomic.Uint64) *sender {
	s := &sender{
		Config: config, querier: queries, droppedCount: droppedCount,
		queues: make(map[int64][]*publication), windows: make(map[topology.NodeID]*window),
		notices: newStopNotices(config), linkUsers: newLinkUsers(config), relays: make(map[string]*relay),
	}
	s.retries = eventloop.NewKeyedTimer(config.Loop, s.drainQueue)
	return s
}

func (s *sender) publish(publisherID int64, added *publication) {
	s.queues[publisherID] = append(s.queues[publisherID], added)
	query := newQuery(added.channel)
	query.IncludesPatterns = added.channel.Kind == Kind_KIND_CHANNEL
	s.querier.runQuery(query, added.deadline, func(found []*Registration, err error) {
		added.isResolved, added.registrations, added.err = true, found, err
		if s.queues[publisherID][0] == added {
			s.drainQueue(publisherID)
		}
	})
}

func (s *sender) drainQueue(publisherID int64) {
	queue := s.queues[publisherID]
	for ; len(queue) > 0 && queue[0].isResolved; queue[0], queue = nil, queue[1:] {
		next := queue[0]
		if hops := s.listHops(next.registrations); !slices.ContainsFunc(hops, s.mustWait) {
			s.sendMessage(next, hops)
			next.done(sumSubscribers(next.registrations), next.err)
		} else if s.Loop.Now() >= next.deadline {
			next.done(0, kv.ErrPublishWindowFull)
		} else {
			s.retries.Add(publisherID, windowPollInterval)
			break
		}
	}
	if s.queues[publisherID] = queue; len(queue) == 0 {
		delete(s.queues, publisherID)
	}
}

// listHops returns the subscribers' nodes of this region, and the relay of each other region that has subscribers.
func (s *sender) listHops(registrations []*Registration) (hops []hop) {
	targets := make([]uint64, len(registrations))
	for index, registration := range registrations {
		targets[index] = registration.Node
	}
	slices.Sort(targets)
	self := s.Topology.Self()
	for _, target := range slices.Compact(targets) {
		member, isKnown := s.Topology.Node(topology.NodeID(target))
		index := slices.IndexFunc(hops, func(other hop) bool { return other.region == member.Region })
		if member.Region == self.Region || !isKnown {
			hops = append(hops, hop{node: topology.NodeID(target), region: member.Region, targets: []uint64{target}})
		} else if index >= 0 {
			hops[index].targets = append(hops[index].targets, target)
		} else {
			chosen := s.chooseRelay(member)
			hops = append(hops, hop{node: chosen.node, relay: chosen, region: member.Region, targets: []uint64{target}})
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
	updateSequences := make(map[uint64]uint64)
	for _, registration := range sent.registrations {
		updateSequences[registration.Node] = max(updateSequences[registration.Node], registration.UpdateSequence)
		if registration.Kind == Kind_KIND_PATTERN {
			message.Patterns = append(message.Patterns, registration.Name)
		}
	}
	message.Patterns = slices.CompactFunc(message.Patterns, bytes.Equal)
	localFilter := s.findNodeFilter(message)
	for _, next := range hops {
		if message.NodeFilter = nil; next.relay == nil {
			message.NodeFilter = localFilter
		}
		message.Targets, message.UpdateSequences = next.targets, message.UpdateSequences[:0]
		for _, target := range next.targets {
			message.UpdateSequences = append(message.UpdateSequences, updateSequences[target])
		}
		if next.relay != nil {
			next.relay.sendTime = s.Loop.Now()
		}
		if w, payload := s.windows[s.routes.findNextHop(next.node)], peer.Marshal(message); !w.isFull && s.Network.Send(next.node, peer.ClassPubSub, kindMessage, payload) {
			w.sampleBytes += len(payload)
		} else {
			s.droppedCount.Add(1)
		}
	}
}
