package reads_test

import (
	"errors"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// pinProcess confines all threads of a process to cores.
func pinProcess(b *testing.B, pid int, cores string) {
	// taskset fails if a thread exits meanwhile.
	failOnError(b, retryUntilTimeout(func() error { return exec.Command("taskset", "-a", "-p", "-c", cores, strconv.Itoa(pid)).Run() }))
}

// measureCPUTime returns the user and system time that a process uses from start to end.
func measureCPUTime(pid int, start, end time.Time) (used time.Duration, err error) {
	clock := ^int32(pid)<<3 | 2 // This is the result of clock_getcpuclockid.
	var samples [2]unix.Timespec
	for index, instant := range []time.Time{start, end} {
		time.Sleep(time.Until(instant))
		err = errors.Join(err, unix.ClockGettime(clock, &samples[index]))
	}
	return time.Duration(samples[1].Nano() - samples[0].Nano()), err
}
