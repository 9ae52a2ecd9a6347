package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/netemu"
)

const (
	defaultDevDirectory = "sunkv-dev"
	maxFaultSeconds     = 1e9
)

func init() { commandConstructors = append(commandConstructors, newDevCommand) }

func newDevCommand() *cobra.Command {
	options := devcluster.Options{Regions: netemu.DefaultRegions, RTTMillis: netemu.DefaultRTTMillis}
	var hasNoLatency, hasNoPacing bool
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a six-region cluster on this machine",
		Long: `Run six regions as processes on loopback, behind an emulated network, until SIGINT or SIGTERM.
Once the cluster serves, DIR/cluster.json lists its nodes. Starting again on the same DIR keeps the data.`,
		Example: "  sunkv dev\n  sunkv dev --dir /tmp/cluster --port 8000 --nodes-per-region 2 --link-mbit-s 100",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.NodesPerRegion < 1 {
				return fmt.Errorf("--nodes-per-region is %d: expected 1 or more", options.NodesPerRegion)
			}
			if hasNoLatency {
				options.RTTMillis = nil
			}
			if hasNoPacing {
				options.NodeFlags = append(options.NodeFlags, "--no-pacing")
			}
			if options.Binary, err = os.Executable(); err != nil {
				return err
			}
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			return runDevCluster(command.Context(), options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", defaultDevDirectory, "`directory` for data, logs and cluster.json")
	flags.IntVar(&options.BasePort, "port", 7000, "first of 10 ports per node; 0 chooses free ports")
	flags.IntVar(&options.NodesPerRegion, "nodes-per-region", 1, "number of nodes in each region")
	flags.Float64Var(&options.LinkMbitS, "link-mbit-s", 0, "capacity of each direction of each link (default uncapped)")
	flags.BoolVar(&hasNoLatency, "no-latency", false, "add no delay between regions")
	flags.BoolVar(&hasNoPacing, "no-pacing", false, "pass --no-pacing to the nodes")
	flags.StringVar(&options.Policy, "policy", "", "placement `policy`: predictive, reactive, static or static-readers (a new cluster is predictive)")
	flags.BoolVar(&options.BoundedClocks, "bounded-clocks", false, "turn on that setting, with this machine's clock as the time source and an error bound of 1 ms")
	flags.StringVar(&options.CertsDirectory, "certs-dir", "", "secure the cluster with the `directory` that sunkv certs wrote")
	flags.StringArrayVar(&options.NodeFlags, "node-flag", nil, "`flag` for every node, such as --node-flag=--log-level=debug; can be repeated")
	command.AddCommand(newDevFaultCommand())
	return command
}

func runDevCluster(ctx context.Context, options devcluster.Options, output io.Writer) error {
	fmt.Fprintf(output, "Starting %d nodes in %s ...\n", len(options.Regions)*options.NodesPerRegion, options.Directory)
	cluster, err := devcluster.Start(ctx, options)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer cluster.Stop()
	table := newTable(output)
	fmt.Fprintln(table, "NODE\tCLIENT ADDRESS\tADMIN ADDRESS")
	for _, node := range cluster.Nodes() {
		fmt.Fprintf(table, "%s\t%s\t%s\n", node.Name, node.ClientAddress, node.AdminAddress)
	}
	table.Flush()
	if addresses := cluster.RegionalAddresses(); len(addresses) > 0 {
		fmt.Fprintln(table, "REGION\tLOAD BALANCER")
		for _, region := range slices.Sorted(maps.Keys(addresses)) {
			fmt.Fprintf(table, "%s\t%s\n", region, addresses[region])
		}
		table.Flush()
	}
	scheme := "http"
	if options.CertsDirectory != "" {
		scheme = "https"
	}
	fmt.Fprintf(output, "Dashboard: %s://%s/\n", scheme, cluster.Nodes()[0].AdminAddress)
	fmt.Fprintln(output, "The cluster is ready for any Redis client. Press Ctrl-C to stop it.")
	<-ctx.Done()
	return nil
}

func newDevFaultCommand() *cobra.Command {
	var directory string
	var seconds, value float64
	command := &cobra.Command{
		Use:   "fault ACTION TARGET",
		Short: "Start a fault in a running development cluster",
		Long: `Start a fault and return. TARGET is a region (tokyo), a node (tokyo-1) or a link (tokyo/frankfurt).

  kill               region, node        SIGKILL, then restart
  pause              region, node        SIGSTOP, then SIGCONT
  wipe               node                SIGKILL, then restart with an empty data directory
  rollback           node                copy the data directory now; after --seconds, SIGKILL and restart on the copy
  partition          region, node, link  drop peer traffic silently
  partition_one_way  link                drop traffic from the first region to the second
  cap                link                limit both directions to --value Mbit/s
  clock_step         region, node        offset the wall clock by --value seconds
  clock_rate         region, node        run all clocks at --value times real speed (0.95 to 1.05)`,
		Example: "  sunkv dev fault kill tokyo --seconds 10\n  sunkv dev fault cap tokyo/frankfurt --value 5 --seconds 60",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !(seconds >= 0 && seconds <= maxFaultSeconds) {
				return fmt.Errorf("--seconds is %v: expected 0 to %.0f", seconds, maxFaultSeconds)
			}
			return devcluster.SendFault(command.Context(), directory, devcluster.Fault{
				Action: arguments[0], Target: arguments[1], Duration: time.Duration(seconds * float64(time.Second)), Value: value,
			})
		},
	}
	command.Flags().StringVar(&directory, "dir", defaultDevDirectory, "`directory` of the cluster")
	command.Flags().Float64Var(&seconds, "seconds", 0, "time until the fault is undone (default never)")
	command.Flags().Float64Var(&value, "value", 0, "parameter of cap, clock_step and clock_rate")
	return command
}
