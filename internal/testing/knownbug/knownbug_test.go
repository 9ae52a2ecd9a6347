package knownbug

import (
	"errors"
	"testing"
)

// failureRecorder records a failure instead of failing the test.
type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Fail()                 { r.hasFailed = true }
func (r *failureRecorder) Errorf(string, ...any) { r.Fail() }
func (r *failureRecorder) Logf(string, ...any)   {}

func TestOnlyTheSymptomIsAnExpectedFailure(t *testing.T) {
	for name, test := range map[string]struct {
		symptom                  string
		err                      error
		fails, failsIntermittent bool
	}{
		"matching error":  {`^read "old"`, errors.New(`read "old", expected "new"`), false, false},
		"other error":     {`^read "old"`, errors.New("connection refused"), true, true},
		"no error":        {`^read "old"`, nil, true, false},
		"any error":       {`.*`, errors.New("connection refused"), true, true},
		"invalid pattern": {`(`, errors.New("("), true, true},
	} {
		strict, intermittent := &failureRecorder{TB: t}, &failureRecorder{TB: t}
		ExpectFailure(strict, "bug.md", test.symptom, func() error { return test.err })
		ExpectIntermittentFailure(intermittent, "bug.md", test.symptom, func() error { return test.err })
		if strict.hasFailed != test.fails || intermittent.hasFailed != test.failsIntermittent {
			t.Errorf("%s: ExpectFailure failed = %t and ExpectIntermittentFailure failed = %t, expected %t and %t",
				name, strict.hasFailed, intermittent.hasFailed, test.fails, test.failsIntermittent)
		}
	}
}
