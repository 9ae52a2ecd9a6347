// Package pubsub carries published messages to the nodes that have subscribers. It uses no replica, log or lease.
//
// In each region, the owner of a shard's slot and its substitute each keep a directory of the shard's subscriptions in
// all regions. A publisher's node queries both, and sends the message once to each region with subscribers. All its
// messages to a region pass one relay there, which keeps them in order.
package pubsub

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	kindUpdate = peer.KindBasePubSub + iota
	kindQuery
	kindMessage
	kindStopNotice
	kindEnvelope
	kindPoll
	kindUsageNotice
)

const (
	// itemsPerStep bounds the topics, slots or waiters that one step of a long operation handles.
	itemsPerStep = 256
	treeDegree   = 16
)

// Topic is a channel or a pattern.
type Topic struct {
	Shard string
	Kind  Kind
	Name  string
}

func (r *Registration) toTopic() Topic {
	return Topic{Shard: r.Shard, Kind: r.Kind, Name: string(r.Name)}
}

// Publisher identifies the source of a message.
type Publisher struct {
	// ConnectionID is unique within this node.
	ConnectionID int64
	// ClientID is random, or 0 for none. ClientEpoch increases whenever that client changes its node. A message that one
	// of a later epoch has overtaken is discarded.
	ClientID, ClientEpoch uint64
}

// Config holds a Service's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Topology topology.Topology
	BootID   topology.BootID
	// ReadViewSequence returns a number that changes whenever Topology does.
	ReadViewSequence func() uint64
	// FindCutRegions maps each node that is silent for some nodes, but reachable through others, to the regions of the former.
	FindCutRegions func() map[topology.NodeID][]string
	// MeasureSilence returns how long a node has not answered this node's heartbeats, or 0 if it answers or gets none.
	MeasureSilence func(topology.NodeID) time.Duration
	// IsInitialBoot reports whether this boot has been a member since the cluster was initialized, and so has missed no
	// registration.
	IsInitialBoot func() bool
	// MatchPattern reports whether text matches pattern, and how many bytes it examined.
	MatchPattern func(pattern, text []byte) (isMatch bool, stepCount int)

	// routes is set by New, and also replaces Network.
	routes *routedNetwork
	// chooseNodeFilter is nil until SetNodeFilterSource.
	chooseNodeFilter func(shardChannel []byte) *NodeFilter
}

// Service is one node's part of publish and subscribe. Its methods are safe for concurrent use, and the calls of one
// goroutine take effect in order. Callbacks run on the event loop, and must not block.
type Service struct {
	loop      eventloop.Loop
	querier   *querier
	registrar *registrar
	sender    *sender
	receiver  *receiver
	// droppedCount counts the copies of messages that a full queue or a later message made this node discard.
	droppedCount atomic.Uint64
}

// seededLoop has its own random source, so that subscriptions do not change the other services' draws in a simulation.
type seededLoop struct {
	eventloop.Loop
	random *rand.Rand
}

func (l seededLoop) Rand() *rand.Rand { return l.random }

// New returns a Service. Without subscriptions, it runs no timer and sends nothing.
func New(config Config) *Service {
	config.Loop = seededLoop{Loop: config.Loop, random: rand.New(rand.NewPCG(uint64(config.BootID), 0))}
	s := &Service{loop: config.Loop}
	config.routes = newRoutedNetwork(&config, &s.droppedCount)
	config.Network = config.routes
	local := newDirectory(&config)
	s.registrar = newRegistrar(&config, local)
	s.querier = newQuerier(&config, local, newRecovery(&config, local, s.registrar))
	s.receiver = newReceiver(&config, &s.droppedCount)
	s.sender = newSender(&config, s.querier, &s.droppedCount)
	config.routes.isStopping = s.sender.notices.isStopping
	return s
}

// SetHandler sets the function that gets the messages for this node's subscribers.
func (s *Service) SetHandler(deliver func(*Message)) {
	s.loop.Post(func() { s.receiver.deliver = deliver })
}

// SetNodeFilterSource sets the function that returns Message.NodeFilter for this node's region.
func (s *Service) SetNodeFilterSource(choose func(shardChannel []byte) *NodeFilter) {
	s.loop.Post(func() { s.receiver.chooseNodeFilter = choose })
}

// findNodeFilter returns the NodeFilter of message in this node's region, or nil if it needs none.
func (c *Config) findNodeFilter(message *Message) *NodeFilter {
	if message.NodeFilter != nil || message.Kind != Kind_KIND_SHARD_CHANNEL || c.chooseNodeFilter == nil {
		return message.NodeFilter
	}
	return c.chooseNodeFilter(message.Channel)
}

// Subscribe adds one subscriber to each of added. done runs once every responsive directory has the registrations of
// awaited, so that a later message from any region reaches them.
func (s *Service) Subscribe(added, awaited []Topic, done func()) {
	s.loop.Post(func() {
		s.registrar.submitChange(&countChange{changed: added, awaited: awaited, difference: 1, done: done})
	})
}

// ReadUpdateSequence returns the argument of Message.FollowsSubscription for a subscription. Call it before Subscribe.
func (s *Service) ReadUpdateSequence() uint64 { return s.registrar.lastSequence.Load() }

// Unsubscribe removes one subscriber from each of topics.
func (s *Service) Unsubscribe(topics []Topic) { s.UnsubscribeAndConfirm(topics, func() {}) }

// UnsubscribeAndConfirm is Unsubscribe. done runs once no responsive directory counts those subscribers.
func (s *Service) UnsubscribeAndConfirm(topics []Topic, done func()) {
	s.loop.Post(func() { s.registrar.submitChange(&countChange{changed: topics, difference: -1, done: done}) })
}

// Publish sends payload to the subscribers of channel, after the earlier messages of the same connection. After an
// error, which wraps kv.ErrUnavailable, no subscriber gets it.
func (s *Service) Publish(publisher Publisher, channel Topic, payload []byte, deadline mono.Time, done func(subscriberCount int, err error)) {
	s.loop.Post(func() {
		s.sender.publish(publisher.ConnectionID, &publication{publisher: publisher, channel: channel, payload: payload, deadline: deadline, done: done})
	})
}

// CountSubscribers yields the subscribers of channel in all regions, without those of patterns.
func (s *Service) CountSubscribers(channel Topic, done func(subscriberCount int, err error)) {
	s.loop.Post(func() {
		s.querier.runQuery(newQuery(channel), s.loop.Now().Add(queryRetryTimeout), func(found []*Registration, err error) {
			done(sumSubscribers(found), err)
		})
	})
}

// ListChannels yields the sorted names of the subscribed topics of filter's shard and kind that match filter.Name.
func (s *Service) ListChannels(filter Topic, done func(names []string, err error)) {
	s.loop.Post(func() {
		query := newQuery(filter)
		query.IsListing = true
		s.querier.runQuery(query, s.loop.Now().Add(queryRetryTimeout), func(found []*Registration, err error) {
			names := make([]string, len(found))
			for index, registration := range found {
				names[index] = string(registration.Name)
			}
			done(slices.Compact(names), err)
		})
	})
}

// AnnounceStop makes all nodes choose another relay. done runs once this node can exit without losing a message for the
// subscribers of other nodes.
func (s *Service) AnnounceStop(done func()) {
	s.loop.Post(func() { s.sender.notices.announceStop(done) })
}

// DroppedCount returns how many copies of messages this node has discarded.
func (s *Service) DroppedCount() uint64 { return s.droppedCount.Load() }

func sumSubscribers(registrations []*Registration) (subscriberCount int) {
	for _, registration := range registrations {
		subscriberCount += int(registration.SubscriberCount)
	}
	return subscriberCount
}

// isWorking reports whether node runs and is reachable, directly or through a forwarder.
func (c *Config) isWorking(node topology.NodeID) bool {
	health := c.Topology.Health(node)
	return health == topology.Live || health == topology.Draining || node == c.Topology.Self().ID ||
		c.routes.findNextHop(node) != node || c.routes.isSuspectOnlyElsewhere(node)
}

// listSlotNodes returns the working nodes among the owner of slot in region, its substitute and its earlier owners.
// The last keep the registrations when the other two change at once.
func (c *Config) listSlotNodes(region string, slot uint16) []topology.NodeID {
	nodes := []topology.NodeID{c.Topology.SlotOwner(region, slot), c.Topology.SlotSubstitute(region, slot)}
	for _, node := range c.Topology.EarlierOwners(region, slot) {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return slices.DeleteFunc(nodes, func(node topology.NodeID) bool { return node == 0 || !c.isWorking(node) })
}
