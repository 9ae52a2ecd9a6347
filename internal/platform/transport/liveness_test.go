package transport

import (
	"encoding/binary"
	"net/url"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/netemu"
)

func (n *testNode) sendLiveness(to *testNode, payload string) {
	n.runOnLoop(func() { n.Send(to.self.ID, peer.ClassLiveness, testKind, []byte(payload)) })
}

func (n *testNode) startHeartbeats(to *testNode) {
	n.runOnLoop(func() {
		n.AddNode(to.self)
		var timer eventloop.Timer
		timer = n.loop.NewPriorityTimer(func() {
			timer.Reset(eventloop.AlignDelay(n.loop, refreshInterval))
			n.Send(to.self.ID, peer.ClassLiveness, testKind, nil)
		})
		timer.Reset(0)
	})
}

// inspectSender calls inspect with the locked liveness sender to another node, if there is one.
func (n *testNode) inspectSender(to *testNode, inspect func(*sender) bool) (result bool) {
	n.runOnLoop(func() {
		if s := n.remotes[to.self.ID].senders[peer.ClassLiveness]; s != nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			result = inspect(s)
		}
	})
	return result
}

func hasEmptyQueue(s *sender) bool { return len(s.pending)+s.unackedBytes == 0 }

func TestHeartbeatsCarryAcknowledgements(t *testing.T) {
	a, b := startPair(t, Config{})
	a.startHeartbeats(b)
	b.startHeartbeats(a)
	testwait.Until(t, "bytes are acknowledged that were not acknowledged on their own connection", func() bool {
		var ackedBytes, directlyAckedBytes uint64
		a.inspectSender(b, func(s *sender) bool {
			if s.connection != nil {
				ackedBytes = s.connection.ackedBytes
			}
			return true
		})
		b.runOnLoop(func() {
			if r := b.remotes[a.self.ID].receivers[connectionKey{class: peer.ClassLiveness}]; r != nil {
				r.ackMutex.Lock()
				defer r.ackMutex.Unlock()
				directlyAckedBytes = r.receivedBytes - uint64(r.unackedBytes)
			}
		})
		return directlyAckedBytes > 0 && ackedBytes > directlyAckedBytes
	})
}

func TestCarriedAckCountsOnlyForItsConnection(t *testing.T) {
	a, b := startPair(t, Config{})
	s := &sender{transport: a.Transport, class: peer.ClassLiveness, connection: &dialedConnection{id: 7}, unackedBytes: 100}
	r := &receiver{transport: b.Transport}
	r.reverse.Store(s)
	for _, step := range []struct {
		connectionID         uint32
		totalBytes           uint64
		expectedUnackedBytes int
	}{{6, 10, 100}, {7, 101, 100}, {7, 40, 60}, {7, 30, 60}, {7, 100, 0}} {
		payload := binary.AppendUvarint(binary.LittleEndian.AppendUint32(nil, step.connectionID), step.totalBytes)
		remaining := r.extractAcks([]frame{{kind: kindAck, payload: payload}, {kind: kindAck}, {kind: testKind, payload: payload}})
		if s.unackedBytes != step.expectedUnackedBytes || len(remaining) != 1 {
			t.Errorf("after %+v, %d bytes are unacknowledged and %d frames remain", step, s.unackedBytes, len(remaining))
		}
	}
}

func TestLivenessConnectionIsAcknowledgedAndClosesWhenIdle(t *testing.T) {
	a, b := startPair(t, Config{IdleTimeout: 100 * time.Millisecond})
	for range 2 {
		a.sendLiveness(b, "heartbeat")
		testwait.Receive(t, b.received)
		testwait.Until(t, "the connection is acknowledged and closed", func() bool {
			return a.inspectSender(b, func(s *sender) bool { return s.connection == nil && !s.lastProgressTime.IsZero() })
		})
	}
}

func TestLivenessConnectionIsReplacedAfterSilentPartition(t *testing.T) {
	proxyListener := listenOnLoopback(t, "127.0.0.1:0")
	a, b := startPair(t, Config{Proxy: &url.URL{Host: proxyListener.Addr().String(), User: url.User("a")}})
	network := netemu.New([]netemu.Host{{Name: "a", Region: "x"}, {Name: "b", Region: "y", Address: b.self.PeerAddress}},
		func(_, _ string) time.Duration { return 10 * time.Millisecond })
	go network.Serve(t.Context(), proxyListener)
	a.sendLiveness(b, "first")
	testwait.Receive(t, b.received)

	heal := network.Partition(func(_, _ *netemu.Host) bool { return true })
	a.sendLiveness(b, "stale")
	testwait.Until(t, "the queue is dropped", func() bool { return a.inspectSender(b, hasEmptyQueue) })
	heal()
	testwait.Until(t, "a message arrives", func() bool { a.sendLiveness(b, "fresh"); return len(b.received) > 0 })
	if first := <-b.received; string(first.Payload) != "fresh" {
		t.Fatalf("received %q after the partition", first.Payload)
	}
}

func TestLivenessMessageIsAnsweredDuringLongIteration(t *testing.T) {
	a, b := startPair(t, Config{})
	a.sendLiveness(b, "connect")
	testwait.Receive(t, b.received)
	b.runOnLoop(func() {
		b.Handle(testKind, func(message peer.Message) { b.Send(message.From, peer.ClassLiveness, testKind, message.Payload) })
		a.sendLiveness(b, "heartbeat")
		for start := time.Now(); len(a.received) == 0 && time.Since(start) < 30*time.Second; time.Sleep(time.Millisecond) {
			b.loop.RunPriorityEvents()
		}
		if len(a.received) == 0 {
			t.Error("no answer arrived before the iteration ended")
		}
	})
}
