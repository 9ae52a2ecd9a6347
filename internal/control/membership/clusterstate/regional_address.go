package clusterstate

import (
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"

	"sunkv/internal/topology"
)

var hostNamePattern = regexp.MustCompile(`^[\w.-]{1,253}$`)

// isDialable reports whether address is a HOST:PORT to which a client on another machine could connect.
func isDialable(address string) bool {
	host, portText, _ := net.SplitHostPort(address)
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return false
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return !ip.IsUnspecified() && ip.Zone() == ""
	}
	return hostNamePattern.MatchString(host)
}

func validateRegionalAddresses(addresses map[string]string) error {
	for _, region := range slices.Sorted(maps.Keys(addresses)) {
		if !isDialable(addresses[region]) {
			return fmt.Errorf("%w: the regional address of %q is %.300q, but must be the HOST:PORT to which clients connect", ErrInvalid, region, addresses[region])
		}
	}
	return nil
}

// CheckSettings returns the error of PatchSettings for the current settings, or one for a new address of an unknown region.
func (l *Layout) CheckSettings(patch []byte) error {
	encoded, err := PatchSettings(l.Settings, patch)
	if err != nil {
		return err
	}
	var patched topology.Settings
	if err := json.Unmarshal(encoded, &patched); err != nil {
		return err
	}
	for _, region := range slices.Sorted(maps.Keys(patched.RegionalAddresses)) {
		if !slices.Contains(l.DeclaredRegions, region) && patched.RegionalAddresses[region] != l.Settings.RegionalAddresses[region] {
			return fmt.Errorf("%w: the regional address is for %q, but the regions are %q", ErrInvalid, region, l.DeclaredRegions)
		}
	}
	return nil
}
