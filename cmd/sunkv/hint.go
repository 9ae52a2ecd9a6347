package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/platform/csvtable"
)

func init() { commandConstructors = append(commandConstructors, newHintCommand) }

func newHintCommand() *cobra.Command {
	command := &cobra.Command{Use: "hint", Short: "Announce events, so that their shards move in advance"}
	hints := importer{admin: addAdminFlags(command), output: addOutputFlags(command), path: "/v1/hints", rowName: "hints", pastLabel: "past hints, not imported"}
	command.AddCommand(newHintAddCommand(hints), newHintListCommand(hints), newHintRemoveCommand(hints),
		hints.newImportCommand("shard,region,start,end[,reads_per_hour]", "  sunkv hint import hints.csv"))
	return command
}

func newHintAddCommand(hints importer) *cobra.Command {
	var hint demandcsv.Hint
	hints.omitsRowNumbers = true
	command := &cobra.Command{
		Use:     "add NAME --region REGION --start TIME --end TIME",
		Short:   "Announce demand for a shard from a region",
		Example: "  sunkv hint add acme --region oregon --start 2027-03-01T17:00:00Z --end 2027-03-01T21:00:00Z",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if !hint.End.After(hint.Start) {
				return fmt.Errorf("--end %s is not after --start %s", hint.End.Format(time.RFC3339), hint.Start.Format(time.RFC3339))
			}
			hint.Shard = args[0]
			var body bytes.Buffer
			if err := demandcsv.WriteHints(&body, slices.Values([]demandcsv.Hint{hint})); err != nil {
				return err
			}
			return hints.upload(command, &body)
		},
	}
	flags := command.Flags()
	flags.StringVar(&hint.Region, "region", "", "`region` of the event's users")
	flags.TimeVar(&hint.Start, "start", time.Time{}, []string{time.RFC3339}, "start of the event, in RFC 3339")
	flags.TimeVar(&hint.End, "end", time.Time{}, []string{time.RFC3339}, "end of the event, in RFC 3339")
	flags.Float64Var(&hint.ReadsPerHour, "reads-per-hour", 0, "expected `rate` of reads (default the peak rate of the shard's busiest region)")
	for _, name := range []string{"region", "start", "end"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func newHintListCommand(hints importer) *cobra.Command {
	return addHintQuery(hints, http.MethodGet, "pending", &cobra.Command{
		Use: "list [NAME]", Short: "List the pending hints of one shard or of all, earliest first",
		Example: "  sunkv hint list\n  sunkv hint list acme --region oregon", Args: cobra.MaximumNArgs(1),
	})
}

func newHintRemoveCommand(hints importer) *cobra.Command {
	return addHintQuery(hints, http.MethodDelete, "removed", &cobra.Command{
		Use: "remove NAME", Short: "Remove a shard's pending hints, or those that the flags select",
		Example: "  sunkv hint remove acme --region oregon --start 2027-03-01T17:00:00Z", Args: cobra.ExactArgs(1),
	})
}

// addHintQuery makes command send its selection of hints with method, and print the hints of the reply.
func addHintQuery(hints importer, method, resultLabel string, command *cobra.Command) *cobra.Command {
	command.Flags().String("region", "", "only the hints for this `region`")
	command.Flags().String("start", "", "only the hints that start at this `time`, in RFC 3339")
	command.RunE = func(command *cobra.Command, args []string) error {
		client, err := hints.admin.newClient()
		if err != nil {
			return err
		}
		parameters := url.Values{"name": args}
		for _, name := range []string{"region", "start"} {
			if flag := command.Flags().Lookup(name); flag.Changed {
				parameters.Set(name, flag.Value.String())
			}
		}
		var result adminapi.Hints
		if err := client.Upload(command.Context(), method, hints.path+"?"+parameters.Encode(), "application/json", nil, &result); err != nil {
			return err
		}
		return hints.output.printResult(command, result, func(output io.Writer) {
			table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
			defer table.Flush()
			for _, hint := range result.Hints {
				fmt.Fprintf(table, "%q\t%s\n", hint.Shard, formatHint(hint))
			}
			fmt.Fprintf(table, "%s hints: %s\n", resultLabel, formatHintCount(result.Hints, result.TotalCount))
			if len(result.UnreachableNodes) > 0 {
				fmt.Fprintf(table, "not included, because they did not answer: %s\n", strings.Join(result.UnreachableNodes, ", "))
			}
		})
	}
	return command
}

func formatHint(hint adminapi.Hint) string {
	volume := "at the shard's peak rate"
	if hint.ReadsPerHour > 0 {
		volume = csvtable.FormatNumber(hint.ReadsPerHour) + " reads an hour"
	}
	return fmt.Sprintf("%s\t%s to %s, %s", hint.Region, hint.Start.Format(time.RFC3339), hint.End.Format(time.RFC3339), volume)
}

func formatHintCount(listed []adminapi.Hint, totalCount int) string {
	if len(listed) < totalCount {
		return fmt.Sprintf("%d, of which the first %d are listed", totalCount, len(listed))
	}
	return strconv.Itoa(totalCount)
}
