package frontend

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxBacklogBytes is the most unsent reply bytes at which a connection still reads commands. It is large, because
	// many clients write a whole pipeline before they read.
	maxBacklogBytes = 64 << 20
	// stallTimeout closes a connection that transfers no data while it holds budgeted memory or has not authenticated.
	stallTimeout = 30 * time.Second
	// backlogWriteBytes is how much of the backlog must be sent within each stallTimeout.
	backlogWriteBytes = 256 << 10
)

// socket is a net.Conn whose Write never blocks. It writes on the caller's goroutine what the kernel accepts, and
// leaves the rest to a goroutine that exists only while there is a backlog.
type socket struct {
	net.Conn
	memory *memoryBudget
	// raw is nil if Conn has no file descriptor. Every write then goes through the backlog.
	raw syscall.RawConn
	// writeDescriptor is bound once, so that a write allocates nothing. It sends a prefix of unsent.
	writeDescriptor func(descriptor uintptr) bool
	unsent          []byte

	mutex          sync.Mutex
	backlogChanged sync.Cond
	backlog        [][]byte
	// backlogBytes changes only under mutex. It is positive exactly while sendBacklog runs.
	backlogBytes atomic.Int64
	writeErr     error
}

func newSocket(accepted net.Conn, memory *memoryBudget) *socket {
	s := &socket{Conn: accepted, memory: memory}
	s.backlogChanged.L = &s.mutex
	if withDescriptor, ok := accepted.(syscall.Conn); ok {
		s.raw, _ = withDescriptor.SyscallConn()
	}
	s.writeDescriptor = func(descriptor uintptr) bool {
		if byteCount, err := syscall.Write(int(descriptor), s.unsent); err == nil {
			s.unsent = s.unsent[byteCount:]
		}
		return true
	}
	return s
}

// writeImmediately returns the part of data that cannot be sent without blocking. sendBacklog reports any error.
func (s *socket) writeImmediately(data []byte) (unsent []byte) {
	if s.raw == nil {
		return data
	}
	s.unsent = data
	_ = s.raw.Write(s.writeDescriptor)
	unsent, s.unsent = s.unsent, nil
	return unsent
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writeErr != nil {
		return 0, s.writeErr
	}
	unsent := data
	if s.backlogBytes.Load() == 0 {
		if unsent = s.writeImmediately(data); len(unsent) > 0 {
			go s.sendBacklog()
		}
	}
	if len(unsent) > 0 {
		s.backlog = append(s.backlog, bytes.Clone(unsent))
		s.addBacklogBytes(len(unsent))
	}
	return len(data), nil
}

func (s *socket) addBacklogBytes(byteCount int) {
	s.backlogBytes.Add(int64(byteCount))
	s.memory.add(byteCount)
}

func (s *socket) sendBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.backlog) > 0 {
		data := s.backlog[0]
		s.backlog[0], s.backlog = nil, s.backlog[1:]
		if s.writeErr == nil {
			s.mutex.Unlock()
			err := s.writeBlocking(data)
			s.mutex.Lock()
			s.writeErr = err
		}
		s.addBacklogBytes(-len(data))
		s.backlogChanged.Broadcast()
	}
}

// writeBlocking closes the connection if it fails, which also ends a blocked read.
func (s *socket) writeBlocking(data []byte) (err error) {
	for len(data) > 0 && err == nil {
		_ = s.SetWriteDeadline(time.Now().Add(stallTimeout))
		var byteCount int
		byteCount, err = s.Conn.Write(data[:min(len(data), backlogWriteBytes)])
		data = data[byteCount:]
	}
	if err != nil {
		s.Close()
		return err
	}
	return s.SetWriteDeadline(time.Time{})
}

// waitForRoom blocks while the backlog exceeds its limit, or while there is one and the memory budget is exhausted.
func (s *socket) waitForRoom() {
	if s.backlogBytes.Load() > 0 {
		s.waitForBacklog(func(byteCount int64) bool { return byteCount <= maxBacklogBytes && !s.memory.isExhausted() })
	}
}

func (s *socket) waitUntilSent() { s.waitForBacklog(func(int64) bool { return false }) }

// waitForBacklog blocks until the backlog is empty or acceptable.
func (s *socket) waitForBacklog(isAcceptable func(byteCount int64) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlogBytes.Load() > 0 && !isAcceptable(s.backlogBytes.Load()) {
		s.backlogChanged.Wait()
	}
}
