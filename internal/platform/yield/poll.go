package yield

import (
	"os"
	"runtime"
	"syscall"
	"time"
)

// maxIdleWaiterCount exceeds the number of computations that pause at once on a node.
const maxIdleWaiterCount = 16

var idleWaiters = make(chan *pollWaiter, maxIdleWaiterCount)

// pollWaiter parks a goroutine on a pipe that is already readable. Unlike runtime.Gosched, that makes the scheduler poll
// the network, and unlike time.Sleep, it leaves no processor idle.
type pollWaiter struct {
	reader, writer *os.File
	rawReader      syscall.RawConn
	// transferByte is bound once, so that a pause allocates nothing. It fills the pipe if it is empty, and otherwise
	// empties it and ends the wait.
	transferByte func(descriptor uintptr) (isDone bool)
	hasByte      bool
	buffer       [1]byte
}

func newPollWaiter() (w *pollWaiter, err error) {
	w = &pollWaiter{}
	if w.reader, w.writer, err = os.Pipe(); err != nil {
		return nil, err
	}
	w.rawReader, _ = w.reader.SyscallConn() // It fails only for a nil file.
	// Errors are ignored, because the deadline ends every wait.
	w.transferByte = func(descriptor uintptr) bool {
		if w.hasByte = !w.hasByte; w.hasByte {
			_, _ = w.writer.Write(w.buffer[:])
		} else {
			_, _ = syscall.Read(int(descriptor), w.buffer[:])
		}
		return !w.hasByte
	}
	return w, nil
}

// waitForPoll returns when the scheduler has found all connections that are ready now, or at deadline.
func waitForPoll(deadline time.Time) {
	var w *pollWaiter
	select {
	case w = <-idleWaiters:
	default:
		var err error
		if w, err = newPollWaiter(); err != nil { // The process is out of file descriptors.
			runtime.Gosched()
			return
		}
	}
	_ = w.reader.SetReadDeadline(deadline)
	if _ = w.rawReader.Read(w.transferByte); w.hasByte {
		_ = w.rawReader.Control(func(descriptor uintptr) { w.transferByte(descriptor) })
	}
	select {
	case idleWaiters <- w:
	default:
		w.reader.Close()
		w.writer.Close()
	}
}
