package server

import (
	"net"
	"sync/atomic"

	"sunkv/internal/platform/socket"
)

const (
	// maxBacklogBytes is the most unsent reply bytes at which a connection still reads commands. It is large, because
	// many clients write a whole pipeline before they read.
	maxBacklogBytes = 64 << 20
	// stallTimeout closes a connection that transfers no data while it holds budgeted memory, or does not authenticate.
	stallTimeout = socket.StallTimeout
)

// clientSocket is a socket whose backlog counts against the memory budget.
type clientSocket struct {
	*socket.Socket
	memory *memoryBudget
	// pausedInput is nil unless the current input may have waited during a pause of the node.
	pausedInput atomic.Pointer[pausedInput]
	readBytes   atomic.Int64
	isReading   atomic.Bool
	// hasBufferedCommands keeps pausedInput during a read that precedes the commands of earlier input.
	hasBufferedCommands bool
}

func newSocket(accepted net.Conn, memory *memoryBudget) *clientSocket {
	return &clientSocket{Socket: socket.New(accepted, memory.add), memory: memory}
}

// Read lets the commands that it returns be preempted.
func (s *clientSocket) Read(buffer []byte) (int, error) {
	defer socket.WakeMonitor()
	if !s.hasBufferedCommands {
		s.updatePausedInput()
	}
	s.isReading.Store(true)
	defer s.isReading.Store(false)
	byteCount, err := s.Socket.Read(buffer)
	s.readBytes.Add(int64(byteCount))
	return byteCount, err
}

// waitForCapacity blocks while the backlog exceeds its limit, or while there is one and the memory budget is scarce.
func (s *clientSocket) waitForCapacity() {
	isPaused := false
	s.WaitForBacklog(func(byteCount int64) bool {
		isScarce := s.memory.isScarce()
		if isScarce && !isPaused {
			isPaused = true
			s.memory.pausedCount.Add(1)
		}
		return byteCount <= maxBacklogBytes && !isScarce
	})
	if isPaused {
		s.memory.pausedCount.Add(-1)
	}
}

func (s *clientSocket) waitUntilSent() { s.WaitForBacklog(func(int64) bool { return false }) }
