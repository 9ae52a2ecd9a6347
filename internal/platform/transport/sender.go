package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/peer"
)

const (
	minRedialInterval      = 200 * time.Millisecond
	rejectedRedialInterval = 2 * time.Second
	// A connection is dead when bytes are outstanding and no acknowledgement arrives for this plus two round trips.
	baseAckTimeout = time.Second
	// finalAckPeriod is the last part of that timeout. It starts only when this process sees the first part end, so a
	// stall of the machine cannot use up both. Heartbeats have one part: they need no timers then, and lose nothing.
	finalAckPeriod = baseAckTimeout / 2
	// ackGrace is a last read after a timeout. If this process was stopped, acknowledgements wait in the socket.
	ackGrace = 20 * time.Millisecond
	// maxDirectBytes is the size up to which a write or a read costs less than waking another goroutine for it.
	maxDirectBytes     = 16 << 10
	maxKeptBufferBytes = 256 << 10
	ackBufferBytes     = 256
)

var errIdle = errors.New("connection is idle")

// sender is the queue and the connection for one peer and class.
type sender struct {
	transport *Transport
	remote    *remote
	class     peer.Class
	counters  *byteCounters
	laneIndex uint8
	// isUnflushed belongs to the loop.
	isUnflushed       bool
	isUnflushedInPort [maxPortCount]bool
	wakeWriter        chan struct{}

	mutex sync.Mutex
	// pending holds the bytes that no write has taken, and unackedBytes counts those taken but not acknowledged.
	pending      []byte
	unackedBytes int
	// nextPosition is what the acceptor assumes for the next bulk message in pending.
	nextPosition position
	// isRunning is set while the goroutine of run exists, and isWriting while writePending has a batch.
	isRunning, isWriting bool
	isWritingDirectly    bool
	spare                []byte
	// connection is set from the hello until the failure.
	connection *dialedConnection
	// deadline is when the connection counts as dead or, with no unacknowledged bytes, as idle.
	deadline time.Time
	// lastProgressTime is when an acknowledgement last covered new bytes.
	lastProgressTime time.Time
	// hasReadDeadline reports that deadline is set on connection. For the liveness class, it is so only near deadline.
	hasReadDeadline bool
	// hasFinalPeriod reports that finalAckPeriod follows deadline.
	hasFinalPeriod bool
	isInGrace      bool
}

func newSender(transport *Transport, remote *remote, class peer.Class) *sender {
	return &sender{
		transport: transport, remote: remote, class: class,
		counters: transport.findCounters(remote.node.Load().Region, class.GetMeteredClass()), wakeWriter: make(chan struct{}, 1),
	}
}

func (s *sender) enqueue(kind peer.Kind, payload []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = appendFrame(s.pending, kind, payload)
}

func (s *sender) countQueuedBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.pending) + s.unackedBytes
}

// flush starts the transmission of pending. It never blocks.
func (s *sender) flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case len(s.pending) == 0, s.isWritingDirectly:
	case !s.isRunning:
		s.isRunning = true
		s.transport.goroutines.Go(s.run)
	case s.connection != nil && (s.class == peer.ClassLiveness || !s.isWriting && len(s.pending) <= maxDirectBytes):
		s.writeDirectly()
	default:
		select {
		case s.wakeWriter <- struct{}{}:
		default:
		}
	}
}

// writeDirectly writes pending without blocking. A failure closes the connection, which ends readAcks.
func (s *sender) writeDirectly() {
	s.recordTaken(len(s.pending))
	writtenBytes, _ := s.connection.Write(s.pending)
	s.counters.sent.Add(uint64(writtenBytes))
	s.pending = s.pending[:0]
}

// recordTaken counts bytes as unacknowledged, and starts the timeout if they are the first.
func (s *sender) recordTaken(byteCount int) {
	if s.unackedBytes += byteCount; s.unackedBytes == byteCount {
		s.resetDeadline()
	}
}

func (s *sender) resetDeadline() {
	timeout := s.transport.config.IdleTimeout
	if s.unackedBytes > 0 {
		timeout = baseAckTimeout + 2*s.connection.roundTrip
	}
	s.hasFinalPeriod = s.unackedBytes > 0 && s.class != peer.ClassLiveness
	if s.hasFinalPeriod {
		timeout -= finalAckPeriod
	}
	s.deadline, s.isInGrace = time.Now().Add(timeout), false
	if s.class != peer.ClassLiveness {
		s.setReadDeadline(s.deadline)
	} else if s.hasReadDeadline {
		s.setReadDeadline(time.Time{})
	}
}

func (s *sender) setReadDeadline(deadline time.Time) {
	s.hasReadDeadline = !deadline.IsZero()
	_ = s.connection.SetReadDeadline(deadline) // It fails only if the socket is closed.
}

// refreshDeadline sets the read deadline if it could pass before the next refresh.
func (s *sender) refreshDeadline() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection != nil && !s.hasReadDeadline && time.Until(s.deadline) < 2*refreshInterval {
		s.setReadDeadline(s.deadline)
	}
}

// run connects and transmits, again after each failure, until nothing is pending.
func (s *sender) run() {
	for isRunning := true; isRunning; {
		start, node := time.Now(), s.remote.node.Load()
		connection, err := s.transport.dial(node.PeerAddress)
		if err == nil {
			err = s.transmit(connection)
		} else {
			s.dropQueue()
		}
		redialInterval := minRedialInterval
		if errors.Is(err, errRejected) {
			if !errors.Is(err, errNoCluster) {
				redialInterval = rejectedRedialInterval
			}
			s.transport.warn("peer rejected the connection", err, "peer", node.Name, "address", node.PeerAddress)
		} else {
			s.transport.config.Logger.Debug("peer connection ended", "peer", node.Name, "class", s.class, "error", err)
		}
		s.transport.sleep(redialInterval - time.Since(start))
		s.mutex.Lock()
		s.isRunning = len(s.pending) > 0 && s.transport.lifetime.Err() == nil
		isRunning = s.isRunning
		s.mutex.Unlock()
	}
}

// dropQueue detaches the connection, and forgets all queued bytes.
func (s *sender) dropQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending, s.unackedBytes = nil, 0
	s.detachConnection(false)
}

// transmit uses connection until it fails or is idle, and closes it.
func (s *sender) transmit(connection *dialedConnection) error {
	ctx, cancel := context.WithCancel(s.transport.lifetime)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	context.AfterFunc(ctx, connection.abort)

	s.mutex.Lock() // Either the hello has a new cluster version, or closeBelowVersion sees the connection.
	greeting := s.transport.newHello()
	greeting.To, greeting.Class, greeting.ConnectionID = s.remote.node.Load().ID, s.class, connection.id
	greeting.LaneIndex, greeting.SendTimeMs = s.laneIndex, time.Duration(s.transport.config.Loop.Now()).Milliseconds()
	encodedGreeting := greeting.encode()
	s.pending, s.connection = append(encodedGreeting, s.pending...), connection
	if s.class == peer.ClassLiveness {
		s.writeDirectly()
	} else {
		writer.Go(func() {
			s.writePending(ctx, connection)
			cancel()
		})
	}
	s.mutex.Unlock()
	err := s.readAcks(connection)
	if !errors.Is(err, errIdle) {
		s.dropQueue()
	}
	return err
}

// writePending writes all pending bytes with one call each time, until connection fails or is detached.
func (s *sender) writePending(ctx context.Context, connection *dialedConnection) {
	var batch []byte
	for {
		s.mutex.Lock()
		if s.connection != connection {
			s.mutex.Unlock()
			return
		}
		if batch = batch[:0]; !s.isWritingDirectly {
			batch, s.pending = s.pending, batch
		}
		if s.isWriting = len(batch) > 0; s.isWriting {
			s.recordTaken(len(batch))
		}
		s.mutex.Unlock()
		if len(batch) == 0 {
			select {
			case <-s.wakeWriter:
				continue
			case <-ctx.Done():
				return
			}
		}
		writtenBytes, err := connection.Write(batch)
		s.counters.sent.Add(uint64(writtenBytes))
		if err != nil {
			return
		}
		if cap(batch) > maxKeptBufferBytes {
			bufferpool.Release(batch)
			batch = nil
		}
	}
}

// readAcks reads the acceptor's hello, then uvarints that count the bytes it has received since the previous one.
func (s *sender) readAcks(connection *dialedConnection) error {
	reader := bufio.NewReaderSize(&ackReader{sender: s, connection: connection}, ackBufferBytes)
	acceptor, _, err := readHello(reader)
	if err == nil {
		connection.acceptorMaxVersion.Store(uint32(acceptor.Versions.Supported.Max))
		err = s.transport.checkAcceptor(&acceptor)
	}
	for totalBytes := uint64(0); err == nil; {
		var ackedBytes uint64
		if ackedBytes, err = binary.ReadUvarint(reader); err == nil {
			totalBytes += ackedBytes
			err = errors.Join(s.recordAck(totalBytes), s.transport.checkCluster(&acceptor))
		}
	}
	return err
}

func (s *sender) recordAck(totalBytes uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.advanceAcked(totalBytes) && totalBytes > s.connection.ackedBytes {
		return fmt.Errorf("%d bytes were acknowledged, but only %d are outstanding", totalBytes-s.connection.ackedBytes, s.unackedBytes)
	}
	s.resetDeadline()
	return nil
}

// advanceAcked records that the acceptor has received totalBytes, and reports whether that is new and possible.
func (s *sender) advanceAcked(totalBytes uint64) bool {
	ackedBytes := s.connection.ackedBytes
	if totalBytes <= ackedBytes || totalBytes-ackedBytes > uint64(s.unackedBytes) {
		return false
	}
	s.unackedBytes -= int(totalBytes - ackedBytes)
	s.connection.ackedBytes, s.lastProgressTime = totalBytes, time.Now()
	return true
}

// ackReader reads from a sender's connection, and tells an idle connection from a dead one at the read deadline.
type ackReader struct {
	sender     *sender
	connection *dialedConnection
}

func (r *ackReader) Read(buffer []byte) (byteCount int, err error) {
	for err == nil && byteCount == 0 {
		if byteCount, err = r.connection.Read(buffer); errors.Is(err, os.ErrDeadlineExceeded) {
			err = r.sender.handleDeadline()
		}
	}
	r.sender.counters.received.Add(uint64(byteCount))
	return byteCount, err
}

// handleDeadline returns nil if reading should continue.
func (s *sender) handleDeadline() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case time.Now().Before(s.deadline): // A write moved the deadline after the read had timed out.
		return nil
	case s.unackedBytes == 0 && len(s.pending) > 0:
		s.resetDeadline()
		return nil
	case s.unackedBytes == 0:
		s.detachConnection(true)
		return errIdle
	case s.hasFinalPeriod:
		s.deadline, s.hasFinalPeriod = time.Now().Add(finalAckPeriod), false
		s.setReadDeadline(s.deadline)
		return nil
	case s.isInGrace:
		return fmt.Errorf("%d bytes were not acknowledged in time", s.unackedBytes)
	}
	s.isInGrace = true
	// If this process was stopped, the acceptor may have been stopped too, and needs a round trip to acknowledge.
	s.setReadDeadline(time.Now().Add(ackGrace + min(time.Since(s.deadline), baseAckTimeout)))
	return nil
}
