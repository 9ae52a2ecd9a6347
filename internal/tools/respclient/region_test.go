package respclient

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// startServer answers each command with the text that reply returns for its name. It returns the listener.
func startServer(t *testing.T, reply func(name string) string) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				defer socket.Close()
				command, reader := Call{commandCount: 1}, bufio.NewReader(socket)
				for command.readReplies(reader) == nil {
					text := reply(string(command.Tokens[1].Text))
					if _, err := io.WriteString(socket, text); err != nil || text == "" {
						return
					}
				}
			}()
		}
	}()
	return listener
}

func formatSlotRange(first, last int, listener net.Listener) string {
	return fmt.Sprintf("*3\r\n:%d\r\n:%d\r\n*4\r\n$9\r\n127.0.0.1\r\n:%d\r\n$2\r\nid\r\n*0\r\n", first, last, listener.Addr().(*net.TCPAddr).Port)
}

func sendCommand(region *Region, slot uint16, name string) (int, error) {
	var call Call
	call.AddCommand(name, 0)
	return region.Do(slot, &call)
}

func TestRegionRoutesBySlotAndFollowsSubstitute(t *testing.T) {
	var slotsReply atomic.Value
	reply := func(name string) string {
		if name == "CLUSTER" {
			return slotsReply.Load().(string)
		}
		return "+OK\r\n"
	}
	first, second := startServer(t, reply), startServer(t, reply)
	slotsReply.Store("*2\r\n" + formatSlotRange(100, 16383, second) + formatSlotRange(0, 99, first))
	region := Connect([]string{first.Addr().String(), second.Addr().String()}, nil)
	defer region.Close()
	for slot, expected := range map[uint16]int{0: 0, 99: 0, 100: 1, 16383: 1} {
		if nodeIndex, err := sendCommand(region, slot, "GET"); nodeIndex != expected || err != nil {
			t.Errorf("slot %d went to node %d with error %v, expected node %d", slot, nodeIndex, err, expected)
		}
	}
	slotsReply.Store("*1\r\n" + formatSlotRange(0, 16383, first))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if nodeIndex, _ := sendCommand(region, 100, "GET"); nodeIndex == 0 {
			break
		}
		if time.Now().After(deadline) {
			t.Fatal("the client never used the new slot map")
		}
	}
}

func TestRequestDoesNotWaitBehindAnother(t *testing.T) {
	received, release := make(chan struct{}), make(chan struct{})
	server := startServer(t, func(name string) string {
		if name == "SET" {
			close(received)
			<-release
		}
		return "+OK\r\n"
	})
	region := Connect([]string{server.Addr().String()}, nil)
	defer region.Close()
	if err := region.OpenConnections(server.Addr().String(), 1); err != nil {
		t.Fatal(err)
	}
	writeResult := make(chan error)
	go func() {
		_, err := sendCommand(region, 0, "SET")
		writeResult <- err
	}()
	<-received
	_, readErr := sendCommand(region, 0, "GET")
	close(release)
	if err := errors.Join(readErr, <-writeResult); err != nil {
		t.Error(err)
	}
}

func TestConnectionsOfABurstAreReused(t *testing.T) {
	const burstCount = 600
	server := startServer(t, func(string) string { return "+OK\r\n" })
	nodePool := NewPool(server.Addr().String())
	defer nodePool.CloseIdle()
	if err := nodePool.OpenConnections(burstCount); err != nil {
		t.Fatal(err)
	}
	server.Close()
	if err := nodePool.OpenConnections(burstCount); err != nil {
		t.Errorf("a second burst of %d requests needed a new connection: %v", burstCount, err)
	}
}

func TestRefusedDialIsRepeatedOnlyAfterAnInterval(t *testing.T) {
	server := startServer(t, func(string) string { return "" })
	server.Close()
	nodePool, start := NewPool(server.Addr().String()), time.Now()
	refusals := map[error]bool{}
	for range 1000 {
		_, err := nodePool.acquireConnection(start.Add(time.Minute))
		if refusals[err] = true; !errors.Is(err, ErrNotSent) {
			t.Fatalf("error = %v, expected ErrNotSent", err)
		}
	}
	if maxCount := int(time.Since(start)/redialInterval) + 1; len(refusals) > maxCount {
		t.Errorf("%d dials were refused, expected at most %d", len(refusals), maxCount)
	}
}

func TestErrorsTellWhetherRequestWasSent(t *testing.T) {
	replies := map[string]string{"REFUSE": "*2\r\n+OK\r\n-UNAVAILABLE no leader\r\n", "GARBLE": "?\r\n", "DISCONNECT": ""}
	server := startServer(t, func(name string) string { return replies[name] })
	region := Connect([]string{server.Addr().String()}, nil)
	defer region.Close()
	if _, err := sendCommand(region, 0, "REFUSE"); !errors.Is(err, ServerError("UNAVAILABLE no leader")) {
		t.Errorf("expected the nested error reply, got %v", err)
	}
	if _, err := sendCommand(region, 0, "GARBLE"); !errors.Is(err, ErrMalformedReply) {
		t.Errorf("expected ErrMalformedReply, got %v", err)
	}
	if _, err := sendCommand(region, 0, "DISCONNECT"); err == nil || errors.Is(err, ErrNotSent) {
		t.Errorf("expected an unknown outcome after a disconnect, got %v", err)
	}
	server.Close()
	if _, err := sendCommand(region, 0, "GET"); !errors.Is(err, ErrNotSent) {
		t.Errorf("expected ErrNotSent without a listener, got %v", err)
	}
}

func TestReadRepliesDoesNotAllocate(t *testing.T) {
	const reply = "*2\r\n$5\r\nhello\r\n*1\r\n$-1\r\n"
	source := strings.NewReader(reply)
	call, reader := Call{commandCount: 1}, bufio.NewReader(source)
	allocationCount := testing.AllocsPerRun(100, func() {
		source.Reset(reply)
		if err := call.readReplies(reader); err != nil {
			t.Fatal(err)
		}
	})
	if allocationCount != 0 || len(call.Tokens) != 4 || string(call.Tokens[1].Text) != "hello" || call.Tokens[3].Number != -1 {
		t.Errorf("%v allocations, tokens %+v", allocationCount, call.Tokens)
	}
}
