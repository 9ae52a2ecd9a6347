package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

const progressPollInterval = 500 * time.Millisecond

func init() { commandConstructors = append(commandConstructors, newInitCommand) }

// pollWithProgress calls check until it returns no progress text or an error, and prints each text that is new.
func pollWithProgress(ctx context.Context, output io.Writer, check func() (progress string, err error)) error {
	for previous := ""; ; {
		progress, err := check()
		if ctx.Err() != nil && previous != "" {
			return fmt.Errorf("stopped waiting (%w): %s", context.Cause(ctx), previous)
		}
		if progress == "" || err != nil {
			return err
		}
		if progress != previous {
			fmt.Fprintln(output, "Waiting:", progress)
		}
		previous = progress
		select {
		case <-time.After(progressPollInterval):
		case <-ctx.Done():
		}
	}
}

// retryWhileUnavailable repeats request while the node answers with status 503, or does not listen yet.
func retryWhileUnavailable(ctx context.Context, output io.Writer, request func() error) error {
	return pollWithProgress(ctx, output, func() (string, error) {
		err := request()
		if adminapi.HasStatus(err, http.StatusServiceUnavailable) || errors.Is(err, syscall.ECONNREFUSED) {
			return err.Error(), nil
		}
		return "", err
	})
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Form a cluster from running nodes in at least three regions",
		Long: `Form a cluster from the nodes that are connected through their --join addresses, and wait until the asked node serves.
On an initialized cluster it changes nothing. Nodes that start later join by themselves, in a new region after sunkv region add.`,
		Example: "  sunkv init --admin db1:7001 --certs-dir certs/admin --link-mbit-s 10000",
		Args:    cobra.NoArgs,
	}
	admin, buildPatch := addAdminFlags(command), addSettingsFlags(command)
	nodeCount := command.Flags().Uint("nodes", 0, "first wait until this many nodes, the asked one included, have it in --join")
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait")
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := admin.newClient()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		for _, request := range []func() error{
			func() error { return client.Post(ctx, fmt.Sprint("/v1/init?nodes=", *nodeCount), buildPatch(), nil) },
			func() error { return client.Get(ctx, "/readyz", nil) },
		} {
			if err := retryWhileUnavailable(ctx, command.ErrOrStderr(), request); err != nil {
				return err
			}
		}
		fmt.Fprintln(command.OutOrStdout(), "The cluster is initialized.")
		return nil
	}
	return command
}

func newNodeListCommand() *cobra.Command {
	return newQueryCommand(&cobra.Command{Use: "list", Short: "List the cluster's nodes", Example: "  sunkv node list --json"}, "/v1/nodes", printNodes)
}

func printNodes(output io.Writer, list *adminapi.NodeList) {
	table := newTable(output)
	defer table.Flush()
	fmt.Fprintln(table, "NAME\tREGION\tZONE\tHEALTH\tCLIENT ADDRESS\tADMIN ADDRESS\tLEADERS\tREPLICAS\tDATA\tCAPACITY\tSLOTS\tMOVING IN/OUT\tVERSION")
	for _, node := range list.Nodes {
		details := "-\t-\t-\t-\t-\t-\t-"
		if report := node.Report; report != nil {
			stats, slots := &report.Stats, report.Slots
			details = fmt.Sprintf("%d\t%d\t%s\t%s\t%d\t%d/%d\t%s", stats.LeaderCount, stats.ReplicaCount, humanize.Bytes(stats.ReplicaBytes),
				humanize.Bytes(uint64(slots.CapacityBytes)), slots.OwnedCount, slots.IncomingCount, slots.OutgoingCount, report.Version)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", node.Name, node.Region, cmp.Or(node.Zone, "-"), node.Health, node.ClientAddress, node.AdminAddress, details)
	}
}
