package clusterstate

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestRegionalAddressNeedsAHostAPortAndARegion(t *testing.T) {
	layout := &Layout{Settings: DefaultSettings(), DeclaredRegions: []string{"tokyo"}}
	for assignment, expected := range map[string]error{
		"tokyo=kv.example:6379": nil, "tokyo=10.0.0.1:1": nil, "tokyo=[::1]:65535": nil, "tokyo=": nil,
		"Tokyo=kv:6379": ErrInvalid, "tokyo=kv": ErrInvalid, "tokyo=:6379": ErrInvalid, "tokyo=kv:0": ErrInvalid, "tokyo=kv:65536": ErrInvalid,
		"tokyo=0.0.0.0:6379": ErrInvalid, "tokyo=a b\n:6379": ErrInvalid, "tokyo=redis://kv:6379": ErrInvalid,
	} {
		region, address, _ := strings.Cut(assignment, "=")
		if err := layout.CheckSettings(fmt.Appendf(nil, `{"regional_addresses": {%q: %q}}`, region, address)); !errors.Is(err, expected) {
			t.Errorf("%q gives the error %v, expected %v", assignment, err, expected)
		}
	}
}

func TestPatchMergesRegionalAddresses(t *testing.T) {
	settings := DefaultSettings()
	settings.RegionalAddresses = map[string]string{"kept": "a:1", "removed": "b:1"}
	encoded, err := PatchSettings(settings, []byte(`{"regional_addresses": {"added": "c:1", "removed": ""}}`))
	if expected := `"regional_addresses":{"added":"c:1","kept":"a:1"}`; err != nil || !strings.Contains(string(encoded), expected) {
		t.Errorf("PatchSettings returned %s and %v, expected %s", encoded, err, expected)
	}
	if addresses := fmt.Sprint(settings.RegionalAddresses); addresses != "map[kept:a:1 removed:b:1]" {
		t.Errorf("PatchSettings has changed its argument to %s", addresses)
	}
}
