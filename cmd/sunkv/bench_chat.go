package main

import (
	"cmp"
	"errors"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"sunkv/internal/tools/bench"
	"sunkv/internal/tools/chatload"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/netemu"
)

func newBenchChatCommand() *cobra.Command {
	flags := &benchFlags{}
	command := &cobra.Command{
		Use:   "chat WORKLOAD",
		Short: "Run the users of a chat and documents product on shards of real sizes, and check every answer",
		Long: "WORKLOAD is a JSON file, or one of " + strings.Join(chatload.ListBuiltInWorkloads(), ", ") + `.
Starts a cluster behind an emulated network, preloads it and runs the users in real time. The exit status is 1 after a wrong answer.`,
		Example: "  sunkv bench chat surprise --seed 7 --json surprise.json",
		Args:    cobra.ExactArgs(1),
	}
	flags.addClusterFlag(command)
	flags.addManualFaultsFlag(command)
	flags.addJSONFlag(command)
	local := addLocalClusterFlags(command)
	addNodeFlags(command, local)
	seed := command.Flags().Uint64("seed", 0, "seed of all random choices (default the workload's)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		workload, err := chatload.ReadWorkload(arguments[0])
		if err = cmp.Or(err, flags.validate(command)); err != nil {
			return err
		}
		workload.Seed = cmp.Or(*seed, workload.Seed)
		// A collection in the load generator delays requests, which count as slow.
		debug.SetGCPercent(400)
		progress := loadgen.NewProgress(command.ErrOrStderr())
		run := func(target *bench.Target) error {
			report, err := chatload.Run(command.Context(), workload, target, progress)
			if report == nil {
				return err
			}
			return errors.Join(err, report.Print(command.OutOrStdout()), flags.writeJSON(report), report.Err())
		}
		if flags.clusterPath == "" {
			shape := devcluster.Options{Regions: netemu.DefaultRegions, RTTMillis: netemu.DefaultRTTMillis, NodesPerRegion: workload.NodesPerRegion}
			return bench.RunOnNewCluster(command.Context(), *local, shape, progress, run)
		}
		target, err := flags.loadTarget()
		if err != nil {
			return err
		}
		return run(target)
	}
	return command
}
