package server

import (
	"net"
	"sync"
)

// CountAdmissionWaiters returns the number of connections that wait for admission.
func CountAdmissionWaiters(s *Server) int { return s.admission.countWaiters() }

func (a *admission) countWaiters() (count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, shard := range a.shards {
		count += len(shard.waiters)
	}
	return count
}

// ConnectPipe returns the client's end of a new connection without kernel buffers.
func (s *Server) ConnectPipe() net.Conn {
	clientEnd, serverEnd := net.Pipe()
	s.startConnection(serverEnd)
	return clientEnd
}

// HasPausedConnection reports whether a connection waits for its client because the memory budget is scarce.
func (s *Server) HasPausedConnection() bool { return s.memory.pausedCount.Load() > 0 }

// SuspendPubSub blocks the event loop of Config.PubSub until the first call of resume.
func (s *Server) SuspendPubSub() (resume func()) {
	resumed := make(chan struct{})
	s.config.PubSub.Subscribe(nil, nil, func() { <-resumed })
	return sync.OnceFunc(func() { close(resumed) })
}
