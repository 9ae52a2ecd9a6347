package processcluster

import (
	"slices"

	"sunkv/internal/adminapi"
)

// IsHealthy reports whether status is healthy, or warns only that the test machine's disk is filling.
func IsHealthy(status adminapi.Status) bool {
	return status.IsHealthy || len(status.Warnings) > 0 &&
		!slices.ContainsFunc(status.Warnings, func(warning adminapi.Warning) bool { return warning.Code != "disk_filling" })
}
