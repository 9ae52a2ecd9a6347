package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"sunkv/internal/tools/bench"
	"sunkv/internal/tools/loadgen"
)

func init() { commandConstructors = append(commandConstructors, newBenchCommand) }

// benchFlags holds the flags of `bench` and its subcommands. Each command registers those that it uses.
type benchFlags struct {
	options         bench.Options
	clusterPath     string
	jsonPath        string
	hasManualFaults bool
}

func (f *benchFlags) addClusterFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.clusterPath, "cluster", "", "cluster.json `file` that lists the nodes of a running cluster")
}

func (f *benchFlags) addPolicyFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.options.Policy, "policy", bench.Policies[0], "placement `policy`: "+strings.Join(bench.Policies, ", "))
}

func (f *benchFlags) addManualFaultsFlag(command *cobra.Command) {
	command.Flags().BoolVar(&f.hasManualFaults, "manual-faults", false, "you inject the scenario's faults into the running cluster yourself")
}

func (f *benchFlags) addDiagnosticsFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.options.DiagnosticsDirectory, "diagnostics", "",
		"write every slow read and error, and each shard's write latency, as CSV files to this `directory`")
}

func (f *benchFlags) addJSONFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.jsonPath, "json", "", "write the report to this `file`")
}

func (f *benchFlags) addCheckFlag(command *cobra.Command) {
	command.Flags().IntVar(&f.options.CheckedShardCount, "check-shards", 0,
		"check the history of only this `count` of shards, multi-region ones first (default all)")
}

// loadInputs validates the flags and reads the scenario. The target is nil without --cluster.
func (f *benchFlags) loadInputs(command *cobra.Command, scenarioDirectory string) (*bench.Workload, *bench.Target, error) {
	f.options.Progress = loadgen.NewProgress(command.ErrOrStderr())
	if err := f.validate(command); err != nil {
		return nil, nil, err
	}
	workload, err := bench.LoadWorkload(scenarioDirectory)
	if err != nil || f.clusterPath == "" {
		return workload, nil, err
	}
	target, err := f.loadTarget()
	return workload, target, err
}

func (f *benchFlags) loadTarget() (*bench.Target, error) {
	target, err := bench.LoadTarget(f.clusterPath)
	if err == nil {
		target.HasManualFaults = f.hasManualFaults
	}
	return target, err
}

func (f *benchFlags) validate(command *cobra.Command) error {
	if command.Flags().Changed("cluster") && f.clusterPath == "" {
		return errors.New("--cluster is empty: expected the path of a cluster.json")
	}
	if f.options.CheckedShardCount < 0 {
		return fmt.Errorf("--check-shards is %d: expected 0 or more", f.options.CheckedShardCount)
	}
	if f.jsonPath != "" {
		if _, err := os.Stat(filepath.Dir(f.jsonPath)); err != nil {
			return fmt.Errorf("--json %s: %w", f.jsonPath, err)
		}
	}
	if command.Flags().Changed("policy") {
		return bench.ValidatePolicy(f.options.Policy)
	}
	return nil
}

// writeReport prints report and writes it to the --json file.
func (f *benchFlags) writeReport(command *cobra.Command, report *bench.Report) error {
	return errors.Join(report.Print(command.OutOrStdout()), f.writeJSON(report))
}

func (f *benchFlags) writeJSON(report any) error {
	if f.jsonPath == "" {
		return nil
	}
	content, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(f.jsonPath, append(content, '\n'), 0o644)
}

func addLocalClusterFlags(command *cobra.Command) *bench.LocalOptions {
	local := &bench.LocalOptions{}
	command.Flags().IntVar(&local.BasePort, "port", 0, "first of 10 ports per node (default free ports)")
	command.Flags().StringVar(&local.Directory, "dir", "", "empty `directory` for the nodes; only their logs stay (default a temporary one)")
	return local
}

// addNodeFlags adds the flags of the nodes' command line, after addClusterFlag and addLocalClusterFlags.
func addNodeFlags(command *cobra.Command, local *bench.LocalOptions) {
	command.Flags().StringVar(&local.Binary, "binary", "", "`file` from which the nodes start, to measure another version (default this program)")
	command.Flags().StringArrayVar(&local.NodeFlags, "node-flag", nil, "add this `flag` to every node's command line; repeatable")
	for _, name := range []string{"port", "dir", "binary", "node-flag"} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
}

func newBenchCommand() *cobra.Command {
	flags := &benchFlags{}
	command := &cobra.Command{
		Use:   "bench SCENARIO_DIRECTORY",
		Short: "Replay a scenario on a cluster, check every answer and print the metrics",
		Long: `Starts a cluster behind an emulated network, preloads it, replays the scenario and checks every answer.
With --cluster, it drives a running cluster instead, and changes that cluster's policy and clock settings.
The subcommands divide such a run among machines. The exit status is 1 unless all answers were verified.`,
		Example: `  sunkv bench scenarios/small --policy reactive --json reactive.json
  sunkv bench scenarios/small --cluster /tmp/dev/cluster.json`,
		Args: cobra.ExactArgs(1),
	}
	flags.addClusterFlag(command)
	flags.addPolicyFlag(command)
	flags.addManualFaultsFlag(command)
	flags.addDiagnosticsFlag(command)
	flags.addJSONFlag(command)
	flags.addCheckFlag(command)
	local := addLocalClusterFlags(command)
	command.Flags().Float64Var(&flags.options.MaxCopies, "max-copies", 0, maxCopiesUsage)
	addNodeFlags(command, local)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		workload, target, err := flags.loadInputs(command, arguments[0])
		if err != nil {
			return err
		}
		var report *bench.Report
		if target == nil {
			report, err = bench.RunLocal(command.Context(), workload, *local, flags.options)
		} else if report, err = bench.Run(command.Context(), workload, target, flags.options); err == nil {
			err = report.Err()
		}
		if report == nil {
			return err
		}
		return errors.Join(flags.writeReport(command, report), err)
	}
	command.AddCommand(newBenchChatCommand(), newBenchPackCommand(), newBenchPrepareCommand(), newBenchCoordinateCommand(), newBenchLoadCommand(), newBenchReportCommand(), newBenchResetCommand())
	return command
}
