package yield

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"sunkv/internal/testing/testwait"
)

func setProcessorCount(t *testing.T, count int) {
	previous := runtime.GOMAXPROCS(count)
	t.Cleanup(func() { runtime.GOMAXPROCS(previous) })
}

func TestPauseServesAReadyDescriptor(t *testing.T) {
	setProcessorCount(t, 1)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var readCount atomic.Int64
	go func() {
		for _, err := reader.Read(make([]byte, 1)); err == nil; _, err = reader.Read(make([]byte, 1)) {
			readCount.Add(1)
		}
	}()
	// The scheduler prefers its global queue once in 61 times, and a pause can time out on a busy machine.
	const writeCount = 200
	servedCount := 0
	for index := range int64(writeCount) {
		if _, err := writer.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		(&Pacer{MinShare: 0.1}).Yield()
		if readCount.Load() > index {
			servedCount++
		}
	}
	if servedCount < writeCount/2 {
		t.Errorf("%d of %d pauses let the reader run, expected most", servedCount, writeCount)
	}
}

func TestNoPauseWithAnIdleProcessorOrAWholeShare(t *testing.T) {
	setProcessorCount(t, 2)
	testwait.Until(t, "an idle processor prevents a pause", func() bool { return (&Pacer{MinShare: 0.1}).Yield() == 0 })
	setProcessorCount(t, 1)
	if pause := (&Pacer{MinShare: 1}).Yield(); pause != 0 {
		t.Errorf("paused for %v with a MinShare of 1", pause)
	}
}

func TestLatePauseExtendsTheNextSlice(t *testing.T) {
	setProcessorCount(t, 1)
	var isDone atomic.Bool
	defer isDone.Store(true)
	go func() {
		for !isDone.Load() {
			_ = time.Now()
		}
	}()
	pacer := Pacer{MinShare: 0.5}
	testwait.Until(t, "a pause ends although the processor stays busy, and is made up for", func() bool {
		pacer.sliceStart, pacer.pauseBudget = time.Now().Add(-minSlice), 0
		return pacer.Yield() > 0 && pacer.pauseBudget < -minSlice
	})
}

func TestNoPauseUntilALatePauseIsMadeUpFor(t *testing.T) {
	setProcessorCount(t, 1)
	pacer := Pacer{MinShare: 0.5, pauseBudget: -2 * maxCountedSlice, sliceStart: time.Now().Add(-time.Hour)}
	if pause := pacer.Yield(); pause != 0 || pacer.pauseBudget != -maxCountedSlice {
		t.Errorf("after blocking for an hour, pause = %v and pauseBudget = %v, expected 0 and %v", pause, pacer.pauseBudget, -maxCountedSlice)
	}
}

func TestBackgroundSpendsItsBudgetWhileTheForegroundLags(t *testing.T) {
	setProcessorCount(t, 1)
	defer lagEnd.Store(0)
	(&Pacer{MinShare: 0.1, IsForeground: true}).Yield()
	if lagEnd.Load() == 0 {
		t.Fatal("a foreground pause long after StartSlice did not set lagEnd")
	}
	lagEnd.Add(int64(time.Hour))
	const budget = 20 * time.Millisecond
	if pause := (&Pacer{MinShare: 0.5, pauseBudget: budget}).Yield(); pause < budget {
		t.Errorf("the pause took %v, expected at least the budget of %v", pause, budget)
	}
}

func TestExpiredWaitLeavesThePipeUsable(t *testing.T) {
	setProcessorCount(t, 1)
	for micros := range 50 {
		waitForPoll(time.Now().Add(time.Duration(micros) * time.Microsecond))
		deadline := time.Now().Add(time.Minute)
		waitForPoll(deadline)
		if !time.Now().Before(deadline) {
			t.Fatalf("the wait after one with a timeout of %d µs ended only at its deadline", micros)
		}
	}
}
