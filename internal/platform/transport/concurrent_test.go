package transport

import (
	"strconv"
	"testing"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/testwait"
)

func TestConcurrentHandlerAndChannelWorkWhileTheLoopsAreBlocked(t *testing.T) {
	const messageCount = 1000
	a, b := startPair(t, Config{})
	var toA, toB peer.Channel
	a.runOnLoop(func() { toB = a.OpenReadChannel(b.self.ID) })
	// Only the loop starts a connection.
	toB.Send(testKind, []byte("first"), false)
	<-b.received
	b.runOnLoop(func() { toA = b.OpenReadChannel(a.self.ID) })
	toA.Send(testKind, []byte("first"), false)
	<-a.received

	echoes, unblock := make(chan string, messageCount), make(chan struct{})
	b.HandleConcurrently(testKind, func(message peer.Message) bool {
		return string(message.Payload) != "declined" && toA.Send(testKind, message.Payload, len(message.Payload)%2 == 0)
	})
	a.HandleConcurrently(testKind, func(message peer.Message) bool {
		echoes <- string(message.Payload)
		return true
	})
	t.Cleanup(func() { close(unblock) })
	a.loop.Post(func() { <-unblock })
	b.loop.Post(func() { <-unblock })
	for sequence := range messageCount {
		if !toB.Send(testKind, []byte(strconv.Itoa(sequence)), sequence%3 == 0) {
			t.Fatalf("Send refused message %d", sequence)
		}
	}
	testwait.Until(t, "all echoes have arrived", func() bool { return len(echoes) == messageCount })
	for sequence := range messageCount {
		if echo := <-echoes; echo != strconv.Itoa(sequence) {
			t.Fatalf("echo %d is that of message %s", sequence, echo)
		}
	}
	toB.Send(testKind, []byte("declined"), false)
	unblock <- struct{}{}
	unblock <- struct{}{}
	if message := <-b.received; string(message.Payload) != "declined" {
		t.Errorf("the loop's handler got %q, expected the declined message", message.Payload)
	}
}

func TestConcurrentHandlerSeesOnlyClassRead(t *testing.T) {
	a, b := startPair(t, Config{})
	b.HandleConcurrently(testKind, func(peer.Message) bool { return true })
	a.sendUntilReceived(t, b, "payload")
}

func TestReadChannelNeedsAnotherKnownNode(t *testing.T) {
	a, _ := startPair(t, Config{})
	a.runOnLoop(func() {
		if a.OpenReadChannel(a.self.ID) != nil || a.OpenReadChannel(99) != nil {
			t.Error("OpenReadChannel returned a channel to its own or to an unknown node")
		}
	})
}
