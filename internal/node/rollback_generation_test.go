package node

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/vmclock"
	"sunkv/internal/testing/vmclocktest"
	"sunkv/internal/topology"
)

func TestGuardedBootOverwritesTheUnguardedRecord(t *testing.T) {
	device, err := vmclock.Open(vmclocktest.CreatePage(t).Path)
	if err != nil {
		t.Fatal(err)
	}
	guard, self := vmclock.NewGuard(device, mono.NewSystemClock(), func(cause error) { t.Fatal(cause) }), topology.Node{ID: topology.NodeID(rand.Uint64())}
	for index, step := range []struct {
		guard          *vmclock.Guard
		expectedBootID uint64
	}{{}, {guard: guard}, {guard: guard, expectedBootID: 2}, {}, {guard: guard}} {
		b := &boot{config: &Config{MachineGuard: step.guard, Logger: slog.New(slog.DiscardHandler)}, self: self}
		store := b.openVolatileStore()
		if store == nil {
			t.Skip("shared memory is unavailable")
		}
		// The boots have the ids 1, 2 and so on, and any other id is unknown.
		bootID, _ := store.Load()
		if bootID > uint64(index) {
			bootID = 0
		}
		if bootID != step.expectedBootID {
			t.Errorf("boot %d found the record of boot %d, expected %d", index+1, bootID, step.expectedBootID)
		}
		store.Store(uint64(index+1), 1)
		if err := b.sequenceRecord.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestGuardedBootKeepsStoredTimeUntilADisruption(t *testing.T) {
	page, self := vmclocktest.CreatePage(t), topology.Node{ID: topology.NodeID(rand.Uint64())}
	const storedNs = int64(time.Hour)
	for index, step := range []struct {
		marker, generation uint64
		expectsTime        bool
	}{{}, {expectsTime: true}, {marker: 1}, {marker: 1, generation: 1}, {marker: 1, generation: 1, expectsTime: true}} {
		page.WriteWord(vmclocktest.DisruptionMarkerOffset, step.marker)
		page.WriteWord(vmclocktest.GenerationOffset, step.generation)
		device, err := vmclock.Open(page.Path)
		if err != nil {
			t.Fatal(err)
		}
		guard := vmclock.NewGuard(device, mono.NewSystemClock(), func(cause error) { t.Fatal(cause) })
		b := &boot{config: &Config{MachineGuard: guard, Logger: slog.New(slog.DiscardHandler)}, self: self}
		if b.openVolatileStore() == nil {
			t.Skip("shared memory is unavailable")
		}
		store := b.buildTimeStore()
		if loadedNs, _ := store.LoadTime(); (loadedNs == storedNs) != step.expectsTime || !step.expectsTime && time.Duration(loadedNs).Abs() < 24*time.Hour {
			t.Errorf("boot %d loaded the monotonic time %d, expectsTime = %t", index+1, loadedNs, step.expectsTime)
		}
		store.StoreTime(storedNs, 1)
		if err := b.sequenceRecord.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
