package processcluster

import (
	"slices"

	"sunkv/internal/adminapi"
)

// IsHealthy reports whether status is healthy, or warns only of the test machine's disk or VMClock device.
func IsHealthy(status adminapi.Status) bool {
	return status.IsHealthy || len(status.Warnings) > 0 &&
		!slices.ContainsFunc(status.Warnings, func(warning adminapi.Warning) bool {
			return warning.Code != "disk_filling" && warning.Code != "vmclock_unused"
		})
}
