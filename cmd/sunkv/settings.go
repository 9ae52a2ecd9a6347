package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sunkv/internal/topology"
)

func init() { commandConstructors = append(commandConstructors, newSettingsCommand) }

const maxCopiesUsage = "limit of the bytes in all replicas and copies, as a multiple of the data, such as 3.15; 0 is none"

// addSettingsFlags adds one flag per cluster setting. buildPatch returns the JSON fields of those that were given.
func addSettingsFlags(command *cobra.Command) (buildPatch func() map[string]any) {
	flags := command.Flags()
	policy := flags.String("policy", "", "placement `policy`: predictive, reactive, static or static-readers")
	numbers := map[string]*float64{
		"link-mbit-s":         flags.Float64("link-mbit-s", 0, "capacity of each direction of each link between regions; 0 is unknown"),
		"retained-share":      flags.Float64("retained-share", 0, "share of its replicas' bytes beyond which a node evicts retained copies"),
		"max-copies":          flags.Float64("max-copies", 0, maxCopiesUsage),
		"second-holder-share": flags.Float64("second-holder-share", 0, "share of the data, busiest first, that gets a second lease holder in its users' region"),
	}
	maxChanges := flags.Int("max-concurrent-changes", 0, "limit of the handoffs, swaps and other steps that one node runs at once")
	maxShardMiB := flags.Uint32("max-shard-mib", 0, "size from which a shard refuses writes that add data; 0 is no limit")
	durations := map[string]*time.Duration{
		"repair-after":        flags.Duration("repair-after", 0, "how long a node is silent before its replicas are rebuilt"),
		"region-repair-after": flags.Duration("region-repair-after", 0, "how long a region is silent before its replicas are rebuilt"),
	}
	allowSharedWatch := flags.Bool("allow-shared-watch", false, "let ioredis and node-redis use WATCH, which they lose at each reconnect")
	boundedClocks := flags.Bool("bounded-clocks", false, "keep reads of hot keys from waiting for writes; a clock beyond chrony's error bound can then cause a stale read")
	pauseBalancing := flags.Bool("pause-balancing", false, "move no slots for disk use, space or load")
	return func() map[string]any {
		patch := map[string]any{}
		addIfChanged := func(flagName, fieldSuffix string, value any) {
			if flags.Changed(flagName) {
				patch[strings.ReplaceAll(flagName, "-", "_")+fieldSuffix] = value
			}
		}
		addIfChanged("max-shard-mib", "", *maxShardMiB)
		addIfChanged("policy", "", *policy)
		addIfChanged("max-concurrent-changes", "", *maxChanges)
		addIfChanged("allow-shared-watch", "", *allowSharedWatch)
		addIfChanged("bounded-clocks", "", *boundedClocks)
		addIfChanged("pause-balancing", "", *pauseBalancing)
		for name, number := range numbers {
			addIfChanged(name, "", *number)
		}
		for name, duration := range durations {
			addIfChanged(name, "_seconds", duration.Seconds())
		}
		return patch
	}
}

func newSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "settings", Short: "Show or change the cluster's settings", Args: cobra.NoArgs,
		Example: "  sunkv settings\n  sunkv settings --link-mbit-s 10000 --repair-after 10m\n  sunkv settings --regional-address tokyo=kv.tokyo.example:6379",
	}
	admin, output, buildPatch := addAdminFlags(command), addOutputFlags(command), addSettingsFlags(command)
	addresses := command.Flags().StringToString("regional-address", nil,
		"`REGION=HOST:PORT` of the TCP load balancer for the cluster clients of ioredis and node-redis; REGION= removes it")
	shardLimits := command.Flags().StringToInt64("shard-limit-mib", nil, "`SHARD=MIB` replaces --max-shard-mib for one shard; SHARD=0 removes that")
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := admin.newClient()
		if err != nil {
			return err
		}
		var settings topology.Settings
		patch := buildPatch()
		if len(*addresses) > 0 {
			patch["regional_addresses"] = *addresses
		}
		if len(*shardLimits) > 0 {
			patch["shard_limits_mib"] = *shardLimits
		}
		if len(patch) > 0 {
			err = client.Patch(command.Context(), "/v1/settings", patch, &settings)
		} else {
			err = client.Get(command.Context(), "/v1/settings", &settings)
		}
		if err != nil {
			return err
		}
		return output.printResult(command, settings, func(writer io.Writer) {
			table := newTable(writer)
			fmt.Fprintf(table, "policy\t%s\nlink-mbit-s\t%v\nretained-share\t%v\nmax-copies\t%v\nrepair-after\t%vs\nregion-repair-after\t%vs\n",
				settings.Policy, settings.LinkMbitS, settings.RetainedShare, settings.MaxCopies, settings.RepairAfterSeconds, settings.RegionRepairAfterSeconds)
			fmt.Fprintf(table, "second-holder-share\t%v\nmax-concurrent-changes\t%d\n", settings.SecondHolderShare, settings.MaxConcurrentChanges)
			fmt.Fprintf(table, "allow-shared-watch\t%t\nbounded-clocks\t%t\n", settings.AllowSharedWatch, settings.BoundedClocks)
			fmt.Fprintf(table, "pause-balancing\t%t\n", settings.PauseBalancing)
			for _, region := range slices.Sorted(maps.Keys(settings.RegionalAddresses)) {
				fmt.Fprintf(table, "regional-address\t%s=%s\n", region, settings.RegionalAddresses[region])
			}
			fmt.Fprintf(table, "max-shard-mib\t%d\n", settings.MaxShardMiB)
			for _, name := range slices.Sorted(maps.Keys(settings.ShardLimitsMiB)) {
				fmt.Fprintf(table, "shard-limit-mib\t%q=%d\n", name, settings.ShardLimitsMiB[name])
			}
			table.Flush()
		})
	}
	return command
}
