package estimate

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/btree"

	"sunkv/internal/placement/forecast"
	"sunkv/internal/placement/planner"
	"sunkv/internal/tools/scenario"
)

type event struct {
	at       time.Time
	sequence uint64
	run      func()
}

// partition is a discrete event simulation of some of the shards.
type partition struct {
	source     *scenario.Scenario
	options    Options
	planner    *planner.Planner
	speed      float64
	random     *rand.Rand
	regions    []forecast.Region
	shards     []*shardState
	requests   []request
	now        time.Time
	events     *btree.BTreeG[event]
	eventCount uint64
	nearestMs  []float64
	allRegions planner.RegionSet
}

func newPartition(source *scenario.Scenario, options Options) *partition {
	p := &partition{
		source: source, options: options, planner: planner.New(options.Tuning), now: source.ReplayStart,
		random: rand.New(rand.NewPCG(uint64(source.Seed), 1)),
		speed:  (24 * time.Hour).Seconds() / source.DaySeconds, regions: make([]forecast.Region, len(source.Regions)),
		events: btree.NewG(16, func(a, b event) bool { return a.at.Before(b.at) || a.at.Equal(b.at) && a.sequence < b.sequence }),
	}
	for region := range source.Regions {
		p.allRegions = p.allRegions.With(region)
		p.nearestMs = append(p.nearestMs, source.RTTMillis[region][p.sortByRoundTrip(region)[1]])
	}
	return p
}

// sortByRoundTrip returns origin, and then the other regions from the nearest to the farthest.
func (p *partition) sortByRoundTrip(origin int) []int {
	regions := []int{origin}
	for region := range p.source.Regions {
		if region != origin {
			regions = append(regions, region)
		}
	}
	roundTrips := p.source.RTTMillis[origin]
	slices.SortStableFunc(regions[1:], func(a, b int) int { return int(roundTrips[a] - roundTrips[b]) })
	return regions
}

func (p *partition) schedule(at time.Time, run func()) {
	p.eventCount++
	p.events.ReplaceOrInsert(event{at: at, sequence: p.eventCount, run: run})
}

// addRealMs returns the scenario time that is a real duration from now.
func (p *partition) addRealMs(milliseconds float64) time.Time {
	return p.now.Add(time.Duration(milliseconds * p.speed * float64(time.Millisecond)))
}

// toRealMs converts a duration on the scenario's clock.
func (p *partition) toRealMs(duration time.Duration) float64 {
	return float64(duration) / p.speed / float64(time.Millisecond)
}

func (p *partition) replay(ctx context.Context) error {
	sortRequests(p.requests)
	for _, shard := range p.shards {
		shard.start()
	}
	for index, next := range p.requests {
		if index%4096 == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		p.runUntil(p.source.ReplayStart.Add(next.at))
		next.shard.serveRequest(next)
	}
	p.runUntil(p.source.ReplayEnd)
	return nil
}

func (p *partition) runUntil(instant time.Time) {
	for first, ok := p.events.Min(); ok && !first.at.After(instant); first, ok = p.events.Min() {
		p.events.DeleteMin()
		if first.at.After(p.now) {
			p.now = first.at
		}
		first.run()
	}
	p.now = instant
}

// findDay returns the number of the current measured day, or 0 during the warm-up.
func (p *partition) findDay() int {
	return max(int((p.now.Sub(p.source.MeasureStart)+24*time.Hour)/(24*time.Hour)), 0)
}
