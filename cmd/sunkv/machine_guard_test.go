package main

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/internal/node"
	"sunkv/internal/platform/mono"
	"sunkv/internal/testing/vmclocktest"
)

func TestInstallMachineGuard(t *testing.T) {
	usable, withoutGeneration, invalid := vmclocktest.CreatePage(t), vmclocktest.CreatePage(t), vmclocktest.CreatePage(t)
	withoutGeneration.WriteWord(vmclocktest.FlagsOffset, 0)
	invalid.WriteWord(vmclocktest.MagicOffset, 1)
	missingPath := filepath.Join(t.TempDir(), "missing")
	for _, test := range []struct {
		name, flagValue, defaultPath               string
		expectsGuard, expectsWarning, expectsError bool
	}{
		{name: "default device", flagValue: vmClockAuto, defaultPath: usable.Path, expectsGuard: true},
		{name: "no default device", flagValue: vmClockAuto, defaultPath: missingPath},
		{name: "default device without a counter", flagValue: vmClockAuto, defaultPath: withoutGeneration.Path},
		{name: "invalid default device", flagValue: vmClockAuto, defaultPath: invalid.Path, expectsWarning: true},
		{name: "disabled", flagValue: vmClockNone, defaultPath: usable.Path},
		{name: "named device without a counter", flagValue: withoutGeneration.Path, defaultPath: missingPath, expectsGuard: true},
		{name: "missing named device", flagValue: missingPath, defaultPath: usable.Path, expectsError: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			config := node.Config{Clock: mono.NewSystemClock(), Logger: slog.New(slog.DiscardHandler)}
			if err := installMachineGuard(&config, test.flagValue, test.defaultPath); (err != nil) != test.expectsError {
				t.Errorf("error = %v, expectsError = %t", err, test.expectsError)
			}
			if hasGuard := config.MachineGuard != nil && config.Clock == mono.Clock(config.MachineGuard); hasGuard != test.expectsGuard {
				t.Errorf("hasGuard = %t, expected %t", hasGuard, test.expectsGuard)
			}
			if strings.Contains(config.VMClockError, test.defaultPath) != test.expectsWarning {
				t.Errorf("VMClockError = %q, expectsWarning = %t", config.VMClockError, test.expectsWarning)
			}
		})
	}
}
