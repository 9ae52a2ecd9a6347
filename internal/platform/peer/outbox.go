package peer

import (
	"cmp"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/topology"
)

// An outbox delivers per-key state to peers in batches. It queues keys, not messages: a key is queued at most once
// per peer, and its content is encoded when the batch leaves, so the receiver always gets the latest state.

const (
	// flushDelay collects the keys of neighboring events into one batch.
	flushDelay = 5 * time.Millisecond
	// maxCallCount bounds the unanswered batches per peer. It allows for a batch per flushDelay on a long link.
	maxCallCount = 64
	// maxPendingBytes bounds the unanswered bytes per peer, so that a burst does not fill a slow link's queue.
	maxPendingBytes = 16 << 10
	maxBatchKeys    = 128
	callTimeout     = 3 * time.Second
	// initialKeyBytes is what a key and its part of the reply are taken to need before the first reply.
	initialKeyBytes = 200
)

// OutboxConfig holds an Outbox's dependencies. All callbacks run on the event loop.
type OutboxConfig[Key comparable] struct {
	Loop    eventloop.Loop
	Network Network
	Kind    Kind
	// Class defaults to ClassReplication.
	Class Class
	// RetryDelay is the pause of all batches to a peer after one has failed. It defaults to a second.
	RetryDelay time.Duration
	// FindWindowBytes, if set, returns a bound on the unanswered batches to one peer together with their expected replies, or 0 for none.
	FindWindowBytes func() int
	// Encode returns the batch for keys, and the keys that it contains. It leaves out those that are obsolete, and may
	// reuse the memory of keys.
	Encode func(to topology.NodeID, keys []Key) (payload []byte, sentKeys []Key)
	// Serve handles a batch at the receiver, and returns the reply. It must tolerate any payload and duplicates.
	Serve func(from topology.NodeID, payload []byte) []byte
	// DelayReply, if set, runs after Serve. The reply waits until it calls send.
	DelayReply func(send func())
	// OnReply, if set, receives the reply to a batch. The keys of an unanswered batch are queued again.
	OnReply func(to topology.NodeID, sentKeys []Key, reply []byte)
}

type destination[Key comparable] struct {
	node         topology.NodeID
	keys         []Key
	isQueued     map[Key]bool
	timer        eventloop.Timer
	isScheduled  bool
	callCount    int
	pendingBytes int
	// pendingKeyCount is the number of unanswered keys, and keyBytes the mean size of one in the last batch and its reply.
	pendingKeyCount, keyBytes int
}

// Outbox sends batches of one kind. Its methods must be called on the event loop.
type Outbox[Key comparable] struct {
	config       OutboxConfig[Key]
	method       *Method
	destinations map[topology.NodeID]*destination[Key]
}

// NewOutbox registers the handler of config.Kind.
func NewOutbox[Key comparable](config OutboxConfig[Key]) *Outbox[Key] {
	method := NewMethod(config.Loop, config.Network, config.Kind, func(request Message, reply func([]byte)) {
		if payload := config.Serve(request.From, request.Payload); config.DelayReply == nil {
			reply(payload)
		} else {
			config.DelayReply(func() { reply(payload) })
		}
	})
	return &Outbox[Key]{config: config, method: method, destinations: make(map[topology.NodeID]*destination[Key])}
}

// Add queues key for a node. It is retried until the node replies or Encode leaves it out.
func (o *Outbox[Key]) Add(to topology.NodeID, key Key) {
	target := o.destinations[to]
	if target == nil {
		target = &destination[Key]{node: to, isQueued: make(map[Key]bool), keyBytes: initialKeyBytes}
		target.timer = o.config.Loop.NewTimer(func() { o.flush(target) })
		o.destinations[to] = target
	}
	target.enqueue(key)
	target.scheduleFlush(flushDelay)
}

func (d *destination[Key]) enqueue(key Key) {
	if !d.isQueued[key] {
		d.isQueued[key] = true
		d.keys = append(d.keys, key)
	}
}

func (d *destination[Key]) scheduleFlush(delay time.Duration) {
	if !d.isScheduled && len(d.keys) > 0 {
		d.isScheduled = true
		d.timer.Reset(delay)
	}
}

// countFreeKeys returns how many more keys fit into the window of FindWindowBytes.
func (o *Outbox[Key]) countFreeKeys(target *destination[Key]) int {
	if o.config.FindWindowBytes != nil {
		if windowBytes := o.config.FindWindowBytes(); windowBytes > 0 {
			return max(windowBytes/target.keyBytes, 1) - target.pendingKeyCount
		}
	}
	return maxBatchKeys
}

// flush sends one batch. The reply to an earlier batch resumes a flush that the limits stopped.
func (o *Outbox[Key]) flush(target *destination[Key]) {
	target.isScheduled = false
	count := min(len(target.keys), maxBatchKeys, o.countFreeKeys(target))
	if target.callCount >= maxCallCount || target.pendingBytes >= maxPendingBytes || count <= 0 {
		return
	}
	keys := target.keys[:count:count]
	target.keys = target.keys[count:]
	for _, key := range keys {
		delete(target.isQueued, key)
	}
	if payload, sentKeys := o.config.Encode(target.node, keys); len(sentKeys) > 0 {
		o.send(target, payload, sentKeys)
	}
	target.scheduleFlush(flushDelay)
}

func (o *Outbox[Key]) send(target *destination[Key], payload []byte, keys []Key) {
	target.callCount++
	target.pendingBytes, target.pendingKeyCount = target.pendingBytes+len(payload), target.pendingKeyCount+len(keys)
	o.method.Call(target.node, cmp.Or(o.config.Class, ClassReplication), payload, callTimeout, func(reply []byte, err error) {
		target.callCount--
		target.pendingBytes, target.pendingKeyCount = target.pendingBytes-len(payload), target.pendingKeyCount-len(keys)
		if err != nil {
			for _, key := range keys {
				target.enqueue(key)
			}
			target.isScheduled = false
			target.scheduleFlush(cmp.Or(o.config.RetryDelay, time.Second))
			return
		}
		target.keyBytes = (len(payload)+len(reply))/len(keys) + 1
		if o.config.OnReply != nil {
			o.config.OnReply(target.node, keys, reply)
		}
		target.scheduleFlush(flushDelay)
	})
}
