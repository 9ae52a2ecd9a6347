package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

func init() { commandConstructors = append(commandConstructors, newRegionCommand) }

func newRegionCommand() *cobra.Command {
	command := &cobra.Command{Use: "region", Short: "Add, list or remove regions"}
	command.AddCommand(
		newRegionAddCommand(),
		newQueryCommand(&cobra.Command{Use: "list", Short: "List the cluster's regions", Example: "  sunkv region list"}, "/v1/regions", printRegionList),
		newRegionRemoveCommand())
	return command
}

func newRegionAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add NAME", Short: "Create a region, so that nodes can join it", Example: "  sunkv region add frankfurt",
		Long: `Create a region. The cluster refuses a node until its --region exists, and then admits it without a restart.
A name that differs from another region's only in case or spacing is refused.`,
	}
	admin, output := addAdminFlags(command), addOutputFlags(command)
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := admin.newClient()
		if err != nil {
			return err
		}
		var list adminapi.RegionList
		if err := client.Post(command.Context(), "/v1/region/add", adminapi.RegionChange{Name: arguments[0]}, &list); err != nil {
			return err
		}
		return output.printResult(command, list, func(writer io.Writer) { printRegionList(writer, &list) })
	}
	return command
}

func printRegionList(output io.Writer, list *adminapi.RegionList) {
	table := newTable(output)
	defer table.Flush()
	fmt.Fprintln(table, "REGION\tNODES\tSAME LOCATION AS")
	for _, region := range list.Regions {
		fmt.Fprintf(table, "%s\t%d\t%s\n", region.Name, region.NodeCount, cmp.Or(strings.Join(region.ColocatedRegions, ", "), "-"))
	}
}
