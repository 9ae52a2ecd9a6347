package socket

import (
	"sync/atomic"
	"syscall"
	"time"
)

// monitorInterval is the time after which the runtime's monitor thread would act anyway.
const monitorInterval = 10 * time.Millisecond

var (
	isMonitorAwake atomic.Bool
	monitorTimer   = time.AfterFunc(0, func() { isMonitorAwake.Store(false) })
)

// WakeMonitor must follow a raw read whose reader may compute for long. The runtime's monitor thread then preempts that
// reader, and polls the network in its place. This wakes the thread once per monitorInterval instead of once per read:
// it sleeps no longer than until the next timer, and not at all while a goroutine runs.
func WakeMonitor() {
	if !isMonitorAwake.Load() && !isMonitorAwake.Swap(true) {
		monitorTimer.Reset(monitorInterval)
		_, _ = syscall.Read(-1, nil) // Any ordinary system call wakes it.
	}
}
