package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

func newShardCheckCommand(admin *adminFlags, output *outputFlags) *cobra.Command {
	var request adminapi.CheckRequest
	command := &cobra.Command{
		Use:   "check NAME",
		Short: "Compare a shard's replicas now, and rebuild one that differs from the majority",
		Long: `A replica that differs serves no request until it is rebuilt. If sizes or indexes contradict the majority, or there is
none, the whole shard refuses requests until --keep names the right replica.

A rebuild keeps the replica's old records as an archive, until sunkv shard delete-archive.`,
		Example: "  sunkv shard check acme\n  sunkv shard check acme --keep tokyo-1",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			client, err := admin.newClient()
			if err != nil {
				return err
			}
			request.Name = args[0]
			if err := client.Post(command.Context(), "/v1/shard/check", request, nil); err != nil {
				return err
			}
			report, err := waitForCheck(command.Context(), client, request.Name, command.ErrOrStderr())
			if err == nil {
				err = output.printResult(command, report, func(writer io.Writer) { printCheckReport(writer, report) })
			}
			switch {
			case err != nil:
				return err
			case report.Result == adminapi.CheckDifferent:
				return fmt.Errorf("replicas of shard %q differ: %s; --keep NODE replaces all others with that node's records", report.Name, report.Reason)
			case report.Result == adminapi.CheckIncomplete:
				return fmt.Errorf("the check of shard %q is incomplete: %s", report.Name, report.Reason)
			}
			return nil
		},
	}
	command.Flags().StringVar(&request.KeepNode, "keep", "", "rebuild every replica that differs from the one on this `node`")
	return command
}

// waitForCheck reports to progress every few seconds.
func waitForCheck(ctx context.Context, client *adminapi.Client, name string, progress io.Writer) (adminapi.CheckReport, error) {
	const pollInterval, pollsPerProgress = 200 * time.Millisecond, 25
	for pollCount := 1; ; pollCount++ {
		var report adminapi.CheckReport
		if err := client.Get(ctx, "/v1/shard/check?name="+url.QueryEscape(name), &report); err != nil || report.Result != adminapi.CheckRunning {
			return report, err
		}
		if pollCount%pollsPerProgress == 0 {
			fmt.Fprintf(progress, "compared %s of %s; replicas asked to rebuild: %d\n",
				humanize.Bytes(report.CheckedBytes), humanize.Bytes(report.SizeBytes), len(report.RebuiltNodes))
		}
		time.Sleep(pollInterval)
	}
}

func printCheckReport(output io.Writer, report adminapi.CheckReport) {
	fmt.Fprintf(output, "Shard %q at index %d: %s.\n", report.Name, report.Index, report.Result)
	if report.Result == adminapi.CheckRepaired {
		fmt.Fprintf(output, "Rebuilt: %s.\n", strings.Join(report.RebuiltNodes, ", "))
	}
	if report.Result == adminapi.CheckUnverified {
		fmt.Fprintf(output, "Reason: %s.\n", report.Reason)
	}
	table := newTable(output)
	defer table.Flush()
	fmt.Fprintln(table, "NODE\tVOTER\tCHECKSUM\tBYTES\tDAMAGED")
	for _, replica := range report.Replicas {
		fmt.Fprintf(table, "%s\t%t\t%s\t%d\t%t\n", replica.Node, replica.IsVoter, cmp.Or(replica.Checksum, "not compared"), replica.SizeBytes, replica.IsDamaged)
	}
}
