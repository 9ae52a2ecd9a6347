package pubsub

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	checkInterval = 250 * time.Millisecond
	// renewalInterval is the longest time between two Updates to a directory, however many topics it has.
	renewalInterval = time.Second
	// resendTimeout is the time after the last Update from which a check repeats the changes that subscribers wait for.
	resendTimeout = 200 * time.Millisecond
	// silenceTimeout is the time without a reply after which new subscribers no longer wait for a directory.
	silenceTimeout = time.Second
)

// renewalKey is the outbox key that causes an Update without naming a topic.
var renewalKey Topic

// waiter is a call of Subscribe that waits for acknowledgements.
type waiter struct {
	missingCount int
	done         func()
}

func (w *waiter) acknowledge() {
	if w.missingCount--; w.missingCount == 0 {
		w.done()
	}
}

// pendingChange is a subscriber count that a directory has not acknowledged.
type pendingChange struct {
	// minSequence is the first Update that can contain the count.
	minSequence uint64
	waiters     []*waiter
}

func (c *pendingChange) releaseWaiters() {
	for _, released := range c.waiters {
		released.acknowledge()
	}
	c.waiters = nil
}

// remoteDirectory is this node's state in one directory, which can be its own.
type remoteDirectory struct {
	session uint64
	// topics holds the subscriber counts that the directory should have.
	topics map[Topic]int
	// changes holds each topic's changes in ascending order of minSequence.
	changes map[Topic][]*pendingChange
	// hasWaiters is set if changes may have waiters.
	hasWaiters bool
	sendTime   mono.Time
	// unansweredSince is when the first Update after the last reply was sent, or 0.
	unansweredSince mono.Time
}

// registrar keeps the subscriber counts of this node registered in the directories of all regions.
type registrar struct {
	*Config
	outbox       *peer.Outbox[Topic]
	timer        eventloop.Timer
	isScheduled  bool
	counts       map[Topic]int
	directories  map[topology.NodeID]*remoteDirectory
	lastSequence uint64
	viewSequence uint64
}

func newRegistrar(config *Config, local *directory) *registrar {
	r := &registrar{Config: config, counts: make(map[Topic]int), directories: make(map[topology.NodeID]*remoteDirectory)}
	r.timer = config.Loop.NewTimer(r.checkDirectories)
	r.outbox = peer.NewOutbox(peer.OutboxConfig[Topic]{
		Loop: config.Loop, Network: config.Network, Kind: kindUpdate, Class: peer.ClassPubSub, RetryDelay: resendTimeout,
		Encode: r.encodeUpdate, Serve: local.applyUpdate, OnReply: r.handleReply,
	})
	return r
}

func sortTopics[Value any](topics map[Topic]Value) []Topic {
	return slices.SortedFunc(maps.Keys(topics), func(a, b Topic) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Shard, b.Shard))
	})
}

func (r *registrar) listDirectoryNodes(slot uint16) (nodes []topology.NodeID) {
	for _, region := range r.Topology.Regions() {
		nodes = append(nodes, r.listSlotNodes(region, slot)...)
	}
	return nodes
}

func (r *registrar) changeCounts(topics []Topic, difference int) {
	for _, topic := range topics {
		if r.counts[topic] += difference; r.counts[topic] == 0 {
			delete(r.counts, topic)
		}
		for _, node := range r.listDirectoryNodes(topology.ComputeSlot(topic.Shard)) {
			r.queueChange(node, topic, true)
		}
	}
	r.scheduleCheck()
}

// queueChange sends node the subscriber count of topic if isAssigned is set, and otherwise 0.
func (r *registrar) queueChange(node topology.NodeID, topic Topic, isAssigned bool) {
	target := r.directories[node]
	if target == nil {
		target = &remoteDirectory{topics: make(map[Topic]int), changes: make(map[Topic][]*pendingChange)}
		r.directories[node] = target
	}
	if isAssigned && r.counts[topic] > 0 {
		target.topics[topic] = r.counts[topic]
	} else {
		delete(target.topics, topic)
	}
	if changes := target.changes[topic]; len(changes) > 0 && len(changes[len(changes)-1].waiters) == 0 {
		changes[len(changes)-1].minSequence = r.lastSequence + 1
	} else {
		target.changes[topic] = append(changes, &pendingChange{minSequence: r.lastSequence + 1})
	}
	r.outbox.Add(node, topic)
}

func (r *registrar) waitForRegistration(topics []Topic, done func()) {
	added := &waiter{missingCount: 1, done: done}
	for _, topic := range topics {
		for _, node := range r.listDirectoryNodes(topology.ComputeSlot(topic.Shard)) {
			if target := r.directories[node]; target != nil && len(target.changes[topic]) > 0 && !r.isSilent(target) {
				last := target.changes[topic][len(target.changes[topic])-1]
				last.waiters, target.hasWaiters = append(last.waiters, added), true
				added.missingCount++
			}
		}
	}
	added.acknowledge()
}

func (r *registrar) isSilent(target *remoteDirectory) bool {
	return target.unansweredSince != 0 && r.Loop.Now().Sub(target.unansweredSince) >= silenceTimeout
}

func (r *registrar) encodeUpdate(node topology.NodeID, topics []Topic) (payload []byte, sentTopics []Topic) {
	target := r.directories[node]
	if target == nil {
		return nil, nil
	}
	r.lastSequence++
	update := &Update{Sequence: r.lastSequence, Boot: uint64(r.BootID)}
	for _, topic := range topics {
		if topic != renewalKey {
			update.Registrations = append(update.Registrations, &Registration{
				Shard: topic.Shard, Kind: topic.Kind, Name: []byte(topic.Name), SubscriberCount: uint32(target.topics[topic]),
			})
		}
	}
	target.sendTime = r.Loop.Now()
	target.unansweredSince = cmp.Or(target.unansweredSince, target.sendTime)
	return peer.Marshal(update), topics
}

func (r *registrar) handleReply(node topology.NodeID, topics []Topic, payload []byte) {
	var reply UpdateReply
	target := r.directories[node]
	if target == nil || reply.UnmarshalVT(payload) != nil {
		return
	}
	if target.session != 0 && target.session != reply.Session {
		for _, topic := range sortTopics(target.topics) {
			r.queueChange(node, topic, true)
		}
	}
	target.session, target.unansweredSince = reply.Session, 0
	for _, topic := range topics {
		changes := target.changes[topic]
		for ; len(changes) > 0 && changes[0].minSequence <= reply.Sequence; changes = changes[1:] {
			changes[0].releaseWaiters()
		}
		if len(changes) == 0 {
			delete(target.changes, topic)
		} else if target.changes[topic] = changes; reply.Sequence == 0 {
			r.outbox.Add(node, topic)
		}
	}
}

func (r *registrar) scheduleCheck() {
	if !r.isScheduled && len(r.counts)+len(r.directories) > 0 {
		r.isScheduled = true
		r.timer.Reset(eventloop.AlignDelay(r.Loop, checkInterval))
	}
}

func (r *registrar) checkDirectories() {
	if sequence := r.ReadViewSequence(); sequence != r.viewSequence {
		r.viewSequence = sequence
		r.reassignTopics()
	}
	for _, node := range slices.Sorted(maps.Keys(r.directories)) {
		target := r.directories[node]
		// A directory that gets no Update ends the session, which completes the pending removals.
		isObsolete := len(target.topics) == 0 && (len(target.changes) == 0 || r.Topology.Health(node) == topology.Lost)
		if target.hasWaiters && (isObsolete || r.isSilent(target)) {
			target.releaseWaiters()
		}
		switch idleTime := r.Loop.Now().Sub(target.sendTime); {
		case isObsolete:
			delete(r.directories, node)
		case target.hasWaiters && len(target.changes) > 0 && idleTime > resendTimeout:
			// The outbox repeats a lost Update only after the client has timed out.
			for _, topic := range sortTopics(target.changes) {
				r.outbox.Add(node, topic)
			}
		case idleTime > renewalInterval-checkInterval:
			r.outbox.Add(node, renewalKey)
		}
	}
	r.isScheduled = false
	r.scheduleCheck()
}

func (d *remoteDirectory) releaseWaiters() {
	d.hasWaiters = false
	for _, topic := range sortTopics(d.changes) {
		for _, change := range d.changes[topic] {
			change.releaseWaiters()
		}
	}
}

// reassignTopics moves the registrations to the directories of the current topology.
func (r *registrar) reassignTopics() {
	nodesBySlot := make(map[uint16][]topology.NodeID)
	listNodes := func(topic Topic) []topology.NodeID {
		slot := topology.ComputeSlot(topic.Shard)
		if nodesBySlot[slot] == nil {
			nodesBySlot[slot] = r.listDirectoryNodes(slot)
		}
		return nodesBySlot[slot]
	}
	changedNodes := make(map[Topic][]topology.NodeID)
	for node, target := range r.directories {
		for topic := range target.topics {
			if r.counts[topic] == 0 || !slices.Contains(listNodes(topic), node) {
				changedNodes[topic] = append(changedNodes[topic], node)
			}
		}
	}
	for topic, subscriberCount := range r.counts {
		for _, node := range listNodes(topic) {
			if target := r.directories[node]; target == nil || target.topics[topic] != subscriberCount {
				changedNodes[topic] = append(changedNodes[topic], node)
			}
		}
	}
	for _, topic := range sortTopics(changedNodes) {
		slices.Sort(changedNodes[topic])
		for _, node := range changedNodes[topic] {
			r.queueChange(node, topic, slices.Contains(listNodes(topic), node))
		}
	}
}
