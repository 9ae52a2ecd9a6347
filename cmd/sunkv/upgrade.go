package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

func init() { commandConstructors = append(commandConstructors, newUpgradeCommand) }

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{Use: "upgrade", Short: "Follow and finalize a rolling upgrade", Example: "  sunkv upgrade status\n  sunkv upgrade finalize"}
	command.AddCommand(newUpgradeFinalizeCommand(), newQueryCommand(&cobra.Command{
		Use: "status", Short: "List the nodes' versions, and what blocks finalizing", Example: "  sunkv upgrade status --json",
	}, "/v1/upgrade", printUpgradeStatus))
	return command
}

func newUpgradeFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Raise the cluster version once all nodes run the new binary",
		Long: `Enable the commands, settings and formats of the new binary. This cannot be undone: afterwards the previous binary
refuses to start. A node that is down follows when it returns. Run the command again if it is interrupted.`,
		Example: "  sunkv upgrade finalize\n  sunkv upgrade finalize --skip tokyo-3",
		Args:    cobra.NoArgs,
	}
	admin, output := addAdminFlags(command), addOutputFlags(command)
	skippedNames := command.Flags().StringSlice("skip", nil, "`names` of nodes that are down and last ran the previous binary; they can return only with the new one")
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, _ []string) error {
		var status adminapi.UpgradeStatus
		if err := client.Post(command.Context(), "/v1/upgrade/finalize", adminapi.FinalizeUpgrade{SkippedNames: *skippedNames}, &status); err != nil {
			return err
		}
		return output.printResult(command, status, func(writer io.Writer) {
			fmt.Fprintf(writer, "The cluster has version %d, which is final.\n", status.ClusterVersion)
			for _, node := range status.Nodes {
				if node.ActiveVersion < status.ClusterVersion {
					fmt.Fprintf(writer, "  node %s has not confirmed it, and follows once it connects with a binary that supports it\n", node.Name)
				}
			}
		})
	})
	return command
}

func printUpgradeStatus(output io.Writer, status *adminapi.UpgradeStatus) {
	fmt.Fprintf(output, "The cluster has version %d. ", status.ClusterVersion)
	switch {
	case status.TargetVersion == status.ClusterVersion:
		fmt.Fprintln(output, "No node supports a later one.")
	case slices.ContainsFunc(status.Nodes, func(node adminapi.NodeVersions) bool { return node.Blocker != "" }):
		fmt.Fprintf(output, "Version %d cannot be finalized yet.\n", status.TargetVersion)
	default:
		fmt.Fprintf(output, "All nodes support version %d: enable it with sunkv upgrade finalize, which cannot be undone.\n", status.TargetVersion)
	}
	for _, node := range status.Nodes {
		if cause := cmp.Or(node.Incompatibility, node.Blocker); cause != "" {
			fmt.Fprintf(output, "  %s\n", cause)
		}
	}
	table := newTable(output)
	defer table.Flush()
	fmt.Fprintln(table, "\nNAME\tREGION\tBINARY\tSUPPORTS UP TO\tACTIVE")
	for _, node := range status.Nodes {
		switch {
		case node.HasAnswered:
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\n", node.Name, node.Region, node.Binary, node.MaxVersion, node.ActiveVersion)
		case node.Incompatibility != "":
			fmt.Fprintf(table, "%s\t%s\tincompatible\t-\t-\n", node.Name, node.Region)
		case status.TargetVersion == status.ClusterVersion:
			// MaxVersion is never below ClusterVersion, even for a node that finalize has skipped.
			fmt.Fprintf(table, "%s\t%s\tno answer\t-\t-\n", node.Name, node.Region)
		default:
			fmt.Fprintf(table, "%s\t%s\tno answer\t%d\t-\n", node.Name, node.Region, node.MaxVersion)
		}
	}
}
