// Package demandcsv reads and writes the CSV formats of demand history and hints.
package demandcsv

import (
	"io"
	"iter"
	"strconv"
	"time"

	"sunkv/internal/csvtable"
)

// MaxRowDuration limits the interval of one demand row.
const MaxRowDuration = 366 * 24 * time.Hour

var (
	demandColumns = []string{"start", "minutes", "shard", "region", "reads", "writes"}
	hintColumns   = []string{"shard", "region", "start", "end"}
)

// Row counts the requests for one shard from one region in one interval.
type Row struct {
	Start         time.Time
	Duration      time.Duration
	Shard, Region string
	Reads, Writes int64
}

// End returns the end of the row's interval.
func (r Row) End() time.Time { return r.Start.Add(r.Duration) }

// Hint announces demand for a shard from a region.
type Hint struct {
	Shard, Region string
	Start, End    time.Time
}

// ReadRows streams plain or gzipped demand rows, and stops after the first error. If regions is not empty, a row from
// any other region is an error.
func ReadRows(input io.Reader, regions ...string) iter.Seq2[Row, error] {
	return ReadRowsWith(input, Constraints{Regions: regions})
}

// Constraints restrict the rows that ReadRowsWith accepts. The zero value accepts all.
type Constraints struct {
	Regions  []string
	HasShard func(name string) bool
	// IsSorted requires rows in order of Start.
	IsSorted bool
}

// ReadRowsWith is ReadRows with further constraints.
func ReadRowsWith(input io.Reader, constraints Constraints) iter.Seq2[Row, error] {
	var previousStart time.Time
	return csvtable.Read(input, demandColumns, func(record *csvtable.Record) Row {
		row := Row{
			Start: record.Time(0), Duration: parseMinutes(record, 1), Shard: record.Text(2),
			Region: record.Choice(3, constraints.Regions), Reads: record.Count(4), Writes: record.Count(5),
		}
		if constraints.IsSorted && row.Start.Before(previousStart) {
			record.Reject(0, csvtable.FormatTime(previousStart)+" or later: sort the rows by start")
		}
		if constraints.HasShard != nil && !constraints.HasShard(row.Shard) {
			record.Reject(2, "a shard of the shards table")
		}
		previousStart = row.Start
		return row
	})
}

func parseMinutes(record *csvtable.Record, column int) time.Duration {
	minutes := record.Number(column)
	if minutes < 0.001 || minutes > MaxRowDuration.Minutes() {
		record.Reject(column, "a number of minutes from 0.001 to 527040 (366 days)")
	}
	return time.Duration(minutes * float64(time.Minute))
}

// ReadHints streams plain or gzipped hints, like ReadRows.
func ReadHints(input io.Reader, regions ...string) iter.Seq2[Hint, error] {
	return csvtable.Read(input, hintColumns, func(record *csvtable.Record) Hint {
		hint := Hint{Shard: record.Text(0), Region: record.Choice(1, regions), Start: record.Time(2), End: record.Time(3)}
		if !hint.End.After(hint.Start) {
			record.Reject(3, "a time after start")
		}
		return hint
	})
}

// WriteRows writes a header and rows. Pass slices.Values for a slice.
func WriteRows(output io.Writer, rows iter.Seq[Row]) error {
	return csvtable.Write(output, demandColumns, rows, func(row Row) []string {
		return []string{
			csvtable.FormatTime(row.Start), csvtable.FormatNumber(row.Duration.Minutes()), row.Shard, row.Region,
			strconv.FormatInt(row.Reads, 10), strconv.FormatInt(row.Writes, 10),
		}
	})
}

// WriteHints writes a header and hints.
func WriteHints(output io.Writer, hints iter.Seq[Hint]) error {
	return csvtable.Write(output, hintColumns, hints, func(hint Hint) []string {
		return []string{hint.Shard, hint.Region, csvtable.FormatTime(hint.Start), csvtable.FormatTime(hint.End)}
	})
}
