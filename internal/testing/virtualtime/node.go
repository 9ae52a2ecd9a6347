package virtualtime

import (
	"math/rand/v2"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// Node is one boot of a node. It implements both eventloop.Loop and peer.Network.
type Node struct {
	// Versions decides whose messages arrive, as in a handshake.
	Versions *version.Gate
	Self     topology.Node
	Boot     topology.BootID

	world     *World
	random    *rand.Rand
	isPaused  bool
	isStopped bool
	// backlog holds the events that became due during a pause.
	backlog []func()

	// The monotonic clock read clockOrigin at the true time clockSince, and has run at clockRate since.
	clockOrigin mono.Time
	clockSince  time.Duration
	clockRate   float64
	// wallOffset is the wall clock in Unix nanoseconds, less the monotonic clock.
	wallOffset int64

	deferred    []func()
	runDeferred func()
	visits      visitCounter
	workers     [eventloop.QueueCount]worker

	concurrentHandlers map[peer.Kind]func(peer.Message) bool

	handlers  map[peer.Kind]func(peer.Message)
	peers     map[topology.NodeID]*connection
	traffic   map[string]*regionTraffic
	clusterID uint64
}

var (
	_ eventloop.Loop = (*Node)(nil)
	_ peer.Network   = (*Node)(nil)
)

// StartNode starts a new boot of self, with a correct clock. It crashes an earlier boot with the same id or address.
func (w *World) StartNode(self topology.Node) *Node {
	node := &Node{
		Self: self, Boot: topology.BootID(w.random.Uint64() | 1), world: w, random: rand.New(rand.NewPCG(w.random.Uint64(), 0)),
		clockOrigin: mono.Time(1).Add(w.RandomDuration(time.Hour)), clockSince: w.now, clockRate: 1,
		peers: make(map[topology.NodeID]*connection), traffic: make(map[string]*regionTraffic),
	}
	node.wallOffset = WallOrigin.Add(w.now).UnixNano() - int64(node.clockOrigin)
	node.runDeferred = node.drainDeferred
	for _, earlier := range []*Node{w.nodes[self.ID], w.addresses[self.PeerAddress]} {
		if earlier != nil {
			earlier.Crash()
		}
	}
	w.nodes[self.ID] = node
	if self.PeerAddress != "" {
		w.addresses[self.PeerAddress] = node
	}
	return node
}

// IsRunning reports whether the node is neither paused nor stopped.
func (n *Node) IsRunning() bool { return !n.isPaused && !n.isStopped }

// IsStopped reports whether the node has crashed or failed.
func (n *Node) IsStopped() bool { return n.isStopped }

// Crash stops the node for good. No callback or job of it runs afterwards. Messages that it has sent still arrive.
func (n *Node) Crash() { n.isStopped, n.backlog = true, nil }

// Pause suspends the node's loop and workers. Its clocks keep running.
func (n *Node) Pause() { n.isPaused = true }

// Resume ends a pause. The events that became due meanwhile run first, in order.
func (n *Node) Resume() {
	n.isPaused = false
	if len(n.backlog) == 0 {
		return
	}
	// Sequence 0 puts the backlog before other events of this instant.
	n.world.events.push(event{at: n.world.now, run: func() {
		for len(n.backlog) > 0 && n.IsRunning() {
			run := n.backlog[0]
			n.backlog = n.backlog[1:]
			n.runCallback(run)
		}
	}})
}

// SetClockRate makes the node's clocks advance by rate seconds in each true second.
func (n *Node) SetClockRate(rate float64) {
	n.clockOrigin, n.clockSince, n.clockRate = n.Now(), n.world.now, rate
	for _, pending := range slices.Clone(n.world.events) {
		if pending.node == n && pending.timer != nil && pending.timer.deadline != 0 {
			pending.timer.scheduleEvent()
		}
	}
}

// StepWallClock adds step to the node's wall clock.
func (n *Node) StepWallClock(step time.Duration) { n.wallOffset += int64(step) }

// Now implements mono.Clock.
func (n *Node) Now() mono.Time {
	return n.clockOrigin + mono.Time(float64(n.world.now-n.clockSince)*n.clockRate)
}

// WallTime implements mono.Clock.
func (n *Node) WallTime() time.Time { return time.Unix(0, int64(n.Now())+n.wallOffset) }

// Rand implements eventloop.Loop.
func (n *Node) Rand() *rand.Rand { return n.random }

// Post implements eventloop.Loop.
func (n *Node) Post(callback func()) { n.world.schedule(n.world.now, n, callback) }

// Defer implements eventloop.Loop.
func (n *Node) Defer(callback func()) {
	if len(n.deferred) == 0 {
		n.Post(n.runDeferred)
	}
	n.deferred = append(n.deferred, callback)
}

// Yield implements eventloop.Loop. A simulated callback takes no time.
func (n *Node) Yield() {}

// SuspendYielding implements eventloop.Loop.
func (n *Node) SuspendYielding(time.Duration) {}

func (n *Node) drainDeferred() {
	for index := 0; index < len(n.deferred) && !n.isStopped; index++ {
		n.runCallback(n.deferred[index])
	}
	clear(n.deferred)
	n.deferred = n.deferred[:0]
}

// Fail implements eventloop.Loop.
func (n *Node) Fail(err error) {
	if !n.isStopped {
		n.Crash()
		n.world.config.OnFail(n, err)
	}
}

// timer keeps at most one useful event in the heap: a Reset to a later time reuses the earlier event.
type timer struct {
	node     *Node
	callback func()
	onEvent  func()
	// deadline is 0 while the timer is stopped.
	deadline mono.Time
	// eventTime is the true time of the earliest scheduled event, if hasEvent is set.
	eventTime time.Duration
	hasEvent  bool
}

// NewTimer implements eventloop.Loop.
func (n *Node) NewTimer(callback func()) eventloop.Timer {
	t := &timer{node: n, callback: callback}
	t.onEvent = t.checkDeadline
	return t
}

func (t *timer) Reset(delay time.Duration) {
	t.deadline = t.node.Now().Add(max(delay, 0))
	t.scheduleEvent()
}

func (t *timer) Stop() { t.deadline = 0 }

func (t *timer) scheduleEvent() {
	node := t.node
	at := node.world.now + time.Duration(float64(max(t.deadline.Sub(node.Now()), 0))/node.clockRate) + 1
	if !t.hasEvent || at < t.eventTime {
		t.eventTime, t.hasEvent = at, true
		node.world.scheduleEvent(event{at: at, node: node, run: t.onEvent, timer: t})
	}
}

func (t *timer) checkDeadline() {
	if !t.hasEvent || t.node.world.now < t.eventTime {
		return
	}
	t.hasEvent = false
	if t.deadline > t.node.Now() {
		t.scheduleEvent()
	} else if t.deadline != 0 {
		t.deadline = 0
		t.callback()
	}
}

// NewPriorityTimer implements eventloop.Loop. Callbacks take no virtual time, so timers have no backlog.
func (n *Node) NewPriorityTimer(callback func()) eventloop.Timer { return n.NewTimer(callback) }
