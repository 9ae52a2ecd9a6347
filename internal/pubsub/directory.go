package pubsub

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// sessionTimeout is how long a directory keeps the registrations of a node that sends no Update.
	sessionTimeout = 10 * time.Second
	queryTimeout   = time.Second
	// secondReplyTimeout is how long a query that has one directory's reply waits for those of the others.
	secondReplyTimeout = 100 * time.Millisecond
	// maxQueryWork bounds the bytes that a query examines and returns, including topicWork for each topic.
	maxQueryWork = 4 << 20
	topicWork    = 32
)

var (
	errNoDirectory = fmt.Errorf("%w: no node with the shard's subscriptions replied", kv.ErrUnavailable)
	errTooMuchWork = fmt.Errorf("%w: matching the shard's subscriptions examines more than the limit of %d bytes", kv.ErrUnavailable, maxQueryWork)
)

// session holds the registrations of one boot of a node.
type session struct {
	id           uint64
	boot         topology.BootID
	lastSequence uint64
	topics       map[Topic]struct{}
}

type namespace struct {
	shard string
	kind  Kind
}

// directory holds the registrations that nodes have sent here, and queries the directories of this region.
type directory struct {
	*Config
	queries  *peer.Method
	sessions map[topology.NodeID]*session
	expiry   *eventloop.KeyedTimer[topology.NodeID]
	// counts maps a topic's name to the subscriber count of each node. It has no empty map and no count of 0.
	counts map[namespace]map[string]map[topology.NodeID]uint32
}

func newDirectory(config *Config) *directory {
	d := &directory{Config: config, sessions: make(map[topology.NodeID]*session), counts: make(map[namespace]map[string]map[topology.NodeID]uint32)}
	d.expiry = eventloop.NewKeyedTimer(config.Loop, d.endSession)
	d.queries = peer.NewMethod(config.Loop, config.Network, kindQuery, func(request peer.Message, reply func([]byte)) {
		if query := new(Query); query.UnmarshalVT(request.Payload) == nil {
			reply(peer.Marshal(d.answerQuery(query)))
		}
	})
	return d
}

func (d *directory) applyUpdate(node topology.NodeID, payload []byte) []byte {
	var update Update
	if update.UnmarshalVT(payload) != nil {
		return nil
	}
	current := d.sessions[node]
	if current == nil || current.boot != topology.BootID(update.Boot) {
		d.endSession(node)
		current = &session{id: d.Loop.Rand().Uint64() | 1, boot: topology.BootID(update.Boot), topics: make(map[Topic]struct{})}
		d.sessions[node] = current
	}
	d.expiry.Remove(node)
	d.expiry.Add(node, sessionTimeout)
	if update.Sequence < current.lastSequence {
		return peer.Marshal(&UpdateReply{Session: current.id})
	}
	current.lastSequence = update.Sequence
	for _, registration := range update.Registrations {
		d.setCount(node, registration.toTopic(), registration.SubscriberCount)
	}
	return peer.Marshal(&UpdateReply{Session: current.id, Sequence: update.Sequence})
}

func (d *directory) endSession(node topology.NodeID) {
	if ended := d.sessions[node]; ended != nil {
		for topic := range ended.topics {
			d.setCount(node, topic, 0)
		}
		delete(d.sessions, node)
	}
}

func (d *directory) setCount(node topology.NodeID, topic Topic, subscriberCount uint32) {
	key := namespace{topic.Shard, topic.Kind}
	byName := d.counts[key]
	if subscriberCount == 0 {
		delete(d.sessions[node].topics, topic)
		if delete(byName[topic.Name], node); len(byName[topic.Name]) == 0 {
			delete(byName, topic.Name)
		}
		if len(byName) == 0 {
			delete(d.counts, key)
		}
		return
	}
	if byName == nil {
		byName = make(map[string]map[topology.NodeID]uint32)
		d.counts[key] = byName
	}
	if byName[topic.Name] == nil {
		byName[topic.Name] = make(map[topology.NodeID]uint32)
	}
	byName[topic.Name][node], d.sessions[node].topics[topic] = subscriberCount, struct{}{}
}

func (d *directory) answerQuery(query *Query) *QueryReply {
	var found []*Registration
	work := 0
	addTopic := func(kind Kind, name []byte) {
		for node, subscriberCount := range d.counts[namespace{query.Shard, kind}][string(name)] {
			if work += topicWork + len(name); d.isWorking(node) {
				found = append(found, &Registration{Kind: kind, Name: name, SubscriberCount: subscriberCount, Node: uint64(node)})
			}
		}
	}
	addMatches := func(kind Kind, match func(name []byte) (bool, int)) {
		for text := range d.counts[namespace{query.Shard, kind}] {
			name := []byte(text)
			isMatch, stepCount := match(name)
			if work += topicWork + stepCount; work > maxQueryWork {
				return
			} else if isMatch {
				addTopic(kind, name)
			}
		}
	}
	if query.IsListing {
		addMatches(query.Kind, func(name []byte) (bool, int) { return d.MatchPattern(query.Name, name) })
	} else if addTopic(query.Kind, query.Name); query.Kind == Kind_KIND_CHANNEL {
		addMatches(Kind_KIND_PATTERN, func(pattern []byte) (bool, int) { return d.MatchPattern(pattern, query.Name) })
	}
	if work > maxQueryWork {
		return &QueryReply{ExceedsWorkLimit: true}
	}
	slices.SortFunc(found, compareRegistrations)
	return &QueryReply{Registrations: found}
}

func compareRegistrations(a, b *Registration) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.Name, b.Name), cmp.Compare(a.Node, b.Node))
}

// query yields the sorted union of the replies of this region's directories of topic. One of them may be incomplete,
// because it has just started or taken over the slot.
func (d *directory) query(topic Topic, isListing bool, done func([]*Registration, error)) {
	request := &Query{Shard: topic.Shard, Kind: topic.Kind, Name: []byte(topic.Name), IsListing: isListing}
	self := d.Topology.Self()
	nodes := d.listSlotNodes(self.Region, topology.ComputeSlot(topic.Shard))
	pending := &pendingQuery{loop: d.Loop, missingCount: len(nodes), err: errNoDirectory, done: done}
	if len(nodes) == 0 {
		pending.finish()
	}
	for _, node := range nodes {
		if node == self.ID {
			pending.addReply(d.answerQuery(request))
			continue
		}
		d.queries.Call(node, peer.ClassReplication, peer.Marshal(request), queryTimeout, func(payload []byte, err error) {
			reply := new(QueryReply)
			if err != nil || reply.UnmarshalVT(payload) != nil {
				reply = nil
			}
			pending.addReply(reply)
		})
	}
}

type pendingQuery struct {
	loop         eventloop.Loop
	timer        eventloop.Timer
	missingCount int
	found        []*Registration
	err          error
	// done is nil once it has run.
	done func([]*Registration, error)
}

// addReply takes nil for a call that failed.
func (q *pendingQuery) addReply(reply *QueryReply) {
	if q.missingCount--; q.done == nil {
		return
	}
	if reply.GetExceedsWorkLimit() {
		q.found, q.err, q.missingCount = nil, errTooMuchWork, 0
	} else if reply != nil {
		q.found, q.err = append(q.found, reply.Registrations...), nil
	}
	if q.missingCount == 0 {
		q.finish()
	} else if reply != nil && q.timer == nil {
		q.timer = q.loop.NewTimer(q.finish)
		q.timer.Reset(secondReplyTimeout)
	}
}

func (q *pendingQuery) finish() {
	if q.timer != nil {
		q.timer.Stop()
	}
	done := q.done
	q.done = nil
	slices.SortStableFunc(q.found, compareRegistrations)
	done(slices.CompactFunc(q.found, func(a, b *Registration) bool { return compareRegistrations(a, b) == 0 }), q.err)
}
