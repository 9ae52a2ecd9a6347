package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

var (
	errLostWhileDraining = errors.New("failed before its replicas had moved, and was not removed: start it, or run sunkv node remove again to give up its disk")
	errRemovalCancelled  = errors.New("is an active member again, because the removal was canceled, or the node failed or took a new node id: repeat this command to remove it")
)

// removalCommand is a command that removes nodes, or cancels their removal.
type removalCommand struct {
	*cobra.Command
	admin              *adminFlags
	skipsWait, cancels *bool
}

func newRemovalCommand(command *cobra.Command) removalCommand {
	c := removalCommand{
		Command: command, admin: addAdminFlags(command),
		skipsWait: command.Flags().Bool("no-wait", false, "return once the removal has started"),
		cancels:   command.Flags().Bool("cancel", false, "cancel the removal: the nodes that have not left get their slots back"),
	}
	command.MarkFlagsMutuallyExclusive("no-wait", "cancel")
	return c
}

func newNodeRemoveCommand() *cobra.Command {
	c := newRemovalCommand(&cobra.Command{
		Use:   "remove NAME...",
		Short: "Move the replicas of nodes away and remove them from the cluster",
		Long: `Move the replicas of nodes to the others, and wait until they have left the cluster. Their processes then exit.
Nothing is removed if the other nodes lack the disk space, or if a restricted shard would keep fewer than three regions.
The removal continues if this command is interrupted, and is canceled for a node that is declared lost meanwhile.
Removing a node that does not answer gives up its disk, as sunkv node accept-loss does.`,
		Example: "  sunkv node remove tokyo-2 tokyo-3\n  sunkv node remove --cancel tokyo-3",
		Args:    cobra.MinimumNArgs(1),
	})
	c.RunE = func(_ *cobra.Command, names []string) error {
		names = slices.Compact(slices.Sorted(slices.Values(names)))
		if *c.cancels {
			return c.cancelRemoval(names)
		}
		targets, err := c.listNodes(func(node adminapi.NodeStatus) bool { return slices.Contains(names, node.Name) })
		if err != nil {
			return err
		}
		return c.removeNodes(names, targets)
	}
	return c.Command
}

func newRegionRemoveCommand() *cobra.Command {
	c := newRemovalCommand(&cobra.Command{
		Use:   "remove NAME",
		Short: "Move a region's replicas to other regions, and remove it with its nodes",
		Long: `Remove all nodes of a region at once, as sunkv node remove does, and then the region. All its nodes must answer.
After --no-wait or an interruption, the region stays listed without nodes until this command is repeated.`,
		Example: "  sunkv region remove frankfurt\n  sunkv region remove --cancel frankfurt",
		Args:    cobra.ExactArgs(1),
	})
	output := addOutputFlags(c.Command)
	c.RunE = func(command *cobra.Command, arguments []string) error {
		targets, err := c.listNodes(func(node adminapi.NodeStatus) bool { return node.Region == arguments[0] })
		if err != nil {
			return err
		}
		// Only the list of regions goes to standard output, which may have to be JSON.
		standardOutput := command.OutOrStdout()
		command.SetOut(command.ErrOrStderr())
		err = c.removeRegion(arguments[0], targets)
		command.SetOut(standardOutput)
		if err != nil {
			return err
		}
		var list adminapi.RegionList
		if err := c.get("/v1/regions", &list); err != nil {
			return err
		}
		return output.printResult(command, list, func(writer io.Writer) { printRegionList(writer, &list) })
	}
	return c.Command
}

func (c removalCommand) removeRegion(region string, targets []adminapi.NodeStatus) error {
	var names, silentNames []string
	for _, node := range targets {
		if names = append(names, node.Name); node.Report == nil || node.Health == "lost" {
			silentNames = append(silentNames, node.Name)
		}
	}
	switch {
	case *c.cancels && len(names) == 0:
		return fmt.Errorf("region %.80q has no nodes", region)
	case *c.cancels:
		return c.cancelRemoval(names)
	case len(silentNames) > 0:
		return fmt.Errorf("the nodes %q of region %s do not answer: start them, or give up their disks with sunkv node remove", silentNames, region)
	case len(names) > 0:
		if err := c.removeNodes(names, targets); err != nil || *c.skipsWait {
			return err
		}
	}
	return c.post("/v1/region/remove", adminapi.RegionChange{Name: region})
}

func (c removalCommand) get(path string, reply any) error {
	client, err := c.admin.newClient()
	if err != nil {
		return err
	}
	return client.Get(c.Context(), path, reply)
}

func (c removalCommand) post(path string, body any) error {
	client, err := c.admin.newClient()
	if err != nil {
		return err
	}
	return client.Post(c.Context(), path, body, nil)
}

func (c removalCommand) listNodes(isIncluded func(adminapi.NodeStatus) bool) ([]adminapi.NodeStatus, error) {
	var status adminapi.Status
	err := c.get("/v1/status", &status)
	return slices.DeleteFunc(status.Nodes, func(node adminapi.NodeStatus) bool { return !isIncluded(node) }), err
}

func (c removalCommand) cancelRemoval(names []string) error {
	err := c.post("/v1/node/cancel-removal", adminapi.RemoveNode{Names: names})
	if err == nil {
		fmt.Fprintf(c.OutOrStdout(), "These nodes stay in the cluster: %s.\n", strings.Join(names, ", "))
	}
	return err
}

// removeNodes removes the nodes with names, of which targets are members.
func (c removalCommand) removeNodes(names []string, targets []adminapi.NodeStatus) error {
	for _, node := range targets {
		if report := node.Report; report != nil && report.Stats.Node != node.Name {
			return fmt.Errorf("the data directory of node %s is used by the process named %s: first start each node on its own directory", node.Name, report.Stats.Node)
		}
	}
	if err := c.post("/v1/node/remove", adminapi.RemoveNode{Names: names}); err != nil || *c.skipsWait {
		return err
	}
	if err := c.waitForRemoval(c.Context(), targets); errors.Is(err, errLostWhileDraining) || errors.Is(err, errRemovalCancelled) {
		return err
	} else if err != nil {
		return fmt.Errorf("the removal of %s continues, and sunkv node list shows it: %w", strings.Join(names, ", "), err)
	}
	for _, name := range names {
		fmt.Fprintf(c.OutOrStdout(), "Node %s has left the cluster.\n", name)
	}
	return nil
}

// waitForRemoval polls the member list. If --admin names a node that leaves, it changes that to another member.
func (c removalCommand) waitForRemoval(ctx context.Context, targets []adminapi.NodeStatus) error {
	// The node at informedAddress is known to have heard of the removal.
	hasAnswered, informedAddress := make(map[string]bool), c.admin.address
	for _, target := range targets {
		hasAnswered[target.Name] = target.Report != nil || target.Health == "live"
	}
	findTarget := func(name string) int {
		return slices.IndexFunc(targets, func(target adminapi.NodeStatus) bool { return target.Name == name })
	}
	return pollWithProgress(ctx, c.ErrOrStderr(), func() (string, error) {
		var status adminapi.Status
		if err := c.get("/v1/status", &status); err != nil {
			return "", err
		}
		var waits []string
		address := c.admin.address
		for _, node := range status.Nodes {
			index := findTarget(node.Name)
			if index >= 0 && node.ID == targets[index].ID && node.Health == "draining" {
				informedAddress = address
			}
			switch {
			case index < 0 && node.Report != nil && node.Health == "live" && findTarget(status.Node) >= 0:
				c.admin.address = node.AdminAddress
			case index < 0:
			case node.ID != targets[index].ID || node.Health == "live" && address == informedAddress:
				return "", fmt.Errorf("node %s %w", node.Name, errRemovalCancelled)
			case node.Health == "lost" && hasAnswered[node.Name]:
				return "", fmt.Errorf("node %s %w", node.Name, errLostWhileDraining)
			case node.Health == "lost":
				return "removing " + node.Name, c.post("/v1/node/remove", adminapi.RemoveNode{Name: node.Name})
			default:
				hasAnswered[node.Name], waits = hasAnswered[node.Name] || node.Report != nil, append(waits, describeRemovalWait(node))
			}
		}
		if len(waits) == 0 {
			return "", nil
		}
		progress := waits[0] + describeBlockedDrain(status.Nodes)
		if len(waits) > 1 {
			progress = fmt.Sprintf("%d nodes remain; %s", len(waits), progress)
		}
		return progress, nil
	})
}

// describeBlockedDrain returns a clause about one shard whose voter cannot leave a draining node, or "".
func describeBlockedDrain(nodes []adminapi.NodeStatus) string {
	for _, node := range nodes {
		if node.Report == nil {
			continue
		}
		if shards := node.Report.Blocked[adminapi.OperationDrain]; shards.Count > 0 {
			return fmt.Sprintf("; shard %q cannot move: %s", shards.Name, shards.Cause)
		}
	}
	return ""
}

func describeRemovalWait(node adminapi.NodeStatus) string {
	if node.Report == nil {
		return node.Name + " does not answer, and leaves after the repair delay"
	}
	description := fmt.Sprintf("%s holds %d replicas", node.Name, node.Report.Stats.ReplicaCount)
	if wait := node.Report.Lifecycle.RemovalWait; wait != "" {
		description += ", and " + wait
	}
	return description
}
