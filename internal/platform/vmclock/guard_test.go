package vmclock

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"sunkv/internal/platform/mono"
	"sunkv/internal/testing/vmclocktest"
)

func openDevice(t *testing.T, page vmclocktest.Page) *Device {
	t.Helper()
	device, err := Open(page.Path)
	if err != nil {
		t.Fatal(err)
	}
	return device
}

// findExitCause returns the cause with which a reading of the guarded clock exits, or "" if that reading returns.
func findExitCause(device *Device, exitsOnMigration bool) (cause string) {
	guard := NewGuard(device, mono.NewSystemClock(), exitsOnMigration, func(err error) {
		cause = err.Error()
		runtime.Goexit()
	})
	var reader sync.WaitGroup
	reader.Go(func() { guard.Now() })
	reader.Wait()
	return cause
}

func TestGuardDetectsDisruptions(t *testing.T) {
	const timeOffset = 72
	for _, test := range []struct {
		name                 string
		lacksGeneration      bool
		toleratesMigration   bool
		changedOffset        int64
		expectedCause        string
		expectsNewGeneration bool
	}{
		{name: "time update", changedOffset: timeOffset},
		{name: "restore", changedOffset: vmclocktest.GenerationOffset, expectedCause: "generation counter changed from 0 to 7", expectsNewGeneration: true},
		{name: "migration", changedOffset: vmclocktest.DisruptionMarkerOffset, expectedCause: "disruption marker changed from 0 to 7"},
		{name: "tolerated migration", toleratesMigration: true, changedOffset: vmclocktest.DisruptionMarkerOffset},
		{name: "restore beside tolerated migrations", toleratesMigration: true, changedOffset: vmclocktest.GenerationOffset, expectedCause: "generation counter", expectsNewGeneration: true},
		{name: "undefined counter", lacksGeneration: true, changedOffset: vmclocktest.GenerationOffset},
		{name: "disruption without counter", lacksGeneration: true, changedOffset: vmclocktest.DisruptionMarkerOffset, expectedCause: "disruption marker", expectsNewGeneration: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			page := vmclocktest.CreatePage(t)
			if test.lacksGeneration {
				page.WriteWord(vmclocktest.FlagsOffset, 0)
			}
			device := openDevice(t, page)
			page.WriteWord(test.changedOffset, 7)
			if cause := findExitCause(device, !test.toleratesMigration); (cause == "") != (test.expectedCause == "") || !strings.Contains(cause, test.expectedCause) {
				t.Errorf("exit cause = %q, expected %q", cause, test.expectedCause)
			}
			reopened := openDevice(t, page)
			if cause := findExitCause(reopened, true); cause != "" {
				t.Errorf("exit cause after a second Open = %q, expected none", cause)
			}
			if before, after := device.ComputeStamps().Memory, reopened.ComputeStamps().Memory; (before != after) != test.expectsNewGeneration {
				t.Errorf("memory stamps = %x and %x, expectsNewGeneration = %t", before, after, test.expectsNewGeneration)
			}
		})
	}
}

func TestOpenRejectsOtherFiles(t *testing.T) {
	wrongMagic, wrongVersion, empty := vmclocktest.CreatePage(t), vmclocktest.CreatePage(t), vmclocktest.CreatePage(t)
	wrongMagic.WriteWord(vmclocktest.MagicOffset, 1)
	wrongVersion.WriteWord(vmclocktest.VersionOffset, 2)
	if err := os.Truncate(empty.Path, 0); err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	for path, expectedMessage := range map[string]string{
		wrongMagic.Path: "magic 0x1 ", wrongVersion.Path: "version 2:", empty.Path: "has 0 bytes",
		directory: "map " + directory, filepath.Join(directory, "missing"): "no such file",
	} {
		if _, err := Open(path); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("Open(%q) returned %v, expected an error with %q", path, err, expectedMessage)
		}
	}
}
