package main

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"sunkv/internal/bench"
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

func newBenchPrepareCommand() *cobra.Command {
	flags := &benchFlags{}
	command := &cobra.Command{
		Use:     "prepare SCENARIO_DIRECTORY",
		Short:   "Step 1 on many machines: preload a running cluster and import the history",
		Example: "  sunkv bench prepare scenarios/large --cluster cluster.json",
		Args:    cobra.ExactArgs(1),
	}
	return flags.bindRole(command, nil, func(command *cobra.Command, workload *bench.Workload, target *bench.Target, _ []string) error {
		return bench.Prepare(command.Context(), workload, target, flags.options.Progress)
	})
}

func newBenchCoordinateCommand() *cobra.Command {
	flags := &benchFlags{}
	command := &cobra.Command{
		Use:     "coordinate SCENARIO_DIRECTORY",
		Short:   "Step 2 on many machines: start the replay, serve its clock and sample the nodes",
		Example: "  sunkv bench coordinate scenarios/large --cluster cluster.json --clock-address 10.0.0.9:7900 --record coordinator.record",
		Args:    cobra.ExactArgs(1),
	}
	flags.addPolicyFlag(command)
	flags.addManualFaultsFlag(command)
	clockAddress := command.Flags().String("clock-address", "", "`address` on which to tell load processes the replay's time")
	recordPath := command.Flags().String("record", "", "write the samples to this `file`")
	startDelay := command.Flags().Duration("start-delay", 30*time.Second, "time until the replay starts, in which all load processes must get ready")
	return flags.bindRole(command, []string{"clock-address", "record"}, func(command *cobra.Command, workload *bench.Workload, target *bench.Target, _ []string) error {
		if *startDelay < time.Second {
			return fmt.Errorf("--start-delay is %v: expected 1s or more", *startDelay)
		}
		listener, err := net.Listen("tcp", *clockAddress)
		if err != nil {
			return fmt.Errorf("--clock-address: %w", err)
		}
		defer listener.Close()
		return bench.Coordinate(command.Context(), workload, target, listener, *startDelay, *recordPath, flags.options)
	})
}

func newBenchLoadCommand() *cobra.Command {
	flags := &benchFlags{}
	command := &cobra.Command{
		Use:     "load SCENARIO_DIRECTORY",
		Short:   "Step 2 on many machines: replay a share of the demand and record it",
		Example: "  sunkv bench load scenarios/large --cluster cluster.json --clock-address 10.0.0.9:7900 --region tokyo --part 1 --parts 2 --record tokyo-1.record",
		Args:    cobra.ExactArgs(1),
	}
	flags.addDiagnosticsFlag(command)
	clockAddress := command.Flags().String("clock-address", "", "`address` of the coordinator's clock")
	recordPath := command.Flags().String("record", "", "write the history and the metrics to this `file`")
	region := command.Flags().String("region", "", "replay only the demand of this `region` (default all)")
	part := command.Flags().Int("part", 1, "`number` of this process among those of the region, from 1")
	partCount := command.Flags().Int("parts", 1, "`count` of load processes in the region")
	nodeName := command.Flags().String("node", "", "replay only the demand that the node with this `name` serves; run one such process for each node")
	for _, name := range []string{"region", "part", "parts"} {
		command.MarkFlagsMutuallyExclusive("node", name)
	}
	return flags.bindRole(command, []string{"clock-address", "record"}, func(command *cobra.Command, workload *bench.Workload, target *bench.Target, _ []string) (err error) {
		share := bench.Share{Region: *region, PartIndex: *part - 1, PartCount: *partCount}
		if *nodeName != "" {
			if share, err = bench.FindNodeShare(target, *nodeName); err != nil {
				return err
			}
		}
		return bench.GenerateLoad(command.Context(), workload, target, share, *clockAddress, *recordPath, flags.options)
	})
}

func newBenchReportCommand() *cobra.Command {
	flags := &benchFlags{}
	command := &cobra.Command{
		Use:     "report SCENARIO_DIRECTORY RECORD...",
		Short:   "Step 3 on many machines: merge the records, read the final values and check the history",
		Example: "  sunkv bench report scenarios/large *.record --cluster cluster.json --check-shards 20000 --json large.json",
		Args:    cobra.MinimumNArgs(2),
	}
	flags.addReportFlags(command)
	return flags.bindRole(command, nil, func(command *cobra.Command, workload *bench.Workload, target *bench.Target, recordPaths []string) error {
		report, err := bench.MergeRecords(command.Context(), workload, target, recordPaths, flags.options)
		if err != nil {
			return err
		}
		return errors.Join(flags.writeReport(command, report), report.Err())
	})
}
