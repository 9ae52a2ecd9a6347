package clusterstate

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxSettingSeconds keeps every setting within the range of a time.Duration.
const maxSettingSeconds = 365 * 24 * 3600

// maxShardLimitBytes bounds shard_limits_mib, which each version of the State repeats.
const maxShardLimitBytes = 32 << 10

var policies = []string{"predictive", "reactive", "static", "static-readers"}

// DefaultSettings returns the settings of a new cluster.
func DefaultSettings() topology.Settings {
	return topology.Settings{Policy: "predictive", RetainedShare: 0.5, MaxConcurrentChanges: 256, RepairAfterSeconds: 300, RegionRepairAfterSeconds: 3600}
}

// PatchSettings returns the JSON of settings after it has taken the fields that the JSON object patch contains. Its
// regional_addresses are merged with the others, and an empty one is removed.
func PatchSettings(settings topology.Settings, patch []byte) ([]byte, error) {
	settings.RegionalAddresses = maps.Clone(settings.RegionalAddresses)
	settings.ShardLimitsMiB = maps.Clone(settings.ShardLimitsMiB)
	if len(bytes.TrimSpace(patch)) > 0 {
		decoder := json.NewDecoder(bytes.NewReader(patch))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&settings); err != nil {
			return nil, fmt.Errorf("%w: settings: %w", ErrInvalid, err)
		}
	}
	if !slices.Contains(policies, settings.Policy) {
		return nil, fmt.Errorf("%w: policy is %q, but must be one of %q", ErrInvalid, settings.Policy, policies)
	}
	if settings.MaxCopies != 0 && settings.MaxCopies < shard.VoterCount {
		return nil, fmt.Errorf("%w: max_copies is %v, but must be 0 for no limit, or at least %d", ErrInvalid, settings.MaxCopies, shard.VoterCount)
	}
	for _, field := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"link_mbit_s", settings.LinkMbitS, 0, 1e9},
		{"retained_share", settings.RetainedShare, 0, 1e6},
		{"max_copies", settings.MaxCopies, 0, 1e6},
		{"second_holder_share", settings.SecondHolderShare, 0, shard.VoterCount},
		{"max_concurrent_changes", float64(settings.MaxConcurrentChanges), 1, 1e6},
		{"repair_after_seconds", settings.RepairAfterSeconds, 1, maxSettingSeconds},
		{"region_repair_after_seconds", settings.RegionRepairAfterSeconds, 1, maxSettingSeconds},
		{"scenario_clock.day_seconds", settings.ScenarioClock.DaySeconds, 0, maxSettingSeconds},
	} {
		if field.value < field.minimum || field.value > field.maximum {
			return nil, fmt.Errorf("%w: %s is %v, but must be from %.0f to %.0f", ErrInvalid, field.name, field.value, field.minimum, field.maximum)
		}
	}
	if err := validateScenarioClock(settings.ScenarioClock); err != nil {
		return nil, err
	}
	maps.DeleteFunc(settings.RegionalAddresses, func(_, address string) bool { return address == "" })
	if err := validateRegionalAddresses(settings.RegionalAddresses); err != nil {
		return nil, err
	}
	maps.DeleteFunc(settings.ShardLimitsMiB, func(_ string, limitMiB uint32) bool { return limitMiB == 0 })
	if encoded, _ := json.Marshal(settings.ShardLimitsMiB); len(encoded) > maxShardLimitBytes {
		return nil, fmt.Errorf("%w: shard_limits_mib takes %d bytes, and the limit is %d", ErrInvalid, len(encoded), maxShardLimitBytes)
	}
	return json.Marshal(settings)
}

func validateScenarioClock(clock topology.ScenarioClock) error {
	const minYear, maxYear = 1970, 2150
	if clock.DaySeconds == 0 {
		return nil
	}
	if clock.DaySeconds < 1 {
		return fmt.Errorf("%w: scenario_clock.day_seconds is %v, but must be 0 for real time, or at least 1", ErrInvalid, clock.DaySeconds)
	}
	if realYear, scenarioYear := clock.RealOrigin.Year(), clock.ScenarioOrigin.Year(); min(realYear, scenarioYear) < minYear || max(realYear, scenarioYear) > maxYear {
		return fmt.Errorf("%w: scenario_clock has real_origin %v and scenario_origin %v, but needs both, in the years %d to %d",
			ErrInvalid, clock.RealOrigin, clock.ScenarioOrigin, minYear, maxYear)
	}
	return nil
}
