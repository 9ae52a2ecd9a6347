package netemu

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/testwait"
)

// testNetwork connects host "west" to host "east", in regions of the same names.
type testNetwork struct {
	*Network
	t                         testing.TB
	proxyAddress, eastAddress string
	eastListener              net.Listener
}

func startNetwork(t testing.TB, roundTrip time.Duration) *testNetwork {
	proxyListener, proxyErr := net.Listen("tcp", "127.0.0.1:0")
	eastListener, eastErr := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(proxyErr, eastErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { eastListener.Close() })
	n := &testNetwork{t: t, proxyAddress: proxyListener.Addr().String(), eastAddress: eastListener.Addr().String(), eastListener: eastListener}
	n.Network = New([]Host{{Name: "west", Region: "west"}, {Name: "east", Region: "east", Address: n.eastAddress}},
		func(_, _ string) time.Duration { return roundTrip })
	go n.Serve(t.Context(), proxyListener)
	return n
}

func (n *testNetwork) requestTunnel(address string) (connection net.Conn, statusLine string) {
	connection, err := net.Dial("tcp", n.proxyAddress)
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { connection.Close() })
	fmt.Fprintf(connection, "CONNECT %s HTTP/1.1\r\nProxy-Authorization: Basic %s\r\n\r\n", address, base64.StdEncoding.EncodeToString([]byte("west:")))
	statusLine, _ = bufio.NewReader(connection).ReadString('\n')
	return connection, statusLine
}

func (n *testNetwork) connect() (west, east net.Conn) {
	west, _ = n.requestTunnel(n.eastAddress)
	east, err := n.eastListener.Accept()
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { east.Close() })
	return west, east
}

// transfer sends data and returns the time until it has arrived intact.
func transfer(t testing.TB, from, to net.Conn, data []byte) time.Duration {
	t.Helper()
	start, received := time.Now(), make([]byte, len(data))
	go func() { _, _ = from.Write(data) }()
	if _, err := io.ReadFull(to, received); err != nil || !bytes.Equal(received, data) {
		t.Fatalf("%d bytes did not arrive intact: %v", len(data), err)
	}
	return time.Since(start)
}

func TestDelayRateAndByteCount(t *testing.T) {
	network := startNetwork(t, 100*time.Millisecond)
	west, east := network.connect()
	if elapsed := transfer(t, east, west, []byte("x")); elapsed < 50*time.Millisecond {
		t.Errorf("one byte arrived after %v", elapsed)
	}
	network.SetRate("west", "east", 8)
	data := make([]byte, 300_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	if elapsed := transfer(t, west, east, data); elapsed < 350*time.Millisecond {
		t.Errorf("300 kB crossed a link of 8 Mbit/s and 50 ms in %v", elapsed)
	}
	if network.LinkBytes("west", "east") != 300_000 || network.TotalBytes() != 300_001 {
		t.Errorf("counted %d bytes on the link and %d in total", network.LinkBytes("west", "east"), network.TotalBytes())
	}
}

func TestSmallSegmentWaitsBehindOneRoundTripOfBulk(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	link := newLink(roundTrip)
	link.setRate(8)
	now := time.Now()
	for range 1000 { // a bulk sender that always sends as soon as it may
		if resumeAt := link.enqueue(now, 1<<20).resumeAt; resumeAt.After(now) {
			now = resumeAt
		}
	}
	if queueDelay := link.enqueue(now, 1).arrival.Sub(now) - roundTrip/2; queueDelay < roundTrip || queueDelay > roundTrip+2*segmentDuration {
		t.Errorf("one byte was queued for %v, expected about %v", queueDelay, roundTrip)
	}
}

func TestFullLinkBlocksSender(t *testing.T) {
	network := startNetwork(t, 0)
	network.SetRate("west", "east", 1)
	west, _ := network.connect()
	_ = west.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
	if _, err := west.Write(make([]byte, 2*windowBytes)); !errors.Is(err, os.ErrDeadlineExceeded) || network.TotalBytes() > windowBytes/4 {
		t.Errorf("the write gave %v after %d bytes had entered the link", err, network.TotalBytes())
	}
}

func TestOneWayPartitionIsSilent(t *testing.T) {
	network := startNetwork(t, 0)
	west, east := network.connect()
	heal := network.Partition(func(from, _ *Host) bool { return from.Name == "west" })
	fmt.Fprint(west, "lost")
	transfer(t, east, west, []byte("other direction"))
	_ = east.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	if byteCount, err := east.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read %d bytes and %v through a partition", byteCount, err)
	}
	heal()
	west, east = network.connect()
	transfer(t, west, east, []byte("healed"))
	west.Close()
	testwait.Until(t, "the close arrives", func() bool { _, err := east.Read(make([]byte, 1)); return errors.Is(err, io.EOF) })
}

func TestUnknownDestinationIsRefused(t *testing.T) {
	network := startNetwork(t, 0)
	if _, statusLine := network.requestTunnel(network.proxyAddress); !strings.Contains(statusLine, "403") {
		t.Errorf("status line is %q", statusLine)
	}
}

func BenchmarkUncappedLink(b *testing.B) {
	west, east := startNetwork(b, 250*time.Millisecond).connect()
	chunk := make([]byte, 1<<20)
	b.SetBytes(int64(len(chunk)))
	b.ResetTimer()
	go func() {
		for range b.N {
			_, _ = west.Write(chunk)
		}
	}()
	_, _ = io.CopyN(io.Discard, east, int64(b.N*len(chunk)))
}

// BenchmarkDelayError reports how much later than its delay a byte arrives.
func BenchmarkDelayError(b *testing.B) {
	const delay = 10500 * time.Microsecond
	west, east := startNetwork(b, 2*delay).connect()
	var delayErrors []time.Duration
	for b.Loop() {
		delayErrors = append(delayErrors, transfer(b, west, east, []byte("x"))-delay)
	}
	slices.Sort(delayErrors)
	b.ReportMetric(float64(delayErrors[len(delayErrors)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(delayErrors[len(delayErrors)*9/10].Microseconds()), "p90-µs")
}
