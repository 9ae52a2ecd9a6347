package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

func addStopRequestFlags(command *cobra.Command) *adminapi.StopRequest {
	request := &adminapi.StopRequest{}
	command.Flags().StringVar(&request.Region, "region", "", "region of --zone")
	command.Flags().StringVar(&request.Zone, "zone", "", "select all nodes of this zone, in place of names")
	command.Flags().StringVar(&request.Owner, "owner", "", "name of this tool, which no other tool may use (required)")
	command.MarkFlagsOneRequired("owner")
	command.MarkFlagsRequiredTogether("region", "zone")
	return request
}

func newNodeReserveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reserve [NAME...]",
		Short: "Wait until nodes of one region may stop, and keep other tools from stopping their shards' other voters",
		Long: `Print the names of the reserved nodes once all their shards keep a quorum without them. Until the reservation expires or is released,
only nodes of the same zone, or up to a third of the same region, can be reserved. Run the command again to extend it.`,
		Example: "  sunkv node reserve --owner upgrade tokyo-3\n  sunkv node reserve --owner upgrade --region tokyo --zone a --duration 10m",
	}
	admin, output, request := addAdminFlags(command), addOutputFlags(command), addStopRequestFlags(command)
	duration := command.Flags().Duration("duration", 5*time.Minute, "time after which the reservation expires")
	timeout := command.Flags().Duration("timeout", 10*time.Minute, "how long to wait")
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, names []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		request.Names, request.Seconds = names, duration.Seconds()
		var reservation adminapi.StopReservation
		if err := retryWhileUnavailable(ctx, command.ErrOrStderr(), func() error { return client.Post(ctx, "/v1/node/reserve", request, &reservation) }); err != nil {
			return err
		}
		return output.printResult(command, reservation, func(writer io.Writer) { fmt.Fprintln(writer, strings.Join(reservation.Names, "\n")) })
	})
	return command
}

func newNodeReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "release [NAME...]",
		Short:   "End the reservation of nodes that have restarted, or that will not stop",
		Example: "  sunkv node release --owner upgrade tokyo-3\n  sunkv node release --owner upgrade --region tokyo --zone a",
	}
	admin, request := addAdminFlags(command), addStopRequestFlags(command)
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, names []string) error {
		request.Names = names
		return retryTemporary(command.Context(), func() error { return client.Post(command.Context(), "/v1/node/release", request, nil) })
	})
	return command
}
