package topology

import (
	"slices"
	"time"
)

const (
	// MaxRegionCount limits the regions of a cluster.
	MaxRegionCount = 64
	// MaxLocalRoundTrip is the longest round trip at which two regions can count as one location.
	MaxLocalRoundTrip = 6 * time.Millisecond
)

// Locations lists the groups of regions that can fail together, such as the zones of one city. A region that is in no
// group is a location of its own. It is immutable.
type Locations [][]string

// GroupRegions returns each sorted group of two or more of regions that chains of areLinked connect.
func GroupRegions(regions []string, areLinked func(a, b string) bool) (locations Locations) {
	for remaining := slices.Clone(regions); len(remaining) > 0; {
		group := []string{remaining[0]}
		for index := 0; index < len(group); index++ {
			for _, region := range remaining {
				if !slices.Contains(group, region) && areLinked(group[index], region) {
					group = append(group, region)
				}
			}
		}
		slices.Sort(group)
		if len(group) > 1 {
			locations = append(locations, group)
		}
		remaining = slices.DeleteFunc(remaining, func(region string) bool { return slices.Contains(group, region) })
	}
	return locations
}

// AreColocated reports whether the regions a and b are equal, or in one group.
func (l Locations) AreColocated(a, b string) bool {
	return a == b || slices.ContainsFunc(l, func(group []string) bool { return slices.Contains(group, a) && slices.Contains(group, b) })
}

// Count returns the number of locations that the distinct regions span.
func (l Locations) Count(regions []string) int {
	count := len(regions)
	for _, group := range l {
		memberCount := 0
		for _, region := range group {
			if slices.Contains(regions, region) {
				memberCount++
			}
		}
		count -= max(memberCount-1, 0)
	}
	return count
}

// Equal reports whether l and other have the same groups in the same order.
func (l Locations) Equal(other Locations) bool { return slices.EqualFunc(l, other, slices.Equal) }

// SelectVoters is the rule of every choice of voters. It returns the first voterCount of candidates, which are in order
// of preference, of which no two are colocated. If there are too few, every choice has a quorum within one location, so
// it returns the first voterCount or all of candidates, and isSeparated is false.
func SelectVoters[T any](candidates []T, voterCount int, areColocated func(a, b T) bool) (voters []T, isSeparated bool) {
	for _, candidate := range candidates {
		if slices.ContainsFunc(voters, func(voter T) bool { return areColocated(voter, candidate) }) {
			continue
		}
		if voters = append(voters, candidate); len(voters) == voterCount {
			return voters, true
		}
	}
	return candidates[:min(len(candidates), voterCount)], false
}
