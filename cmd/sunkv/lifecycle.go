package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

// runWithClient returns a cobra.Command.RunE that calls run with a client of the admin API.
func (f *adminFlags) runWithClient(run func(command *cobra.Command, client *adminapi.Client, args []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		client, err := f.newClient()
		if err != nil {
			return err
		}
		return run(command, client, args)
	}
}

// visitShards calls visit for each shard that exists throughout the listing, in no particular order.
func visitShards(ctx context.Context, client *adminapi.Client, verifiesCatalog bool, visit func(adminapi.ListedShard) error) error {
	for cursor := ""; ; {
		var page adminapi.ShardPage
		path := fmt.Sprintf("/v1/shards?verify=%t&cursor=%s", verifiesCatalog, url.QueryEscape(cursor))
		if err := retryTemporary(ctx, func() error { return client.Get(ctx, path, &page) }); err != nil {
			return fmt.Errorf("list the shards: %w", err)
		}
		for _, shard := range page.Shards {
			if err := visit(shard); err != nil {
				return err
			}
		}
		if cursor = page.NextCursor; cursor == "" {
			return nil
		}
	}
}

func newShardListCommand(admin *adminFlags, output *outputFlags) *cobra.Command {
	var rankingName string
	list := &cobra.Command{
		Use:     "list",
		Short:   "List the id and the name of every shard, one a line, in no particular order",
		Example: "  sunkv shard list --json\n  sunkv shard list --top slow-reads",
		Args:    cobra.NoArgs,
		RunE: admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, _ []string) error {
			if command.Flags().Changed("top") {
				return printTopShards(command, client, rankingName, output.isJSON)
			}
			return visitShards(command.Context(), client, false, func(shard adminapi.ListedShard) error {
				if output.isJSON {
					return json.NewEncoder(command.OutOrStdout()).Encode(shard)
				}
				if shard.IsReserved {
					shard.ID = "not restored yet"
				}
				_, err := fmt.Fprintf(command.OutOrStdout(), "%s  %q\n", shard.ID, shard.Name)
				return err
			})
		}),
	}
	list.Flags().StringVar(&rankingName, "top", "", "list only each region's first shards by this `ranking`: slow-reads or writes of the last minute, or size")
	return list
}

func fetchCopies(ctx context.Context, client *adminapi.Client, name string) (copies adminapi.Copies, err error) {
	err = client.Get(ctx, "/v1/shard/copies?name="+url.QueryEscape(name), &copies)
	return copies, err
}

func newShardCopiesCommand(admin *adminFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "copies NAME",
		Short:   "Ask every node what it holds of a shard, with or without a quorum",
		Example: "  sunkv shard copies acme",
		Args:    cobra.ExactArgs(1),
		RunE: admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, args []string) error {
			copies, err := fetchCopies(command.Context(), client, args[0])
			if err != nil {
				return err
			}
			return output.printResult(command, copies, func(writer io.Writer) { printCopies(writer, copies) })
		}),
	}
}

func formatChangeTime(held adminapi.Copy) string {
	if held.ChangedAt.IsZero() && held.Kind == adminapi.CopyKindRetained {
		return "unknown"
	}
	if held.ChangedAt.IsZero() {
		return "never"
	}
	return held.ChangedAt.Format(time.RFC3339)
}

func formatCopyKind(held adminapi.Copy) string {
	kind := strings.TrimSpace(held.Kind + " " + held.ArchiveID)
	if held.PredecessorID != "" {
		kind += " of predecessor " + held.PredecessorID
	}
	if held.IsDamaged {
		kind += " (damaged)"
	}
	return kind
}

func printCopies(output io.Writer, copies adminapi.Copies) {
	table := newTable(output)
	fmt.Fprintln(table, "NODE\tREGION\tKIND\tINDEX\tCHANGED\tDATA")
	for _, held := range copies.Copies {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\n", held.Node, held.Region, formatCopyKind(held), held.Index, formatChangeTime(held), humanize.Bytes(held.SizeBytes))
	}
	table.Flush()
	for _, name := range copies.DetachedNames {
		fmt.Fprintf(output, "And from restore --replace: shard %q\n", name)
	}
	if len(copies.SilentNodes) > 0 {
		fmt.Fprintf(output, "No answer from: %s\n", strings.Join(copies.SilentNodes, ", "))
	}
}

func printPendingDeletions(output io.Writer, silentNodes []string) {
	if len(silentNodes) > 0 {
		fmt.Fprintf(output, "These nodes did not answer, and delete what they hold when they return: %s\n", strings.Join(silentNodes, ", "))
	}
}

func newShardCreateCommand(admin *adminFlags, output *outputFlags) *cobra.Command {
	var regions []string
	var home string
	command := &cobra.Command{
		Use:     "create NAME [--regions REGIONS] [--home REGION]",
		Short:   "Create an empty shard with given allowed regions or a home region",
		Example: "  sunkv shard create acme --regions tokyo,singapore,mumbai",
		Args:    cobra.ExactArgs(1),
		RunE: admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, args []string) error {
			if err := client.Post(command.Context(), "/v1/shard/create", adminapi.Residency{Name: args[0], Regions: regions, Home: home}, nil); err != nil {
				return err
			}
			return showShard(command, client, output, args[0])
		}),
	}
	command.Flags().StringSliceVar(&regions, "regions", nil, "at least three allowed `regions` (default: those of a dropped shard of that name, or else any)")
	command.Flags().StringVar(&home, "home", "", "`region` that first leads a new shard (default: that of --admin)")
	return command
}

func newShardRestrictCommand(admin *adminFlags, output *outputFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "restrict NAME --regions REGIONS",
		Short: "Set the regions that may hold a shard's replicas and copies",
		Long: `Set the regions that may hold a shard's replicas and copies. The shard moves out of all others, and their copies are
deleted once a quorum has their data, also on a node that is down now. That continues if this command is interrupted.
An archive moves to the shard's leader. --wait fails if one cannot move, or if a silent node may keep one.`,
		Example: "  sunkv shard restrict acme --regions tokyo,singapore,mumbai --wait\n  sunkv shard restrict acme --any",
		Args:    cobra.ExactArgs(1),
	}
	regions := command.Flags().StringSlice("regions", nil, "at least three allowed `regions`")
	allowsAny := command.Flags().Bool("any", false, "remove the restriction")
	shouldWait := command.Flags().Bool("wait", false, "return once no node holds data outside the regions, or would keep it after its return")
	command.MarkFlagsMutuallyExclusive("regions", "any")
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, args []string) error {
		if len(*regions) == 0 && !*allowsAny {
			return fmt.Errorf("--regions names no region: expected at least three, or --any")
		}
		request := adminapi.Residency{Name: args[0], Regions: *regions}
		if err := client.Post(command.Context(), "/v1/shard/restrict", request, nil); err != nil {
			return err
		}
		if *shouldWait && !*allowsAny {
			if err := waitForResidency(command.Context(), command.ErrOrStderr(), client, request); err != nil {
				return err
			}
		}
		return showShard(command, client, output, request.Name)
	})
	return command
}

func waitForResidency(ctx context.Context, output io.Writer, client *adminapi.Client, request adminapi.Residency) error {
	var copies adminapi.Copies
	err := pollWithProgress(ctx, output, func() (progress string, err error) {
		if err := retryTemporary(ctx, func() (err error) { copies, err = fetchCopies(ctx, client, request.Name); return err }); err != nil {
			return "", err
		}
		return describeResidencyWait(copies, request.Regions)
	})
	if err == nil {
		printPendingDeletions(output, copies.SilentNodes)
	}
	for index := 0; index < len(copies.DetachedNames) && err == nil; index++ {
		err = waitForResidency(ctx, output, client, adminapi.Residency{Name: copies.DetachedNames[index], Regions: request.Regions})
	}
	return err
}

// describeResidencyWait names the nodes with data outside regions. It fails if only immovable archives and superseded shards remain there, which no wait deletes.
func describeResidencyWait(copies adminapi.Copies, regions []string) (progress string, err error) {
	var nodes []string
	for _, held := range slices.Concat(copies.PresumedCopies, copies.Copies) {
		switch {
		case slices.Contains(regions, held.Region):
		case held.Kind == adminapi.CopyKindArchive && held.ArchiveID == "":
			err = fmt.Errorf("shard %q has moved, but node %s does not answer, and may keep an archive of it, because a replica has differed or was replaced "+
				"without a comparison: start or remove that node, and repeat this command", copies.Name, held.Node)
		case held.Kind == adminapi.CopyKindArchive && !held.IsMovable:
			err = fmt.Errorf("shard %q has moved, but its archive %s stays on node %s, because it may be the only intact copy, "+
				"and its move needs a leader with disk space: provide that, or save it with sunkv backup --archive, and run sunkv shard delete-archive", copies.Name, held.ArchiveID, held.Node)
		case held.PredecessorID != "":
			err = fmt.Errorf("shard %q has moved, but its predecessor %s stays on node %s: finish any recovery, "+
				"or pass that id to sunkv backup --archive and sunkv shard delete-archive", copies.Name, held.PredecessorID, held.Node)
		default:
			nodes = append(nodes, held.Node)
		}
	}
	if len(nodes) > 0 {
		return "data is still on " + strings.Join(nodes, ", "), nil
	}
	return "", err
}
