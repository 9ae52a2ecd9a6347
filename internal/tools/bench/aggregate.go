package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"sunkv/internal/tools/history"
)

// seriesStep is the scenario time that one point of the time series covers.
const seriesStep = 15 * time.Minute

// The indexes of counters.
const (
	requestCounter = iota
	errorCounter
	faultedCounter
	readCounter
	slowReadCounter
	arrivalReadCounter
	slowArrivalReadCounter
	arrivalCounter
	readyArrivalCounter
	writeMicrosCounter
	writeFloorMicrosCounter
	multiRegionWriteMicrosCounter
	multiRegionWriteFloorMicrosCounter
	counterCount
)

type counters [counterCount]int64

func (c *counters) merge(other *counters) {
	for index, value := range other {
		c[index] += value
	}
}

func (c *counters) subtract(other *counters) (difference counters) {
	for index, value := range other {
		difference[index] = c[index] - value
	}
	return difference
}

// The indexes of dayAggregate.Histograms.
const (
	readHistogram = iota
	arrivalReadHistogram
	writeHistogram
	lagHistogram
	histogramCount
)

const maxHistogramValue = time.Hour

// newHistogram returns a histogram of microseconds with three significant digits.
func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxHistogramValue.Microseconds(), 3)
}

type histogramSet [histogramCount]*hdrhistogram.Histogram

func newHistogramSet() *histogramSet {
	var set histogramSet
	for index := range set {
		set[index] = newHistogram()
	}
	return &set
}

func (s *histogramSet) exportTo(day *dayAggregate) {
	for index, histogram := range s {
		day.Histograms[index] = histogram.Export()
	}
}

type dayAggregate struct {
	Counters   counters
	Histograms [histogramCount]*hdrhistogram.Snapshot
}

func (d *dayAggregate) merge(other *dayAggregate) {
	d.Counters.merge(&other.Counters)
	for index, snapshot := range other.Histograms {
		merged := newHistogram()
		if d.Histograms[index] != nil {
			merged = hdrhistogram.Import(d.Histograms[index])
		}
		merged.Merge(hdrhistogram.Import(snapshot))
		d.Histograms[index] = merged.Export()
	}
}

// aggregate sums up the requests of one or more shares.
type aggregate struct {
	Days []dayAggregate
	// BeforeOutages has no requests if the scenario has no outage.
	BeforeOutages dayAggregate
	// Seconds holds each second of each failover.
	Seconds map[failoverSecondID]*RequestSummary
	// Returns is indexed like the outages.
	Returns map[int]*returnAggregate
	// Series covers the warm-up too.
	Series []counters
	// SlowReadCauses has the slow read counters of each cause, and Errors the error and faulted counters of each text.
	SlowReadCauses, Errors map[string]*counters
	// SingleRegionWrites counts the writes of StagingImpact.
	SingleRegionWrites map[writeBucket]int64
}

func newAggregate(w *Workload) *aggregate {
	return &aggregate{
		Days: make([]dayAggregate, w.newDayClock().count), Series: make([]counters, w.newPeriodClock(w.ReplayStart, seriesStep).count),
		SlowReadCauses: map[string]*counters{}, Errors: map[string]*counters{}, Seconds: map[failoverSecondID]*RequestSummary{},
		SingleRegionWrites: map[writeBucket]int64{}, Returns: map[int]*returnAggregate{},
	}
}

func findOrAdd[K comparable, V any](table map[K]*V, key K) *V {
	if table[key] == nil {
		table[key] = new(V)
	}
	return table[key]
}

func (a *aggregate) merge(other *aggregate) {
	for index := range a.Days {
		a.Days[index].merge(&other.Days[index])
	}
	a.BeforeOutages.merge(&other.BeforeOutages)
	for id, summary := range other.Seconds {
		findOrAdd(a.Seconds, id).merge(summary)
	}
	for index, returned := range other.Returns {
		a.ensureReturn(index).merge(returned)
	}
	for index := range a.Series {
		a.Series[index].merge(&other.Series[index])
	}
	for cause, counts := range other.SlowReadCauses {
		findOrAdd(a.SlowReadCauses, cause).merge(counts)
	}
	for bucket, count := range other.SingleRegionWrites {
		a.SingleRegionWrites[bucket] += count
	}
	for text, counts := range other.Errors {
		findOrAdd(a.Errors, text).merge(counts)
	}
}

// sample is a replayed request with everything that the metrics ask about it.
type sample struct {
	*request
	row *demandRow
	key history.Key
	// floor is the round trip from the request's region to the nearest other.
	floor                                time.Duration
	errorText, cause                     string
	isMeasured, isFaulted, isMultiRegion bool
	isArrivalRead, hasWriteRace          bool
}

// countedLatency keeps a request that fails quickly from improving a metric.
func (s *sample) countedLatency() time.Duration {
	switch {
	case s.errorNumber == 0:
		return s.latency()
	case s.kind.IsWrite():
		return max(s.latency(), s.floor)
	}
	return max(s.latency(), SlowThreshold)
}

func (s *sample) count() (counts counters) {
	countIf := func(index int, condition bool) {
		if condition {
			counts[index] = 1
		}
	}
	if s.isFaulted {
		counts[faultedCounter] = 1
		return counts
	}
	counts[requestCounter] = 1
	countIf(errorCounter, s.errorNumber != 0)
	if s.kind.IsWrite() {
		counts[writeMicrosCounter], counts[writeFloorMicrosCounter] = s.countedLatency().Microseconds(), s.floor.Microseconds()
		if s.isMultiRegion {
			counts[multiRegionWriteMicrosCounter] = counts[writeMicrosCounter]
			counts[multiRegionWriteFloorMicrosCounter] = counts[writeFloorMicrosCounter]
		}
		return counts
	}
	counts[readCounter] = 1
	countIf(slowReadCounter, s.isSlow())
	countIf(arrivalReadCounter, s.isArrivalRead)
	countIf(slowArrivalReadCounter, s.isArrivalRead && s.isSlow())
	countIf(arrivalCounter, s.isFirstRead)
	countIf(readyArrivalCounter, s.isFirstRead && !s.isSlow())
	return counts
}

// aggregateSamples sums up a finished replay.
func (g *generator) aggregateSamples() *aggregate {
	w := g.workload
	result, days, steps := newAggregate(w), w.newDayClock(), w.newPeriodClock(w.ReplayStart, seriesStep)
	histograms, quietHistograms, quietEnd := make([]*histogramSet, days.count), newHistogramSet(), g.outages.findQuietEnd()
	for day := range histograms {
		histograms[day] = newHistogramSet()
	}
	for current := range g.listSamples() {
		counts := current.count()
		result.Series[steps.findPeriod(current.scheduled)].merge(&counts)
		result.addFailoverSample(g.outages, current)
		result.addReturnSample(g.outages, current)
		if !current.isMeasured {
			continue
		}
		day := days.findPeriod(current.scheduled)
		result.Days[day].Counters.merge(&counts)
		if current.errorText != "" {
			findOrAdd(result.Errors, maskNumbers(current.errorText)).merge(&counts)
		}
		if current.isFaulted {
			continue
		}
		if current.cause != "" {
			findOrAdd(result.SlowReadCauses, current.cause).merge(&counts)
		}
		current.recordLatency(histograms[day])
		if current.kind.IsWrite() && !current.isMultiRegion {
			result.SingleRegionWrites[findWriteBucket(current)]++
		}
		if current.scheduled < quietEnd {
			result.BeforeOutages.Counters.merge(&counts)
			current.recordLatency(quietHistograms)
		}
	}
	for day := range histograms {
		histograms[day].exportTo(&result.Days[day])
	}
	quietHistograms.exportTo(&result.BeforeOutages)
	return result
}

func (s *sample) recordLatency(histograms *histogramSet) {
	record := func(index int, value time.Duration) {
		_ = histograms[index].RecordValue(min(value, maxHistogramValue).Microseconds()) // It fails only beyond that maximum.
	}
	record(lagHistogram, s.lag())
	if s.kind.IsWrite() {
		record(writeHistogram, s.countedLatency())
		return
	}
	record(readHistogram, s.countedLatency())
	if s.isArrivalRead {
		record(arrivalReadHistogram, s.countedLatency())
	}
}
