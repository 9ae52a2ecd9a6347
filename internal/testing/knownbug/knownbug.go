// Package knownbug marks the tests that show an open bug as expected to fail. docs/known-issues.md lists those bugs.
package knownbug

import "testing"

// ExpectFailure runs reproduce, which returns an error that describes the bug if it shows. Neither outcome fails the
// test: `go test -v` prints it. journalPath names the bug's journal entry.
func ExpectFailure(t testing.TB, journalPath string, reproduce func() error) {
	t.Helper()
	if err := reproduce(); err != nil {
		t.Logf("EXPECTED FAILURE (%s): %v", journalPath, err)
	} else {
		t.Logf("UNEXPECTED PASS (%s): the bug did not show in this run", journalPath)
	}
}
