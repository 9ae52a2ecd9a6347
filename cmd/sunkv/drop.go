package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

// addConfirmation adds --yes to command. Unless that is set, the result makes the user type name.
func addConfirmation(command *cobra.Command) (confirm func(name string) error) {
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	return func(name string) error {
		if *isConfirmed {
			return nil
		}
		fmt.Fprintf(command.ErrOrStderr(), "Type %q to continue: ", name)
		// The main function catches SIGINT, so the read must not block this goroutine.
		answers := make(chan string, 1)
		go func() {
			line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n')
			answers <- strings.TrimRight(line, "\r\n")
		}()
		select {
		case <-command.Context().Done():
			return command.Context().Err()
		case answer := <-answers:
			if answer != name {
				return fmt.Errorf("nothing was changed: the answer is %q, expected %q (scripts can pass --yes)", answer, name)
			}
			return nil
		}
	}
}

func newShardDropCommand(admin *adminFlags, output *outputFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "drop NAME",
		Short: "Delete a shard with every replica and copy",
		Long: `Delete a shard with every replica, log, copy, archive and forecast. A node that is down deletes its part when it returns.
Afterwards the name reads as empty, and the next write to it creates a new shard in the same allowed regions.`,
		Example: "  sunkv shard drop acme",
		Args:    cobra.ExactArgs(1),
	}
	confirm := addConfirmation(command)
	isForced := command.Flags().Bool("force", false, "drop it even if it has lost its quorum; its silent nodes must be stopped")
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, args []string) error {
		copies, err := fetchCopies(command.Context(), client, args[0])
		if err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "This permanently deletes shard %q (id %s):\n", copies.Name, copies.ID)
		printCopies(command.ErrOrStderr(), copies)
		if err := confirm(copies.Name); err != nil {
			return err
		}
		if err := dropDetachedShards(command.Context(), client, copies.DetachedNames, *isForced); err != nil {
			return err
		}
		request := adminapi.Drop{Name: copies.Name, ID: copies.ID, IsForced: *isForced}
		for _, held := range copies.Copies {
			if held.PredecessorID != "" && !slices.Contains(request.PredecessorIDs, held.PredecessorID) {
				request.PredecessorIDs = append(request.PredecessorIDs, held.PredecessorID)
			}
		}
		if err := client.Post(command.Context(), "/v1/shard/drop", request, &copies); err != nil && (len(copies.DetachedNames) == 0 || !adminapi.HasStatus(err, http.StatusNotFound)) {
			return err
		}
		// A restore may have created another one since the first listing.
		remaining, err := fetchCopies(command.Context(), client, copies.Name)
		if err == nil {
			err = dropDetachedShards(command.Context(), client, remaining.DetachedNames, *isForced)
		}
		if err != nil && !adminapi.HasStatus(err, http.StatusNotFound) {
			return fmt.Errorf("shard %q is dropped, but perhaps not all its archives, so run this again: %w", copies.Name, err)
		}
		return output.printResult(command, copies, func(writer io.Writer) {
			fmt.Fprintf(writer, "Dropped shard %q.\n", copies.Name)
			printPendingDeletions(writer, copies.SilentNodes)
		})
	})
	return command
}

func dropDetachedShards(ctx context.Context, client *adminapi.Client, names []string, isForced bool) error {
	for _, name := range names {
		if err := client.Post(ctx, "/v1/shard/drop", adminapi.Drop{Name: name, IsForced: isForced}, nil); err != nil && !adminapi.HasStatus(err, http.StatusNotFound) {
			return fmt.Errorf("drop shard %q: %w", name, err)
		}
	}
	return nil
}

func newShardRecoverCommand(admin *adminFlags, output *outputFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover NAME",
		Short: "Restart a shard whose quorum is permanently lost, from its newest copy",
		Long: `Replace a shard whose quorum is permanently lost by a new one with the records of its newest replica or retained copy.
Acknowledged writes can be lost: the command first says which, and asks. Run it again if it is interrupted.`,
		Example: "  sunkv shard recover acme --dry-run\n  sunkv shard recover acme",
		Args:    cobra.ExactArgs(1),
	}
	confirm := addConfirmation(command)
	isDryRun := command.Flags().Bool("dry-run", false, "only show the plan")
	archiveID := command.Flags().String("archive", "", "start from the archive or the replica with this `id`, from sunkv shard copies or a refused recovery")
	regions := command.Flags().StringSlice("regions", nil, "allowed `regions` that replace the shard's own")
	ignoresBackups := addIgnoreBackupsFlag(command)
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, args []string) error {
		var plan adminapi.RecoveryPlan
		if err := client.Get(command.Context(), "/v1/shard/recovery?"+url.Values{"name": args, "archive": {*archiveID}}.Encode(), &plan); err != nil {
			return err
		}
		if *isDryRun {
			return output.printResult(command, plan, func(writer io.Writer) { printRecoveryPlan(writer, plan) })
		}
		printRecoveryPlan(command.ErrOrStderr(), plan)
		if err := confirm(plan.Name); err != nil {
			return err
		}
		result, err := runRecovery(command, client, plan, *regions, *ignoresBackups)
		if err != nil {
			return err
		}
		return output.printResult(command, result, func(writer io.Writer) {
			if result.IsReserved {
				printRenewedReservation(writer, result.Name)
				return
			}
			if result.BackupID != "" {
				fmt.Fprintf(writer, "Loaded the backup %s.\n", result.BackupID)
			}
			fmt.Fprintf(writer, "Recovered shard %q with %s. Its new id is %s.\n", result.Name, humanize.Bytes(result.SizeBytes), result.ID)
		})
	})
	return command
}

func runRecovery(command *cobra.Command, client *adminapi.Client, plan adminapi.RecoveryPlan, regions []string, ignoresBackups bool) (result adminapi.Restored, err error) {
	ctx, stop := startProgress(command, func(ctx context.Context) string {
		// The new shard may not exist yet, and then has no size.
		shard, _ := fetchShard(ctx, client, plan.Name)
		return fmt.Sprintf("Recovering: %s of %s", humanize.Bytes(shard.SizeBytes), humanize.Bytes(plan.Source.SizeBytes))
	})
	defer stop()
	request := adminapi.Recover{Name: plan.Name, ID: plan.ID, SourceNode: plan.Source.Node, ArchiveID: plan.Source.ArchiveID, Regions: regions, IgnoresBackups: ignoresBackups}
	err = client.Post(ctx, "/v1/shard/recover", request, &result)
	return result, err
}

func printRecoveryPlan(output io.Writer, plan adminapi.RecoveryPlan) {
	fmt.Fprintf(output, "Shard %q (id %s) has no quorum. What remains of it:\n", plan.Name, plan.ID)
	printCopies(output, plan.Copies)
	source := plan.Source
	if source.Node == "" {
		fmt.Fprintln(output, "\nNo node that answers has finished its restore. Those replicas will be deleted, and the name reserved for another restore.")
		fmt.Fprintln(output, "MAY BE LOST: every write since, if the other voters had finished it. The nodes that do not answer must be stopped.")
		return
	}
	fmt.Fprintf(output, "\nA new shard will start from the %s on %s, which ends at index %d. All other copies and archives are then deleted.\n", formatCopyKind(source), source.Node, source.Index)
	if source.IsDamaged {
		fmt.Fprintf(output, "Its records do not match their sum, so the recovery needs --archive %s.\n", source.ArchiveID)
	}
	fmt.Fprintf(output, "MAY BE LOST: every write that it lacks, even if it was acknowledged. Its last change: %s.\n", formatChangeTime(source))
	if plan.BackupConflict != "" {
		fmt.Fprintf(output, "BACKUPS: unless their records are the same, the recovery is %s.\n", plan.BackupConflict)
	} else if plan.BackupID != "" {
		fmt.Fprintf(output, "BACKUPS: the backup %s is later. If its records differ, it is the source instead, unless you pass --ignore-backups.\n", plan.BackupID)
	}
	for _, held := range plan.Copies.Copies {
		if held.Kind == adminapi.CopyKindQuarantined && held.ArchiveID != source.ArchiveID {
			fmt.Fprintf(output, "The quarantined replica on %s may be damaged, and ends at index %d. --archive %s selects it, here and in sunkv backup.\n", held.Node, held.Index, held.ArchiveID)
		}
	}
	fmt.Fprintln(output, "The nodes that do not answer must be stopped. If they still run behind a partition, they keep accepting")
	fmt.Fprintln(output, "writes, which the new shard lacks too. Unless they have, their data of this shard is deleted when they return.")
}
