package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
	"sunkv/internal/topology"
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
	fmt.Fprintln(table, "NAME\tREGION\tHEALTH\tCLIENT ADDRESS\tADMIN ADDRESS\tLEADERS\tREPLICAS\tDATA\tVERSION")
	for _, node := range list.Nodes {
		details := "-\t-\t-\t-"
		if report := node.Report; report != nil {
			details = fmt.Sprintf("%d\t%d\t%s\t%s", report.Stats.LeaderCount, report.Stats.ReplicaCount, humanize.Bytes(report.Stats.ReplicaBytes), report.Version)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", node.Name, node.Region, node.Health, node.ClientAddress, node.AdminAddress, details)
	}
}

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Move a node's replicas away and remove it from the cluster",
		Long: `Move a node's replicas to other nodes, and wait until it has left the cluster. Its process then exits.
The removal continues if this command is interrupted, and is cancelled if the node is declared lost meanwhile.
Removing a node that does not answer gives up its disk, as sunkv node accept-loss does.`,
		Example: "  sunkv node remove tokyo-2",
		Args:    cobra.ExactArgs(1),
	}
	admin := addAdminFlags(command)
	skipsWait := command.Flags().Bool("no-wait", false, "return once the removal has started")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := admin.newClient()
		if err != nil {
			return err
		}
		ctx, name := command.Context(), arguments[0]
		id, err := findRemovalTarget(ctx, client, name)
		if err != nil {
			return err
		}
		if err := client.Post(ctx, "/v1/node/remove", adminapi.RemoveNode{Name: name}, nil); err != nil || *skipsWait {
			return err
		}
		if err := waitForRemoval(ctx, command.ErrOrStderr(), admin, name, id); errors.Is(err, errLostWhileDraining) || errors.Is(err, errRemovalCancelled) {
			return fmt.Errorf("node %s %w", name, err)
		} else if err != nil {
			return fmt.Errorf("the removal of %s continues, and sunkv node list shows it: %w", name, err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Node %s has left the cluster.\n", name)
		return nil
	}
	return command
}

var (
	errLostWhileDraining = errors.New("failed before its replicas had moved, and was not removed: start it, or repeat this command to give up its disk")
	errRemovalCancelled  = errors.New("failed or took a new node id before its replicas had moved, and is an active member again: repeat this command to remove it")
)

// findRemovalTarget returns the id of the member with this name, or 0. It fails if that member runs under another name.
func findRemovalTarget(ctx context.Context, client *adminapi.Client, name string) (topology.NodeID, error) {
	var status adminapi.Status
	err := client.Get(ctx, "/v1/status", &status)
	index := slices.IndexFunc(status.Nodes, func(node adminapi.NodeStatus) bool { return node.Name == name })
	if err != nil || index < 0 {
		return 0, err
	}
	if report := status.Nodes[index].Report; report != nil && report.Stats.Node != name {
		return 0, fmt.Errorf("the data directory of node %s is used by the process named %s: first start each node on its own directory", name, report.Stats.Node)
	}
	return status.Nodes[index].ID, nil
}

// waitForRemoval polls the member list. If admin names the node that leaves, it changes admin to another member.
func waitForRemoval(ctx context.Context, output io.Writer, admin *adminFlags, name string, id topology.NodeID) error {
	// The node at informedAddress is known to have heard of the removal.
	hasAnswered, informedAddress := false, admin.address
	return pollWithProgress(ctx, output, func() (string, error) {
		client, err := admin.newClient()
		if err != nil {
			return "", err
		}
		var status adminapi.Status
		if err := client.Get(ctx, "/v1/status", &status); err != nil {
			return "", err
		}
		progress, address := "", admin.address
		for _, node := range status.Nodes {
			if node.ID == id && node.Health == "draining" {
				informedAddress = address
			}
			switch {
			case node.Name == name && (node.ID != id || node.Health == "live" && address == informedAddress):
				return "", errRemovalCancelled
			case node.Name == name && node.Health == "lost" && hasAnswered:
				return "", errLostWhileDraining
			case node.Name == name && node.Health == "lost":
				return "removing " + name, client.Post(ctx, "/v1/node/remove", adminapi.RemoveNode{Name: name}, nil)
			case node.Name == name && node.Report != nil:
				hasAnswered = true
				progress = fmt.Sprintf("%s holds %d replicas", name, node.Report.Stats.ReplicaCount)
				if wait := node.Report.Lifecycle.RemovalWait; wait != "" {
					progress += ", and " + wait
				}
			case node.Name == name:
				progress = name + " does not answer, and leaves after the repair delay"
			case status.Node == name && node.Report != nil:
				admin.address = node.AdminAddress
			}
		}
		return progress, nil
	})
}
