package chatload

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"sunkv/internal/tools/bench"
)

// Print writes the main metrics of the run, and of each phase and role, as a table.
func (r *Report) Print(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "\nWorkload %q, seed %d\n\n", r.Name, r.Seed)
	fmt.Fprintln(table, "phase/role\treads\tslow\tremote\tslow actions\twrites\twrite ratio\twrite ms (p50 / p99 / p999 / max)\tlate deliveries")
	printRow := func(name string, s summary) {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%d\t%.2f\t%v\t%s\n", name, s.ReadCount, bench.FormatPercent(s.SlowReadShare), bench.FormatPercent(s.RemoteReadShare),
			bench.FormatPercent(s.SlowActionShare), s.WriteCount, s.WriteRatio, s.WriteMs, bench.FormatPercent(s.LateDeliveryShare))
	}
	printRow("all", r.summary)
	groups := r.Groups["phase_and_role"]
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		printRow(name, groups[name])
	}
	fmt.Fprintln(table, "\ncause of slow reads\tshare")
	for _, cause := range causeNames {
		fmt.Fprintf(table, "%s\t%s\n", cause, bench.FormatPercent(r.SlowReadCauses[cause]))
	}
	fmt.Fprintf(table, "\n%s between regions, %d errors, %d violations\n", bench.FormatMegabytes(uint64(r.InterRegionBytes)), r.Errors.Count, r.Violations.Count)
	for _, example := range slices.Concat(r.Errors.Examples, r.Violations.Examples) {
		fmt.Fprintf(table, "  %q\n", example)
	}
	return table.Flush()
}

// Err returns an error if any answer was wrong.
func (r *Report) Err() error {
	if r.Violations.Count > 0 {
		return fmt.Errorf("found %d violations: expected 0", r.Violations.Count)
	}
	return nil
}
