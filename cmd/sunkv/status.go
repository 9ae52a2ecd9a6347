package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
	"sunkv/internal/node/status"
)

func init() { commandConstructors = append(commandConstructors, newStatusCommand) }

func newStatusCommand() *cobra.Command {
	return newQueryCommand(&cobra.Command{
		Use: "status", Short: "Show the cluster's health, links and staging backlog",
		Example: "  sunkv status\n  sunkv status --admin 10.0.1.5:7001 --certs-dir certs/admin --json",
	}, "/v1/status", printStatus)
}

// newQueryCommand makes command print the reply to a GET request for path.
func newQueryCommand[Reply any](command *cobra.Command, path string, printText func(io.Writer, *Reply)) *cobra.Command {
	admin, output := addAdminFlags(command), addOutputFlags(command)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := admin.newClient()
		if err != nil {
			return err
		}
		reply := new(Reply)
		if err := client.Get(command.Context(), path, reply); err != nil {
			return err
		}
		return output.printResult(command, reply, func(writer io.Writer) { printText(writer, reply) })
	}
	return command
}

func printStatus(output io.Writer, summary *adminapi.Status) {
	health := "healthy"
	if !summary.IsHealthy {
		health = "degraded"
	}
	fmt.Fprintf(output, "The cluster is %s, as seen from %s. Policy: %s.\n", health, summary.Node, summary.Settings.Policy)
	for _, warning := range summary.Warnings {
		fmt.Fprintf(output, "  %s: %s\n", warning.Code, warning.Message)
	}
	fmt.Fprintln(output)
	printRegions(output, summary.Nodes)
	fmt.Fprintln(output)
	printLinks(output, summary)
	fmt.Fprintln(output)
	printBacklog(output, summary.Staging)
}

// printRegions expects nodes to be sorted by region.
func printRegions(output io.Writer, nodes []adminapi.NodeStatus) {
	table := newTable(output)
	defer table.Flush()
	fmt.Fprintln(table, "REGION\tNODES UP\tLEADERS\tREPLICAS\tREPLICA DATA\tRETAINED DATA\tMOVING SLOTS\tZONES")
	for len(nodes) > 0 {
		region, nodeCount, answerCount := nodes[0].Region, 0, 0
		var sum adminapi.Stats
		regionNodes, movingCount := nodes, 0
		for ; len(nodes) > 0 && nodes[0].Region == region; nodes = nodes[1:] {
			nodeCount++
			if report := nodes[0].Report; report != nil {
				answerCount++
				movingCount += report.Slots.OutgoingCount
				sum.LeaderCount += report.Stats.LeaderCount
				sum.ReplicaCount += report.Stats.ReplicaCount
				sum.ReplicaBytes += report.Stats.ReplicaBytes
				sum.RetainedBytes += report.Stats.RetainedBytes
			}
		}
		fmt.Fprintf(table, "%s\t%d/%d\t%d\t%d\t%s\t%s\t%d\t%s\n", region, answerCount, nodeCount,
			sum.LeaderCount, sum.ReplicaCount, humanize.Bytes(sum.ReplicaBytes), humanize.Bytes(sum.RetainedBytes), movingCount, describeZones(regionNodes[:nodeCount]))
	}
}

// describeZones returns each zone of nodes, with the number of its nodes that have answered.
func describeZones(nodes []adminapi.NodeStatus) string {
	nodeCounts, answerCounts := make(map[string]int), make(map[string]int)
	for _, node := range nodes {
		if nodeCounts[node.Zone]++; node.Report != nil {
			answerCounts[node.Zone]++
		}
	}
	delete(nodeCounts, "")
	var descriptions []string
	for _, zone := range slices.Sorted(maps.Keys(nodeCounts)) {
		descriptions = append(descriptions, fmt.Sprintf("%s %d/%d", zone, answerCounts[zone], nodeCounts[zone]))
	}
	return cmp.Or(strings.Join(descriptions, ", "), "-")
}

// printLinks prints one row per region pair, with the rates of both directions.
func printLinks(output io.Writer, summary *adminapi.Status) {
	table := newTable(output)
	defer table.Flush()
	rates := map[[2]string]adminapi.ClassRates{}
	for _, link := range summary.Links {
		rates[[2]string{link.From, link.To}] = link.MbitS
	}
	fmt.Fprintln(table, "LINK (Mbit/s each way)\tROUND TRIP\tLIVENESS\tREPLICATION\tREAD\tBULK\tPUBSUB")
	for _, link := range summary.Links {
		if link.From > link.To {
			continue
		}
		fmt.Fprintf(table, "%s/%s\t%.0f ms", link.From, link.To, link.RoundTripMs)
		for _, class := range status.ClassNames {
			fmt.Fprintf(table, "\t%.2f/%.2f", link.MbitS[class], rates[[2]string{link.To, link.From}][class])
		}
		fmt.Fprintln(table)
	}
}

func printBacklog(output io.Writer, backlog adminapi.Backlog) {
	if backlog.ShardCount == 0 {
		fmt.Fprintln(output, "Staging: no copy is in progress.")
		return
	}
	if backlog.BlockedShardCount > 0 {
		fmt.Fprintf(output, "Staging: %d of %d copies wait for a node in their region.\n", backlog.BlockedShardCount, backlog.ShardCount)
	}
	if backlog.BlockedShardCount == backlog.ShardCount {
		return
	}
	fmt.Fprintf(output, "Staging: %d copies with %s left, at %s/s, done in about %v; %d expected late.\n", backlog.ShardCount,
		humanize.Bytes(backlog.RemainingBytes), humanize.Bytes(uint64(backlog.BytesPerSecond)),
		time.Duration(backlog.EstimatedSeconds)*time.Second, backlog.LateShardCount)
}
