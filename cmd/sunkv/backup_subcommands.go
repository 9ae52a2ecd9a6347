package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
)

func addBackupSubcommands(parent *cobra.Command, admin *adminFlags, output *outputFlags) {
	parent.AddCommand(&cobra.Command{
		Use: "list URL", Short: "List the backups in an object store", Example: "  sunkv backup list s3://backups/chat", Args: cobra.ExactArgs(1),
		RunE: admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, args []string) error {
			var backups []adminapi.ListedBackup
			if err := client.Post(command.Context(), "/v1/backups/list", adminapi.BackupSelection{Destination: args[0]}, &backups); err != nil {
				return err
			}
			return output.printResult(command, backups, func(writer io.Writer) { printBackups(writer, backups) })
		}),
	}, &cobra.Command{
		Use: "status", Short: "Show the cluster's backup and restore jobs, and its schedule", Example: "  sunkv backup status", Args: cobra.NoArgs,
		RunE: admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, _ []string) error {
			var status adminapi.BackupStatus
			if err := client.Get(command.Context(), "/v1/backups/status", &status); err != nil {
				return err
			}
			return output.printResult(command, status, func(writer io.Writer) { printBackupStatus(writer, status) })
		}),
	}, &cobra.Command{
		Use: "cancel [JOB]", Short: "End the running backup, or another job", Example: "  sunkv backup cancel", Args: cobra.MaximumNArgs(1),
		RunE: admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, args []string) error {
			var job adminapi.BackupJob
			if err := client.Post(command.Context(), "/v1/backups/cancel", adminapi.BackupSelection{JobID: append(args, "")[0]}, &job); err != nil {
				return err
			}
			return output.printResult(command, job, func(writer io.Writer) { fmt.Fprintf(writer, "Canceled the %s %s.\n", job.Kind, job.ID) })
		}),
	}, &cobra.Command{
		Use: "unschedule", Short: "Delete the schedule of backups", Example: "  sunkv backup unschedule", Args: cobra.NoArgs,
		RunE: admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, _ []string) error {
			if err := client.Post(command.Context(), "/v1/backups/unschedule", struct{}{}, nil); err != nil {
				return err
			}
			return output.printResult(command, struct{}{}, func(writer io.Writer) { fmt.Fprintln(writer, "No backup is scheduled.") })
		}),
	}, &cobra.Command{
		Use: "keygen FILE", Short: "Create a key that encrypts backups", Example: "  sunkv backup keygen backup.key", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			fingerprint, err := writeBackupKey(args[0])
			if err != nil {
				return err
			}
			return output.printResult(command, map[string]string{"file": args[0], "fingerprint": fingerprint}, func(writer io.Writer) {
				fmt.Fprintf(writer, "Wrote the key %s to %s. Set %s to its path on every node, and keep a copy outside the cluster: no encrypted backup can be restored without it.\n",
					fingerprint, args[0], backuprepository.KeyFileVariable)
			})
		},
	})
}

// writeBackupKey never replaces a file, which may hold the key of existing backups.
func writeBackupKey(path string) (fingerprint string, err error) {
	content, fingerprint, err := backuprepository.GenerateKey()
	if err != nil {
		return "", err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return "", err
	}
	_, err = file.WriteString(content)
	return fingerprint, errors.Join(err, file.Sync(), file.Close())
}

func printBackups(output io.Writer, backups []adminapi.ListedBackup) {
	table := newTable(output)
	fmt.Fprintln(table, "ID\tSTATE\tSHARDS\tSIZE\tWRITTEN\tENCRYPTED\tUNCONFIRMED")
	for _, backup := range backups {
		state := adminapi.BackupJobIncomplete
		if backup.IsComplete {
			state = adminapi.BackupJobComplete
		}
		if backup.Error != "" {
			fmt.Fprintf(table, "%s\tunreadable\t%s\n", backup.ID, backup.Error)
		} else {
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%t\t%t\n", backup.ID, state, backup.SucceededCount, humanize.Bytes(backup.SizeBytes), humanize.Bytes(backup.TransferredBytes),
				backup.IsEncrypted, backup.IsUnconfirmed)
		}
	}
	table.Flush()
}

func printBackupStatus(output io.Writer, status adminapi.BackupStatus) {
	for _, job := range status.Jobs {
		printJob(output, job)
	}
	if status.LastCompleteStart.IsZero() {
		fmt.Fprintln(output, "The cluster has completed no backup to an object store.")
	} else {
		fmt.Fprintf(output, "The last complete backup began at %s.\n", status.LastCompleteStart.Format(time.RFC3339))
	}
	if status.ScheduleWarning != "" {
		fmt.Fprintf(output, "Warning: %s. Restore what you need, and then run sunkv backup with --every again, or sunkv backup unschedule.\n", status.ScheduleWarning)
	}
	printSchedule(output, status)
}

func printSchedule(output io.Writer, status adminapi.BackupStatus) {
	if schedule := status.Schedule; schedule == nil {
		fmt.Fprintln(output, "No backup is scheduled.")
	} else {
		fmt.Fprintf(output, "A backup to %s starts every %v, next at %s.\n", schedule.Destination, time.Duration(schedule.IntervalSeconds*float64(time.Second)), status.NextStart.Format(time.RFC3339))
	}
}
