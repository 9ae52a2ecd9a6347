package netemu

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// timerFile is a timerfd. The descriptor is kept because os.File.Fd would make reads block a thread.
type timerFile struct {
	file       *os.File
	descriptor int
}

var timerFiles = sync.Pool{New: func() any {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	return &timerFile{file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor}
}}

// sleepPrecisely sleeps for a positive duration. time.Sleep would be up to 1 ms late, because the runtime waits in
// epoll_wait, whose timeout is in milliseconds.
func sleepPrecisely(duration time.Duration) {
	timer, ok := timerFiles.Get().(*timerFile)
	if !ok || unix.TimerfdSettime(timer.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil) != nil {
		time.Sleep(duration)
		return
	}
	var expirationCount [8]byte
	if _, err := timer.file.Read(expirationCount[:]); err == nil {
		timerFiles.Put(timer)
	}
}
