package main

import (
	"encoding/json"
	"io"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/platform/csvtable"
	"sunkv/internal/tools/backtest"
)

func init() { commandConstructors = append(commandConstructors, newForecastCommand) }

func newForecastCommand() *cobra.Command {
	command := &cobra.Command{Use: "forecast", Short: "Evaluate the forecaster"}
	command.AddCommand(newBacktestCommand())
	return command
}

func newBacktestCommand() *cobra.Command {
	var options backtest.Options
	var hintsPath string
	var isJSON bool
	command := &cobra.Command{
		Use:   "backtest FILE",
		Short: "Score forecasters on a demand file, offline",
		Long: "Import the start of FILE as history, replay the rest as live requests, and compare the reads that each\n" +
			"forecaster misses with equal lease-hours. FILE has the columns start,minutes,shard,region,reads,writes.",
		Example: "  sunkv scenario generate hard ./hard\n  sunkv forecast backtest ./hard/demand.csv.gz --hints ./hard/hints.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			report, err := runBacktest(command, args[0], hintsPath, options)
			if err != nil {
				return err
			}
			if isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(report)
			}
			return report.Print(command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.TimeVar(&options.TestStart, "test-start", time.Time{}, []string{time.RFC3339, time.DateOnly}, "end of the history (default: the last quarter of FILE is tested)")
	flags.DurationVar(&options.Lead, "lead", 0, "score forecasts made this long in advance, such as 12h for staging")
	flags.StringVar(&options.ShardPrefix, "shard-prefix", "", "score only the shards whose name starts with this")
	flags.StringVar(&hintsPath, "hints", "", "CSV file of announced events, known from the start of the test")
	flags.Int64Var(&options.Seed, "seed", 1, "random seed for the times of requests within their rows")
	flags.BoolVar(&isJSON, "json", false, "print JSON, with results at fixed probability thresholds too")
	return command
}

func runBacktest(command *cobra.Command, demandPath, hintsPath string, options backtest.Options) (*backtest.Report, error) {
	if hintsPath != "" {
		readHints := func(input io.Reader) iter.Seq2[demandcsv.Hint, error] { return demandcsv.ReadHints(input) }
		var err error
		if options.Hints, err = csvtable.Collect(csvtable.ReadFile(hintsPath, readHints)); err != nil {
			return nil, err
		}
	}
	readRows := func(input io.Reader) iter.Seq2[demandcsv.Row, error] { return demandcsv.ReadRows(input) }
	return backtest.Run(command.Context(), csvtable.ReadFile(demandPath, readRows), options)
}
