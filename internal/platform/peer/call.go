package peer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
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
	// callExpired refuses a request that seems to have timed out. If it has not, the caller sends it as callRepeat, which
	// is never refused.
	callExpired
	callRepeat
	// Each message starts with one of these and the call's id. A request continues with its send time and its timeout, as
	// varints of milliseconds.
	callHeaderBytes = 9
)

// CallHandler serves a request. It may call reply later, at most once, on the event loop. A duplicated message runs
// the handler twice. A request whose caller has timed out may be dropped.
type CallHandler func(request Message, reply func(payload []byte))

type pendingCall struct {
	to    topology.NodeID
	timer eventloop.Timer
	done  func([]byte, error)
	// payload is nil once the request was repeated.
	payload []byte
}

// Method is a request and reply exchange on one Kind. A reply uses the class of its request.
type Method struct {
	loop    eventloop.Loop
	network Network
	kind    Kind
	handler CallHandler
	lastID  uint64
	pending map[uint64]pendingCall
	delays  DelayEstimator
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
	payload := encodeHeader(callRequest, id, 2*binary.MaxVarintLen64+len(request))
	payload = binary.AppendVarint(payload, time.Duration(m.loop.Now()).Milliseconds())
	payload = append(binary.AppendVarint(payload, timeout.Milliseconds()), request...)
	if !m.network.Send(to, class, m.kind, payload) {
		m.loop.Defer(func() { done(nil, ErrNotSent) })
		return
	}
	timer := m.loop.NewTimer(func() {
		delete(m.pending, id)
		done(nil, ErrTimeout)
	})
	timer.Reset(timeout)
	m.pending[id] = pendingCall{to: to, timer: timer, done: done, payload: payload}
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

func encodeHeader(messageType byte, id uint64, bodyBytes int) []byte {
	return binary.LittleEndian.AppendUint64(append(make([]byte, 0, callHeaderBytes+bodyBytes), messageType), id)
}

func (m *Method) receive(message Message) {
	if len(message.Payload) < callHeaderBytes {
		return
	}
	messageType, id := message.Payload[0], binary.LittleEndian.Uint64(message.Payload[1:])
	message.Payload = message.Payload[callHeaderBytes:]
	switch call, isPending := m.pending[id]; {
	case messageType == callRepeat:
		m.delays.Reset(message.From)
		m.serveRequest(id, message)
	case messageType == callRequest:
		m.serveRequest(id, message)
	case !isPending || call.to != message.From:
	case messageType == callReply:
		delete(m.pending, id)
		call.timer.Stop()
		call.done(message.Payload, nil)
	case messageType == callExpired && call.payload != nil:
		call.payload[0] = callRepeat
		m.network.Send(call.to, message.Class, m.kind, call.payload)
		call.payload = nil
		m.pending[id] = call
	}
}

// DecodeRequest decodes what follows the header of a call's request.
func DecodeRequest(encoded []byte) (body []byte, sendTimeMs, timeoutMs int64, err error) {
	reader := bytes.NewBuffer(encoded)
	if sendTimeMs, err = binary.ReadVarint(reader); err == nil {
		timeoutMs, err = binary.ReadVarint(reader)
	}
	return reader.Bytes(), sendTimeMs, timeoutMs, err
}

func (m *Method) serveRequest(id uint64, request Message) {
	body, sendTimeMs, timeoutMs, err := DecodeRequest(request.Payload)
	if err != nil {
		return
	}
	if m.delays.EstimateDelay(request, mono.Time(sendTimeMs)*mono.Time(time.Millisecond), m.loop.Now()).Milliseconds() > timeoutMs {
		m.network.Send(request.From, request.Class, m.kind, encodeHeader(callExpired, id, 0))
		return
	}
	request.Payload = body
	m.handler(request, func(body []byte) {
		m.network.Send(request.From, request.Class, m.kind, append(encodeHeader(callReply, id, len(body)), body...))
	})
}
