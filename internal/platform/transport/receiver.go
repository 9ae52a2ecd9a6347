package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/platform/socket"
)

const (
	// Received bytes are acknowledged after ackDelay, or at once from ackThresholdBytes. Nothing paces itself by the
	// queue of heartbeats, so theirs wait for the next heartbeat. If the loop is late, a read acknowledges them once the
	// last acknowledgement is livenessAckDelay old.
	ackDelay          = 200 * time.Millisecond
	livenessAckDelay  = 300 * time.Millisecond
	ackThresholdBytes = 128 << 10
	// pubSubAckThresholdBytes replaces that for published messages, whose window starts below it.
	pubSubAckThresholdBytes = 8 << 10
	// requestAckThresholdBytes replaces it for forwarded requests, whose queue limit can be below it too.
	requestAckThresholdBytes = 16 << 10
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
	// clockOffset is peer.Message.ClockOffset.
	clockOffset time.Duration
	counters    *byteCounters
	// postedReads holds one element per read that the loop has not processed.
	postedReads chan struct{}
	// post passes a callback to the loop.
	post func(callback func())
	// reverse is the liveness sender to the dialer, if this connection is of that class too.
	reverse atomic.Pointer[sender]
	// nextPosition belongs to the loop.
	nextPosition position
	// portReads is postedReads for the partitions.
	portReads chan struct{}

	ackMutex      sync.Mutex
	ackTimer      *time.Timer
	receivedBytes uint64
	// unackedBytes are not acknowledged on this connection, though a kindAck may have covered them.
	unackedBytes    int
	deadlineSetTime time.Time
	lastAckTime     time.Time
	lastReceiveTime time.Time
}

func (t *Transport) serveInbound(accepted net.Conn) {
	ctx, cancel := context.WithCancel(t.lifetime)
	defer cancel()
	context.AfterFunc(ctx, func() { accepted.Close() })
	plain := socket.New(accepted, nil)
	r := &receiver{transport: t, connection: plain, close: cancel, portReads: make(chan struct{}, maxPortReads), post: t.config.Loop.Post, postedReads: make(chan struct{}, maxPostedReads)}
	if t.config.ServerTLS != nil {
		r.connection = tls.Server(plain, t.config.ServerTLS)
	}
	helloBytes, err := r.answerHello()
	if err != nil {
		if _, isNetworkError := errors.AsType[net.Error](err); !isNetworkError && !errors.Is(err, io.EOF) {
			t.warn("rejected a peer connection", err, "address", accepted.RemoteAddr().String())
		}
		return
	}
	if r.dialer.To == 0 {
		t.config.Loop.Post(func() { t.recordNode(r.dialer.Node) })
		return
	}
	if loop, ok := t.config.Loop.(priorityLoop); ok && r.dialer.Class == peer.ClassLiveness {
		r.post = loop.Dispatch
	}
	r.ackTimer = time.AfterFunc(time.Hour, r.flushAck)
	defer r.ackTimer.Stop()
	r.post(r.register)
	defer r.post(r.unregister)
	r.recordReceived(helloBytes)
	if r.dialer.Class == peer.ClassLiveness {
		t.activeBoots.add(r)
		defer t.activeBoots.remove(r)
	}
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
	if r.dialer.SendTimeMs != 0 {
		r.clockOffset = time.Duration(r.transport.config.Loop.Now()) - time.Duration(r.dialer.SendTimeMs)*time.Millisecond
	}
	answer := r.transport.newHello()
	if err != nil {
		answer.Rejection, answer.IsDuplicate = err.Error(), errors.Is(err, errDuplicateNode)
		if _, writeErr := r.connection.Write(answer.encode()); writeErr == nil {
			_, _ = io.Copy(io.Discard, r.connection) // Closing with unread bytes would reset the connection and lose the answer.
		}
		return 0, err
	}
	writtenBytes, err := r.connection.Write(answer.encode())
	r.counters = r.transport.findCounters(r.dialer.Node.Region, r.dialer.Class.GetMeteredClass())
	r.counters.sent.Add(uint64(writtenBytes))
	_ = r.connection.SetDeadline(time.Time{})
	return helloBytes, err
}

// register records the dialer, and closes its previous connection of this class and lane. It runs on the loop.
func (r *receiver) register() {
	source := r.transport.recordNode(r.dialer.Node)
	if r.dialer.Class == peer.ClassLiveness {
		r.transport.startRefresh(source)
	}
	key := connectionKey{r.dialer.Class, r.dialer.LaneIndex}
	if previous := source.receivers[key]; previous != nil {
		previous.close()
	}
	source.receivers[key] = r
	if r.dialer.Class == peer.ClassBulk && r.dialer.BootID != source.merger.bootID {
		source.merger = laneMerger{bootID: r.dialer.BootID, held: map[uint64]frame{}}
	}
}

func (r *receiver) unregister() {
	key := connectionKey{r.dialer.Class, r.dialer.LaneIndex}
	if source := r.transport.remotes[r.dialer.Node.ID]; source.receivers[key] == r {
		delete(source.receivers, key)
		source.dropHeldFrames()
	}
}

// readFrames posts the frames of each read to the loop as one callback.
func (r *receiver) readFrames(ctx context.Context) error {
	decoder := frameDecoder{usesPool: r.dialer.Class == peer.ClassBulk}
	loop, _ := r.transport.config.Loop.(priorityLoop)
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
		r.recordReceived(byteCount)
		isSmall := byteCount < min(len(buffer), maxDirectBytes)
		if frames, err = r.passToPorts(ctx, r.extractAcks(frames), isSmall); err != nil {
			return err
		}
		if len(frames) > 0 {
			if err := r.waitForLoop(ctx); err != nil {
				return err
			}
			deliver := func() { r.deliver(frames) }
			// A full buffer means that more bytes wait, which this goroutine can decode while the loop works.
			if !isSmall || loop == nil || !loop.TryRun(deliver) {
				r.post(deliver)
			}
		}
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
			r.sendKeepalive()
		}
	}
}

// deliver runs on the loop.
func (r *receiver) deliver(frames []frame) {
	<-r.postedReads
	loop, hasPriorities := r.transport.config.Loop.(priorityLoop)
	for index, received := range frames {
		if index > 0 && hasPriorities && r.dialer.Class != peer.ClassLiveness {
			loop.RunPriorityEvents()
		}
		if !r.transport.isStillPeer(&r.dialer) {
			r.close()
			return
		}
		r.mergeFrame(received)
	}
}

func (r *receiver) dispatchFrame(received frame) {
	r.transport.dispatch(received.kind, peer.Message{
		From: r.dialer.Node.ID, FromBoot: r.dialer.BootID, Class: r.dialer.Class, Payload: received.payload, Buffer: received.buffer, ClockOffset: r.clockOffset,
	})
}

func (r *receiver) recordReceived(byteCount int) {
	r.counters.received.Add(uint64(byteCount))
	r.ackMutex.Lock()
	defer r.ackMutex.Unlock()
	r.receivedBytes += uint64(byteCount)
	r.unackedBytes += byteCount
	// The dialer closes an idle connection. This deadline ends one whose close was lost.
	now, idleTimeout := time.Now(), r.transport.config.IdleTimeout
	r.lastReceiveTime = now
	if now.Sub(r.deadlineSetTime) > idleTimeout/2 {
		r.deadlineSetTime = now
		_ = r.connection.SetReadDeadline(now.Add(2*idleTimeout + handshakeTimeout))
	}
	isLiveness := r.dialer.Class == peer.ClassLiveness
	switch {
	case r.unackedBytes >= ackThresholdBytes, isLiveness && now.Sub(r.lastAckTime) >= livenessAckDelay,
		r.dialer.Class == peer.ClassPubSub && r.unackedBytes >= pubSubAckThresholdBytes,
		(r.dialer.Class == peer.ClassReplication || r.dialer.Class == peer.ClassRead) && r.unackedBytes >= requestAckThresholdBytes:
		r.ackTimer.Stop()
		r.writeAck()
	case r.unackedBytes == byteCount && !isLiveness:
		r.ackTimer.Reset(ackDelay)
	}
}

// flushAck acknowledges the received bytes, if there are any. For the liveness class, it never blocks.
func (r *receiver) flushAck() {
	r.ackMutex.Lock()
	defer r.ackMutex.Unlock()
	if r.unackedBytes > 0 {
		r.writeAck()
	}
}

func (r *receiver) sendKeepalive() {
	r.ackMutex.Lock()
	defer r.ackMutex.Unlock()
	r.writeAck()
}

// writeAck acknowledges the received bytes. The caller holds ackMutex.
func (r *receiver) writeAck() {
	writtenBytes, err := r.connection.Write(binary.AppendUvarint(nil, uint64(r.unackedBytes)))
	if err != nil {
		r.close()
	}
	r.unackedBytes, r.lastAckTime = 0, time.Now()
	r.counters.sent.Add(uint64(writtenBytes))
}
