package mono

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

func readSystemClock(clockID int32) Time {
	var reading unix.Timespec
	if err := unix.ClockGettime(clockID, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, err))
	}
	return Time(reading.Nano())
}

// readWallTime strips Go's monotonic reading, so that differences of wall times include steps of the wall clock.
func readWallTime() time.Time { return time.Now().Round(0) }
