package server

import (
	"math"
	"net"
	"sync"
	"time"
)

// CountAdmissionWaiters returns the number of connections that wait for admission.
func CountAdmissionWaiters(s *Server) int { return s.backend.Admission.CountWaiters() }

// ConnectPipe returns the client's end of a new connection without kernel buffers.
func (s *Server) ConnectPipe() net.Conn {
	clientEnd, serverEnd := net.Pipe()
	s.startConnection(serverEnd)
	return clientEnd
}

// HasPausedConnection reports whether a connection waits for its client because the memory budget is scarce.
func (s *Server) HasPausedConnection() bool { return s.pausedConnectionCount.Load() > 0 }

// IsDraining reports whether Shutdown has started.
func (s *Server) IsDraining() bool { return s.backend.IsDraining() }

// AddBufferedBytes counts byteCount against Config.MaxBufferBytes, as the unread replies of other clients do.
func (s *Server) AddBufferedBytes(byteCount int) { s.backend.Memory.Add(byteCount) }

// HasClosedConnection reports whether a client has closed a connection that the server still serves.
func (s *Server) HasClosedConnection() (isClosed bool) {
	s.visitConnections(func(c *connection) { isClosed = isClosed || c.socket.IsClosed() })
	return isClosed
}

// SuspendPubSub blocks the event loop of Config.PubSub until the first call of resume.
func (s *Server) SuspendPubSub() (resume func()) {
	resumed := make(chan struct{})
	s.config.PubSub.CountPatterns(func(int) { <-resumed })
	return sync.OnceFunc(func() { close(resumed) })
}

// SimulatePause runs during while no connection can finish a read, and makes that appear to have lasted for duration.
func (s *Server) SimulatePause(duration time.Duration, during func()) {
	s.pauses.mutex.Lock()
	s.pauses.observedAt.Store(int64(s.config.Clock.Now().Add(-duration)))
	during()
	s.pauses.mutex.Unlock()
	for s.pauses.findRecentPause(resumedReadWindow) > 0 {
		time.Sleep(resumedReadWindow)
		if manual, ok := s.config.Clock.(interface{ Suspend(time.Duration) }); ok {
			manual.Suspend(resumedReadWindow)
		}
	}
}

// RunWithoutPause runs advanceClock, whose time then appears to have passed while the process ran.
func (s *Server) RunWithoutPause(advanceClock func()) {
	s.pauses.mutex.Lock()
	defer s.pauses.mutex.Unlock()
	s.pauses.observedAt.Store(math.MaxInt64)
	advanceClock()
	s.pauses.observedAt.Store(int64(s.config.Clock.Now()))
}
