package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
)

// Connections of the liveness class are all that an idle node uses, and its CPU time goes to waking threads. So the
// thread that polls the network handles their messages alone: the reader runs the loop's callback, and the loop writes
// the answer. They use no runtime timers while they work: resetting one wakes a second thread, and a postponed one
// still wakes the process at its former time. One periodic refresh on the loop does the timers' jobs.

const (
	// refreshInterval equals the interval of heartbeats, so both share a wake-up at each end.
	refreshInterval = 250 * time.Millisecond
	// kindAck acknowledges the liveness connection in the other direction. Its payload is that connection's id as a
	// uint32, and the total of its received bytes as a uvarint. It saves a packet, and a wake-up at the peer.
	kindAck peer.Kind = 0xffff
	// A connection carries such frames only if the peer has acknowledged some of its bytes within maxCarrierSilence.
	// Otherwise its failure would make the other connection time out too.
	maxCarrierSilence = 400 * time.Millisecond
)

// priorityLoop is a loop on which liveness messages overtake other events. systemloop.Loop describes the methods.
type priorityLoop interface {
	Dispatch(callback func())
	TryRun(callback func()) bool
	RunPriorityEvents()
	SetPriorityFlush(flush func())
}

// startRefresh includes added in the refresh from now on.
func (t *Transport) startRefresh(added *remote) {
	if added.isRefreshed {
		return
	}
	added.isRefreshed = true
	if t.refreshed = append(t.refreshed, added); len(t.refreshed) > 1 {
		return
	}
	if loop, ok := t.config.Loop.(priorityLoop); ok {
		loop.SetPriorityFlush(t.flush)
	}
	var timer eventloop.Timer
	timer = t.config.Loop.NewPriorityTimer(func() {
		timer.Reset(eventloop.AlignDelay(t.config.Loop, refreshInterval))
		t.isRefreshDue = true
		t.config.Loop.Defer(t.flush)
	})
	timer.Reset(eventloop.AlignDelay(t.config.Loop, refreshInterval))
}

// refreshLiveness acknowledges each peer's bytes, unless the packets of this node's heartbeats do so.
func (t *Transport) refreshLiveness() {
	for _, target := range t.refreshed {
		s, r := target.senders[peer.ClassLiveness], target.receivers[connectionKey{class: peer.ClassLiveness}]
		if r != nil {
			r.reverse.Store(s)
			if s == nil || !s.canCarryAck() || r.measureAckAge() >= livenessAckDelay {
				r.flushAck()
			}
		}
		if s != nil {
			s.refreshDeadline()
		}
	}
}

// carryAck adds a kindAck to the pending frames, about once per refreshInterval.
func (s *sender) carryAck() {
	if r := s.remote.receivers[connectionKey{class: peer.ClassLiveness}]; r != nil && r.measureAckAge() >= refreshInterval/2 && s.canCarryAck() {
		s.enqueue(kindAck, r.takeCarriedAck())
	}
}

func (r *receiver) measureAckAge() time.Duration {
	r.ackMutex.Lock()
	defer r.ackMutex.Unlock()
	return time.Since(r.lastAckTime)
}

func (s *sender) canCarryAck() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connection != nil && time.Since(s.lastProgressTime) < maxCarrierSilence
}

// takeCarriedAck returns the payload of a kindAck.
func (r *receiver) takeCarriedAck() []byte {
	r.ackMutex.Lock()
	defer r.ackMutex.Unlock()
	r.lastAckTime = time.Now()
	return binary.AppendUvarint(binary.LittleEndian.AppendUint32(nil, r.dialer.ConnectionID), r.receivedBytes)
}

// extractAcks handles the frames of kindAck without waiting for the loop, and returns the others.
func (r *receiver) extractAcks(frames []frame) []frame {
	const idBytes = 4
	return slices.DeleteFunc(frames, func(received frame) bool {
		if s := r.reverse.Load(); received.kind == kindAck && s != nil && len(received.payload) > idBytes {
			totalBytes, _ := binary.Uvarint(received.payload[idBytes:])
			s.recordCarriedAck(binary.LittleEndian.Uint32(received.payload), totalBytes)
		}
		return received.kind == kindAck
	})
}

func (s *sender) recordCarriedAck(connectionID uint32, totalBytes uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection != nil && s.connection.id == connectionID && s.advanceAcked(totalBytes) {
		s.resetDeadline()
	}
}
