package scenario

import (
	"testing"
	"time"
)

func TestArrivalNeedsAbsenceAndDemandElsewhere(t *testing.T) {
	var detector ArrivalDetector
	for _, row := range []struct {
		description        string
		region             int
		startHour, endHour time.Duration
		isArrival          bool
	}{
		{"first row", 0, 0, 1, true},
		{"return without demand elsewhere", 0, 10, 11, false},
		{"first row of another region", 1, 10, 12, true},
		{"return after under 3 hours", 0, 13, 14, false},
		{"return after exactly 3 hours", 1, 15, 16, true},
		{"continuation", 1, 16, 17, false},
		{"return after another region's later end", 0, 20, 21, true},
	} {
		start := time.Unix(0, 0).Add(row.startHour * time.Hour)
		latest, isArrival := detector.ObserveRow(row.region, start, time.Unix(0, 0).Add(row.endHour*time.Hour))
		if isArrival != row.isArrival || latest.Start.Equal(start) != isArrival {
			t.Errorf("%s: the latest arrival is at %v, expected isArrival=%v at %v", row.description, latest.Start, row.isArrival, start)
		}
	}
}
