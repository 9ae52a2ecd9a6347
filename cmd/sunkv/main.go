// Command sunkv runs and operates a multi-region key-value store.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// commandConstructors holds one entry per top-level command. Each command's file registers it.
var commandConstructors []func() *cobra.Command

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sunkv",
		Short:         "A multi-region key-value store that moves each shard ahead of its users",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "sunkv:", err)
		os.Exit(1)
	}
}
