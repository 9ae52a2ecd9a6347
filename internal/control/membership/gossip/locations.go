package gossip

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// Load and congestion only lengthen a round trip. A short one therefore proves at once that two regions are close
// together, while a long one must persist to show that they are not. See journal/colocated-regions.md.
const (
	minDistantRoundTrip = 2 * topology.MaxLocalRoundTrip
	// confirmationDelay is how long a pair of regions must be distant, and relocationDelay replaces it for a pair that was close.
	confirmationDelay = 10 * time.Second
	relocationDelay   = 30 * time.Minute
)

// pairHistory is what this node has seen of the round trip of a regionPair whose names are in ascending order.
type pairHistory struct {
	wasClose bool
	// distantSince is 0 unless View.isDistant holds.
	distantSince mono.Time
}

func (v *View) isClose(a, b string) bool { return v.RoundTrip(a, b) <= topology.MaxLocalRoundTrip }

// isDistant is false if a or b is not live, because its round trips are then stale.
func (v *View) isDistant(a, b string) bool {
	isMeasured := v.roundTrips[regionPair{a, b}] > 0 || v.roundTrips[regionPair{b, a}] > 0
	return isMeasured && v.RoundTrip(a, b) >= minDistantRoundTrip && v.RegionHealth[a] == topology.Live && v.RegionHealth[b] == topology.Live
}

func (s *Service) findPairHistory(a, b string) pairHistory {
	return s.pairHistories[regionPair{min(a, b), max(a, b)}]
}

func (s *Service) updatePairHistories() {
	v, now := s.view.Load(), s.config.Loop.Now()
	for index, a := range v.RegionNames {
		for _, b := range v.RegionNames[index+1:] {
			previous := s.findPairHistory(a, b)
			next := pairHistory{wasClose: previous.wasClose || v.isClose(a, b) || v.MeasuredLocations.AreColocated(a, b)}
			if v.isDistant(a, b) {
				next.distantSince = cmp.Or(previous.distantSince, now)
			}
			s.pairHistories[regionPair{a, b}] = next
		}
	}
}

func (s *Service) isConfirmedDistant(a, b string) bool {
	history, delay := s.findPairHistory(a, b), confirmationDelay
	if history.wasClose {
		delay = relocationDelay
	}
	return history.distantSince != 0 && s.config.Loop.Now().Sub(history.distantSince) >= delay
}

// MeasureLocations returns the value that Layout.MeasuredLocations should have.
func (s *Service) MeasureLocations() topology.Locations {
	v := s.view.Load()
	return v.groupCloseRegions(s.isConfirmedDistant, func(a, b string) bool {
		return v.MeasuredLocations.AreColocated(a, b) && !s.isConfirmedDistant(a, b)
	})
}

// estimateLocations returns v.Locations together with the groups that await confirmationDelay or the catalog.
func (s *Service) estimateLocations(v *View) topology.Locations {
	isDistant := func(a, b string) bool { return v.isDistant(a, b) && !s.findPairHistory(a, b).wasClose }
	if locations := v.groupCloseRegions(isDistant, v.Locations.AreColocated); locations != nil {
		return locations
	}
	return v.Locations
}

// groupCloseRegions groups the regions that are close or staysGrouped. It returns nil if all regions are together, as on one
// development machine. While the State has no measured location, it also does so until isDistant holds between two locations.
func (v *View) groupCloseRegions(isDistant, staysGrouped func(a, b string) bool) topology.Locations {
	locations := topology.GroupRegions(v.RegionNames, func(a, b string) bool { return v.isClose(a, b) || staysGrouped(a, b) })
	for _, a := range v.RegionNames {
		if slices.ContainsFunc(v.RegionNames, func(b string) bool {
			return !locations.AreColocated(a, b) && (len(v.MeasuredLocations) > 0 || isDistant(a, b))
		}) {
			return locations
		}
	}
	return nil
}
