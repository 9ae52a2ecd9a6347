package clusterstate

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"strconv"
	"strings"

	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// FindClusterVersion returns the version that `sunkv upgrade finalize` or `sunkv init` last set.
func (s *State) FindClusterVersion() version.Number {
	return max(version.Number(s.ClusterVersion), version.Initial)
}

// FindMaxVersion returns the highest version of the binary that member last reported, and at least the cluster version.
func (s *State) FindMaxVersion(member *Member) version.Number {
	return max(version.Number(member.GetMaxVersion()), s.FindClusterVersion())
}

// PatchSettings applies the function of that name to the next version. It keeps the settings that this binary does not know.
func (e *Editor) PatchSettings(patch []byte) error {
	before, after := DefaultSettings(), DefaultSettings()
	if err := json.Unmarshal(e.Next.Settings, &before); err != nil {
		return err
	}
	patched, err := PatchSettings(before, patch)
	if err != nil {
		return err
	}
	known, err := json.Marshal(before)
	var fields, knownFields map[string]json.RawMessage
	if err := errors.Join(err, json.Unmarshal(e.Next.Settings, &fields), json.Unmarshal(known, &knownFields), json.Unmarshal(patched, &after)); err != nil {
		return err
	}
	if err := checkSettingVersions(before, after, e.Next.FindClusterVersion()); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	// patched omits the settings that have become empty.
	maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool { return knownFields[name] != nil })
	if err := json.Unmarshal(patched, &fields); err != nil {
		return err
	}
	merged, err := json.Marshal(fields)
	if err == nil {
		e.Next.Settings = merged
	}
	return err
}

// checkSettingVersions fails if a setting has changed whose tag min_version is above clusterVersion.
func checkSettingVersions(before, after topology.Settings, clusterVersion version.Number) error {
	for field, value := range reflect.ValueOf(before).Fields() {
		tag, isGated := field.Tag.Lookup("min_version")
		if !isGated || reflect.DeepEqual(value.Interface(), reflect.ValueOf(after).FieldByIndex(field.Index).Interface()) {
			continue
		}
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if minVersion, err := strconv.ParseUint(tag, 10, 32); err != nil || version.Number(minVersion) > clusterVersion {
			return errors.Join(err, version.NewInactiveError("the setting "+name, version.Number(minVersion)))
		}
	}
	return nil
}
