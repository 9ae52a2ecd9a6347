package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"sunkv/internal/node"
	"sunkv/internal/version"
)

func init() { commandConstructors = append(commandConstructors, newVersionCommand) }

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "version", Short: "Print the versions of the program and its formats", Example: "  sunkv version --json", Args: cobra.NoArgs,
	}
	output := addOutputFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		versions := map[string]any{
			"version": node.Version(), "go": runtime.Version(), "storage_format": version.Max, "peer_protocol": version.Max,
			"cluster_versions": version.Supported,
		}
		return output.printResult(command, versions, func(writer io.Writer) {
			fmt.Fprintf(writer, "sunkv %s (%s, storage format %d, peer protocol %d, cluster %v)\n",
				node.Version(), runtime.Version(), version.Max, version.Max, version.Supported)
		})
	}
	return command
}
