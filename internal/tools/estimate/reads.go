package estimate

import (
	"math"
	"slices"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/replication/prefill"
)

const (
	// conflictShare is the probability that a read and a write have the same key, at a Zipf exponent of 0.99.
	conflictShare = 0.02
	// slowReadMs is the wait from which a read is slow. No write blocks reads for maxWaitMs.
	slowReadMs = 10
	maxWaitMs  = 1000
)

// cause says why a read was slow.
type cause int

const (
	causeNone cause = iota - 1
	causeNoCopyPlanned
	causeUnforecastCopyLate
	causeForecastCopyLate
	causeCacheMiss
	causeLeaseLate
	causeNoLeasePlanned
	causeWriteWait
	causeCount
)

var causeNames = [causeCount]string{
	"no copy planned", "copy late, not forecast", "copy late, forecast", "cache miss", "lease late", "replica without a planned lease", "wait for a write",
}

func (s *shardState) classifyRead(read request) cause {
	input, now, region := &s.input, s.partition.now, int(read.region)
	hasLease := input.Readers.With(input.Leader).Has(region)
	hasCache := input.Caches.Has(region) && now.After(s.regions[region].cachedAt)
	prediction, isPlanned := input.Regions[region].Prediction, (s.plan.Readers | s.plan.Caches).With(s.plan.Leader).Has(region)
	switch {
	case hasLease || hasCache && s.drawCacheHit(region):
		if s.drawConflict(read) {
			return causeWriteWait
		}
		return causeNone
	case hasCache:
		return causeCacheMiss
	case input.Members().Has(region) && isPlanned:
		return causeLeaseLate
	case input.Members().Has(region):
		return causeNoLeasePlanned
	case !isPlanned && !input.Staging.Has(region):
		return causeNoCopyPlanned
	case prediction == nil || prediction.At(now.Add(time.Hour)).Presence < planner.RegularPresence:
		return causeUnforecastCopyLate
	}
	return causeForecastCopyLate
}

// drawConflict reports whether a read waits slowReadMs or more for a write of its key.
func (s *shardState) drawConflict(read request) bool {
	p := s.partition
	s.recentWrites = slices.DeleteFunc(s.recentWrites, func(write request) bool { return p.toRealMs(read.at-write.at) >= maxWaitMs })
	if len(s.recentWrites) == 0 || s.input.Readers|s.input.Caches == 0 {
		return false
	}
	path, blockingCount := s.buildWritePath(), 0.0
	for _, write := range s.recentWrites {
		if p.toRealMs(read.at-write.at)+slowReadMs <= path.WaitMs(int(read.region), int(write.region)) {
			blockingCount++
		}
	}
	return p.random.Float64() < conflictShare*blockingCount
}

// updateCaches opens the plan's caches in the regions with users and no lease, and closes the others.
func (s *shardState) updateCaches() {
	p, input := s.partition, &s.input
	for region := range (input.Caches &^ (s.plan.Caches &^ input.Readers.With(input.Leader))).All() {
		input.Caches = input.Caches.Without(region)
		s.totals.findDay(p.findDay()).stagedBytes += s.estimateCachedBytes(region)
	}
	for region := range (s.plan.Caches &^ input.Caches &^ input.Members()).All() {
		if input.Regions[region].Live.RequestCount > 0 {
			input.Caches, s.regions[region].cachedAt = input.Caches.With(region), p.addRealMs(s.computeGrantMs(region))
		}
	}
}

// estimateCachedBytes returns what a region's cache has fetched over one link, from its lease on.
// Without a push, that starts a round trip later.
func (s *shardState) estimateCachedBytes(region int) float64 {
	p, input := s.partition, &s.input
	fillMs := p.toRealMs(p.now.Sub(s.regions[region].cachedAt))
	if input.SizeBytes > prefill.MaxPushedShardBytes {
		fillMs -= input.RoundTripMs[input.Leader][region]
	}
	return min(max(fillMs, 0)/1000*input.Regions[region].Load.BytesPerSecond, p.options.Tuning.WorkingSetBytes, float64(input.SizeBytes))
}

// drawCacheHit takes a cache to hold the most popular values, whose share of the reads is logarithmic at a Zipf exponent near 1.
func (s *shardState) drawCacheHit(region int) bool {
	valueBytes := float64(s.partition.source.ValueBytes)
	return s.partition.random.Float64()*math.Log1p(float64(s.input.SizeBytes)/valueBytes) < math.Log1p(s.estimateCachedBytes(region)/valueBytes)
}
