package boundedclock

import (
	"time"

	"sunkv/internal/platform/mono"
)

// MaxFaultyDrift is the Report.MaxDrift of a clock whose rate can be 5% off.
const MaxFaultyDrift = 1/0.95 - 1

// MachineSource takes this machine's wall clock for true time. That is right only if all nodes run on one machine.
type MachineSource struct {
	// Local is the node's clock, which can have injected faults.
	Local mono.Clock
}

// Query implements Source.
func (s MachineSource) Query() (Report, error) {
	const maxError = time.Millisecond
	for {
		start, wallTime := time.Now(), s.Local.WallTime()
		if time.Since(start) <= maxError {
			return Report{Correction: start.Sub(wallTime), MaxError: maxError, MaxDrift: MaxFaultyDrift, MeasuredAt: start}, nil
		}
	}
}

// QueryInterval implements Source. It is short, because an injected rate error can add 1 ms in that time.
func (MachineSource) QueryInterval() time.Duration { return 20 * time.Millisecond }
