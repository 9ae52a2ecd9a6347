package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

const pinPollInterval = 100 * time.Millisecond

func init() { commandConstructors = append(commandConstructors, newShardCommand) }

func newShardCommand() *cobra.Command {
	command := &cobra.Command{Use: "shard", Short: "List, inspect, place, drop and recover shards"}
	admin, output := addAdminFlags(command), addOutputFlags(command)
	command.AddCommand(newShardShowCommand(admin, output), newShardPinCommand(admin, output), newShardUnpinCommand(admin, output))
	command.AddCommand(newShardListCommand(admin, output), newShardCopiesCommand(admin, output), newShardCreateCommand(admin, output))
	command.AddCommand(newShardRestrictCommand(admin, output), newShardDropCommand(admin, output), newShardRecoverCommand(admin, output), newShardDeleteArchiveCommand(admin, output))
	command.AddCommand(newShardCheckCommand(admin, output))
	return command
}

func newShardShowCommand(admin *adminFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "show NAME",
		Short:   "Show where a shard is, its forecast, its next move and the reason",
		Example: "  sunkv shard show acme",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			client, err := admin.newClient()
			if err != nil {
				return err
			}
			return showShard(command, client, output, args[0])
		},
	}
}

func newShardPinCommand(admin *adminFlags, output *outputFlags) *cobra.Command {
	var pin adminapi.Pin
	var shouldWait bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:     "pin NAME --leader REGION",
		Short:   "Keep a shard's leader and read leases in given regions, whatever the policy",
		Example: "  sunkv shard pin acme --leader frankfurt --readers tokyo --wait",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			client, err := admin.newClient()
			if err != nil {
				return err
			}
			pin.Name = args[0]
			pin.Readers = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(pin.Readers))), func(region string) bool { return region == pin.Leader })
			if err := client.Post(command.Context(), "/v1/shard/pin", pin, nil); err != nil {
				return err
			}
			if shouldWait {
				if err := waitForPin(command.Context(), client, pin, timeout, command.ErrOrStderr()); err != nil {
					return err
				}
			}
			return showShard(command, client, output, pin.Name)
		},
	}
	flags := command.Flags()
	flags.StringVar(&pin.Leader, "leader", "", "`region` of the leader")
	flags.StringSliceVar(&pin.Readers, "readers", nil, "up to five other `regions` that read locally")
	flags.BoolVar(&shouldWait, "wait", false, "return once the shard has moved")
	flags.DurationVar(&timeout, "timeout", 10*time.Minute, "how long --wait waits")
	cobra.CheckErr(command.MarkFlagRequired("leader"))
	return command
}

func newShardUnpinCommand(admin *adminFlags, output *outputFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "unpin NAME",
		Short:   "Return a pinned shard to the planner",
		Example: "  sunkv shard unpin acme",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			client, err := admin.newClient()
			if err != nil {
				return err
			}
			if err := client.Post(command.Context(), "/v1/shard/unpin", adminapi.Pin{Name: args[0]}, nil); err != nil {
				return err
			}
			return showShard(command, client, output, args[0])
		},
	}
}

func fetchShard(ctx context.Context, client *adminapi.Client, name string) (shard adminapi.Shard, err error) {
	err = client.Get(ctx, "/v1/shard?name="+url.QueryEscape(name), &shard)
	return shard, err
}

func showShard(command *cobra.Command, client *adminapi.Client, output *outputFlags, name string) error {
	shard, err := fetchShard(command.Context(), client, name)
	if err != nil {
		return err
	}
	return output.printResult(command, shard, func(writer io.Writer) { printShard(writer, shard) })
}

// waitForPin reports to progress every few seconds.
func waitForPin(ctx context.Context, client *adminapi.Client, pin adminapi.Pin, timeout time.Duration, progress io.Writer) error {
	const progressInterval = 5 * time.Second
	start, reportedAt := time.Now(), time.Now()
	for {
		shard, err := fetchShard(ctx, client, pin.Name)
		switch {
		case adminapi.HasStatus(err, http.StatusServiceUnavailable) && time.Since(start) < timeout:
		case err != nil:
			return err
		case shard.Pin == nil || shard.Pin.Leader != pin.Leader || !slices.Equal(shard.Pin.Readers, pin.Readers):
			return fmt.Errorf("the pin of shard %q was replaced while waiting for it", pin.Name)
		case shard.IsSettled && shard.LeaderRegion == pin.Leader && slices.Equal(shard.ReaderRegions, pin.Readers):
			return nil
		case time.Since(start) >= timeout:
			return fmt.Errorf("shard %q is pinned, but has not moved within --timeout %v: %s", pin.Name, timeout, shard.Reason)
		case time.Since(reportedAt) >= progressInterval:
			reportedAt = time.Now()
			fmt.Fprintf(progress, "waiting: leader in %s; %s\n", shard.LeaderRegion, shard.Reason)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pinPollInterval):
		}
	}
}

func formatRegions(regions []string) string {
	if len(regions) == 0 {
		return "none"
	}
	return strings.Join(regions, ", ")
}

func printShard(output io.Writer, shard adminapi.Shard) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintf(table, "name\t%q\nsize_bytes\t%d\nhome_region\t%s\nleader_region\t%s\n", shard.Name, shard.SizeBytes, shard.HomeRegion, shard.LeaderRegion)
	fmt.Fprintf(table, "reader_regions\t%s\nvoter_regions\t%s\n", formatRegions(shard.ReaderRegions), formatRegions(shard.VoterRegions))
	fmt.Fprintf(table, "learner_regions\t%s\nretained_regions\t%s\n", formatRegions(shard.LearnerRegions), formatRegions(shard.RetainedRegions))
	fmt.Fprintf(table, "cache_regions\t%s\n", formatRegions(shard.CacheRegions))
	fmt.Fprintf(table, "allowed_regions\t%s\nid\t%s\n", cmp.Or(strings.Join(shard.AllowedRegions, ", "), "any"), shard.ID)
	if shard.IsLoading {
		fmt.Fprintln(table, "is_loading\ttrue: it serves nothing until sunkv restore or sunkv shard recover has completed it")
	}
	if len(shard.LostVoterNodes) > 0 {
		fmt.Fprintf(table, "lost_voter_nodes\t%s\n", strings.Join(shard.LostVoterNodes, ", "))
	}
	if shard.Pin != nil {
		fmt.Fprintf(table, "pin\tleader %s, readers %s\n", shard.Pin.Leader, formatRegions(shard.Pin.Readers))
	}
	nextMove := "none expected"
	if move := shard.NextMove; move != nil {
		nextMove = fmt.Sprintf("%s: leader %s, readers %s", move.At.Format(time.RFC3339), move.LeaderRegion, formatRegions(move.ReaderRegions))
	}
	fmt.Fprintf(table, "next_move\t%s\nreason\t%s\n", nextMove, shard.Reason)
	for index, hint := range shard.Hints {
		if index == 0 {
			fmt.Fprintf(table, "hints\t%s\n", formatHintCount(shard.Hints, shard.HintCount))
		}
		fmt.Fprintf(table, "  %s\n", formatHint(hint))
	}
	for index, region := range shard.Forecast {
		if index == 0 {
			fmt.Fprintf(table, "forecast\tprobability of users in each hour from %s\n", region.Start.Format(time.RFC3339))
		}
		fmt.Fprintf(table, "  %s\t%s\n", region.Region, formatForecast(region))
	}
}

func formatForecast(region adminapi.RegionForecast) string {
	levels := []rune("·▁▂▃▄▅▆▇█")
	var text strings.Builder
	var reads float64
	for hour, presence := range region.Presence {
		text.WriteRune(levels[min(max(int(presence*float64(len(levels)-1)+0.5), 0), len(levels)-1)])
		if hour < len(region.ReadsPerHour) {
			reads += region.ReadsPerHour[hour]
		}
	}
	fmt.Fprintf(&text, " %.0f reads expected", reads)
	if !region.LastRequest.IsZero() {
		fmt.Fprintf(&text, "; %.0f reads an hour until %s", region.LiveReadsPerHour, region.LastRequest.Format(time.RFC3339))
	}
	return strings.TrimSpace(text.String())
}
