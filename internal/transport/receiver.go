package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"sunkv/internal/peer"
)

const (
	// Received bytes are acknowledged after ackDelay, or at once from ackThresholdBytes. Nothing paces itself by the
	// queue of heartbeats, so theirs wait longer.
	ackDelay          = 50 * time.Millisecond
	livenessAckDelay  = 300 * time.Millisecond
	ackThresholdBytes = 128 << 10
	// A read this long after the first unacknowledged one is acknowledged at once. The next heartbeat thus triggers the
	// acknowledgement, which saves a wake-up at each end.
	ackThresholdAge = 200 * time.Millisecond
	// keepaliveInterval separates the empty acknowledgements of a receiver that waits for the loop.
	keepaliveInterval = 250 * time.Millisecond
	// maxPostedReads bounds the reads of a connection that wait for the loop. TCP then slows the sender.
	maxPostedReads   = 2
	initialReadBytes = 4 << 10
	maxReadBytes     = 64 << 10
)

// receiver is an accepted connection.
type receiver struct {
	transport  *Transport
	connection net.Conn
	close      context.CancelFunc
	dialer     hello
	counters   *byteCounters
	// postedReads holds one element per read that the loop has not processed.
	postedReads chan struct{}

	ackMutex     sync.Mutex
	ackTimer     *time.Timer
	unackedBytes int
	unackedSince time.Time
}

func (t *Transport) serveInbound(socket net.Conn) {
	ctx, cancel := context.WithCancel(t.lifetime)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	r := &receiver{transport: t, connection: socket, close: cancel, postedReads: make(chan struct{}, maxPostedReads)}
	if t.config.ServerTLS != nil {
		r.connection = tls.Server(socket, t.config.ServerTLS)
	}
	helloBytes, err := r.answerHello()
	if err != nil {
		if _, isNetworkError := errors.AsType[net.Error](err); !isNetworkError && !errors.Is(err, io.EOF) {
			t.warn("rejected a peer connection", err, "address", socket.RemoteAddr().String())
		}
		return
	}
	if r.dialer.To == 0 {
		t.config.Loop.Post(func() { t.recordNode(r.dialer.Node) })
		return
	}
	t.config.Loop.Post(r.register)
	defer t.config.Loop.Post(r.unregister)
	r.ackTimer = time.AfterFunc(time.Hour, r.sendAck)
	defer r.ackTimer.Stop()
	r.recordReceived(helloBytes)
	if err := r.readFrames(ctx); errors.Is(err, errCorruptFrame) {
		t.warn("closed a peer connection", err, "peer", r.dialer.Node.Name)
	}
}

func (r *receiver) answerHello() (helloBytes int, err error) {
	_ = r.connection.SetDeadline(time.Now().Add(handshakeTimeout))
	if r.dialer, helloBytes, err = readHello(r.connection); err == nil {
		err = r.transport.checkDialer(&r.dialer)
	} else if !errors.Is(err, errRejected) {
		return 0, err
	}
	answer := r.transport.newHello()
	if err != nil {
		answer.Rejection = err.Error()
		if _, writeErr := r.connection.Write(answer.encode()); writeErr == nil {
			_, _ = io.Copy(io.Discard, r.connection) // Closing with unread bytes would reset the connection and lose the answer.
		}
		return 0, err
	}
	writtenBytes, err := r.connection.Write(answer.encode())
	r.counters = r.transport.findCounters(r.dialer.Node.Region, r.dialer.Class)
	r.counters.sent.Add(uint64(writtenBytes))
	_ = r.connection.SetDeadline(time.Time{})
	return helloBytes, err
}

// register records the dialer, and closes its previous connection of this class. It runs on the loop.
func (r *receiver) register() {
	slot := &r.transport.recordNode(r.dialer.Node).receivers[r.dialer.Class]
	if *slot != nil {
		(*slot).close()
	}
	*slot = r
}

func (r *receiver) unregister() {
	if slot := &r.transport.remotes[r.dialer.Node.ID].receivers[r.dialer.Class]; *slot == r {
		*slot = nil
	}
}

// readFrames posts the frames of each read to the loop as one callback.
func (r *receiver) readFrames(ctx context.Context) error {
	var decoder frameDecoder
	buffer := make([]byte, initialReadBytes)
	for {
		byteCount, err := r.connection.Read(buffer)
		if err != nil {
			return err
		}
		frames, err := decoder.decode(nil, buffer[:byteCount])
		if err != nil {
			return err
		}
		if len(frames) > 0 {
			if err := r.waitForLoop(ctx); err != nil {
				return err
			}
			r.transport.config.Loop.Post(func() { r.deliver(frames) })
		}
		r.recordReceived(byteCount)
		if byteCount == len(buffer) && len(buffer) < maxReadBytes {
			buffer = make([]byte, 4*len(buffer))
		}
	}
}

// waitForLoop takes an element of postedReads. Meanwhile it tells the sender that the connection works.
func (r *receiver) waitForLoop(ctx context.Context) error {
	if len(r.postedReads) < cap(r.postedReads) {
		r.postedReads <- struct{}{}
		return nil
	}
	for {
		select {
		case r.postedReads <- struct{}{}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(keepaliveInterval):
			r.sendAck()
		}
	}
}

// deliver runs on the loop.
func (r *receiver) deliver(frames []frame) {
	<-r.postedReads
	for _, received := range frames {
		if r.transport.checkCluster(&r.dialer) != nil {
			r.close()
			return
		}
		r.transport.dispatch(received.kind, peer.Message{
			From: r.dialer.Node.ID, FromBoot: r.dialer.BootID, Class: r.dialer.Class, Payload: received.payload,
		})
	}
}

func (r *receiver) recordReceived(byteCount int) {
	r.counters.received.Add(uint64(byteCount))
	r.ackMutex.Lock()
	isFirst := r.unackedBytes == 0
	if r.unackedBytes += byteCount; isFirst {
		r.unackedSince = time.Now()
	}
	isDue := r.unackedBytes >= ackThresholdBytes || time.Since(r.unackedSince) >= ackThresholdAge
	r.ackMutex.Unlock()
	switch {
	case isDue:
		r.ackTimer.Stop()
		r.sendAck()
	case isFirst && r.dialer.Class == peer.ClassLiveness:
		r.ackTimer.Reset(livenessAckDelay)
	case isFirst:
		r.ackTimer.Reset(ackDelay)
	}
}

func (r *receiver) sendAck() {
	r.ackMutex.Lock()
	defer r.ackMutex.Unlock()
	writtenBytes, err := r.connection.Write(binary.AppendUvarint(nil, uint64(r.unackedBytes)))
	if err != nil {
		r.close()
	}
	r.unackedBytes = 0
	r.counters.sent.Add(uint64(writtenBytes))
	// The dialer closes an idle connection. This deadline ends one whose close was lost.
	_ = r.connection.SetReadDeadline(time.Now().Add(2*r.transport.config.IdleTimeout + handshakeTimeout))
}
