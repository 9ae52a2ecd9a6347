package bench

import "testing"

func TestResetRestoresPreloadedValues(t *testing.T) {
	t.Parallel()
	w, options := loadTestWorkload(t, 1, mixedDemand, ""), newTestOptions()
	target := &startMockCluster(t, w, nil).Target
	options.ResumesPreload = true
	countViolations := func() int {
		report, err := Run(t.Context(), w, target, options)
		if err != nil {
			t.Fatal(err)
		}
		return report.ViolationCount
	}
	countViolations()
	if err := Reset(t.Context(), w, target, 0.5, options.Progress); err != nil {
		t.Fatal(err)
	}
	if afterReset, withoutReset := countViolations(), countViolations(); afterReset != 0 || withoutReset == 0 {
		t.Errorf("a replay has %d violations after a reset and %d without one: expected none and some", afterReset, withoutReset)
	}
}
