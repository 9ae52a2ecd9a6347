package bench

import (
	"slices"
	"time"
)

const (
	// arrivalAbsence is how long a region has had no demand for a shard before new demand can be an arrival.
	arrivalAbsence = 3 * time.Hour
	// arrivalWindow is how long after an arrival its reads are arrival reads.
	arrivalWindow = time.Hour
)

// arrival is the start of a shard's demand in a region after the demand was elsewhere, or for the first time.
type arrival struct {
	// number identifies the arrival. It starts at 1.
	number uint32
	// isFirst reports that the region had no earlier demand for the shard.
	isFirst bool
	start   time.Time
}

type pairHistory struct {
	region      int
	lastEnd     time.Time
	lastArrival arrival
}

// arrivalDetector finds the arrivals in demand rows that are sorted by start.
type arrivalDetector struct {
	// pairs holds the regions with demand for each shard.
	pairs        [][]pairHistory
	arrivalCount uint32
}

// observeRow returns the latest arrival of the row's shard in its region, which the row itself may be.
func (d *arrivalDetector) observeRow(shard, region int, start, end time.Time) arrival {
	index := slices.IndexFunc(d.pairs[shard], func(pair pairHistory) bool { return pair.region == region })
	isFirst := index < 0
	if isFirst {
		index = len(d.pairs[shard])
		d.pairs[shard] = append(d.pairs[shard], pairHistory{region: region})
	}
	pair := &d.pairs[shard][index]
	endsLater := func(other pairHistory) bool { return other.lastEnd.After(pair.lastEnd) }
	if isFirst || start.Sub(pair.lastEnd) >= arrivalAbsence && slices.ContainsFunc(d.pairs[shard], endsLater) {
		d.arrivalCount++
		pair.lastArrival = arrival{d.arrivalCount, isFirst, start}
	}
	if end.After(pair.lastEnd) {
		pair.lastEnd = end
	}
	return pair.lastArrival
}
