// Package socket wraps a network connection, so that writing to it never blocks.
package socket

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// StallTimeout closes a connection whose backlog makes no progress.
	StallTimeout = 30 * time.Second
	// maxImmediateBytes bounds the time of a system call during which the goroutine cannot be preempted.
	maxImmediateBytes = 256 << 10
	// stallCheckCount is how often a blocked write is retried within StallTimeout. Linux wakes a writer only once a third of the send
	// buffer is free, which takes longer than that on a slow link.
	stallCheckCount = 30
)

// Socket is a net.Conn whose Write never blocks. It writes on the caller's goroutine what the kernel accepts, and
// leaves the rest to a goroutine that exists only while there is a backlog.
type Socket struct {
	net.Conn
	// IgnoresStalls disables StallTimeout, for an owner that detects a dead peer itself. It must be set before the first Write.
	IgnoresStalls bool

	countBacklog func(byteCount int)
	// raw is nil if Conn has no file descriptor. Every write then goes through the backlog.
	raw syscall.RawConn
	// polled is Conn, or nil if the Socket cannot be suspended.
	polled *polledConn
	// writeUnsent is bound once, so that a write allocates nothing. It sends a prefix of unsent.
	writeUnsent func(descriptor uintptr) bool
	unsent      []byte
	rawReader

	mutex          sync.Mutex
	backlogChanged sync.Cond
	backlog        [][]byte
	// backlogBytes changes only under mutex. It is positive exactly while sendBacklog runs.
	backlogBytes atomic.Int64
	writeErr     error
}

// New returns a Socket that calls countBacklog, unless it is nil, with each change of its backlog's size.
func New(connection net.Conn, countBacklog func(byteCount int)) *Socket {
	s := &Socket{Conn: connection, countBacklog: countBacklog}
	s.backlogChanged.L, s.readBuffer = &s.mutex, s.fillBuffer
	if withDescriptor, ok := connection.(syscall.Conn); ok {
		s.raw, _ = withDescriptor.SyscallConn()
	}
	s.writeUnsent = func(descriptor uintptr) bool {
		if byteCount, err := writeDescriptor(descriptor, s.unsent[:min(len(s.unsent), maxImmediateBytes)]); err == nil {
			s.unsent = s.unsent[byteCount:]
		}
		return true
	}
	return s
}

// WriteImmediately returns the part of data that cannot be sent without blocking. It ignores errors, and must not run
// concurrently with Write.
func (s *Socket) WriteImmediately(data []byte) (unsent []byte) {
	if s.raw == nil {
		return data
	}
	s.unsent = data
	_ = s.raw.Write(s.writeUnsent)
	unsent, s.unsent = s.unsent, nil
	return unsent
}

// Write returns an error only if an earlier write has failed.
func (s *Socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writeErr != nil {
		return 0, s.writeErr
	}
	unsent := data
	if s.backlogBytes.Load() == 0 {
		if unsent = s.WriteImmediately(data); len(unsent) > 0 {
			go s.sendBacklog()
		}
	}
	if len(unsent) > 0 {
		s.backlog = append(s.backlog, bytes.Clone(unsent))
		s.addBacklogBytes(len(unsent))
	}
	return len(data), nil
}

func (s *Socket) addBacklogBytes(byteCount int) {
	s.backlogBytes.Add(int64(byteCount))
	if s.countBacklog != nil {
		s.countBacklog(byteCount)
	}
}

func (s *Socket) sendBacklog() {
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
func (s *Socket) writeBlocking(data []byte) (err error) {
	for failedCheckCount := 0; len(data) > 0 && err == nil; {
		if !s.IgnoresStalls {
			_ = s.SetWriteDeadline(time.Now().Add(StallTimeout / stallCheckCount))
		}
		var byteCount int
		byteCount, err = s.Conn.Write(data[:min(len(data), maxImmediateBytes)])
		if data, failedCheckCount = data[byteCount:], failedCheckCount+1; byteCount > 0 {
			failedCheckCount = 0
		}
		if errors.Is(err, os.ErrDeadlineExceeded) && failedCheckCount < stallCheckCount {
			err = nil
		}
	}
	if err != nil {
		s.Close()
		return err
	}
	return s.SetWriteDeadline(time.Time{})
}

// BacklogBytes returns the bytes that the kernel has not accepted yet.
func (s *Socket) BacklogBytes() int64 { return s.backlogBytes.Load() }

// WaitForBacklog blocks until the backlog is empty or acceptable.
func (s *Socket) WaitForBacklog(isAcceptable func(byteCount int64) bool) {
	if s.backlogBytes.Load() == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlogBytes.Load() > 0 && !isAcceptable(s.backlogBytes.Load()) {
		s.backlogChanged.Wait()
	}
}
