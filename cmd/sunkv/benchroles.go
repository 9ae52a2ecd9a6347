package main

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"sunkv/internal/tools/bench"
)

// benchRole is the body of a subcommand of `bench`. arguments follow the scenario directory.
type benchRole func(command *cobra.Command, workload *bench.Workload, target *bench.Target, arguments []string) error

// bindRole makes command run role on the cluster of --cluster. The named flags are required too.
func (f *benchFlags) bindRole(command *cobra.Command, requiredFlags []string, role benchRole) *cobra.Command {
	f.addClusterFlag(command)
	for _, name := range append(requiredFlags, "cluster") {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		workload, target, err := f.loadInputs(command, arguments[0])
		if err != nil {
			return err
		}
		return role(command, workload, target, arguments[1:])
	}
	return command
}

func newBenchPackCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "pack SCENARIO_DIRECTORY OUTPUT_DIRECTORY",
		Short:   "Before a run on many machines: index a scenario by slot, so that each machine reads only its share",
		Example: "  sunkv bench pack scenarios/large packed",
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			workload, err := bench.LoadWorkload(arguments[0])
			if err != nil {
				return err
			}
			return bench.Pack(workload, arguments[1])
		},
	}
}

func newBenchPrepareCommand() *cobra.Command {
	flags := &benchFlags{}
	command := &cobra.Command{
		Use:     "prepare SCENARIO_DIRECTORY",
		Short:   "Step 1 on many machines: preload a running cluster and import the history",
		Example: "  sunkv bench prepare packed --cluster cluster.json --node tokyo-1",
		Args:    cobra.ExactArgs(1),
	}
	nodeNames := command.Flags().StringSlice("node", nil, "prepare only the slots of the nodes with these `names`, which are on this machine")
	command.Flags().StringVar(&flags.options.PrepareStep, "step", "", "run only this `step`: create, or fill once all machines have created their shards (default both)")
	command.Flags().BoolVar(&flags.options.ResumesPreload, "resume", false, "complete the shards of an interrupted attempt, instead of refusing them")
	return flags.bindRole(command, nil, func(command *cobra.Command, workload *bench.Workload, target *bench.Target, _ []string) (err error) {
		if step := flags.options.PrepareStep; step != "" && step != bench.CreateStep && step != bench.FillStep {
			return fmt.Errorf("--step is %q: expected %s or %s", step, bench.CreateStep, bench.FillStep)
		}
		var share bench.Share
		if command.Flags().Changed("node") {
			if share, err = bench.FindNodeShare(command.Context(), target, *nodeNames); err != nil {
				return err
			}
		}
		return bench.Prepare(command.Context(), workload, target, share, flags.options)
	})
}

func newBenchCoordinateCommand() *cobra.Command {
	flags := &benchFlags{}
	command := &cobra.Command{
		Use:     "coordinate SCENARIO_DIRECTORY RECORD_DIRECTORY",
		Short:   "Step 2 on many machines: start the replay, sample the nodes and collect the records",
		Example: "  sunkv bench coordinate packed records --cluster cluster.json --listen :7900 --check-shards 20000",
		Args:    cobra.ExactArgs(2),
	}
	flags.addPolicyFlag(command)
	flags.addManualFaultsFlag(command)
	flags.addCheckFlag(command)
	address := command.Flags().String("listen", "", "`address` for the load processes, on a private network")
	startDelay := command.Flags().Duration("start-delay", 15*time.Second, "time until the replay starts, in which all nodes and load processes must learn of it")
	return flags.bindRole(command, []string{"listen"}, func(command *cobra.Command, workload *bench.Workload, target *bench.Target, arguments []string) error {
		if *startDelay < time.Second {
			return fmt.Errorf("--start-delay is %v: expected 1s or more", *startDelay)
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer listener.Close()
		return bench.Coordinate(command.Context(), workload, target, listener, *startDelay, arguments[0], flags.options)
	})
}

func newBenchLoadCommand() *cobra.Command {
	flags := &benchFlags{}
	command := &cobra.Command{
		Use:     "load SCENARIO_DIRECTORY",
		Short:   "Step 2 on many machines: wait for the coordinator, replay a share of the demand and upload its record",
		Example: "  sunkv bench load packed --cluster cluster.json --coordinator 10.0.0.9:7900 --node tokyo-1 --record tokyo-1.record",
		Args:    cobra.ExactArgs(1),
	}
	flags.addDiagnosticsFlag(command)
	coordinatorAddress := command.Flags().String("coordinator", "", "`address` on which the coordinator listens")
	recordPath := command.Flags().String("record", "", "keep the history and the metrics in this `file`")
	region := command.Flags().String("region", "", "replay only the demand of this `region` (default all)")
	part := command.Flags().Int("part", 1, "`number` of this process among those of the region, from 1")
	partCount := command.Flags().Int("parts", 1, "`count` of load processes in the region")
	nodeNames := command.Flags().StringSlice("node", nil, "replay only the demand of the nodes with these `names`, which are on this machine")
	for _, name := range []string{"region", "part", "parts"} {
		command.MarkFlagsMutuallyExclusive("node", name)
	}
	return flags.bindRole(command, []string{"coordinator", "record"}, func(command *cobra.Command, workload *bench.Workload, target *bench.Target, _ []string) (err error) {
		share := bench.Share{Region: *region, PartIndex: *part - 1, PartCount: *partCount}
		if command.Flags().Changed("node") {
			if share, err = bench.FindNodeShare(command.Context(), target, *nodeNames); err != nil {
				return err
			}
		}
		return bench.GenerateLoad(command.Context(), workload, target, share, *coordinatorAddress, *recordPath, flags.options)
	})
}

func newBenchReportCommand() *cobra.Command {
	flags := &benchFlags{}
	command := &cobra.Command{
		Use:     "report SCENARIO_DIRECTORY RECORD_DIRECTORY",
		Short:   "Step 3 on many machines: merge the records, read the final values and check the history",
		Example: "  sunkv bench report packed records --cluster cluster.json --json large.json",
		Args:    cobra.ExactArgs(2),
	}
	flags.addJSONFlag(command)
	return flags.bindRole(command, nil, func(command *cobra.Command, workload *bench.Workload, target *bench.Target, arguments []string) error {
		report, err := bench.MergeRecords(command.Context(), workload, target, arguments[0], flags.options)
		if err != nil {
			return err
		}
		return errors.Join(flags.writeReport(command, report), report.Err())
	})
}

func newBenchResetCommand() *cobra.Command {
	flags := &benchFlags{}
	command := &cobra.Command{
		Use:     "reset SCENARIO_DIRECTORY",
		Short:   "After a replay: undo its writes and moves, so that the same shards can be replayed without a preload",
		Example: "  sunkv bench reset monday --cluster cluster.json --changed-share 0.02",
		Args:    cobra.ExactArgs(1),
	}
	changedShare := command.Flags().Float64("changed-share", 0, "then write this `share` of each multi-region shard's size, which its retained copies miss")
	return flags.bindRole(command, nil, func(command *cobra.Command, workload *bench.Workload, target *bench.Target, _ []string) error {
		if !(*changedShare >= 0 && *changedShare <= 1) {
			return fmt.Errorf("--changed-share is %v: expected 0 to 1", *changedShare)
		}
		return bench.Reset(command.Context(), workload, target, *changedShare, flags.options.Progress)
	})
}
