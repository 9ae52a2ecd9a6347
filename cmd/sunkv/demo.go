package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"sunkv/internal/tools/bench"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/scenario"
)

func init() { commandConstructors = append(commandConstructors, newDemoCommand) }

const demoIntroduction = `This demo runs a node in each of six regions on this machine, 60 to 250 ms apart. It loads %d workspaces and their
demand history, then replays a working day in %.0f s while demand moves from region to region. A read is fast only if its
workspace's lease is already in the reader's region. Every answer is checked at the end.

`

func newDemoCommand() *cobra.Command {
	flags := &benchFlags{}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a six-region cluster through a generated day of load, in about 2 minutes",
		Example: `  sunkv demo
  sunkv demo --policy static    # the same day, with every leader staying in its home region`,
		Args: cobra.NoArgs,
	}
	flags.addPolicyFlag(command)
	flags.addDiagnosticsFlag(command)
	command.Flags().StringVar(&flags.jsonPath, "json", "", "write all metrics to this `file`")
	seed := command.Flags().Int64("seed", 1, "seed of the generated scenario")
	local := addLocalClusterFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := os.MkdirTemp("", "sunkv-demo-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		if err := scenario.Generate(directory, scenario.GenerateOptions{Preset: "demo", Seed: *seed}); err != nil {
			return err
		}
		workload, _, err := flags.loadInputs(command, directory)
		if err != nil {
			return err
		}
		workload.ReduceCanaries() // The nodes, the emulator and the load must fit in 2 cores.
		fmt.Fprintf(command.OutOrStdout(), demoIntroduction, len(workload.Shards), workload.DaySeconds)
		flags.options.Progress = loadgen.NewProgress(command.OutOrStdout())
		report, err := bench.RunLocal(command.Context(), workload, *local, flags.options)
		if report == nil {
			return err
		}
		return errors.Join(report.PrintSummary(command.OutOrStdout()), flags.writeJSON(report), err)
	}
	return command
}
