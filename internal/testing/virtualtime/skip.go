package virtualtime

import "os"

// SkipIfExcluded skips the test of reporter if SUNKV_SKIP_VIRTUAL_CLUSTERS is 1 and reporter has a method Skip. Call it
// before a test simulates whole nodes: those run on one goroutine, and take ten times as long under the race detector.
func SkipIfExcluded(reporter any) {
	if test, canSkip := reporter.(interface{ Skip(...any) }); canSkip && os.Getenv("SUNKV_SKIP_VIRTUAL_CLUSTERS") == "1" {
		test.Skip("SUNKV_SKIP_VIRTUAL_CLUSTERS is 1")
	}
}
