package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/topology"
)

// faultyNode is a Redis server behind a proxy. Several of them share one store, as the regions of a cluster do.
type faultyNode struct {
	kv.Executor
	server  *servertest.Server
	address string

	// lostReplyCount is how many of the next replies to EXEC are replaced by a disconnect.
	lostReplyCount atomic.Int32
	// fullWindowCount is how many of the next replies of 1 are replaced by kv.ErrPublishWindowFull.
	fullWindowCount atomic.Int32
	// isFull replaces the confirmations of SUBSCRIBE by the refusal of a node at its limit.
	isFull atomic.Bool
	// isSilent discards all replies.
	isSilent atomic.Bool
	// isDisconnecting replaces all replies by a disconnect.
	isDisconnecting atomic.Bool
	hasSentSlotMap  atomic.Bool
	// isUnready is the negation of the field "ready" of HELLO, which lacksReadyField renames. helloCount counts those replies.
	isUnready, lacksReadyField atomic.Bool
	helloCount                 atomic.Int32
	// isStalled delays requests until it is cleared.
	isStalled atomic.Bool
	// acceptedCount counts the connections, of which the first droppedCount get no further reply.
	acceptedCount, droppedCount atomic.Int32
	// delay is the time.Duration by which each request is delayed.
	delay atomic.Int64
	// failure, if set, is the error of every request. With kv.ErrOutcomeUnknown or kv.ErrResultLost the request is applied.
	failure      atomic.Pointer[error]
	requestCount atomic.Int32
}

func startFaultyNode(t *testing.T, store kv.Executor, config server.Config) *faultyNode {
	n := &faultyNode{Executor: store}
	config.Executor = n
	config.IsReady = func() bool {
		n.helloCount.Add(1)
		return !n.isUnready.Load()
	}
	n.server = servertest.StartServer(t, config)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	n.address = listener.Addr().String()
	n.server.AssignAllSlots(topology.Node{ID: n.server.Self().ID, ClientAddress: n.address})
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go n.relayConnection(accepted)
		}
	}()
	return n
}

func (n *faultyNode) relayConnection(accepted net.Conn) {
	defer accepted.Close()
	number := n.acceptedCount.Add(1)
	upstream, err := net.Dial("tcp", n.server.Address)
	if err != nil {
		return
	}
	defer upstream.Close()
	go func() {
		_, _ = io.Copy(upstream, accepted)
		upstream.Close()
	}()
	buffer := make([]byte, 64<<10)
	for count, err := upstream.Read(buffer); err == nil; count, err = upstream.Read(buffer) {
		// The reply to EXEC is an array that starts with the +OK of ONCE.
		if _, rest, found := bytes.Cut(buffer[:count], []byte("*")); found && bytes.Contains(rest, []byte("+OK")) && n.lostReplyCount.Add(-1) >= 0 {
			return
		}
		if n.isDisconnecting.Load() {
			return
		}
		replies := buffer[:count]
		if bytes.HasSuffix(replies, []byte(":1\r\n")) && n.fullWindowCount.Add(-1) >= 0 {
			replies = fmt.Appendf(nil, "%s-UNAVAILABLE %v\r\n", bytes.TrimSuffix(replies, []byte(":1\r\n")), kv.ErrPublishWindowFull)
		}
		if n.lacksReadyField.Load() {
			replies = bytes.ReplaceAll(replies, []byte("\r\nready\r\n"), []byte("\r\nother\r\n"))
		}
		if n.isFull.Load() && bytes.Contains(replies, []byte("\r\nsubscribe\r\n")) {
			replies = []byte("-ERR the node's subscriptions exceed the limit of 1 bytes\r\n")
		}
		if !n.isSilent.Load() && number > n.droppedCount.Load() {
			_, _ = accepted.Write(replies)
		}
		if bytes.Contains(buffer[:count], []byte("127.0.0.1")) {
			n.hasSentSlotMap.Store(true)
		}
	}
}

func (n *faultyNode) TryRead(*kv.Request, []byte) ([]byte, bool) { return nil, false }

func (n *faultyNode) Submit(request *kv.Request, done func(kv.Response)) {
	n.requestCount.Add(1)
	time.Sleep(time.Duration(n.delay.Load()))
	for n.isStalled.Load() {
		time.Sleep(time.Millisecond)
	}
	switch failure := n.failure.Load(); {
	case failure == nil:
		n.Executor.Submit(request, done)
	case *failure == kv.ErrOutcomeUnknown || errors.Is(*failure, kv.ErrResultLost): //nolint:errorlint // The tests store the sentinel itself.
		n.Executor.Submit(request, func(kv.Response) { done(kv.Response{Err: *failure}) })
	default:
		done(kv.Response{Err: *failure})
	}
}
