// Package knownbug marks the tests that show an open bug as expected to fail. docs/known-issues.md lists those bugs.
package knownbug

import "testing"

// ExpectFailure runs reproduce, which must return an error that describes the bug. `go test -v` prints that error.
// The test fails without one, because the bug is then fixed or no longer reproduced. journalPath names the bug's entry.
func ExpectFailure(t testing.TB, journalPath string, reproduce func() error) {
	t.Helper()
	if !ExpectIntermittentFailure(t, journalPath, reproduce) {
		t.Fail()
	}
}

// ExpectIntermittentFailure is ExpectFailure for a bug that depends on real time or on the timing of one simulator seed.
// It reports whether the bug has shown, and passes in either case.
func ExpectIntermittentFailure(t testing.TB, journalPath string, reproduce func() error) (hasShown bool) {
	t.Helper()
	err := reproduce()
	if err == nil {
		t.Logf("UNEXPECTED PASS (%s): the bug did not show in this run", journalPath)
		return false
	}
	t.Logf("EXPECTED FAILURE (%s): %v", journalPath, err)
	return true
}
