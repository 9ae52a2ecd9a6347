package operation

import (
	"slices"
	"strings"
	"unicode/utf8"

	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// ValidateName returns ErrInvalid unless a client's shard or a detached one may have name.
func ValidateName(name string) error { return ValidateClientName(topology.FindBaseName(name)) }

// ValidateClientName returns ErrInvalid unless name can be a hash tag.
func ValidateClientName(name string) error {
	if name == "" || len(name) > kv.MaxShardNameBytes || !utf8.ValidString(name) || strings.Contains(name, topology.SystemShardPrefix) {
		return NewError(ErrInvalid, "the shard name is %.200q: expected 1 to %d bytes of UTF-8 without %q", name, kv.MaxShardNameBytes, topology.SystemShardPrefix)
	}
	return nil
}

// ValidateRenaming returns ErrInvalid unless the keys of the shard sourceName can be restored for the clients of targetName.
func ValidateRenaming(sourceName, targetName string) error {
	if targetName == spec.DefaultShard && topology.FindBaseName(sourceName) != targetName {
		return NewError(ErrInvalid, "shard %.200q cannot be restored as %q, which holds the keys without a hash tag", sourceName, targetName)
	}
	return ValidateClientName(targetName)
}

// NormalizeRegions returns regions in sorted order. They must be none, or enough of the cluster's for all voters.
func NormalizeRegions(view topology.Topology, regions []string) ([]string, error) {
	regions = slices.Compact(slices.Sorted(slices.Values(regions)))
	known := view.Regions()
	for _, region := range regions {
		if !slices.Contains(known, region) {
			return nil, NewError(ErrInvalid, "unknown region %.200q: expected one of %s", region, strings.Join(known, ", "))
		}
	}
	if len(regions) > 0 && len(regions) < shard.VoterCount {
		return nil, NewError(ErrInvalid, "the regions are %q: expected at least %d, one for each voter", regions, shard.VoterCount)
	}
	return regions, nil
}
