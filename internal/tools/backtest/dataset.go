package backtest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/placement/forecast"
	"sunkv/internal/tools/scenario"
)

const (
	// MaxRowCount limits the rows in memory. Backtest a sample of the shards of a larger file.
	MaxRowCount = 20_000_000
	// MaxSpan limits the time from the first row to the last.
	MaxSpan = 2 * 366 * day

	maxRegionCount = 256
	day            = 24 * time.Hour
)

// pair is the demand for one shard from one region.
type pair struct {
	shard, region string
	// rows are sorted by start.
	rows []forecast.Sample
	// arrivals are indexes into rows.
	arrivals      []int
	hints         []demandcsv.Hint
	isMultiRegion bool
}

// dataset is a demand file, grouped by pair.
type dataset struct {
	pairs        []*pair
	pairsByShard map[string][]*pair
	rowCount     int
	// rowCountByRegion is reported, so that a misspelled region is visible.
	rowCountByRegion map[string]int
	start, end       time.Time
}

func loadDataset(ctx context.Context, rows iter.Seq2[demandcsv.Row, error]) (*dataset, error) {
	data := &dataset{pairsByShard: map[string][]*pair{}, rowCountByRegion: map[string]int{}}
	for row, err := range rows {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if err := data.addRow(row); err != nil {
			return nil, err
		}
	}
	if data.rowCount == 0 {
		return nil, errors.New("the demand file has no row with requests")
	}
	slices.SortFunc(data.pairs, func(a, b *pair) int { return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.region, b.region)) })
	for _, pairs := range data.pairsByShard {
		findArrivals(pairs)
	}
	return data, nil
}

func (d *dataset) addRow(row demandcsv.Row) error {
	if row.Reads+row.Writes == 0 {
		return nil
	}
	if d.rowCount++; d.rowCount > MaxRowCount {
		return fmt.Errorf("the demand file has more than %d rows: keep a sample of its shards", MaxRowCount)
	}
	if d.start.IsZero() || row.Start.Before(d.start) {
		d.start = row.Start
	}
	if d.end = laterOf(d.end, row.End()); d.end.Sub(d.start) > MaxSpan {
		return fmt.Errorf("the demand spans %s to %s: expected at most %d days", d.start.Format(time.DateOnly), d.end.Format(time.DateOnly), MaxSpan/day)
	}
	p := d.findOrAddPair(row.Shard, row.Region)
	if d.rowCountByRegion[p.region]++; len(d.rowCountByRegion) > maxRegionCount {
		return fmt.Errorf("the demand has more than %d regions: check the column region", maxRegionCount)
	}
	p.rows = append(p.rows, forecast.Sample{Start: row.Start, Duration: row.Duration, Reads: float64(row.Reads), Writes: float64(row.Writes)})
	return nil
}

func (d *dataset) findOrAddPair(shard, region string) *pair {
	region = strings.ToLower(region)
	for _, existing := range d.pairsByShard[shard] {
		if existing.region == region {
			return existing
		}
	}
	added := &pair{shard: strings.Clone(shard), region: strings.Clone(region)}
	d.pairs, d.pairsByShard[added.shard] = append(d.pairs, added), append(d.pairsByShard[shard], added)
	return added
}

// findArrivals sorts the rows of one shard's pairs, and marks those that are arrivals.
func findArrivals(pairs []*pair) {
	type rowReference struct {
		forecast.Sample
		pairIndex, rowIndex int
	}
	var references []rowReference
	for pairIndex, p := range pairs {
		p.isMultiRegion = len(pairs) > 1
		slices.SortStableFunc(p.rows, func(a, b forecast.Sample) int { return a.Start.Compare(b.Start) })
		for rowIndex, row := range p.rows {
			references = append(references, rowReference{row, pairIndex, rowIndex})
		}
	}
	slices.SortStableFunc(references, func(a, b rowReference) int { return a.Start.Compare(b.Start) })
	var detector scenario.ArrivalDetector
	for _, row := range references {
		if _, isArrival := detector.ObserveRow(row.pairIndex, row.Start, row.End()); isArrival {
			pairs[row.pairIndex].arrivals = append(pairs[row.pairIndex].arrivals, row.rowIndex)
		}
	}
}

func laterOf(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
