package netemu

import "time"

// sleepPrecisely sleeps for a positive duration. The runtime waits in kevent, whose timeout is in nanoseconds.
func sleepPrecisely(duration time.Duration) { time.Sleep(duration) }
