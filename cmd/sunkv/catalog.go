package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

func init() { commandConstructors = append(commandConstructors, newCatalogCommand) }

func newCatalogCommand() *cobra.Command {
	command := &cobra.Command{Use: "catalog", Short: "Repair the record of all nodes and shards", Example: "  sunkv catalog recover --dry-run"}
	command.AddCommand(newCatalogRecoverCommand(addAdminFlags(command), addOutputFlags(command)))
	return command
}

func newCatalogRecoverCommand(admin *adminFlags, output *outputFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild the parts of the catalog whose quorum is permanently lost",
		Long: `Rebuild each catalog shard without a quorum from its newest copy and from what all responding nodes hold, and admit the
nodes that wait to join. It first shows the plan, and asks. Run it again if it is interrupted.`,
		Example: "  sunkv catalog recover --dry-run\n  sunkv catalog recover",
		Args:    cobra.NoArgs,
	}
	confirm := addConfirmation(command)
	isDryRun := command.Flags().Bool("dry-run", false, "only show the plan")
	isForced := command.Flags().Bool("force", false, "recover even if the silent nodes may hold all replicas of a shard")
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, _ []string) error {
		var plan adminapi.CatalogPlan
		if err := client.Get(command.Context(), "/v1/catalog/recovery", &plan); err != nil {
			return err
		}
		if *isDryRun || len(plan.Shards) == 0 {
			return output.printResult(command, plan, func(writer io.Writer) { printCatalogPlan(writer, plan) })
		}
		printCatalogPlan(command.ErrOrStderr(), plan)
		if err := confirm("catalog"); err != nil {
			return err
		}
		if err := recoverCatalog(command, client, &plan, *isForced); err != nil {
			return err
		}
		return output.printResult(command, plan, func(writer io.Writer) {
			fmt.Fprintf(writer, "Recovered %s. Other shards that have lost their quorum need sunkv recover.\n", english.Plural(len(plan.Shards), "catalog shard", ""))
		})
	})
	return command
}

func recoverCatalog(command *cobra.Command, client *adminapi.Client, plan *adminapi.CatalogPlan, isForced bool) error {
	request := adminapi.RecoverCatalog{IsForced: isForced}
	for _, lost := range plan.Shards {
		request.IDs = append(request.IDs, lost.ID)
	}
	ctx, stop := startProgress(command, func(context.Context) string { return "Recovering the catalog" })
	err := client.Post(ctx, "/v1/catalog/recover", request, plan)
	stop()
	if refusal := (*adminapi.Error)(nil); errors.As(err, &refusal) && refusal.StatusCode == http.StatusConflict {
		return fmt.Errorf("the catalog is not recovered: %w", err)
	} else if err != nil {
		return fmt.Errorf("the recovery is incomplete, and running it again continues it: %w", err)
	}
	if plan.ReservedNameCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Only a backup knows of %s, which sunkv shard list shows as reserved: start the silent nodes, or run sunkv restore.\n",
			english.Plural(plan.ReservedNameCount, "shard", ""))
	}
	if plan.BackupError != "" {
		fmt.Fprintf(command.ErrOrStderr(), "Shards of which only a backup knows may read as empty until sunkv restore, because a backup is unreadable: %s\n", plan.BackupError)
	}
	return nil
}

func printAbsentNodes(output io.Writer, plan adminapi.CatalogPlan) {
	fmt.Fprintf(output, "No answer from: %s\n", cmp.Or(strings.Join(plan.SilentNodes, ", "), "none"))
	fmt.Fprintf(output, "Waiting to join: %s\n", cmp.Or(strings.Join(plan.JoiningNodes, ", "), "none"))
}

func printCatalogPlan(output io.Writer, plan adminapi.CatalogPlan) {
	if len(plan.Shards) == 0 {
		fmt.Fprintln(output, "A quorum of every catalog shard answers, so the catalog needs no recovery.")
		return
	}
	table := newTable(output)
	fmt.Fprintln(table, "CATALOG SHARD WITHOUT A QUORUM\tNEWEST COPY")
	for _, lost := range plan.Shards {
		fmt.Fprintf(table, "%s\t%s\n", lost.Name, cmp.Or(lost.SourceNode, "none"))
	}
	table.Flush()
	printAbsentNodes(output, plan)
	fmt.Fprint(output, `
MAY BE LOST: shards, drops and settings that no responding node knows of. Such a shard's name reads as empty until one
of its nodes returns. A silent node that a waiting one replaces is given up, as by sunkv node accept-loss.
The nodes that do not answer must be stopped: behind a partition they would keep using the old catalog.
`)
	fmt.Fprint(output, "\n"+usersNotice)
	printBackupNotice(output, plan)
}
