// Package virtualtime runs event loop services in virtual time, on one goroutine. A World gives each boot of a node an
// eventloop.Loop and a peer.Network, and injects faults into both. A seed determines the whole run.
package virtualtime

import (
	"fmt"
	"math/rand/v2"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/topology"
)

// WallOrigin is the wall time at which every World starts.
var WallOrigin = time.Date(2030, time.January, 7, 0, 0, 0, 0, time.UTC)

// Config describes a World. Its zero value is usable.
type Config struct {
	Seed uint64
	// RoundTrip returns the round trip between two different regions. The default is 100 ms. Within a region it is 1 ms.
	RoundTrip func(from, to string) time.Duration
	// LinkMbitS is the capacity of each direction of each region pair, or 0 for unlimited.
	LinkMbitS float64
	// HasQueuePerSender replaces each link's shared queue with one for each sending node, which drains at the node's fair
	// share of the capacity. The shares follow the nodes' usage with a lag.
	HasQueuePerSender bool
	// MaxQueuedBytes is the QueuedBytes from which Send refuses messages. The default is 32 MiB.
	MaxQueuedBytes int
	// MaxWorkLatency bounds the random duration of a job on each queue. The default is 2 ms for eventloop.QueueLog and
	// 200 µs for the others.
	MaxWorkLatency [eventloop.QueueCount]time.Duration
	// RequireAddNode makes Send refuse a node that the sender has not added, discovered or heard from.
	RequireAddNode bool
	// OnFail is called after Loop.Fail or a failed job has stopped a node. The default panics.
	OnFail func(node *Node, err error)
}

// World is a set of nodes, the links between them, and their common virtual time.
type World struct {
	config       Config
	random       *rand.Rand
	now          time.Duration
	events       eventHeap
	lastSequence uint64
	fingerprint  uint64
	// nodes and addresses hold the latest boot of each node.
	nodes        map[topology.NodeID]*Node
	addresses    map[string]*Node
	links        map[[2]string]*link
	blocked      map[[2]topology.NodeID]bool
	computeDelay func(from, to topology.NodeID) time.Duration
	faults       MessageFaults
	filter       func(*Packet) bool

	lastDelayedArrival time.Duration
}

// NewWorld returns a World without nodes, at time 0.
func NewWorld(config Config) *World {
	if config.RoundTrip == nil {
		config.RoundTrip = func(string, string) time.Duration { return 100 * time.Millisecond }
	}
	if config.MaxQueuedBytes == 0 {
		config.MaxQueuedBytes = 32 << 20
	}
	if config.MaxWorkLatency[eventloop.QueueLog] == 0 {
		config.MaxWorkLatency[eventloop.QueueLog] = 2 * time.Millisecond
	}
	for queue, latency := range config.MaxWorkLatency {
		if latency == 0 {
			config.MaxWorkLatency[queue] = 200 * time.Microsecond
		}
	}
	if config.OnFail == nil {
		config.OnFail = func(node *Node, err error) { panic(fmt.Errorf("node %s failed: %w", node.Self.Name, err)) }
	}
	return &World{
		config: config, random: rand.New(rand.NewPCG(config.Seed, 0)),
		nodes: make(map[topology.NodeID]*Node), addresses: make(map[string]*Node),
		links: make(map[[2]string]*link), blocked: make(map[[2]topology.NodeID]bool),
	}
}

// Now returns the true time since the World started.
func (w *World) Now() time.Duration { return w.now }

// Rand returns the World's seeded random source.
func (w *World) Rand() *rand.Rand { return w.random }

// Fingerprint returns a hash of every message sent so far and of its time. Two runs of one seed must agree on it.
func (w *World) Fingerprint() uint64 { return w.fingerprint }

// FindNode returns the latest boot of the node with id, or nil.
func (w *World) FindNode(id topology.NodeID) *Node { return w.nodes[id] }

// After calls callback after delay, on no node's loop: pauses and crashes do not affect it.
func (w *World) After(delay time.Duration, callback func()) { w.schedule(w.now+delay, nil, callback) }

// RunFor advances time by duration. Between two calls, a test may call services directly, as if on their loops.
func (w *World) RunFor(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// RunUntil runs events until condition holds, checking it after each event. It returns false if timeout passes first.
func (w *World) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := w.now + timeout
	for !condition() {
		if len(w.events) == 0 || w.events[0].at > deadline {
			w.now = deadline
			return false
		}
		next := w.events.pop()
		w.now = next.at
		switch node := next.node; {
		case node == nil:
			next.run()
		case node.IsRunning():
			node.runCallback(next.run)
		case !node.isStopped:
			node.backlog = append(node.backlog, next.run)
		}
	}
	return true
}

// RandomDuration returns a uniformly random duration in [0, limit].
func (w *World) RandomDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

// schedule runs an event of node, or of the World if node is nil. Events of one instant run in the order of scheduling.
func (w *World) schedule(at time.Duration, node *Node, run func()) {
	w.scheduleEvent(event{at: at, node: node, run: run})
}

func (w *World) scheduleEvent(added event) {
	w.lastSequence++
	added.at, added.sequence = max(added.at, w.now), w.lastSequence
	w.events.push(added)
}

type event struct {
	at       time.Duration
	sequence uint64
	node     *Node
	run      func()
	// timer is set if the event belongs to one.
	timer *timer
}

func (e *event) precedes(other *event) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// eventHeap is a binary min-heap. container/heap would allocate for every event.
type eventHeap []event

func (h *eventHeap) push(added event) {
	events := append(*h, added)
	index := len(events) - 1
	for ; index > 0 && added.precedes(&events[(index-1)/2]); index = (index - 1) / 2 {
		events[index] = events[(index-1)/2]
	}
	events[index] = added
	*h = events
}

func (h *eventHeap) pop() event {
	events := *h
	lastIndex := len(events) - 1
	first, last := events[0], events[lastIndex]
	index := 0
	for child := 1; child < lastIndex; child = 2*index + 1 {
		if child+1 < lastIndex && events[child+1].precedes(&events[child]) {
			child++
		}
		if !events[child].precedes(&last) {
			break
		}
		events[index], index = events[child], child
	}
	events[index] = last
	events[lastIndex] = event{}
	*h = events[:lastIndex]
	return first
}
