package pubsub

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// renewalInterval is the longest time between two Updates to a silent directory, however many topics it has.
	renewalInterval = time.Second
	// resendTimeout is the age from which a check repeats an unacknowledged batch.
	resendTimeout = 200 * time.Millisecond
	// silenceTimeout is the time without a reply after which subscribers no longer wait for a directory.
	silenceTimeout = time.Second
	// bypassTimeout replaces it while other nodes hear the directory, so that a forwarder will be found.
	bypassTimeout = 1500 * time.Millisecond
	callTimeout   = sessionTimeout
	// flushDelay collects the changes of neighboring commands into one batch.
	flushDelay    = 5 * time.Millisecond
	maxBatchBytes = 16 << 10
	// The directories share totalPendingBytes of unacknowledged batches. Each gets maxBatchBytes to maxPendingBytes.
	maxPendingBytes, totalPendingBytes = 128 << 10, 768 << 10
	// registrationOverheadBytes approximates the encoding of a Registration without its strings.
	registrationOverheadBytes = 10
)

// updateBatch is the topics of one Update. Each attempt to send it carries their current counts.
type updateBatch struct {
	topics    []Topic
	byteCount int
	// changeIndex is the number of changes that this batch and the earlier ones contain.
	changeIndex    int
	hasTransfer    bool
	sendTime       mono.Time
	sequence       uint64
	isAcknowledged bool
}

func (b *updateBatch) addTopic(topic Topic) {
	b.topics, b.byteCount = append(b.topics, topic), b.byteCount+registrationOverheadBytes+len(topic.Shard)+len(topic.Name)
}

func (b *updateBatch) isFull() bool {
	return len(b.topics) >= itemsPerStep || b.byteCount >= maxBatchBytes
}

// changeWaiter waits until a directory has acknowledged its first changeIndex changes.
type changeWaiter struct {
	*waiter
	changeIndex int
}

// remoteDirectory sends this node's registrations to one directory, which can be its own.
type remoteDirectory struct {
	registrar  *registrar
	node       topology.NodeID
	generation uint64
	// slots holds those whose topics the directory should have.
	slots map[uint16]bool

	// session and boot are from the reply to the Update with replySequence, the latest that was answered.
	session, replySequence uint64
	boot                   topology.BootID
	sendTime, replyTime    mono.Time
	// unansweredSince is when the first Update after the last reply was sent, or 0.
	unansweredSince mono.Time
	// wasPartial is Update.IsPartial of the last Update.
	wasPartial bool
	// gateway is that of the last Update, or 0. None is used before directUntil.
	gateway     topology.NodeID
	directUntil mono.Time

	// changes holds the topics whose new counts are unsent, and isQueued the same as a set.
	changes  []Topic
	isQueued map[Topic]bool
	// These count the changes that were queued, that were acknowledged, and that subscribers no longer wait for.
	queuedIndex, acknowledgedIndex, confirmedIndex int
	waiters                                        []changeWaiter

	// transfers holds the slots of which all topics must be sent, and transferCursors the first unsent topic of each.
	transfers       []uint16
	transferCursors map[uint16]Topic

	// batches starts with the oldest unacknowledged batch.
	batches      []*updateBatch
	pendingBytes int
}

func newRemoteDirectory(r *registrar, node topology.NodeID) *remoteDirectory {
	return &remoteDirectory{registrar: r, node: node, generation: r.lastSequence.Add(1), slots: make(map[uint16]bool), transferCursors: make(map[uint16]Topic)}
}

func (d *remoteDirectory) isDiscarded() bool { return d.registrar.directories[d.node] != d }

func (d *remoteDirectory) isUnused() bool {
	return len(d.slots)+len(d.changes)+len(d.transfers)+len(d.batches) == 0
}

func (d *remoteDirectory) isSilentFor(duration time.Duration) bool {
	return d.unansweredSince != 0 && d.registrar.Loop.Now().Sub(d.unansweredSince) >= duration
}

func (d *remoteDirectory) isRecentlyRenewed() bool {
	return d.registrar.Loop.Now().Sub(d.replyTime) < d.registrar.computeIdleInterval()+silenceTimeout
}

// isAwaited reports whether subscribers wait for the directory's acknowledgments.
func (d *remoteDirectory) isAwaited() bool {
	r := d.registrar
	return !d.isDiscarded() && r.isWorking(d.node) &&
		(d.gateway != 0 || !d.isSilentFor(silenceTimeout) || !d.isSilentFor(bypassTimeout) && r.routes.isHeardElsewhere(d.node))
}

// isPartial reports whether the directory may lack a confirmed subscription.
func (d *remoteDirectory) isPartial() bool {
	return len(d.transfers) > 0 || d.acknowledgedIndex < d.confirmedIndex ||
		slices.ContainsFunc(d.batches, func(batch *updateBatch) bool { return batch.hasTransfer })
}

func (d *remoteDirectory) setAssignment(slot uint16, isAssigned bool) {
	if d.slots[slot] == isAssigned {
		return
	}
	d.slots[slot] = true
	if !isAssigned {
		delete(d.slots, slot)
	}
	if d.registrar.slots[slot].topics.Len() > 0 {
		d.queueTransfer(slot)
	}
}

func (d *remoteDirectory) queueTransfer(slot uint16) {
	if _, exists := d.transferCursors[slot]; !exists {
		d.transfers = append(d.transfers, slot)
	}
	d.transferCursors[slot] = Topic{}
	d.registrar.flushes.Add(d, flushDelay)
}

func (d *remoteDirectory) queueChange(topic Topic) {
	if len(d.changes) == 0 {
		d.isQueued = make(map[Topic]bool)
		d.registrar.flushes.Add(d, flushDelay)
	}
	if !d.isQueued[topic] {
		d.isQueued[topic], d.changes = true, append(d.changes, topic)
		d.queuedIndex++
	}
}

func (d *remoteDirectory) addWaiter(added *waiter) {
	if d.acknowledgedIndex < d.queuedIndex {
		added.missingCount++
		d.waiters = append(d.waiters, changeWaiter{added, d.queuedIndex})
		d.registrar.flushes.Add(d, flushDelay)
	}
}

// flush releases up to itemsPerStep waiters and sends up to one batch. It runs again if there may be more.
func (d *remoteDirectory) flush() {
	r := d.registrar
	d.confirmedIndex = max(d.confirmedIndex, d.acknowledgedIndex)
	if !d.isAwaited() {
		d.confirmedIndex = d.queuedIndex
	}
	releasedCount := 0
	for ; releasedCount < itemsPerStep && len(d.waiters) > 0 && d.waiters[0].changeIndex <= d.confirmedIndex; releasedCount++ {
		popFront(&d.waiters).acknowledge()
	}
	canSend := !d.isDiscarded() && len(d.changes)+len(d.transfers) > 0 &&
		d.pendingBytes < min(max(totalPendingBytes/len(r.directories), maxBatchBytes), maxPendingBytes)
	if canSend {
		batch := d.takeBatch()
		d.batches, d.pendingBytes = append(d.batches, batch), d.pendingBytes+batch.byteCount
		d.sendUpdate(batch)
	}
	if canSend || releasedCount == itemsPerStep {
		r.flushes.Add(d, time.Microsecond)
	}
}

// takeBatch prefers changes to transfers, because subscribers wait for them.
func (d *remoteDirectory) takeBatch() *updateBatch {
	batch := new(updateBatch)
	for len(d.changes) > 0 && !batch.isFull() {
		topic := popFront(&d.changes)
		delete(d.isQueued, topic)
		batch.addTopic(topic)
	}
	batch.changeIndex = d.queuedIndex - len(d.changes)
	for len(d.transfers) > 0 && !batch.isFull() {
		batch.hasTransfer = true
		if d.continueTransfer(d.transfers[0], batch) {
			delete(d.transferCursors, popFront(&d.transfers))
		}
	}
	return batch
}

// continueTransfer adds the next topics of slot to batch.
func (d *remoteDirectory) continueTransfer(slot uint16, batch *updateBatch) (isFinished bool) {
	state := d.registrar.slots[slot]
	if state == nil {
		return true
	}
	isFinished = true
	state.topics.AscendGreaterOrEqual(d.transferCursors[slot], func(topic Topic) bool {
		if batch.isFull() {
			d.transferCursors[slot], isFinished = topic, false
		} else {
			batch.addTopic(topic)
		}
		return isFinished
	})
	if isFinished && !d.slots[slot] {
		state.directories = slices.DeleteFunc(state.directories, func(other *remoteDirectory) bool { return other == d })
	}
	return isFinished
}

func (d *remoteDirectory) sendUpdate(batch *updateBatch) {
	r := d.registrar
	sequence := r.lastSequence.Add(1)
	update := &Update{Sequence: sequence, Boot: uint64(r.BootID), Generation: d.generation, IsPartial: d.isPartial()}
	d.wasPartial = update.IsPartial
	for _, topic := range batch.topics {
		registration := &Registration{Shard: topic.Shard, Kind: topic.Kind, Name: []byte(topic.Name)}
		if d.slots[topology.ComputeSlot(topic.Shard)] {
			counts := r.counts[topic]
			registration.SubscriberCount, registration.IsReserved = uint32(counts.subscriberCount), counts.reservationCount > 0
		}
		update.Registrations = append(update.Registrations, registration)
	}
	if d.sendTime, d.gateway = r.Loop.Now(), 0; d.sendTime >= d.directUntil {
		d.gateway = r.routes.findGateway(d.node)
	}
	d.unansweredSince, batch.sendTime, batch.sequence = cmp.Or(d.unansweredSince, d.sendTime), d.sendTime, sequence
	r.routes.useGateway(d.gateway, func() {
		r.updates.Call(d.node, peer.ClassSubscription, peer.Marshal(update), callTimeout, func(payload []byte, err error) {
			if reply := new(UpdateReply); err == nil && !d.isDiscarded() && reply.UnmarshalVT(payload) == nil {
				d.handleReply(batch, sequence, reply)
			}
		})
	})
}

func (d *remoteDirectory) handleReply(batch *updateBatch, sequence uint64, reply *UpdateReply) {
	d.unansweredSince, d.replyTime = 0, d.registrar.Loop.Now()
	if sequence > d.replySequence {
		if d.session != 0 && d.session != reply.Session {
			for _, slot := range slices.Sorted(maps.Keys(d.slots)) {
				d.queueTransfer(slot)
			}
		}
		d.session, d.boot, d.replySequence = reply.Session, topology.BootID(reply.Boot), sequence
	}
	batch.isAcknowledged = batch.isAcknowledged || reply.Sequence != 0 && reply.Session == d.session
	if !batch.isAcknowledged && sequence == batch.sequence && len(batch.topics) > 0 {
		d.sendUpdate(batch)
	}
	for len(d.batches) > 0 && d.batches[0].isAcknowledged {
		finished := popFront(&d.batches)
		d.acknowledgedIndex, d.pendingBytes = finished.changeIndex, d.pendingBytes-finished.byteCount
	}
	d.registrar.flushes.Add(d, 0)
}

// renewSession repeats the oldest unacknowledged batches, or sends an empty Update if one is due.
func (d *remoteDirectory) renewSession() {
	r := d.registrar
	d.bypassSilentGateway()
	now, timeout, interval := r.Loop.Now(), resendTimeout, renewalInterval
	if !r.isWorking(d.node) {
		timeout = renewalInterval
	} else if d.unansweredSince == 0 && !d.wasPartial {
		interval = r.computeIdleInterval()
	}
	if r.Network.QueuedBytes(d.node, peer.ClassSubscription) < minWindowBytes {
		sentBytes := 0
		for _, batch := range d.batches {
			if !batch.isAcknowledged && now.Sub(batch.sendTime) > timeout && sentBytes < maxBatchBytes {
				sentBytes += batch.byteCount
				d.sendUpdate(batch)
			}
		}
	} else if d.unansweredSince != 0 && r.isWorking(d.node) && !d.isSilentFor(silenceTimeout) {
		// The Updates wait behind earlier ones. If the connection fails, QueuedBytes falls to 0.
		d.unansweredSince = now
	}
	if now.Sub(d.sendTime) > interval-checkInterval {
		d.sendUpdate(new(updateBatch))
	}
}
