package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"sunkv/internal/node"
	"sunkv/internal/platform/transport"
	"sunkv/internal/storage"
)

func init() { commandConstructors = append(commandConstructors, newVersionCommand) }

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "version", Short: "Print the versions of the program and its formats", Example: "  sunkv version --json", Args: cobra.NoArgs,
	}
	output := addOutputFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		versions := map[string]any{
			"version": node.Version(), "go": runtime.Version(), "storage_format": storage.FormatVersion, "peer_protocol": transport.ProtocolVersion,
		}
		return output.printResult(command, versions, func(writer io.Writer) {
			fmt.Fprintf(writer, "sunkv %s (%s, storage format %d, peer protocol %d)\n",
				node.Version(), runtime.Version(), storage.FormatVersion, transport.ProtocolVersion)
		})
	}
	return command
}
