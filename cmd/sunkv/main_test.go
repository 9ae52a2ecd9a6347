package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, subcommand := range command.Commands() {
		visitCommands(subcommand, visit)
	}
}

func TestEveryCommandHasValidExamples(t *testing.T) {
	visitCommands(newRootCommand(), func(command *cobra.Command) {
		if command.Short == "" || !strings.Contains(command.Example, command.CommandPath()) {
			t.Errorf("%s lacks a summary or an example of itself", command.CommandPath())
		}
		for line := range strings.Lines(strings.ReplaceAll(command.Example, "\\\n", "")) {
			line, _, _ = strings.Cut(line, "#")
			target, arguments, err := newRootCommand().Find(strings.Fields(line)[1:])
			if err == nil {
				err = target.ParseFlags(arguments)
			}
			if err != nil {
				t.Errorf("example %q: %v", line, err)
			}
		}
	})
}

func TestUnknownSubcommandFails(t *testing.T) {
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetArgs([]string{"shard", "delete", "acme"})
	if err := root.Execute(); err == nil || !strings.Contains(err.Error(), `"delete"`) {
		t.Errorf("error is %v, expected one that names the subcommand", err)
	}
}
