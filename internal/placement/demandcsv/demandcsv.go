// Package demandcsv reads and writes the CSV formats of demand history and hints.
package demandcsv

import (
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"sunkv/internal/placement/forecast"
	"sunkv/internal/platform/csvtable"
)

// MaxRowDuration limits the interval of one demand row.
const MaxRowDuration = 366 * 24 * time.Hour

// volumeColumn is the optional column of hints, and maxReadsPerHour its limit.
const (
	volumeColumn    = "reads_per_hour"
	maxReadsPerHour = 1e12
)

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
	// ReadsPerHour is 0 if the volume is not given.
	ReadsPerHour float64
}

// ToForecast returns the hint without its shard and region.
func (h Hint) ToForecast() forecast.Hint {
	return forecast.Hint{Start: h.Start.Unix(), End: h.End.Unix(), ReadsPerHour: h.ReadsPerHour}
}

// ReadRows streams plain or gzipped demand rows, and stops after the first error. If regions is not empty, a row from
// any other region is an error.
func ReadRows(input io.Reader, regions ...string) iter.Seq2[Row, error] {
	return ReadRowsWith(input, Constraints{Regions: regions})
}

// Constraints restrict the rows that ReadRowsWith and ReadHintsWith accept. The zero value accepts all.
type Constraints struct {
	Regions  []string
	HasShard func(name string) bool
	// IsSorted requires rows in order of Start.
	IsSorted bool
	// LatestStart, unless it is zero, bounds the Start of demand rows.
	LatestStart time.Time
	// MaxNameBytes, unless it is 0, requires shard names of at most that length, which a key's hash tag can hold.
	MaxNameBytes int
	// ObserveRow, unless it is nil, is called with each row, which may be invalid, and with the end of its interval.
	ObserveRow func(record *csvtable.Record, shardName string, end time.Time)
}

func (c Constraints) parseShard(record *csvtable.Record, column int) string {
	name := record.Text(column)
	if c.MaxNameBytes > 0 && (len(name) > c.MaxNameBytes || strings.Contains(name, "}")) {
		record.Reject(column, fmt.Sprintf("a name of at most %d bytes, without }", c.MaxNameBytes))
	}
	if c.HasShard != nil && !c.HasShard(name) {
		record.Reject(column, "a shard of the shards table")
	}
	return name
}

// ReadRowsWith is ReadRows with further constraints.
func ReadRowsWith(input io.Reader, constraints Constraints) iter.Seq2[Row, error] {
	var previousStart time.Time
	return csvtable.Read(input, demandColumns, func(record *csvtable.Record) Row {
		row := Row{
			Start: record.ZonedTime(0, 6), Duration: parseMinutes(record, 1), Shard: constraints.parseShard(record, 2),
			Region: record.Choice(3, constraints.Regions), Reads: record.Count(4), Writes: record.Count(5),
		}
		if constraints.IsSorted && row.Start.Before(previousStart) {
			record.Reject(0, csvtable.FormatTime(previousStart)+" or later: sort the rows by start")
		}
		if latest := constraints.LatestStart; !latest.IsZero() && row.Start.After(latest) {
			record.Reject(0, "history, which starts before "+csvtable.FormatTime(latest.Truncate(time.Minute)))
		}
		previousStart = row.Start
		if constraints.ObserveRow != nil {
			constraints.ObserveRow(record, row.Shard, row.End())
		}
		return row
	}, csvtable.ZoneColumn)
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
	return ReadHintsWith(input, Constraints{Regions: regions})
}

// ReadHintsWith is ReadHints with further constraints on the shard's name.
func ReadHintsWith(input io.Reader, constraints Constraints) iter.Seq2[Hint, error] {
	return csvtable.Read(input, hintColumns, func(record *csvtable.Record) Hint {
		hint := Hint{Shard: constraints.parseShard(record, 0), Region: record.Choice(1, constraints.Regions)}
		hint.Start, hint.End = record.ZonedTime(2, 5), record.ZonedTime(3, 5)
		if !hint.End.After(hint.Start) {
			record.Reject(3, "a time after start")
		}
		if record.OptionalText(4) != "" {
			if hint.ReadsPerHour = record.Number(4); hint.ReadsPerHour < 0 || hint.ReadsPerHour > maxReadsPerHour {
				record.Reject(4, "a number from 0 to 1e12, or nothing")
			}
		}
		if constraints.ObserveRow != nil {
			constraints.ObserveRow(record, hint.Shard, hint.End)
		}
		return hint
	}, volumeColumn, csvtable.ZoneColumn)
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
	return csvtable.Write(output, append(slices.Clone(hintColumns), volumeColumn), hints, func(hint Hint) []string {
		var volume string
		if hint.ReadsPerHour != 0 {
			volume = csvtable.FormatNumber(hint.ReadsPerHour)
		}
		return []string{hint.Shard, hint.Region, csvtable.FormatTime(hint.Start), csvtable.FormatTime(hint.End), volume}
	})
}
