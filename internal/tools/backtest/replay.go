package backtest

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"sunkv/internal/placement/forecast"
	"sunkv/internal/tools/scenario"
)

const (
	// cell is the resolution at which live demand is counted and forecasts are scored.
	cell = 5 * time.Minute
	// reactiveHold is how long a request keeps a lease without any forecast. Every forecaster is charged for it.
	reactiveHold = 30 * time.Minute
)

// rowCursor finds the rows of a pair that overlap an interval. Intervals must not move backward.
type rowCursor struct {
	rows []forecast.Sample
}

// sumInterval returns the requests expected from start for duration, and the share of it that rows cover.
func (c *rowCursor) sumInterval(start time.Time, duration time.Duration) (reads, writes, presence float64) {
	for len(c.rows) > 0 && !c.rows[0].End().After(start) {
		c.rows = c.rows[1:]
	}
	for _, row := range c.rows {
		offset := row.Start.Sub(start)
		if offset >= duration {
			break
		}
		overlap := float64(max(min(offset+row.Duration, duration)-max(offset, 0), 0))
		reads, writes = reads+row.Reads*overlap/float64(row.Duration), writes+row.Writes*overlap/float64(row.Duration)
		presence += overlap / float64(duration)
	}
	return reads, writes, min(presence, 1)
}

// pairReplay is one forecaster on one pair.
type pairReplay struct {
	*pair
	forecaster     forecaster
	isScored       bool
	observed, next rowCursor
	// arrivalCount counts the arrivals that are scored or skipped.
	arrivalCount int
	lastRequest  time.Time
}

// replayRegion runs one candidate on the pairs of one region. Every candidate sees the same requests.
func replayRegion(ctx context.Context, pairs []*pair, kind candidate, options Options, end time.Time) (*scoreHistogram, error) {
	region, result := &regionState{}, &scoreHistogram{}
	replays := make([]pairReplay, len(pairs))
	for index, p := range pairs {
		replays[index] = pairReplay{pair: p, forecaster: kind.create(region), isScored: options.isScored(p), observed: rowCursor{p.rows}, next: rowCursor{p.rows}}
		replays[index].importUntil(options.TestStart)
	}
	random := rand.New(rand.NewPCG(uint64(options.Seed), uint64(len(pairs))))
	for now := options.TestStart; now.Add(options.Lead).Before(end) && ctx.Err() == nil; now = now.Add(forecast.Step) {
		for index := range replays {
			replay := &replays[index]
			if replay.isScored {
				replay.forecaster.advance(now)
				replay.scoreStep(now.Add(options.Lead), result)
			}
			replay.observeStep(now, random)
		}
	}
	result.predictionCount, result.predictionBytes = region.predictionCount, region.predictionBytes
	return result, ctx.Err()
}

// importUntil imports the demand before testStart as history, and adds all hints.
func (r *pairReplay) importUntil(testStart time.Time) {
	for _, row := range r.rows {
		if duration := min(row.Duration, testStart.Sub(row.Start)); duration > 0 {
			share := float64(duration) / float64(row.Duration)
			r.forecaster.importHistory(forecast.Sample{Start: row.Start, Duration: duration, Reads: row.Reads * share, Writes: row.Writes * share})
		}
	}
	for _, hint := range r.hints {
		r.forecaster.addHint(testStart, hint)
	}
}

// observeStep shows the forecaster what a node would count: requests at random times within each row.
func (r *pairReplay) observeStep(now time.Time, random *rand.Rand) {
	for offset := time.Duration(0); offset < forecast.Step; offset += cell {
		reads, writes, _ := r.observed.sumInterval(now.Add(offset), cell)
		sample := forecast.Sample{Start: now.Add(offset), Duration: cell, Reads: drawPoisson(random, reads), Writes: drawPoisson(random, writes)}
		if sample.Reads+sample.Writes > 0 {
			r.forecaster.observeLive(sample)
			r.lastRequest = sample.Start
		}
	}
}

func drawPoisson(random *rand.Rand, mean float64) float64 {
	if mean == 0 || mean > 30 {
		return math.Round(mean) // The noise of a large count does not affect presence.
	}
	count := 0.0
	for elapsed := random.ExpFloat64(); elapsed < mean; elapsed += random.ExpFloat64() {
		count++
	}
	return count
}

// scoreStep scores the step that begins at start, and the whole first hour of each arrival in it. The forecaster has
// not seen the arrival yet, so reacting to it earns nothing.
func (r *pairReplay) scoreStep(start time.Time, result *scoreHistogram) {
	for ; r.arrivalCount < len(r.arrivals); r.arrivalCount++ {
		row := r.rows[r.arrivals[r.arrivalCount]]
		if !row.Start.Before(start.Add(forecast.Step)) {
			break
		}
		if !row.Start.Before(start) {
			r.scoreArrival(r.arrivals[r.arrivalCount], result)
		}
	}
	for offset := time.Duration(0); offset < forecast.Step; offset += cell {
		reads, _, presence := r.next.sumInterval(start.Add(offset), cell)
		probability := r.forecaster.estimatePresence(start.Add(offset + cell/2))
		result.addError(probability, presence)
		if start.Add(offset).Sub(r.lastRequest) <= reactiveHold {
			probability = 1
		}
		result.findBin(probability).addScaled(totals{hours: cell.Hours(), reads: reads}, 1)
	}
}

// scoreArrival also spreads one first read over the cells, by the probability that it falls in each.
func (r *pairReplay) scoreArrival(rowIndex int, result *scoreHistogram) {
	cursor := rowCursor{r.rows[rowIndex:]}
	noReadYet := 1.0
	for offset := time.Duration(0); offset < scenario.ArrivalWindow; offset += cell {
		start := r.rows[rowIndex].Start.Add(offset)
		reads, _, _ := cursor.sumInterval(start, cell)
		bin := result.findBin(r.forecaster.estimatePresence(start.Add(cell / 2)))
		bin.arrivalReads += reads
		bin.firstReads += noReadYet * -math.Expm1(-reads)
		noReadYet *= math.Exp(-reads)
	}
	result.arrivalCount++
}
