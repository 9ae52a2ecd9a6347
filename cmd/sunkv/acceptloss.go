package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

func newNodeAcceptLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-loss NAME...",
		Short: "Stop waiting for silent nodes, at the risk of losing writes that only they have",
		Long: `After a reboot, a node may need a silent node's answer to prove that its own data directory is not an old copy.
Its shards refuse requests meanwhile, and sunkv status names the silent node. This command ends that wait for all shards.

Nothing is lost unless a waiting node really runs on an old copy. In that case the writes that only the silent nodes
and learners have are lost, and the replicas that hold them are rebuilt. Name every silent node, so that none of them
can serve such writes when it returns. The command refuses while any responding node hears a named one. It does not need
the catalog.`,
		Example: "  sunkv node accept-loss singapore-1",
		Args:    cobra.MinimumNArgs(1),
	}
	admin := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, names []string) error {
		client, err := admin.newClient()
		if err != nil {
			return err
		}
		var acceptance adminapi.Acceptance
		if err := client.Post(command.Context(), "/v1/node/accept-loss", adminapi.AcceptLoss{Names: names}, &acceptance); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "These nodes no longer wait: %s.\n", strings.Join(acceptance.AppliedNodes, ", "))
		if len(acceptance.UnreachedNodes) > 0 {
			fmt.Fprintf(command.OutOrStdout(), "These nodes did not answer, and may still wait: %s.\n", strings.Join(acceptance.UnreachedNodes, ", "))
		}
		fmt.Fprint(command.ErrOrStderr(), usersNotice)
		return nil
	}
	return command
}
