package virtualtime

import (
	"os"
	"testing"
)

// SkipIfExcluded skips reporter if it is a test and SUNKV_SKIP_VIRTUAL_CLUSTERS is 1. Call it before a test simulates
// whole nodes: those run on one goroutine, and take ten times as long under the race detector.
func SkipIfExcluded(reporter any) {
	if test, isTest := reporter.(testing.TB); isTest && os.Getenv("SUNKV_SKIP_VIRTUAL_CLUSTERS") == "1" {
		test.Skip("SUNKV_SKIP_VIRTUAL_CLUSTERS is 1")
	}
}
