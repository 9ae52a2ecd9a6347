package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/csvtable"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/shard"
)

const (
	// nameOverheadBytes is the memory of each distinct shard name of an import, beside its text.
	nameOverheadBytes = 80
	lookupBatchCount  = 256
	lookupTimeout     = 2500 * time.Millisecond
)

// importReport collects what a valid file has that its author may not expect.
type importReport struct {
	result adminapi.Imported
	// pastLimit is the latest end of a row that is past.
	pastLimit time.Time
	// shards is in the order of first rows, and shardIndexes indexes it by name.
	shards       []shardRows
	shardIndexes map[string]int
	nameBytes    int
}

// shardRows describes the rows of one shard that are not past.
type shardRows struct {
	first    adminapi.ImportedRow
	rowCount int
}

func newImportReport(pastLimit time.Time) *importReport {
	return &importReport{pastLimit: pastLimit, shardIndexes: make(map[string]int)}
}

// observeRow is a demandcsv.Constraints.ObserveRow.
func (r *importReport) observeRow(record *csvtable.Record, shardName string, end time.Time) {
	r.result.RowCount++
	r.result.IgnoredColumns = record.IgnoredColumns()
	describeRow := func() adminapi.ImportedRow {
		return adminapi.ImportedRow{Number: record.RowNumber(), Shard: strings.Clone(shardName)}
	}
	switch index, isKnown := r.shardIndexes[shardName]; {
	case !end.After(r.pastLimit):
		r.result.PastRows.Add(describeRow(), 1)
	case isKnown:
		r.shards[index].rowCount++
	case r.nameBytes < memorybudget.ImportedNames.Bytes():
		first := describeRow()
		r.shardIndexes[first.Shard] = len(r.shards)
		r.shards = append(r.shards, shardRows{first: first, rowCount: 1})
		r.nameBytes += len(shardName) + nameOverheadBytes
	case r.result.ShardCheckError == "":
		r.result.ShardCheckError = fmt.Sprintf("only the first %d names were checked", len(r.shards))
	}
}

// completeReport looks up the shards of report. The rows are imported already, so a failure only ends the check.
func (e demandEndpoints) completeReport(ctx context.Context, report *importReport) adminapi.Imported {
	for batch := range slices.Chunk(report.shards, lookupBatchCount) {
		isMissing, err := Await(ctx, e.server, func(done func([]bool, error)) { e.findMissingShards(batch, done) })
		if err != nil {
			report.result.ShardCheckError = err.Error()
			break
		}
		for index, rows := range batch {
			if isMissing[index] {
				report.result.UnknownShardRows.Add(rows.first, rows.rowCount)
			}
		}
	}
	return report.result
}

// findMissingShards must run on the event loop. A name that a restore has reserved is not missing.
func (e demandEndpoints) findMissingShards(batch []shardRows, done func(isMissing []bool, err error)) {
	var firstErr error
	isMissing, pendingCount := make([]bool, len(batch)), len(batch)
	for index, rows := range batch {
		e.catalog.Lookup(rows.first.Shard, e.loop.Now().Add(lookupTimeout), func(config *shard.Config, err error) {
			if isMissing[index] = config == nil && err == nil; !errors.Is(err, shard.ErrReserved) {
				firstErr = cmp.Or(firstErr, err)
			}
			if pendingCount--; pendingCount == 0 {
				done(isMissing, firstErr)
			}
		})
	}
}
