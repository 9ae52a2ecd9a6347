package transport

import (
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// This file lets messages of peer.ClassRead bypass the event loop in both directions.

// HandleConcurrently implements peer.Network. handler runs on the goroutine that reads the connection.
func (t *Transport) HandleConcurrently(kind peer.Kind, handler func(peer.Message) (isHandled bool)) {
	t.concurrentHandlers.Store(kind, handler)
}

// handleConcurrently returns the frames that need the loop.
func (r *receiver) handleConcurrently(frames []frame) []frame {
	if r.dialer.Class != peer.ClassRead || !r.transport.isStillPeer(&r.dialer) {
		return frames
	}
	return slices.DeleteFunc(frames, func(received frame) bool {
		handler, hasHandler := r.transport.concurrentHandlers.Load(received.kind)
		return hasHandler && handler.(func(peer.Message) bool)(r.buildMessage(received))
	})
}

// OpenReadChannel implements peer.Network.
func (t *Transport) OpenReadChannel(to topology.NodeID) peer.Channel {
	if target := t.remotes[to]; target != nil && to != t.config.Self.ID {
		return readChannel{t.ensureSender(target, peer.ClassRead)}
	}
	return nil
}

// readChannel implements peer.Channel.
type readChannel struct{ sender *sender }

func (c readChannel) QueuedBytes() int { return c.sender.countQueuedBytes() }

func (c readChannel) Send(kind peer.Kind, payload []byte, expectsMore bool) bool {
	s, t := c.sender, c.sender.transport
	if !t.admitPayload(payload) || !s.tryEnqueue(kind, payload) {
		return false
	}
	if !s.flushIfRunning(expectsMore) {
		// Only the loop starts goroutines, because it has stopped before Close waits for them.
		t.config.Loop.Post(func() { t.scheduleFlush(s) })
	}
	return true
}
