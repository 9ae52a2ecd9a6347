package peer

import (
	"encoding/binary"
	"errors"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/topology"
)

var (
	// ErrTimeout means that no reply arrived. The handler may have run, or may still run.
	ErrTimeout = errors.New("peer did not reply in time")
	// ErrNotSent means that the request never left this node.
	ErrNotSent = errors.New("peer is unknown or its send queue is full")
)

const (
	callRequest = iota
	callReply
	callHeaderBytes = 9
)

// CallHandler serves a request. It may call reply later, at most once, on the event loop. A duplicated message runs
// the handler twice.
type CallHandler func(request Message, reply func(payload []byte))

type pendingCall struct {
	to    topology.NodeID
	timer eventloop.Timer
	done  func([]byte, error)
}

// Method is a request and reply exchange on one Kind. A reply uses the class of its request.
type Method struct {
	loop    eventloop.Loop
	network Network
	kind    Kind
	handler CallHandler
	lastID  uint64
	pending map[uint64]pendingCall
}

// NewMethod registers handler for kind, and returns the Method that calls it on other nodes.
func NewMethod(loop eventloop.Loop, network Network, kind Kind, handler CallHandler) *Method {
	method := &Method{
		loop: loop, network: network, kind: kind, handler: handler,
		// A random origin keeps a reply to an earlier boot from matching a call of this one.
		lastID:  loop.Rand().Uint64(),
		pending: make(map[uint64]pendingCall),
	}
	network.Handle(kind, method.receive)
	return method
}

// Call sends request to a node. done runs exactly once, on the event loop and never within Call.
func (m *Method) Call(to topology.NodeID, class Class, request []byte, timeout time.Duration, done func(reply []byte, err error)) {
	m.lastID++
	id := m.lastID
	if !m.send(to, class, callRequest, id, request) {
		m.loop.Defer(func() { done(nil, ErrNotSent) })
		return
	}
	timer := m.loop.NewTimer(func() {
		delete(m.pending, id)
		done(nil, ErrTimeout)
	})
	timer.Reset(timeout)
	m.pending[id] = pendingCall{to: to, timer: timer, done: done}
}

// RetryOnTimeout runs attempt up to attemptCount times, while it fails with ErrTimeout and clusterView does not list
// node as silent. A connection that has broken unnoticed loses its next message. attempt must be idempotent.
func RetryOnTimeout[T any](clusterView topology.Topology, node topology.NodeID, attemptCount int, attempt func(done func(T, error)), done func(T, error)) {
	attempt(func(result T, err error) {
		if attemptCount > 1 && errors.Is(err, ErrTimeout) && !clusterView.Health(node).IsSilent() {
			RetryOnTimeout(clusterView, node, attemptCount-1, attempt, done)
		} else {
			done(result, err)
		}
	})
}

func (m *Method) send(to topology.NodeID, class Class, direction byte, id uint64, body []byte) bool {
	payload := append(make([]byte, 0, callHeaderBytes+len(body)), direction)
	payload = append(binary.LittleEndian.AppendUint64(payload, id), body...)
	return m.network.Send(to, class, m.kind, payload)
}

func (m *Method) receive(message Message) {
	if len(message.Payload) < callHeaderBytes {
		return
	}
	direction, id := message.Payload[0], binary.LittleEndian.Uint64(message.Payload[1:])
	message.Payload = message.Payload[callHeaderBytes:]
	if direction == callRequest {
		m.handler(message, func(body []byte) { m.send(message.From, message.Class, callReply, id, body) })
	} else if call, ok := m.pending[id]; ok && call.to == message.From {
		delete(m.pending, id)
		call.timer.Stop()
		call.done(message.Payload, nil)
	}
}
