// Package knownbug marks the tests that show an open bug as expected to fail. docs/known-issues.md lists those bugs.
package knownbug

import (
	"regexp"
	"testing"
)

// ExpectFailure runs reproduce, which must return an error that matches the regular expression symptom. `go test -v` prints
// that error. The test fails without an error, because the bug is then fixed or no longer reproduced. It also fails with
// any other error, which shows another bug or a failed setup. journalPath names the bug's entry.
func ExpectFailure(t testing.TB, journalPath, symptom string, reproduce func() error) {
	t.Helper()
	if !ExpectIntermittentFailure(t, journalPath, symptom, reproduce) {
		t.Fail()
	}
}

// ExpectIntermittentFailure is ExpectFailure for a bug that depends on real time or on the timing of one simulator seed.
// It reports whether the bug has shown, and also passes without an error.
func ExpectIntermittentFailure(t testing.TB, journalPath, symptom string, reproduce func() error) (hasShown bool) {
	t.Helper()
	pattern, err := regexp.Compile(symptom)
	if err != nil || pattern.MatchString("") {
		t.Errorf("symptom %q of %s must be a regular expression that does not match the empty string: %v", symptom, journalPath, err)
		return false
	}
	switch err = reproduce(); {
	case err == nil:
		t.Logf("UNEXPECTED PASS (%s): the bug did not show in this run", journalPath)
	case !pattern.MatchString(err.Error()):
		t.Errorf("UNEXPECTED FAILURE (%s): the error does not match the symptom %q: %v", journalPath, symptom, err)
	default:
		t.Logf("EXPECTED FAILURE (%s): %v", journalPath, err)
		return true
	}
	return false
}
