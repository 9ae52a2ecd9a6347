package main

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"

	"sunkv/internal/admin/api"
)

// adminFlags holds the flags that select and authenticate to a node's admin API.
type adminFlags struct {
	address string
}

// addAdminFlags adds --admin to command and its subcommands.
func addAdminFlags(command *cobra.Command) *adminFlags {
	flags := &adminFlags{}
	command.PersistentFlags().StringVar(&flags.address, "admin", api.DefaultAddress, "admin `address` of any node")
	return flags
}

func (f *adminFlags) newClient() (*api.Client, error) {
	return api.NewClient(f.address), nil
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
