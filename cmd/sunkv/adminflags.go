package main

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/certs"
)

// adminFlags holds the flags that select and authenticate to a node's admin API.
type adminFlags struct {
	address        string
	certsDirectory string
}

// addAdminFlags adds --admin and --certs-dir to command and its subcommands.
func addAdminFlags(command *cobra.Command) *adminFlags {
	flags := &adminFlags{}
	command.PersistentFlags().StringVar(&flags.address, "admin", adminapi.DefaultAddress, "admin `address` of any node")
	command.PersistentFlags().StringVar(&flags.certsDirectory, "certs-dir", "", "for a secured cluster, the admin `directory` that sunkv certs wrote")
	return flags
}

func (f *adminFlags) newClient() (*adminapi.Client, error) {
	if f.certsDirectory == "" {
		return adminapi.NewClient(f.address), nil
	}
	caller, err := certs.LoadAdmin(f.certsDirectory)
	if err != nil {
		return nil, fmt.Errorf("--certs-dir: %w", err)
	}
	return adminapi.NewTLSClient(f.address, caller.TLS, caller.Password), nil
}

// outputFlags holds the flag that selects the output format.
type outputFlags struct {
	isJSON bool
}

// addOutputFlags adds --json to command and its subcommands.
func addOutputFlags(command *cobra.Command) *outputFlags {
	flags := &outputFlags{}
	command.PersistentFlags().BoolVar(&flags.isJSON, "json", false, "print JSON")
	return flags
}

// printResult prints result as JSON if --json is set, and calls printText otherwise.
func (f *outputFlags) printResult(command *cobra.Command, result any, printText func(output io.Writer)) error {
	if !f.isJSON {
		printText(command.OutOrStdout())
		return nil
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}

// newTable returns a writer that aligns tab-separated columns when it is flushed.
func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}
