package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"sunkv/internal/placement/planner"
	"sunkv/internal/tools/estimate"
	"sunkv/internal/tools/scenario"
)

func init() { commandConstructors = append(commandConstructors, newEstimateCommand) }

func newEstimateCommand() *cobra.Command {
	var policy, tuning string
	var discardCopies, hasBoundedClocks bool
	command := &cobra.Command{
		Use:   "estimate DIR",
		Short: "Estimate a scenario's metrics offline, with the real forecaster and planner",
		Long: "Replay a scenario through the forecaster and the planner in seconds, without a cluster. The estimate leaves out\n" +
			"CPU, queues on links and faults: confirm it with sunkv bench.",
		Example: "  sunkv estimate ./standard --policy reactive\n  sunkv estimate ./standard --tuning '{\"WriteCostPerMs\": 0.02}'",
		Args:    cobra.ExactArgs(1),
	}
	output := addOutputFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		options := estimate.Options{Policy: planner.Policy(policy), Tuning: planner.DefaultTuning(planner.Policy(policy)), DiscardCopies: discardCopies, HasBoundedClocks: hasBoundedClocks}
		if !slices.Contains(planner.Policies, options.Policy) {
			return fmt.Errorf("--policy is %q: expected one of %v", policy, planner.Policies)
		}
		decoder := json.NewDecoder(strings.NewReader(tuning))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&options.Tuning); err != nil {
			return fmt.Errorf("--tuning is %q: %w", tuning, err)
		}
		source, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		report, err := estimate.Run(command.Context(), source, options)
		if err != nil {
			return err
		}
		return output.printResult(command, report, report.Print)
	}
	command.Flags().StringVar(&policy, "policy", string(planner.Predictive), "predictive, reactive, static or static-readers")
	command.Flags().StringVar(&tuning, "tuning", "{}", "JSON object that overrides the planner's weights")
	command.Flags().BoolVar(&discardCopies, "discard-copies", false, "estimate without retained copies")
	command.Flags().BoolVar(&hasBoundedClocks, "bounded-clocks", false, "estimate with visibility times for all writes of shards with readers")
	return command
}
