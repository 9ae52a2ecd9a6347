// Package pubsub carries published messages to the nodes that have subscribers. It uses no replica, log or lease.
//
// In each region, the owner of a shard's slot and the next node each keep a directory of the shard's subscriptions in
// all regions. A publisher's node queries both, and sends the message once to each region with subscribers. All its
// messages to a region pass one relay there, which keeps them in order. Each hop retransmits a message until it is acknowledged.
package pubsub

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	kindUpdate = peer.KindBasePubSub + iota
	kindQuery
	kindSegment
	kindStopNotice
	kindEnvelope
	kindPoll
	kindUsageNotice
	kindAcknowledgment
	kindProbe
	kindProbeReply
)

const (
	// itemsPerStep bounds the topics, slots or waiters that one step of a long operation handles.
	itemsPerStep = 256
	treeDegree   = 16
	// directoryCount is the number of directories of a slot in each region, without those of earlier owners.
	directoryCount = 2
	// ownerlessDirectoryCount replaces it in a region without slot owners, so that its next owners are likely to be among them.
	ownerlessDirectoryCount = 8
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
	// ConnectionID is unique within this node, and not negative.
	ConnectionID int64
	// CommandNumber orders the message among the subscriptions of that connection.
	CommandNumber uint64
	// ClientID is random, or 0 for none. ClientEpoch increases whenever that client changes its node. A message that one
	// of a later epoch has overtaken is discarded.
	ClientID, ClientEpoch uint64
	// IsApplied marks the message of a request that has taken effect. If it cannot be sent by its deadline, Publish succeeds, and sends it later.
	IsApplied bool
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
	// FindSuspectTime returns since when a node has been silent for this one, or 0.
	FindSuspectTime func(topology.NodeID) mono.Time
	// FindIsolationEnd, unless it is nil, returns the last time up to now at which this node reached no other region, or 0.
	FindIsolationEnd func(now mono.Time) mono.Time
	// IsInitialBoot reports whether this boot has been a member since the cluster was initialized, and so has missed no
	// registration.
	IsInitialBoot func() bool
	// MatchPattern reports whether text matches pattern, and how many bytes it examined.
	MatchPattern func(pattern, text []byte) (isMatch bool, stepCount int)

	// routes is set by New, and also replaces Network.
	routes *routedNetwork
}

// Service is one node's part of publish and subscribe. Its methods are safe for concurrent use, and the calls of one
// goroutine take effect in order. Callbacks run on the event loop, and must not block.
type Service struct {
	loop      eventloop.Loop
	querier   *querier
	registrar *registrar
	sender    *sender
	receiver  *receiver
	inbox     *inbox
	// droppedCount counts the copies of messages that a full queue, retentionTime or a later message made this node discard.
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
	if config.FindIsolationEnd == nil {
		config.FindIsolationEnd = func(mono.Time) mono.Time { return 0 }
	}
	s := &Service{loop: config.Loop}
	config.routes = newRoutedNetwork(&config)
	config.Network = config.routes
	local := newDirectory(&config)
	s.registrar = newRegistrar(&config, local)
	s.querier = newQuerier(&config, local, newRecovery(&config, local, s.registrar, newStopNotices(&config)))
	s.receiver = newReceiver(newOutbox(&config, &s.droppedCount))
	s.sender = newSender(s.querier, s.receiver)
	s.inbox = startInbox(&config, s.receiver.receiveMessage)
	return s
}

// SetHandler sets the function that gets the messages for this node's subscribers.
func (s *Service) SetHandler(deliver func(*Message)) {
	s.loop.Post(func() { s.receiver.deliver = deliver })
}

// ChangeCounts changes this node's registrations.
func (s *Service) ChangeCounts(change CountChange) {
	s.loop.Post(func() { s.registrar.submitChange(&pendingChange{CountChange: change}) })
}

// ReadUpdateSequence returns the argument of Message.FollowsSubscription for a subscription. Call it before its first CountChange.
func (s *Service) ReadUpdateSequence() uint64 { return s.registrar.lastSequence.Load() }

// CountPatterns yields the number of patterns with subscribers at this node.
func (s *Service) CountPatterns(done func(patternCount int)) {
	s.loop.Post(func() { done(s.registrar.patternCount) })
}

// Publish sends payload to the subscribers of channel, after the earlier messages of the same connection. After an
// error, which wraps kv.ErrUnavailable, no subscriber gets it. This node's handler gets it before done runs, unless it is sent later.
func (s *Service) Publish(publisher Publisher, channel Topic, payload []byte, deadline mono.Time, done func(subscriberCount int, err error)) {
	s.loop.Post(func() {
		s.sender.publish(publisher.ConnectionID, &publication{publisher: publisher, channel: channel, payload: payload, deadline: deadline, done: done})
	})
}

// CheckBacklog returns an error that wraps kv.ErrUnavailable if a request of the connection must not start, since its messages could be dropped.
func (s *Service) CheckBacklog(connectionID int64) error { return s.sender.checkBacklog(connectionID) }

// CountSubscribers yields the subscribers of channel in all regions, without those of patterns.
func (s *Service) CountSubscribers(channel Topic, done func(subscriberCount int, err error)) {
	s.loop.Post(func() {
		s.querier.runQuery(newQuery(channel), s.loop.Now().Add(queryRetryTimeout), func(found []*Registration, _ string, err error) {
			done(sumSubscribers(found), err)
		})
	})
}

// ListChannels yields the sorted names of the subscribed topics of filter's shard and kind that match filter.Name.
func (s *Service) ListChannels(filter Topic, done func(names []string, err error)) {
	s.loop.Post(func() {
		query := newQuery(filter)
		query.IsListing = true
		s.querier.runQuery(query, s.loop.Now().Add(queryRetryTimeout), func(found []*Registration, _ string, err error) {
			var names []string
			for _, registration := range found {
				if registration.SubscriberCount > 0 {
					names = append(names, string(registration.Name))
				}
			}
			done(slices.Compact(names), err)
		})
	})
}

// AnnounceStop makes the nodes that use this one as a relay choose another. done runs once this node can exit without losing a message for the
// subscribers of reachable nodes. That can take as long as a slow link needs for its backlog.
func (s *Service) AnnounceStop(done func()) {
	s.loop.Post(func() {
		s.sender.notices.announceStop(s.inbox.collectSources(), func() { s.sender.waitForAcknowledgments(done) })
	})
}

// HandOffMessages makes a running AnnounceStop give its held messages to another node. Call it HandoffTime before this node must exit.
func (s *Service) HandOffMessages() {
	s.loop.Post(func() { s.sender.isHandoffDue = true })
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
		health == topology.Suspect && c.routes.isHeardElsewhere(node)
}

// listSlotNodes returns the nodes with the directories of slot in region: the first directoryCount working ones in the ring from
// its owner on, and its working earlier owners. Unlike the slot's substitute, these are the same on both sides of a cut link.
// replacements holds those that are listed only because others have failed, and failed those others.
func (c *Config) listSlotNodes(region string, slot uint16) (nodes, replacements, failed []topology.NodeID) {
	ring, owner := c.routes.listRegionNodes(region), c.Topology.SlotOwner(region, slot)
	firstIndex, count := slices.Index(ring, owner), directoryCount
	if owner == 0 {
		firstIndex, count = 0, ownerlessDirectoryCount
	}
	for offset := 0; firstIndex >= 0 && offset < len(ring) && len(nodes) < count; offset++ {
		switch node := ring[(firstIndex+offset)%len(ring)]; {
		case c.isWorking(node) && offset < count:
			nodes = append(nodes, node)
		case c.isWorking(node):
			nodes, replacements = append(nodes, node), append(replacements, node)
		case offset < count:
			failed = append(failed, node)
		}
	}
	for _, node := range c.Topology.EarlierOwners(region, slot) {
		if !slices.Contains(nodes, node) && c.isWorking(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes, replacements, failed
}
