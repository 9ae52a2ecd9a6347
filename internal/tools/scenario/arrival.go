package scenario

import (
	"slices"
	"time"
)

// This file finds the moments at which a shard's demand reaches a region, for the first time or after it was
// elsewhere. Reads in the following hour are the ones that placement must prepare for.

const (
	// MinAbsence is how long a region has had no demand for a shard before new demand can be an arrival.
	MinAbsence = 3 * time.Hour
	// ArrivalWindow is how long after an arrival its reads are arrival reads.
	ArrivalWindow = time.Hour
)

// Arrival is the start of a shard's demand in a region.
type Arrival struct {
	Start time.Time
	// IsFirst reports that the region had no earlier demand for the shard.
	IsFirst bool
}

type regionHistory struct {
	region      int
	lastEnd     time.Time
	lastArrival Arrival
}

// ArrivalDetector finds the arrivals of one shard. Its zero value has seen no demand.
type ArrivalDetector struct {
	regions []regionHistory
}

// ObserveRow takes the shard's demand rows in order of start. It returns the latest arrival in the row's region, and
// whether the row itself is that arrival.
func (d *ArrivalDetector) ObserveRow(region int, start, end time.Time) (latest Arrival, isArrival bool) {
	index := slices.IndexFunc(d.regions, func(other regionHistory) bool { return other.region == region })
	isFirst := index < 0
	if isFirst {
		index = len(d.regions)
		d.regions = append(d.regions, regionHistory{region: region})
	}
	own := &d.regions[index]
	endsLater := func(other regionHistory) bool { return other.lastEnd.After(own.lastEnd) }
	isArrival = isFirst || start.Sub(own.lastEnd) >= MinAbsence && slices.ContainsFunc(d.regions, endsLater)
	if isArrival {
		own.lastArrival = Arrival{start, isFirst}
	}
	if end.After(own.lastEnd) {
		own.lastEnd = end
	}
	return own.lastArrival, isArrival
}
