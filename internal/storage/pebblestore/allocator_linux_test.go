//go:build cgo && !race

package pebblestore

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
)

// measureResidentMiB first returns the free memory of the Go heap to the operating system.
func measureResidentMiB(t *testing.T) int {
	debug.FreeOSMemory()
	status, err := os.ReadFile("/proc/self/statm")
	check(t, err)
	var totalPageCount, residentPageCount int
	_, err = fmt.Sscan(string(status), &totalPageCount, &residentPageCount)
	check(t, err)
	return residentPageCount * os.Getpagesize() >> 20
}

func TestReadsOfLargeValuesLeaveNoMemoryInTheAllocator(t *testing.T) {
	const valueCount, threadCount, maxGrowthMiB = 16, 16, 24
	engine, err := Open(t.TempDir(), Options{CacheBytes: 4 << 20, Logger: slog.New(slog.DiscardHandler)})
	check(t, err)
	defer engine.Close()
	for index := range valueCount {
		put(t, engine, fmt.Sprint("x", index), strings.Repeat("v", 4<<20), false)
	}
	check(t, engine.(*pebbleEngine).db.Flush())
	initialMiB := measureResidentMiB(t)
	var started, finished sync.WaitGroup
	started.Add(threadCount)
	for threadIndex := range threadCount {
		finished.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			started.Done()
			started.Wait()
			for index := range valueCount {
				if _, _, err := engine.Get(fmt.Append(nil, "x", (threadIndex+index)%valueCount), nil); err != nil {
					t.Error(err)
				}
			}
		})
	}
	finished.Wait()
	if growthMiB := measureResidentMiB(t) - initialMiB; growthMiB > maxGrowthMiB {
		t.Errorf("the reads have left %d MiB resident, expected at most %d", growthMiB, maxGrowthMiB)
	}
}
