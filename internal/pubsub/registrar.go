package pubsub

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	checkInterval = 250 * time.Millisecond
	// joinTimeout is how long after its start a node that knows no region, and so no directory, defers its changes.
	joinTimeout = 5 * time.Second
	// releaseDelay is how long after a change of the view a former directory keeps its slots. Publishers can learn of that change later.
	releaseDelay = 3 * time.Second
)

// waiter is a call that waits for acknowledgements.
type waiter struct {
	missingCount int
	done         func()
}

func (w *waiter) acknowledge() {
	w.missingCount--
	if w.missingCount == 0 {
		w.done()
	}
}

// CountChange adds SubscriberDelta and ReservationDelta to this node's counts of each of Topics. A reservation makes the node get
// a topic's messages, but is not counted as a subscriber.
type CountChange struct {
	Topics                            []Topic
	SubscriberDelta, ReservationDelta int
	// OnApplied runs once this node's queries have the new counts, and OnConfirmed once every responsive directory has them, so
	// that a later message from any region follows them. Both may be nil.
	OnApplied, OnConfirmed func()
}

// topicCounts holds the sums of the deltas of one topic's CountChanges.
type topicCounts struct{ subscriberCount, reservationCount int }

// pendingChange is a CountChange whose Topics are the unprocessed ones.
type pendingChange struct {
	CountChange
	// directories holds those of the topics that have been processed.
	directories []*remoteDirectory
}

func (c *pendingChange) finish() {
	if c.OnApplied != nil {
		c.OnApplied()
	}
	if c.OnConfirmed != nil {
		confirmation := &waiter{missingCount: 1, done: c.OnConfirmed}
		for _, target := range c.directories {
			target.addWaiter(confirmation)
		}
		confirmation.acknowledge()
	}
}

func (c *pendingChange) addDirectories(directories []*remoteDirectory) {
	for _, target := range directories {
		if !slices.Contains(c.directories, target) {
			c.directories = append(c.directories, target)
		}
	}
}

// slotState holds this node's subscribed topics of one slot. It exists only while there are some.
type slotState struct {
	topics *btree.BTreeG[Topic]
	// directories get the slot's changes. It includes those from which the slot is still being removed.
	directories []*remoteDirectory
	// epoch is the registrar's epoch at the last assignment of directories.
	epoch uint64
}

// registrar keeps the subscriber counts of this node registered in the directories of all regions. Each of its
// callbacks handles a bounded number of topics.
type registrar struct {
	*Config
	updates      *peer.Method
	timer        eventloop.Timer
	isScheduled  bool
	counts       map[Topic]topicCounts
	patternCount int
	slots        map[uint16]*slotState
	directories  map[topology.NodeID]*remoteDirectory
	flushes      *eventloop.KeyedTimer[*remoteDirectory]
	lastSequence atomic.Uint64

	changes      []*pendingChange
	changeTask   *eventloop.Task
	joinDeadline mono.Time
	// batchingEnd is flushDelay after the last change that was sent at once.
	batchingEnd mono.Time

	viewVersion uint64
	// releaseTime is releaseDelay after the last change of viewVersion. hasDeferredRelease is set if a slot waits for it.
	releaseTime        mono.Time
	hasDeferredRelease bool
	// epoch increases whenever the directories of a slot may have changed. staleSlots have not been reviewed since.
	epoch          uint64
	staleSlots     []uint16
	assignmentTask *eventloop.Task
}

func newRegistrar(config *Config, local *directory) *registrar {
	r := &registrar{
		Config: config, counts: make(map[Topic]topicCounts), slots: make(map[uint16]*slotState),
		directories: make(map[topology.NodeID]*remoteDirectory), epoch: 1, joinDeadline: config.Loop.Now().Add(joinTimeout),
	}
	r.timer = config.Loop.NewTimer(r.checkDirectories)
	r.updates = peer.NewMethod(config.Loop, config.Network, kindUpdate, local.applyUpdate)
	r.flushes = eventloop.NewKeyedTimer(config.Loop, (*remoteDirectory).flush)
	r.changeTask = eventloop.NewTask(config.Loop, r.applyChanges)
	r.assignmentTask = eventloop.NewTask(config.Loop, r.assignStaleSlots)
	return r
}

func isTopicLess(a, b Topic) bool {
	return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind), strings.Compare(a.Shard, b.Shard)) < 0
}

func (r *registrar) submitChange(change *pendingChange) {
	if len(change.Topics) == 0 {
		change.finish()
		return
	}
	r.changes = append(r.changes, change)
	// Some libraries read or publish on another connection without waiting for the confirmation, so an isolated subscription joins no batch.
	if now := r.Loop.Now(); len(r.changes) == 1 && change.SubscriberDelta+change.ReservationDelta > 0 && now >= r.batchingEnd {
		r.batchingEnd = now.Add(flushDelay)
		r.applyChanges()
		for _, target := range change.directories {
			target.flush()
		}
	}
	if len(r.changes) > 0 {
		r.changeTask.Schedule()
	}
}

func (r *registrar) applyChanges() (hasMoreWork bool) {
	if len(r.Topology.Regions()) == 0 && r.Loop.Now() < r.joinDeadline {
		r.scheduleCheck()
		return false
	}
	r.pollView()
	for count := 0; count < itemsPerStep && len(r.changes) > 0; count++ {
		if change := r.changes[0]; len(change.Topics) > 0 {
			change.addDirectories(r.changeCounts(change.Topics[0], change.SubscriberDelta, change.ReservationDelta))
			change.Topics = change.Topics[1:]
		} else {
			popFront(&r.changes).finish()
		}
	}
	r.scheduleCheck()
	return len(r.changes) > 0
}

// changeCounts returns the directories that get the change.
func (r *registrar) changeCounts(topic Topic, subscriberDelta, reservationDelta int) []*remoteDirectory {
	slot := topology.ComputeSlot(topic.Shard)
	if r.slots[slot] == nil {
		r.slots[slot] = &slotState{topics: btree.NewG(treeDegree, isTopicLess)}
	}
	topics, directories := r.slots[slot].topics, r.assignSlot(slot)
	previous := r.counts[topic]
	counts := topicCounts{previous.subscriberCount + subscriberDelta, previous.reservationCount + reservationDelta}
	if topic.Kind == Kind_KIND_PATTERN {
		r.patternCount += min(counts.subscriberCount, 1) - min(previous.subscriberCount, 1)
	}
	if counts != (topicCounts{}) {
		r.counts[topic] = counts
		topics.ReplaceOrInsert(topic)
	} else {
		delete(r.counts, topic)
		topics.Delete(topic)
	}
	for _, target := range directories {
		target.queueChange(topic)
		if topics.Len() == 0 {
			delete(target.slots, slot)
		}
	}
	if topics.Len() == 0 {
		delete(r.slots, slot)
	}
	return directories
}

// findOwnRegistration returns this node's current registration of channel, which the directories may still lack, or nil.
func (r *registrar) findOwnRegistration(channel Topic) *Registration {
	subscriberCount := r.counts[channel].subscriberCount
	if subscriberCount == 0 {
		return nil
	}
	return &Registration{
		Kind: channel.Kind, Name: []byte(channel.Name), SubscriberCount: uint32(subscriberCount),
		Node: uint64(r.Topology.Self().ID), Boot: uint64(r.BootID), UpdateSequence: r.lastSequence.Add(1),
	}
}

// correctOwnCounts replaces this node's counts in the result of a query of shard, since directories learn of a change later.
func (r *registrar) correctOwnCounts(shard string, found []*Registration) {
	for _, registration := range found {
		if registration.Node != uint64(r.Topology.Self().ID) {
			continue
		}
		registration.SubscriberCount = 0
		if registration.Boot == uint64(r.BootID) {
			registration.SubscriberCount = uint32(r.counts[Topic{Shard: shard, Kind: registration.Kind, Name: string(registration.Name)}].subscriberCount)
		}
	}
}

func (r *registrar) listDirectoryNodes(slot uint16) (nodes []topology.NodeID) {
	for _, region := range r.Topology.Regions() {
		regionNodes, _, _ := r.listSlotNodes(region, slot)
		nodes = append(nodes, regionNodes...)
	}
	return nodes
}

// assignSlot moves the registrations of slot to the directories of the current epoch, and returns slotState.directories.
func (r *registrar) assignSlot(slot uint16) []*remoteDirectory {
	state := r.slots[slot]
	if state == nil {
		return nil
	}
	if state.epoch == r.epoch {
		return state.directories
	}
	state.epoch, state.directories = r.epoch, slices.DeleteFunc(state.directories, (*remoteDirectory).isDiscarded)
	nodes := r.listDirectoryNodes(slot)
	for _, node := range nodes {
		if r.directories[node] == nil {
			r.directories[node] = newRemoteDirectory(r, node)
		}
		if !slices.Contains(state.directories, r.directories[node]) {
			state.directories = append(state.directories, r.directories[node])
		}
	}
	for _, target := range state.directories {
		// A suspect directory keeps its slots, so that a short silence causes no transfer.
		if isAssigned := slices.Contains(nodes, target.node); !isAssigned && r.Loop.Now() < r.releaseTime && r.isWorking(target.node) {
			r.hasDeferredRelease = true
		} else if isAssigned || r.Topology.Health(target.node) != topology.Suspect {
			target.setAssignment(slot, isAssigned)
		}
	}
	return state.directories
}

func (r *registrar) pollView() {
	r.routes.pollView()
	if r.routes.viewVersion != r.viewVersion {
		r.viewVersion, r.releaseTime = r.routes.viewVersion, r.Loop.Now().Add(releaseDelay)
		r.invalidateAssignments()
	}
}

func (r *registrar) invalidateAssignments() {
	// The review resumes where an unfinished one was, so that frequent changes starve no slot.
	slots, index := slices.Sorted(maps.Keys(r.slots)), 0
	if len(r.staleSlots) > 0 {
		index, _ = slices.BinarySearch(slots, r.staleSlots[0])
	}
	r.epoch, r.staleSlots = r.epoch+1, slices.Concat(slots[index:], slots[:index])
	if len(slots) > 0 {
		r.assignmentTask.Schedule()
	}
}

func (r *registrar) assignStaleSlots() (hasMoreWork bool) {
	for range min(len(r.staleSlots), itemsPerStep) {
		r.assignSlot(popFront(&r.staleSlots))
	}
	return len(r.staleSlots) > 0
}

// verifyRegistration reports whether node, which has sent poll, has all its registrations from this node, and will get later ones.
func (r *registrar) verifyRegistration(node topology.NodeID, poll *Poll) bool {
	r.pollView()
	target := r.directories[node]
	// A session without a recent renewal may be about to expire.
	if target != nil && (target.boot != topology.BootID(poll.Boot) || poll.Session != 0 && (target.session != poll.Session || !target.isRecentlyRenewed())) {
		target.sendUpdate(new(updateBatch))
		return false
	}
	return r.isWorking(node) && len(r.staleSlots) == 0 && (target == nil || !target.isPartial())
}

func (r *registrar) scheduleCheck() {
	if !r.isScheduled && len(r.counts)+len(r.directories)+len(r.changes) > 0 {
		r.isScheduled = true
		r.timer.Reset(eventloop.AlignDelay(r.Loop, checkInterval))
	}
}

func (r *registrar) checkDirectories() {
	r.pollView()
	hasExpiredSession := false
	for _, node := range slices.Sorted(maps.Keys(r.directories)) {
		target := r.directories[node]
		// The directory ends the session when it gets no Update, or one of the next generation.
		if isExpired := target.isSilentFor(sessionTimeout); isExpired || target.isUnused() {
			hasExpiredSession = hasExpiredSession || isExpired
			delete(r.directories, node)
		} else {
			target.renewSession()
		}
		if len(target.waiters) > 0 {
			r.flushes.Add(target, 0)
		}
	}
	if hasExpiredSession || r.hasDeferredRelease && r.Loop.Now() >= r.releaseTime {
		r.hasDeferredRelease = false
		r.invalidateAssignments()
	}
	if len(r.changes) > 0 {
		r.changeTask.Schedule()
	}
	r.isScheduled = false
	r.scheduleCheck()
}
