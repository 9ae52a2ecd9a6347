// Command sunkv runs and operates a multi-region key-value store.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"sunkv/internal/node"
)

// commandConstructors holds one entry per top-level command. Each command's file registers it.
var commandConstructors []func() *cobra.Command

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "sunkv",
		Short: "A multi-region key-value store that moves each shard ahead of its users",
		Example: `  sunkv demo    # watch shards follow a day of load through six regions
  sunkv dev     # run a local cluster for any Redis client, on port 7000
  sunkv status  # inspect it`,
		Version:       node.Version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, newCommand := range commandConstructors {
		command := newCommand()
		if !command.Runnable() {
			completeCommandGroup(command)
		}
		root.AddCommand(command)
	}
	return root
}

// completeCommandGroup shows the examples of all subcommands in the group's help, and makes an unknown subcommand
// an error, which cobra does only at the root.
func completeCommandGroup(group *cobra.Command) {
	var examples []string
	for _, command := range group.Commands() {
		examples = append(examples, command.Example)
	}
	group.Example, group.Args = strings.Join(examples, "\n"), cobra.NoArgs
	group.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
}

func main() {
	stopSignals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		stopSignals = append(stopSignals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals...)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "sunkv:", err)
		os.Exit(1)
	}
}
