package clusterstate

import (
	"errors"
	"testing"
	"time"

	"sunkv/internal/topology"
)

func TestScenarioClockNeedsOriginsAndABoundedSpeed(t *testing.T) {
	const origins = `"real_origin": "2030-01-01T00:00:00Z", "scenario_origin": "2030-01-01T00:00:00Z", `
	for fields, expected := range map[string]error{
		`"day_seconds": 0`: nil, origins + `"day_seconds": 1`: nil, `"day_seconds": 600`: ErrInvalid, origins + `"day_seconds": 1e-320`: ErrInvalid,
		`"real_origin": "2030-01-01T00:00:00Z", "scenario_origin": "9999-12-31T00:00:00Z", "day_seconds": 600`: ErrInvalid,
	} {
		if _, err := PatchSettings(DefaultSettings(), []byte(`{"scenario_clock": {`+fields+`}}`)); !errors.Is(err, expected) {
			t.Errorf("%s returned %v, expected %v", fields, err, expected)
		}
	}
}

func TestScenarioTimeDoesNotOverflow(t *testing.T) {
	origin := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	clock := topology.ScenarioClock{RealOrigin: origin, ScenarioOrigin: origin, DaySeconds: 1}
	if earlier, later := clock.ToScenarioTime(origin.Add(time.Hour)), clock.ToScenarioTime(origin.AddDate(0, 1, 0)); later.Before(earlier) {
		t.Errorf("the scenario time went from %v back to %v", earlier, later)
	}
}
