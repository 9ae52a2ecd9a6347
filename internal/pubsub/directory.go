package pubsub

import (
	"strings"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// sessionTimeout is how long a directory keeps the registrations of a node that sends no Update. A longer idle interval extends it.
	sessionTimeout = retentionTime
	// contactTimeout is how long an Update overrules the topology, which reports a restarted node as live only later.
	contactTimeout = 2 * renewalInterval
	// maxQueryWork bounds the bytes that a query examines and returns, including topicWork for each registration.
	maxQueryWork = 4 << 20
	topicWork    = 32
)

// session holds the registrations of one generation of one boot of a node.
type session struct {
	id           uint64
	node         topology.NodeID
	boot         topology.BootID
	generation   uint64
	lastSequence uint64
	updateTime   mono.Time
	entryCount   int
	isPartial    bool
	isEnded      bool
}

// directory holds the registrations that nodes have sent here.
type directory struct {
	*Config
	sessions map[topology.NodeID]*session
	expiry   *eventloop.KeyedTimer[topology.NodeID]
	index    *registrationIndex
	// hasExpiredInIsolation is set when a session expires while this node is isolated. The recovery clears it after the isolation.
	hasExpiredInIsolation bool
}

func newDirectory(config *Config) *directory {
	d := &directory{Config: config, sessions: make(map[topology.NodeID]*session), index: newRegistrationIndex(config.Loop)}
	d.expiry = eventloop.NewKeyedTimer(config.Loop, d.expireSession)
	return d
}

func (d *directory) applyUpdate(request peer.Message, reply func([]byte)) {
	var update Update
	if update.UnmarshalVT(request.Payload) != nil {
		return
	}
	node := request.From
	current := d.sessions[node]
	if current == nil || current.boot != topology.BootID(update.Boot) || current.generation < update.Generation {
		d.endSession(node)
		current = &session{id: d.Loop.Rand().Uint64() | 1, node: node, boot: topology.BootID(update.Boot), generation: update.Generation}
		d.sessions[node] = current
	}
	current.updateTime = d.Loop.Now()
	d.expiry.Remove(node)
	d.expiry.Add(node, sessionTimeout+d.computeIdleInterval()-renewalInterval)
	result := &UpdateReply{Session: current.id, Boot: uint64(d.BootID)}
	if update.Sequence >= current.lastSequence {
		current.lastSequence, current.isPartial, result.Sequence = update.Sequence, update.IsPartial, update.Sequence
		for _, registration := range update.Registrations {
			d.index.storeRegistration(current, registration)
		}
	}
	reply(peer.Marshal(result))
}

func (d *directory) expireSession(node topology.NodeID) {
	now := d.Loop.Now()
	d.hasExpiredInIsolation = d.hasExpiredInIsolation || d.FindIsolationEnd(now) == now
	d.endSession(node)
}

func (d *directory) endSession(node topology.NodeID) {
	if ended := d.sessions[node]; ended != nil {
		d.index.removeSession(ended)
		delete(d.sessions, node)
	}
}

func (d *directory) hasPartialSession() bool {
	for _, current := range d.sessions {
		if current.isPartial && d.isActive(current) {
			return true
		}
	}
	return false
}

// hasInterruptedSession reports whether a node has fallen silent during the transfer of its registrations.
func (d *directory) hasInterruptedSession() bool {
	for _, current := range d.sessions {
		if current.isPartial && !d.isActive(current) {
			return true
		}
	}
	return false
}

func (d *directory) isActive(s *session) bool {
	return !s.isEnded && (d.isWorking(s.node) || d.Loop.Now().Sub(s.updateTime) < contactTimeout)
}

// countSubscribers returns 0 for a silent node. It still gets messages until its session ends, since it may only be slow.
func (d *directory) countSubscribers(entry *indexEntry) uint32 {
	if !d.isActive(entry.session) {
		return 0
	}
	return entry.subscriberCount
}

func (d *directory) answerQuery(query *Query) (reply *QueryReply, work int) {
	reply = new(QueryReply)
	// The entries of one topic are adjacent, and share the result of one call of match.
	var previous *indexEntry
	var name []byte
	var isMatch bool
	addMatch := func(entry *indexEntry, match func() (bool, int)) bool {
		work++
		if previous == nil || previous.Topic != entry.Topic {
			var stepCount int
			previous, name = entry, []byte(entry.Name)
			isMatch, stepCount = match()
			work += topicWork + stepCount
		}
		if isMatch && !entry.session.isEnded {
			work += topicWork + len(name)
			reply.Registrations = append(reply.Registrations, &Registration{
				Kind: entry.Kind, Name: name, SubscriberCount: d.countSubscribers(entry),
				Node: uint64(entry.session.node), Boot: uint64(entry.session.boot), UpdateSequence: entry.session.lastSequence,
			})
		}
		return work <= maxQueryWork
	}
	topic := Topic{Shard: query.Shard, Kind: query.Kind, Name: string(query.Name)}
	if query.IsListing {
		topic.Name = findLiteralPrefix(topic.Name)
	}
	d.index.visitChannels(topic, func(entry *indexEntry) bool {
		if query.IsListing {
			return strings.HasPrefix(entry.Name, topic.Name) && addMatch(entry, func() (bool, int) { return d.MatchPattern(query.Name, name) })
		}
		return entry.Name == topic.Name && addMatch(entry, func() (bool, int) { return true, 0 })
	})
	if query.IncludesPatterns {
		d.index.visitPatterns(topic, string(query.FirstPattern), func(entry *indexEntry) bool {
			return addMatch(entry, func() (bool, int) { return d.MatchPattern(name, query.Name) })
		})
	}
	if work > maxQueryWork {
		if query.AllowsPages && previous.Kind == Kind_KIND_PATTERN && previous.Name != "" && previous.Name != string(query.FirstPattern) {
			reply.NextPattern = name
			return reply, work
		}
		return &QueryReply{ExceedsWorkLimit: true}, work
	}
	return reply, work
}
