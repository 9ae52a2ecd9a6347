package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

func init() { commandConstructors = append(commandConstructors, newDemandCommand) }

// importer uploads CSV to one endpoint.
type importer struct {
	admin  *adminFlags
	output *outputFlags
	path   string
	// rowName is what the result calls the imported rows.
	rowName string
	// pastLabel introduces adminapi.Imported.PastRows.
	pastLabel string
	// omitsRowNumbers is set if the user has not supplied the CSV.
	omitsRowNumbers bool
}

func newDemandCommand() *cobra.Command {
	command := &cobra.Command{Use: "demand", Short: "Load demand history for the forecaster"}
	rows := importer{
		admin: addAdminFlags(command), output: addOutputFlags(command), path: "/v1/demand", rowName: "rows",
		pastLabel: "past rows, older than the four weeks from which arrivals are forecast",
	}
	command.AddCommand(rows.newImportCommand("start,minutes,shard,region,reads,writes", "  sunkv demand import demand.csv.gz"))
	return command
}

func (i importer) newImportCommand(columns, example string) *cobra.Command {
	return &cobra.Command{
		Use:   "import FILE",
		Short: "Import " + i.rowName + " from a CSV file",
		Long: "Import a plain or gzipped CSV file with the columns " + columns + ", or standard input if\n" +
			"FILE is -. If any row is invalid, nothing is imported. Importing a file again changes nothing.\n" +
			"A time without an offset is in the zone of the optional column timezone, such as Asia/Tokyo, and otherwise in UTC.\n" +
			"The result names the ignored columns, and the rows that are past or name no existing shard.",
		Example: example,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if args[0] == "-" {
				return i.upload(command, command.InOrStdin())
			}
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			if err := i.upload(command, file); err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			return nil
		},
	}
}

func (i importer) upload(command *cobra.Command, body io.Reader) error {
	const progressInterval = 10 * time.Second
	client, err := i.admin.newClient()
	if err != nil {
		return err
	}
	var result adminapi.Imported
	finished := make(chan error, 1)
	go func() {
		finished <- client.Upload(command.Context(), http.MethodPost, i.path, "text/csv", body, &result)
	}()
	for start := time.Now(); ; {
		select {
		case <-time.After(progressInterval):
			fmt.Fprintf(command.ErrOrStderr(), "importing for %v\n", time.Since(start).Round(time.Second))
		case err := <-finished:
			if err != nil {
				return err
			}
			return i.output.printResult(command, result, func(output io.Writer) { i.printImported(output, result) })
		}
	}
}

func (i importer) printImported(output io.Writer, result adminapi.Imported) {
	fmt.Fprintf(output, "imported %s: %d\n", i.rowName, result.RowCount)
	for _, name := range result.IgnoredColumns {
		fmt.Fprintf(output, "ignored column: %.80q\n", name)
	}
	i.printRowSample(output, i.pastLabel, result.PastRows)
	i.printRowSample(output, i.rowName+" that name no existing shard, kept in case it is created", result.UnknownShardRows)
	if result.ShardCheckError != "" {
		fmt.Fprintln(output, "the check of the shard names is incomplete:", result.ShardCheckError)
	}
}

func (i importer) printRowSample(output io.Writer, label string, sample adminapi.RowSample) {
	if sample.Count > 0 {
		fmt.Fprintf(output, "%s: %d\n", label, sample.Count)
	}
	if i.omitsRowNumbers {
		return
	}
	for _, row := range sample.Rows {
		fmt.Fprintf(output, "  row %d: shard %q\n", row.Number, row.Shard)
	}
	if omittedCount := sample.Count - len(sample.Rows); omittedCount > 0 {
		fmt.Fprintf(output, "  and %d more\n", omittedCount)
	}
}
