package virtualtime

import (
	"slices"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const regionalRoundTrip = time.Millisecond

// link is one direction of a region pair. Unless it has a shaper, all its messages share one first-in, first-out queue.
type link struct {
	delay     time.Duration
	mbitS     float64
	busyUntil time.Duration
	shaper    *distributedShaper
	// classLinks, if set, replaces the queue by one for each peer.Class.
	classLinks []link
}

// transmit queues byteCount bytes of sender at now, and returns when they arrive.
func (l *link) transmit(sender topology.NodeID, now time.Duration, byteCount int) time.Duration {
	if l.mbitS == 0 {
		return now + l.delay
	}
	if l.shaper != nil {
		departure := l.shaper.enqueue(sender, now, byteCount, l.mbitS*1e6/8)
		l.busyUntil = max(l.busyUntil, departure)
		return departure + l.delay
	}
	l.busyUntil = max(l.busyUntil, now) + time.Duration(float64(byteCount)*8e3/l.mbitS)
	return l.busyUntil + l.delay
}

func (w *World) ensureLink(from, to string) *link {
	found := w.links[[2]string{from, to}]
	if found == nil {
		found = &link{delay: regionalRoundTrip / 2}
		if from != to {
			found = &link{delay: w.config.RoundTrip(from, to) / 2, mbitS: w.config.LinkMbitS}
			if w.config.HasQueuePerSender {
				found.shaper = &distributedShaper{}
			}
		}
		w.links[[2]string{from, to}] = found
	}
	return found
}

// SetLinkRate sets the capacity from one region to another. 0 is unlimited.
func (w *World) SetLinkRate(from, to string, mbitS float64) { w.ensureLink(from, to).mbitS = mbitS }

// SetClassRate gives each class its own queue of mbitS from one region to another. That models connections whose packets
// interleave, so that a large message delays only its own class. LinkBacklog omits these queues.
func (w *World) SetClassRate(from, to string, mbitS float64) {
	shared := w.ensureLink(from, to)
	shared.classLinks = slices.Repeat([]link{{delay: shared.delay, mbitS: mbitS}}, int(peer.ClassCount))
}

// LinkBacklog returns how long a message from one region to another would now wait in the link's longest queue.
func (w *World) LinkBacklog(from, to string) time.Duration {
	return max(w.ensureLink(from, to).busyUntil-w.now, 0)
}

// MessageFaults are the probabilities of random faults of each message between two different nodes.
type MessageFaults struct {
	LossRate      float64
	DuplicateRate float64
	// ReorderRate is the share of messages that are delayed by up to ReorderDelay, while later ones pass them.
	// Duplicates are delayed likewise.
	ReorderRate  float64
	ReorderDelay time.Duration
}

// SetMessageFaults replaces the random faults of messages sent from now on.
func (w *World) SetMessageFaults(faults MessageFaults) { w.faults = faults }

// SetExtraDelay delays each later message by the result of computeDelay, which may be nil. Messages keep their order.
func (w *World) SetExtraDelay(computeDelay func(from, to topology.NodeID) time.Duration) {
	w.computeDelay = computeDelay
}

// SetBlocked starts or ends the loss of all messages that are sent from one node to another, in that direction only.
func (w *World) SetBlocked(from, to topology.NodeID, isBlocked bool) {
	if isBlocked {
		w.blocked[[2]topology.NodeID{from, to}] = true
	} else {
		delete(w.blocked, [2]topology.NodeID{from, to})
	}
}

// Isolate blocks both directions between the node with id and every node that has been started.
func (w *World) Isolate(id topology.NodeID) {
	for other := range w.nodes {
		if other != id {
			w.SetBlocked(id, other, true)
			w.SetBlocked(other, id, true)
		}
	}
}

// UnblockAll ends all partitions.
func (w *World) UnblockAll() { clear(w.blocked) }

// SetFilter makes Send pass every message to filter, which may replace its Payload but not modify it. If filter returns false, the
// message is withheld: it is lost, unless the caller keeps it and passes it to Deliver. A nil filter passes everything.
func (w *World) SetFilter(filter func(*Packet) bool) { w.filter = filter }

// Packet is a message in transit.
type Packet struct {
	From, To topology.NodeID
	Class    peer.Class
	Kind     peer.Kind
	Payload  []byte

	sender *Node
	// receiver is the boot that the first delivery reached. Duplicates reach no other.
	receiver *Node
}

// Deliver hands packet to its receiver at the current instant, regardless of partitions. A second call duplicates it.
func (w *World) Deliver(packet *Packet) { w.After(0, packet.arrive) }

func (p *Packet) arrive() {
	if p.receiver == nil {
		p.receiver = p.sender.world.nodes[p.To]
	}
	switch receiver := p.receiver; {
	case receiver == nil || receiver.isStopped:
	case receiver.isPaused:
		receiver.backlog = append(receiver.backlog, p.arrive)
	default:
		receiver.receive(p)
	}
}

func (w *World) drawFault(rate float64) bool { return rate > 0 && w.random.Float64() < rate }

func (w *World) delayArrival(arrival time.Duration) time.Duration {
	arrival += w.RandomDuration(w.faults.ReorderDelay)
	w.lastDelayedArrival = max(w.lastDelayedArrival, arrival)
	return arrival
}

// LastDelayedArrival returns when the last message that MessageFaults has duplicated or reordered so far arrives.
func (w *World) LastDelayedArrival() time.Duration { return w.lastDelayedArrival }

// carry applies the random faults to packet, and schedules its arrivals.
func (w *World) carry(packet *Packet, arrival time.Duration) {
	if packet.From != packet.To {
		if w.drawFault(w.faults.LossRate) {
			return
		}
		if w.drawFault(w.faults.DuplicateRate) {
			w.schedule(w.delayArrival(arrival), nil, packet.arrive)
		}
		if w.drawFault(w.faults.ReorderRate) {
			arrival = w.delayArrival(arrival)
		}
	}
	w.schedule(arrival, nil, packet.arrive)
}
