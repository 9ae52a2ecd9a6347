package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"sunkv/internal/tools/scenario"
)

func init() { commandConstructors = append(commandConstructors, newScenarioCommand) }

func newScenarioCommand() *cobra.Command {
	command := &cobra.Command{Use: "scenario", Short: "Generate and check scenarios for sunkv bench"}
	command.AddCommand(newScenarioGenerateCommand(), &cobra.Command{
		Use:     "check DIRECTORY",
		Short:   "Validate every file of a scenario and summarize it",
		Example: "  sunkv scenario check ./hard",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return printScenarioSummary(command.Context(), command.OutOrStdout(), args[0])
		},
	})
	return command
}

func newScenarioGenerateCommand() *cobra.Command {
	var options scenario.GenerateOptions
	description := "Write a scenario into an empty or new directory.\n\nPresets:"
	for _, name := range scenario.PresetNames() {
		description += fmt.Sprintf("\n  %-10s %s", name, scenario.DescribePreset(name))
	}
	command := &cobra.Command{
		Use:     "generate PRESET DIRECTORY",
		Short:   "Write a scenario from a preset and a seed",
		Long:    description,
		Example: "  sunkv scenario generate hard ./hard --seed 7\n  sunkv bench ./hard",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			options.Preset = args[0]
			if err := scenario.Generate(args[1], options); err != nil {
				return err
			}
			return printScenarioSummary(command.Context(), command.OutOrStdout(), args[1])
		},
	}
	command.Flags().Int64Var(&options.Seed, "seed", 1, "random seed")
	command.Flags().IntVar(&options.ShardCount, "shards", 0, "number of shards (default: the preset's)")
	command.Flags().Float64Var(&options.DaySeconds, "day-seconds", 0, "real seconds per scenario day (default: the preset's)")
	command.Flags().Int64Var(&options.ShardBytes, "shard-bytes", 0, "mean size of a shard (default: the preset's)")
	command.Flags().IntVar(&options.DayOffset, "day-offset", 0, "for real-sizes, replay the same shards this many `days` later")
	return command
}

func printScenarioSummary(ctx context.Context, output io.Writer, directory string) error {
	loaded, err := scenario.Load(directory)
	if err != nil {
		return err
	}
	var sizeBytes, historyRowCount, readCount, writeCount int64
	for _, shard := range loaded.Shards {
		sizeBytes += shard.SizeBytes
	}
	for row, err := range loaded.ReadDemand() {
		switch {
		case err != nil:
			return err
		case ctx.Err() != nil:
			return ctx.Err()
		case row.Start.Before(loaded.ReplayStart):
			historyRowCount++
		default:
			readCount, writeCount = readCount+row.Reads, writeCount+row.Writes
		}
	}
	_, err = fmt.Fprintf(output, "%s: %d shards, %.1f MB, %d history rows\nreplay: %.0f s, %d reads, %d writes, %d hints, %d faults\n",
		directory, len(loaded.Shards), float64(sizeBytes)/1e6, historyRowCount,
		loaded.ToRealOffset(loaded.ReplayEnd).Seconds(), readCount, writeCount, len(loaded.Hints), len(loaded.Faults))
	return err
}
