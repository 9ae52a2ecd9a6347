package transport

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"sync"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop/systemloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/netemu"
	"sunkv/internal/topology"
)

const testKind = 5

type testNode struct {
	*Transport
	loop     *systemloop.Loop
	self     topology.Node
	received chan peer.Message
	stop     func()
}

func listenOnLoopback(t testing.TB, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func startNode(t testing.TB, id topology.NodeID, config Config) *testNode {
	listener := listenOnLoopback(t, "127.0.0.1:0")
	name := fmt.Sprint("node", id)
	n := &testNode{
		loop: systemloop.New(mono.NewSystemClock()), received: make(chan peer.Message, 1<<16),
		self: topology.Node{ID: id, Name: name, Region: name, PeerAddress: listener.Addr().String()},
	}
	config.Loop, config.Self, config.BootID, config.Logger = n.loop, n.self, cmp.Or(config.BootID, topology.BootID(id+100)), slog.New(slog.DiscardHandler)
	n.Transport = New(config)
	n.Handle(testKind, func(message peer.Message) { n.received <- message })
	n.Listen(listener)
	var running sync.WaitGroup
	running.Go(func() { _ = n.loop.Run(context.Background()) })
	n.stop = sync.OnceFunc(func() { n.loop.Close(); running.Wait(); n.Close() })
	t.Cleanup(n.stop)
	return n
}

func startPair(t testing.TB, config Config) (a, b *testNode) {
	a, b = startNode(t, 1, config), startNode(t, 2, config)
	a.runOnLoop(func() { a.AddNode(b.self) })
	return a, b
}

func (n *testNode) runOnLoop(callback func()) {
	done := make(chan struct{})
	n.loop.Post(func() { callback(); close(done) })
	<-done
}

func (n *testNode) send(to topology.NodeID, payload []byte) (isQueued bool) {
	n.runOnLoop(func() { isQueued = n.Send(to, peer.ClassReplication, testKind, payload) })
	return isQueued
}

func (n *testNode) waitForEmptyQueue(t *testing.T, to topology.NodeID) {
	t.Helper()
	testwait.Until(t, "QueuedBytes is 0", func() (isEmpty bool) {
		n.runOnLoop(func() { isEmpty = n.QueuedBytes(to, peer.ClassReplication) == 0 })
		return isEmpty
	})
}

// sendUntilReceived resends payload like a protocol would, and returns the first message that to receives.
func (n *testNode) sendUntilReceived(t *testing.T, to *testNode, payload string) peer.Message {
	t.Helper()
	testwait.Until(t, "a message arrives", func() bool { n.send(to.self.ID, []byte(payload)); return len(to.received) > 0 })
	return <-to.received
}

func (n *testNode) discover(address string) (node topology.Node, err error) {
	done := make(chan struct{})
	n.runOnLoop(func() {
		n.Discover(address, func(found topology.Node, _ uint64, failure error) { node, err = found, failure; close(done) })
	})
	<-done
	return node, err
}

func makePayload(sequence int) []byte {
	sizes := []int{0, 1, 300, 5000, 70_000, 3 << 20}
	return append(binary.AppendUvarint(nil, uint64(sequence)), bytes.Repeat([]byte{byte(sequence)}, sizes[sequence%97%len(sizes)]/(1+sequence/10))...)
}

func TestMessagesArriveInOrderAndAreAcknowledged(t *testing.T) {
	const messageCount = 500
	a, b := startPair(t, Config{})
	for sequence := range messageCount {
		if !a.send(2, makePayload(sequence)) {
			t.Fatalf("message %d was refused", sequence)
		}
	}
	for sequence := range messageCount {
		message := testwait.Receive(t, b.received)
		if message.From != 1 || message.FromBoot != 101 || message.Class != peer.ClassReplication || !bytes.Equal(message.Payload, makePayload(sequence)) {
			t.Fatalf("message %d is wrong: from %d, boot %d, %d bytes", sequence, message.From, message.FromBoot, len(message.Payload))
		}
	}
	a.waitForEmptyQueue(t, 2)
	testwait.Until(t, "both ends count the same bytes", func() bool {
		sentBytes, _ := a.Traffic("node2", peer.ClassReplication)
		_, receivedBytes := b.Traffic("node1", peer.ClassReplication)
		return sentBytes == receivedBytes && sentBytes > 3<<20
	})
	if reply := b.sendUntilReceived(t, a, "reply"); reply.From != 2 {
		t.Errorf("the reply to a node that was never added came from %d", reply.From)
	}
}

func TestSendToSelfAndRefusals(t *testing.T) {
	a, _ := startPair(t, Config{})
	if a.send(3, nil) || a.send(2, make([]byte, peer.MaxPayloadBytes+1)) {
		t.Error("Send accepted an unknown node or an oversized payload")
	}
	if !a.send(1, []byte("self")) || string(testwait.Receive(t, a.received).Payload) != "self" {
		t.Error("a message to the node itself was not delivered")
	}
}

func TestBlockedReceiverFillsQueueWithoutLoss(t *testing.T) {
	a, b := startPair(t, Config{})
	unblock := make(chan struct{})
	b.loop.Post(func() { <-unblock })
	payload, acceptedCount := make([]byte, 1<<20), 0
	for ; acceptedCount < 200 && a.send(2, payload); acceptedCount++ {
	}
	time.Sleep(2 * baseAckTimeout)
	close(unblock)
	if acceptedCount == 200 {
		t.Fatal("the queue accepted 200 MiB for a blocked receiver")
	}
	for range acceptedCount {
		testwait.Receive(t, b.received)
	}
}

func TestNodeWithUnexpectedIDReceivesNothing(t *testing.T) {
	a, b := startPair(t, Config{})
	a.runOnLoop(func() { a.AddNode(topology.Node{ID: 9, PeerAddress: b.self.PeerAddress}) })
	a.send(9, []byte("for the previous disk"))
	a.waitForEmptyQueue(t, 9)
	if first := a.sendUntilReceived(t, b, "for this disk"); string(first.Payload) != "for this disk" {
		t.Fatalf("received %q", first.Payload)
	}
}

func TestOtherClusterIsRejected(t *testing.T) {
	a, b := startPair(t, Config{})
	a.SetClusterID(7)
	if node, err := a.discover(b.self.PeerAddress); node != b.self || err != nil {
		t.Fatalf("Discover of a node without a cluster gave %+v, %v", node, err)
	}
	a.send(2, nil)
	testwait.Receive(t, b.received)
	b.SetClusterID(8)
	for range 2 { // on the open connection, then on a new one
		a.send(2, nil)
		a.waitForEmptyQueue(t, 2)
	}
	b.runOnLoop(func() {})
	if _, err := a.discover(b.self.PeerAddress); !errors.Is(err, errRejected) || len(b.received) > 0 {
		t.Fatalf("Discover gave %v, and %d messages crossed clusters", err, len(b.received))
	}
}

func TestIdleConnectionClosesAndReopens(t *testing.T) {
	a, b := startPair(t, Config{IdleTimeout: 20 * time.Millisecond})
	for range 2 {
		a.send(2, nil)
		testwait.Receive(t, b.received)
		testwait.Until(t, "the connection is closed", func() (isClosed bool) {
			b.runOnLoop(func() { isClosed = len(b.remotes[1].receivers) == 0 })
			return isClosed
		})
	}
}

func TestTrafficResumesAfterRestartAtNewAddress(t *testing.T) {
	a, b := startPair(t, Config{})
	a.sendUntilReceived(t, b, "first boot")
	b.stop()
	restarted := startNode(t, 2, Config{})
	if _, err := restarted.discover(a.self.PeerAddress); err != nil {
		t.Fatal(err)
	}
	if message := a.sendUntilReceived(t, restarted, "second boot"); string(message.Payload) != "second boot" {
		t.Fatalf("received %q", message.Payload)
	}
}

func TestSilentPartitionDropsStaleMessagesAndHeals(t *testing.T) {
	proxyListener := listenOnLoopback(t, "127.0.0.1:0")
	a, b := startPair(t, Config{Proxy: &url.URL{Host: proxyListener.Addr().String(), User: url.User("a")}})
	network := netemu.New([]netemu.Host{{Name: "a", Region: "x"}, {Name: "b", Region: "y", Address: b.self.PeerAddress}},
		func(_, _ string) time.Duration { return 10 * time.Millisecond })
	go network.Serve(t.Context(), proxyListener)
	a.send(2, nil)
	testwait.Receive(t, b.received)

	heal := network.Partition(func(_, _ *netemu.Host) bool { return true })
	for range 2 { // on the dead connection, then while dialing
		a.send(2, []byte("stale"))
		a.waitForEmptyQueue(t, 2)
	}
	heal()
	if first := a.sendUntilReceived(t, b, "fresh"); string(first.Payload) != "fresh" {
		t.Fatalf("received %q after the partition", first.Payload)
	}
}

// BenchmarkEcho measures one 300-byte request and its reply, with several numbers of them in flight.
func BenchmarkEcho(b *testing.B) {
	for _, inFlightCount := range []int{1, 64} {
		b.Run(fmt.Sprint(inFlightCount), func(b *testing.B) {
			client, server := startPair(b, Config{})
			server.runOnLoop(func() {
				server.Handle(testKind, func(message peer.Message) { server.Send(1, message.Class, testKind, message.Payload) })
			})
			done, replyCount := make(chan struct{}), 0
			client.runOnLoop(func() {
				client.Handle(testKind, func(message peer.Message) {
					if replyCount++; replyCount == b.N {
						close(done)
					}
					client.Send(2, message.Class, testKind, message.Payload)
				})
				for range inFlightCount {
					client.Send(2, peer.ClassReplication, testKind, make([]byte, 300))
				}
			})
			<-done
		})
	}
}

func TestMessageHasTheClockOffsetOfItsConnection(t *testing.T) {
	sender, receiver := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	time.Sleep(time.Millisecond) // A send time of 0 counts as absent.
	start := time.Now()
	sender.loop.Post(func() {
		sender.AddNode(receiver.self)
		sender.Send(receiver.self.ID, peer.ClassReplication, testKind, nil)
	})
	message := testwait.Receive(t, receiver.received)
	delay := message.ClockOffset - receiver.loop.Now().Sub(sender.loop.Now())
	if message.ClockOffset == 0 || delay.Abs() > time.Since(start)+time.Millisecond {
		t.Errorf("the clock offset is %v, which is %v off, expected at most the time since the dial", message.ClockOffset, delay)
	}
}
