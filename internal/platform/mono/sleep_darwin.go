package mono

import "time"

// Sleep pauses the goroutine for at least duration. The runtime waits in kevent, whose timeout is in nanoseconds.
func Sleep(duration time.Duration) { time.Sleep(duration) }
