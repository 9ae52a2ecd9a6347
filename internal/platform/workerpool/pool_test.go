package workerpool

import (
	"runtime"
	"sync/atomic"
	"testing"

	"sunkv/internal/testing/testwait"
)

func TestBlockedAndExitedTasksDelayNoOthers(t *testing.T) {
	const taskCount = 4 * maxIdleCount
	var pool Pool
	var startedCount atomic.Int32
	initialCount, release := runtime.NumGoroutine(), make(chan struct{})
	for range taskCount {
		pool.Submit(runtime.Goexit, func() {
			startedCount.Add(1)
			<-release
		})
	}
	testwait.Until(t, "all tasks have started", func() bool { return startedCount.Load() == taskCount })
	close(release)
	testwait.Until(t, "the surplus workers have exited", func() bool { return runtime.NumGoroutine() <= initialCount+maxIdleCount })
}

func TestShortTasksShareFewWorkers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const taskCount = 100 * tasksPerSlice
	var pool Pool
	var finishedCount atomic.Int32
	for range taskCount {
		pool.Submit(func() { finishedCount.Add(1) })
	}
	testwait.Until(t, "all tasks have finished", func() bool { return finishedCount.Load() == taskCount })
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if workerCount := len(pool.idleWorkers); workerCount > 20 {
		t.Errorf("%d tasks ran on %d workers, expected at most 20", taskCount, workerCount)
	}
}
