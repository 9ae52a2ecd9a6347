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
}

func newDemandCommand() *cobra.Command {
	command := &cobra.Command{Use: "demand", Short: "Load demand history for the forecaster"}
	rows := importer{addAdminFlags(command), addOutputFlags(command), "/v1/demand", "rows"}
	command.AddCommand(rows.newImportCommand("start,minutes,shard,region,reads,writes", "  sunkv demand import demand.csv.gz"))
	return command
}

func (i importer) newImportCommand(columns, example string) *cobra.Command {
	return &cobra.Command{
		Use:   "import FILE",
		Short: "Import " + i.rowName + " from a CSV file",
		Long: "Import a plain or gzipped CSV file with the columns " + columns + ", or standard input if\n" +
			"FILE is -. If any row is invalid, nothing is imported. Importing a file again changes nothing.",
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
			return i.output.printResult(command, result, func(output io.Writer) { fmt.Fprintf(output, "imported %s: %d\n", i.rowName, result.RowCount) })
		}
	}
}
