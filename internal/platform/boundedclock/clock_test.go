package boundedclock

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/mono"
)

// fakeMachine is a mono.Clock and its Source.
type fakeMachine struct {
	Clock
	now    mono.Time
	report Report
}

func (m *fakeMachine) Now() mono.Time               { return m.now }
func (m *fakeMachine) WallTime() time.Time          { return time.Unix(1e9, int64(m.now)) }
func (m *fakeMachine) Query() (Report, error)       { return m.report, nil }
func (m *fakeMachine) QueryInterval() time.Duration { return time.Second }

func (m *fakeMachine) expectCauseAfter(t *testing.T, elapsed time.Duration, expected string) Interval {
	t.Helper()
	m.now = m.now.Add(elapsed)
	interval, err := m.Read(m.now)
	if !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("the cause is %v, expected %q", err, expected)
	}
	return interval
}

func TestBoundWidensAndExpires(t *testing.T) {
	m := &fakeMachine{now: 1, report: Report{MaxError: time.Millisecond, MaxDrift: 1e-3}}
	m.expectCauseAfter(t, 0, "are off")
	m.Update(m, m)
	m.expectCauseAfter(t, 0, "just begun")
	interval := m.expectCauseAfter(t, reportLifetime, noError)
	center, radius := m.WallTime().UnixNano(), int64(3*time.Millisecond+minStep)
	if expected := (Interval{Earliest: center - radius, Latest: center + radius}); interval != expected {
		t.Errorf("the interval is %+v, expected %+v", interval, expected)
	}
	m.expectCauseAfter(t, 1, "has not reported")
	m.Update(m, m)
	m.expectCauseAfter(t, probationDuration, noError)
	m.Disable()
	m.expectCauseAfter(t, 0, "are off")
}

func TestContradictoryReportsSuspendTheBound(t *testing.T) {
	m := &fakeMachine{now: 1, report: Report{MaxError: time.Millisecond}}
	m.Update(m, m)
	m.report.Correction = 3 * time.Millisecond
	for range ContradictionPenalty / time.Second {
		m.Update(m, m)
		m.expectCauseAfter(t, 0, "contradicted its previous report")
		m.now = m.now.Add(time.Second)
	}
	m.expectCauseAfter(t, 0, noError)
}
