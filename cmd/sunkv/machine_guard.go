package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"sunkv/internal/node"
	"sunkv/internal/platform/vmclock"
)

// These values of --vmclock-device are not paths.
const vmClockAuto, vmClockNone = "auto", "none"

// installMachineGuard sets config.MachineGuard and wraps config.Clock, if flagValue selects a VMClock device.
// A device that the operator names is required, and also ends the node after a migration. The one at defaultPath does neither.
func installMachineGuard(config *node.Config, flagValue, defaultPath string) error {
	var device *vmclock.Device
	var err error
	switch flagValue {
	case vmClockNone, "":
		return nil
	case vmClockAuto:
		device, err = vmclock.Open(defaultPath)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			config.VMClockError = err.Error()
		}
		if err != nil || !device.HasGeneration() {
			return nil //nolint:nilerr // The status reports VMClockError.
		}
	default:
		if device, err = vmclock.Open(flagValue); err != nil {
			return fmt.Errorf("--vmclock-device: %w", err)
		}
	}
	exitsOnMigration := flagValue != vmClockAuto
	config.Logger.Info("watching the VMClock device for restored snapshots", "exits_on_migration", exitsOnMigration)
	config.MachineGuard = vmclock.NewGuard(device, config.Clock, exitsOnMigration, func(cause error) {
		config.Logger.Error("exiting, because the leases and the data directory may be outdated; start the node again", "cause", cause)
		os.Exit(1)
	})
	config.Clock = config.MachineGuard
	return nil
}
