package transport

import (
	"context"
	"slices"
	"sync/atomic"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	maxPortCount = 16
	// maxPortReads is maxPostedReads for the partitions.
	maxPortReads = 64
)

// portClasses are those in which a partition sends without the node lock.
var portClasses = []peer.Class{peer.ClassReplication, peer.ClassRead, peer.ClassLargeWrite}

// port is a partition's access to the node's connections.
type port struct {
	*Transport
	loop      eventloop.Partition
	index     int
	handlers  map[peer.Kind]func(peer.Message)
	unflushed []*sender
	flush     func()
}

// NewPort implements peer.PartitionedNetwork.
func (t *Transport) NewPort(loop eventloop.Partition) peer.Network {
	p := &port{Transport: t, loop: loop, index: len(t.ports), handlers: map[peer.Kind]func(peer.Message){}}
	if p.index == 0 {
		t.splitters, t.selectors = map[peer.Kind]peer.Splitter{}, map[peer.Kind]func(peer.Message) int{}
	}
	p.flush, t.ports = p.flushSenders, append(t.ports, p)
	return p
}

// Split implements peer.PartitionedNetwork.
func (t *Transport) Split(kind peer.Kind, split peer.Splitter) {
	t.splitters[kind] = split
	t.handlers[kind] = func(message peer.Message) { split(message, func(_ int, handle func()) { handle() }) }
}

// Select implements peer.PartitionedNetwork.
func (t *Transport) Select(kind peer.Kind, choose func(peer.Message) int) { t.selectors[kind] = choose }

func (p *port) Handle(kind peer.Kind, handler func(peer.Message)) {
	p.handlers[kind] = handler
	p.Transport.handlers[kind] = func(message peer.Message) {
		chosen := -1
		if choose := p.selectors[kind]; choose != nil {
			chosen = choose(message)
		}
		for index, other := range p.ports {
			if handle := other.handlers[kind]; handle != nil && (chosen < 0 || chosen == index) {
				handle(message)
			}
		}
	}
}

func (p *port) Send(to topology.NodeID, class peer.Class, kind peer.Kind, payload []byte) bool {
	target := p.remotes[to]
	if target == nil || to == p.config.Self.ID || !slices.Contains(portClasses, class) {
		p.loop.EnterNode()
		return p.Transport.Send(to, class, kind, payload)
	}
	s := target.senders[class]
	if len(payload) > peer.MaxPayloadBytes || s.countQueuedBytes() >= maxQueuedBytes[class] {
		return false
	}
	s.enqueue(kind, payload)
	if !s.isUnflushedInPort[p.index] {
		s.isUnflushedInPort[p.index] = true
		if p.unflushed = append(p.unflushed, s); len(p.unflushed) == 1 {
			p.loop.Defer(p.flush)
		}
	}
	return true
}

func (p *port) flushSenders() {
	for _, s := range p.unflushed {
		s.isUnflushedInPort[p.index] = false
		s.flushShared()
	}
	p.unflushed = p.unflushed[:0]
}

// passToPorts posts one callback to each partition that frames concern, and returns the frames for the node loop.
func (r *receiver) passToPorts(ctx context.Context, frames []frame, isSmall bool) ([]frame, error) {
	t := r.transport
	if len(t.ports) == 0 || !slices.Contains(portClasses, r.dialer.Class) || !t.isStillPeer(&r.dialer) {
		return frames, nil
	}
	var handlers [maxPortCount][]func()
	partitionCount := 0
	deliver := func(partition int, handle func()) {
		if handlers[partition] = append(handlers[partition], handle); len(handlers[partition]) == 1 {
			partitionCount++
		}
	}
	frames = slices.DeleteFunc(frames, func(received frame) bool {
		split := t.splitters[received.kind]
		if split != nil {
			split(peer.Message{From: r.dialer.Node.ID, FromBoot: r.dialer.BootID, Class: r.dialer.Class, Payload: received.payload, ClockOffset: r.clockOffset}, deliver)
		}
		return split != nil
	})
	if partitionCount == 0 {
		return frames, nil
	}
	select {
	case r.portReads <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var pendingCount atomic.Int32
	pendingCount.Store(int32(partitionCount))
	for index, p := range t.ports {
		list := handlers[index]
		if len(list) == 0 {
			continue
		}
		run := func() {
			if pendingCount.Add(-1) == 0 {
				<-r.portReads
			}
			for _, handle := range list {
				handle()
			}
		}
		if partitionCount--; partitionCount > 0 || !isSmall || !p.loop.(priorityLoop).TryRun(run) {
			p.loop.Post(run)
		}
	}
	return frames, nil
}

// flushShared is flush without the mutex during a write. That write's caller also takes what others queue meanwhile.
func (s *sender) flushShared() {
	s.mutex.Lock()
	if s.isWritingDirectly {
		s.mutex.Unlock()
		return
	}
	for round := 0; round < 2 && s.connection != nil && !s.isWriting && len(s.pending) > 0 && len(s.pending) <= maxDirectBytes; round++ {
		batch, connection := s.pending, s.connection
		s.pending, s.isWritingDirectly = s.spare[:0], true
		s.recordTaken(len(batch))
		s.mutex.Unlock()
		writtenBytes, _ := connection.Write(batch)
		s.counters.sent.Add(uint64(writtenBytes))
		s.mutex.Lock()
		s.spare, s.isWritingDirectly = batch, false
	}
	hasMore := len(s.pending) > 0
	s.mutex.Unlock()
	if hasMore {
		s.flush()
	}
}
