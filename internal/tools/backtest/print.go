package backtest

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

// Print writes the report as a table.
func (r *Report) Print(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d rows, tested from %s to %s: %d arrivals in %d (shard, region) pairs.\n",
		r.RowCount, r.TestStart.Format(time.RFC3339), r.TestEnd.Format(time.RFC3339), r.ArrivalCount, r.PairCount)
	fmt.Fprint(table, "Rows by region:")
	for _, region := range slices.Sorted(maps.Keys(r.RowCountByRegion)) {
		fmt.Fprintf(table, " %q %d", region, r.RowCountByRegion[region])
	}
	fmt.Fprintf(table, "\nUsers were present for %.0f hours. The same hour last week leases %.0f hours (budget 1.00).\n\n",
		r.PresentHours, r.BaselineHours)
	fmt.Fprintln(table, "BUDGET\tFORECASTER\tLEASE-HOURS\tMISSED ARRIVAL READS\tMISSED FIRST READS\tMISSED READS")
	for index, factor := range r.BudgetFactors {
		for _, score := range r.Scores {
			coverage := score.AtBudgets[index]
			fmt.Fprintf(table, "%.2f\t%s\t%.0f\t%.2f%%\t%.2f%%\t%.2f%%\n", factor, score.Name, coverage.LeaseHours,
				100*coverage.MissedArrivalReadShare, 100*coverage.MissedFirstReadShare, 100*coverage.MissedReadShare)
		}
	}
	return table.Flush()
}
