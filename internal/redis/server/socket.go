package server

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/socket"
	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/budget"
)

// stallTimeout closes a connection that transfers no data while it holds budgeted memory, or does not authenticate.
const stallTimeout = socket.StallTimeout

// clientSocket is a socket whose backlog counts against the memory budget.
type clientSocket struct {
	*socket.Socket
	backend *backend.Backend
	// pausedCount is Server.pausedConnectionCount.
	pausedCount *atomic.Int64
	// pausedInput is nil unless the current input may have waited during a pause of the node.
	pausedInput atomic.Pointer[pausedInput]
	readBytes   atomic.Int64
	isReading   atomic.Bool
	// inputTime is the mono.Time of the last input.
	inputTime atomic.Int64
	// hasBufferedCommands keeps pausedInput during a read that precedes the commands of earlier input.
	hasBufferedCommands bool
	// mayReportIdle lets Read return errIdle. isReading then stays set.
	mayReportIdle bool
	// hasPopped is set before the first pop or block with ONCE is queued.
	hasPopped, isRevoked atomic.Bool
}

// revoke ends a connection that may have lost its permissions. If it may still owe the reply to a pop, it first sends its pending replies,
// but takes no further input, starts no pop, and delivers nothing for a wait or a subscription.
func (s *clientSocket) revoke() {
	if s.isRevoked.Store(true); s.hasPopped.Load() {
		s.limitReadTime(0)
	} else {
		s.Close()
	}
}

func (s *Server) newSocket(accepted net.Conn) *clientSocket {
	return &clientSocket{Socket: socket.NewSuspendable(accepted, s.backend.Memory.Add), backend: s.backend, pausedCount: &s.pausedConnectionCount}
}

// pushOutput is the backend.Output of a socket whose data passes stream. It discards the data of a revoked socket.
type pushOutput struct {
	*clientSocket
	stream io.Writer
}

func (o pushOutput) Write(data []byte) (int, error) {
	if o.isRevoked.Load() {
		return 0, errRevoked
	}
	return o.stream.Write(data)
}

// limitReadTime makes Read fail after timeout. It is safe for concurrent use.
func (s *clientSocket) limitReadTime(timeout time.Duration) {
	_ = s.SetReadDeadline(time.Now().Add(timeout))
}

// Read lets the commands that it returns be preempted.
func (s *clientSocket) Read(buffer []byte) (int, error) {
	if s.isRevoked.Load() {
		return 0, io.EOF
	}
	if !s.hasBufferedCommands {
		s.updatePausedInput()
	}
	s.isReading.Store(true)
	if s.mayReportIdle && s.IsIdle() {
		return 0, errIdle
	}
	defer socket.WakeMonitor()
	defer s.isReading.Store(false)
	byteCount, err := s.Socket.Read(buffer)
	s.readBytes.Add(int64(byteCount))
	return byteCount, err
}

// waitForCapacity blocks while the backlog exceeds its limit, or while there is one and the memory budget is scarce.
func (s *clientSocket) waitForCapacity() {
	isPaused := false
	s.WaitForBacklog(func(byteCount int64) bool {
		IsScarce := s.backend.Memory.IsScarce()
		if IsScarce && !isPaused {
			isPaused = true
			s.pausedCount.Add(1)
		}
		return byteCount <= budget.MaxBacklogBytes && !IsScarce
	})
	if isPaused {
		s.pausedCount.Add(-1)
	}
}

func (s *clientSocket) waitUntilSent() { s.WaitForBacklog(func(int64) bool { return false }) }

// discardInput returns at the end of the input, or after lingerTimeout. After a pop, it continues while the kernel's unsent replies make progress.
func (s *clientSocket) discardInput() {
	lastBytes, progressTime := 0, s.backend.Clock.Now()
	for s.backend.Clock.Now().Sub(progressTime) < stallTimeout {
		s.limitReadTime(lingerTimeout)
		_, err := io.Copy(io.Discard, s.Socket)
		byteCount := s.CountOutputBytes()
		if !errors.Is(err, os.ErrDeadlineExceeded) || !s.hasPopped.Load() || byteCount == 0 {
			return
		}
		if byteCount != lastBytes {
			lastBytes, progressTime = byteCount, s.backend.Clock.Now()
		}
	}
}
