package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
)

// restoreTargetFlags holds the flags that restore one shard under another name, or in place of a live one.
type restoreTargetFlags struct {
	as                string
	replaces, repeats bool
	confirm           func(name string) error
}

func addRestoreTargetFlags(command *cobra.Command) *restoreTargetFlags {
	f := &restoreTargetFlags{confirm: addConfirmation(command)}
	command.Flags().StringVar(&f.as, "as", "", "restore the one --shard under this `name`, which also replaces the hash tag of its keys")
	command.Flags().BoolVar(&f.replaces, "replace", false, "switch the live shard to the one --shard while clients run, and keep its data as an archive")
	command.Flags().BoolVar(&f.repeats, "again", false, "with --replace: proceed even if the last replacement was from the same backup")
	command.MarkFlagsMutuallyExclusive("replace", "regions")
	return f
}

// buildOptions validates the flags, and returns them without RestoreOptions.Regions.
func (f *restoreTargetFlags) buildOptions(command *cobra.Command, shardNames []string) (options adminapi.RestoreOptions, err error) {
	hasName := command.Flags().Changed("as")
	switch {
	case f.repeats && !f.replaces:
		err = errors.New("--again needs --replace")
	case (hasName || f.replaces) && len(shardNames) != 1:
		err = fmt.Errorf("--as and --replace need exactly one --shard, and got %d", len(shardNames))
	case hasName:
		err = operation.ValidateRenaming(shardNames[0], f.as)
	case f.replaces:
		err = operation.ValidateRenaming(shardNames[0], shardNames[0])
	}
	return adminapi.RestoreOptions{As: f.as, Replace: f.replaces}, err
}

// confirmReplacement asks before the shard with this name is replaced. With --again, it sets options.ReplacedID, so
// that a retry of the request replaces no further shard.
func (f *restoreTargetFlags) confirmReplacement(command *cobra.Command, client *adminapi.Client, name string, options *adminapi.RestoreOptions) error {
	if !f.replaces {
		return nil
	}
	if f.repeats {
		copies, err := fetchCopies(command.Context(), client, name)
		if err != nil {
			return err
		}
		options.ReplacedID = copies.ID
	}
	fmt.Fprintf(command.ErrOrStderr(), "Clients of shard %q will see the backup, which lacks the writes made after it. The present data is kept as an archive.\n", name)
	return f.confirm(name)
}

func printReplacement(output io.Writer, result adminapi.Restored) {
	if result.WasComplete {
		fmt.Fprintf(output, "An earlier run has replaced shard %q from this backup, and its writes since are unchanged. To go back once more, add --again.\n", result.Name)
	} else {
		fmt.Fprintf(output, "Replaced shard %q. Its new id is %s.\n", result.Name, result.ID)
	}
	fmt.Fprintf(output, "The replaced data is in shard %q, until sunkv shard drop deletes that.\n", result.ArchiveName)
}
