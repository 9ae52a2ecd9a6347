package transport

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// By default, Linux keeps at most 4 MiB of a connection in flight, which is 16 MB/s at a round trip of 250 ms, and only
// a privileged process can raise that. Bulk messages therefore overflow into further connections, called lanes, and the
// acceptor restores their order.

const (
	// laneBytes is the queue of a lane from which a message takes the next one.
	laneBytes    = 2 << 20
	maxLaneCount = 16
	// kindPosition holds the encoded position of the connection's next message. Those after it count up from there.
	kindPosition = kindAck - 1
)

// position orders the bulk messages to one peer. A new Epoch starts after a lane has failed, which may have lost
// messages, and after all were idle, when the peer may have restarted unnoticed.
type position struct {
	Epoch, Sequence uint64
}

// laneSet divides the bulk messages to one peer among lanes. Only endedEpochCount may be used outside the loop.
type laneSet struct {
	senders         []*sender
	next            position
	endedEpochCount atomic.Uint64
}

func (l *laneSet) countQueuedBytes() (byteCount int) {
	for _, lane := range l.senders {
		byteCount += lane.countQueuedBytes()
	}
	return byteCount
}

// selectLane returns the first lane with capacity, or else the one with the shortest queue.
func (l *laneSet) selectLane(transport *Transport, target *remote) *sender {
	if index := slices.IndexFunc(l.senders, func(lane *sender) bool { return lane.countQueuedBytes() < laneBytes }); index >= 0 {
		return l.senders[index]
	}
	if len(l.senders) == maxLaneCount {
		return slices.MinFunc(l.senders, func(a, b *sender) int { return a.countQueuedBytes() - b.countQueuedBytes() })
	}
	lane := newSender(transport, target, peer.ClassBulk)
	lane.laneIndex, l.senders = uint8(len(l.senders)), append(l.senders, lane)
	return lane
}

func (t *Transport) sendBulk(target *remote, kind peer.Kind, payload []byte) bool {
	lanes := &target.lanes
	if lanes.countQueuedBytes() >= maxQueuedBytes[peer.ClassBulk] {
		return false
	}
	if epoch := 1 + lanes.endedEpochCount.Load(); epoch != lanes.next.Epoch {
		lanes.next = position{Epoch: epoch}
	}
	lane := lanes.selectLane(t, target)
	lane.enqueueAt(lanes.next, kind, payload)
	t.scheduleFlush(lane)
	lanes.next.Sequence++
	return true
}

// enqueueAt queues a bulk message and its position in one step, so that no connection gets only one of them.
func (s *sender) enqueueAt(at position, kind peer.Kind, payload []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.nextPosition != at {
		encoded, _ := binary.Append(nil, binary.LittleEndian, at) // Integers cannot fail to encode.
		s.pending = appendFrame(s.pending, kindPosition, encoded)
	}
	s.pending, s.nextPosition = appendFrame(s.pending, kind, payload), position{at.Epoch, at.Sequence + 1}
}

// detachConnection follows a failure or the idle timeout. The caller holds s.mutex. The first lane is idle only if all
// are, and a new epoch for any other would overtake the messages in flight.
func (s *sender) detachConnection(isIdle bool) {
	s.connection, s.nextPosition = nil, position{}
	if s.class == peer.ClassBulk && (!isIdle || s.laneIndex == 0) {
		s.remote.lanes.endedEpochCount.Add(1)
	}
}

// laneMerger restores the order of one peer's bulk messages. It belongs to the loop.
type laneMerger struct {
	bootID topology.BootID
	next   position
	// held has the messages that overtook next, by sequence number.
	held      map[uint64]frame
	heldBytes int
}

// add calls dispatch with the messages that are now in order.
func (m *laneMerger) add(at position, received frame, dispatch func(frame)) {
	if at.Epoch > m.next.Epoch {
		m.skipMissing(dispatch)
		m.next = position{Epoch: at.Epoch}
	}
	if at.Epoch < m.next.Epoch || at.Sequence < m.next.Sequence {
		dispatch(received)
		return
	}
	m.held[at.Sequence] = received
	m.heldBytes += len(received.payload) + checksumBytes
	for _, isHeld := m.held[m.next.Sequence]; isHeld; _, isHeld = m.held[m.next.Sequence] {
		dispatch(m.take(m.next.Sequence))
	}
	if m.heldBytes > maxQueuedBytes[peer.ClassBulk]+peer.MaxPayloadBytes {
		m.skipMissing(dispatch)
	}
}

func (m *laneMerger) take(sequence uint64) frame {
	taken := m.held[sequence]
	delete(m.held, sequence)
	m.next.Sequence, m.heldBytes = sequence+1, m.heldBytes-len(taken.payload)-checksumBytes
	return taken
}

func (m *laneMerger) skipMissing(dispatch func(frame)) {
	for _, sequence := range slices.Sorted(maps.Keys(m.held)) {
		dispatch(m.take(sequence))
	}
}

// mergeFrame passes a frame of a lane to the dialer's laneMerger. A frame without a position, as in any other class, is
// dispatched at once.
func (r *receiver) mergeFrame(received frame) {
	switch {
	case received.kind == kindPosition:
		_, _ = binary.Decode(received.payload, binary.LittleEndian, &r.nextPosition) // A short payload changes nothing.
	case r.nextPosition.Epoch == 0:
		r.dispatchFrame(received)
	default:
		merger := &r.transport.remotes[r.dialer.Node.ID].merger
		if merger.bootID != r.dialer.BootID {
			r.close() // Another boot has connected since. If this one still runs, it starts a new epoch.
			return
		}
		merger.add(r.nextPosition, received, r.dispatchFrame)
		r.nextPosition.Sequence++
	}
}

// dropHeldFrames follows the end of an accepted connection. Without a lane, nothing can fill a gap.
func (r *remote) dropHeldFrames() {
	for key := range r.receivers {
		if key.class == peer.ClassBulk {
			return
		}
	}
	r.merger.skipMissing(func(frame) {})
}
