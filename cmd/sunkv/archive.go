package main

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

func newShardDeleteArchiveCommand(admin *adminFlags, output *outputFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "delete-archive NAME ID",
		Short: "Delete the records that were kept of a replica that differed",
		Long: `Delete an archive: the records that a replica had when it was rebuilt or removed after a checksum difference.
If the other replicas were the damaged ones, it is the only intact copy. sunkv shard copies lists the ids.
With the id of a predecessor, whose name another shard has taken, it deletes all copies of that predecessor.`,
		Example: "  sunkv backup acme.backup --shard acme --archive 1f0c53a96be2d847\n  sunkv shard delete-archive acme 1f0c53a96be2d847",
		Args:    cobra.ExactArgs(2),
	}
	confirm := addConfirmation(command)
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, args []string) error {
		request := adminapi.ArchiveDeletion{Name: args[0], ArchiveID: args[1]}
		fmt.Fprintf(command.ErrOrStderr(), "This permanently deletes archive %q of shard %q.\n", request.ArchiveID, request.Name)
		if err := confirm(request.Name); err != nil {
			return err
		}
		var deleted adminapi.Copy
		if err := client.Post(command.Context(), "/v1/shard/delete-archive", request, &deleted); err != nil {
			return err
		}
		return output.printResult(command, deleted, func(writer io.Writer) {
			if deleted.PredecessorID != "" {
				fmt.Fprintf(writer, "Deleted predecessor %s.\n", deleted.PredecessorID)
				return
			}
			fmt.Fprintf(writer, "Deleted archive %s with %s on %s.\n", deleted.ArchiveID, humanize.Bytes(deleted.SizeBytes), deleted.Node)
		})
	})
	return command
}
