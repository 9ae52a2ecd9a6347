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

func TestBootFindsItsRecordUntilADisruption(t *testing.T) {
	page, self := vmclocktest.CreatePage(t), topology.Node{ID: topology.NodeID(rand.Uint64())}
	for index, step := range []struct {
		name                         string
		lacksDevice                  bool
		marker, generation           uint64
		expectsPosition, expectsTime bool
	}{
		{name: "first boot", lacksDevice: true},
		{name: "restart without a device", lacksDevice: true, expectsPosition: true, expectsTime: true},
		{name: "first use of the device", generation: 3, expectsPosition: true, expectsTime: true},
		{name: "restart", generation: 3, expectsPosition: true, expectsTime: true},
		{name: "migration", marker: 1, generation: 3, expectsPosition: true},
		{name: "restore", marker: 1, generation: 4},
		{name: "restart after the restore", marker: 1, generation: 4, expectsPosition: true, expectsTime: true},
		{name: "loss of the device", lacksDevice: true},
		{name: "return of the device", marker: 1, generation: 4, expectsPosition: true, expectsTime: true},
	} {
		b := &boot{config: &Config{Logger: slog.New(slog.DiscardHandler)}, self: self}
		if !step.lacksDevice {
			page.WriteWord(vmclocktest.DisruptionMarkerOffset, step.marker)
			page.WriteWord(vmclocktest.GenerationOffset, step.generation)
			device, err := vmclock.Open(page.Path)
			if err != nil {
				t.Fatal(err)
			}
			b.config.MachineGuard = vmclock.NewGuard(device, mono.NewSystemClock(), false, func(cause error) { t.Fatal(cause) })
		}
		store := b.openVolatileStore()
		if store == nil {
			t.Skip("shared memory is unavailable")
		}
		// The boot at index stores index+1, so a record that is kept names the previous boot.
		bootID, _ := store.Load()
		monotonicNs, _ := b.sequenceRecord.LoadTime()
		for description, result := range map[string]struct {
			loaded int
			isKept bool
		}{"boot id": {int(bootID), step.expectsPosition}, "monotonic time": {int(monotonicNs), step.expectsTime}} {
			expected := 0
			if result.isKept {
				expected = index
			}
			if result.loaded != expected {
				t.Errorf("%s: loaded the %s %d, expected %d", step.name, description, result.loaded, expected)
			}
		}
		store.Store(uint64(index+1), 1)
		b.sequenceRecord.StoreTime(int64(index+1), 1)
		if err := b.sequenceRecord.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
