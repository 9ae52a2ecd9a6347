package node

import (
	"log/slog"
	"math/rand/v2"
	"testing"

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
