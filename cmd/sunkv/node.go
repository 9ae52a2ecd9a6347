package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
	"sunkv/internal/node"
	"sunkv/internal/platform/boundedclock"
	"sunkv/internal/platform/logqueue"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/vmclock"
	"sunkv/internal/redis/server"
)

func init() { commandConstructors = append(commandConstructors, newNodeCommand) }

func newNodeCommand() *cobra.Command {
	var config node.Config
	var logFormat, logLevel, chronyAddress, vmClockPath string
	var isSupervised bool
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a node, or list and remove nodes",
		Long: `Run one node. It joins the cluster of the nodes at --join, or waits for sunkv init if they have none yet.
On SIGINT or SIGTERM it hands off its leases, answers the commands in progress and exits. A second signal ends it at once.`,
		Example: `  sunkv node --region tokyo --data-dir data --join 127.0.0.1:7012,127.0.0.1:7022
  sunkv node --region tokyo --data-dir /var/lib/sunkv --join db1:7002,db2:7002,db3:7002 --certs-dir certs/node \
    --advertise-host db1 --client-address :7000 --admin-address :7001 --peer-address :7002`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// A closed terminal, a log rotation and a failed log collector must not stop a node.
			signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
			config.LogOutput = logqueue.NewWriter(command.ErrOrStderr())
			logger, err := newLogger(config.LogOutput, logFormat, logLevel)
			if err != nil {
				return err
			}
			config.Logger, config.Clock = logger.With("node", config.Name), mono.NewSystemClock()
			slog.SetDefault(config.Logger)
			if isSupervised {
				config.Clock = node.NewSupervisedClock(command.InOrStdin(), func() { os.Exit(1) })
			}
			if isSupervised && !command.Flags().Changed("vmclock-device") {
				vmClockPath = vmClockNone // A restore takes a development cluster back as a whole.
			}
			if err := installMachineGuard(&config, vmClockPath, vmclock.DefaultPath); err != nil {
				return err
			}
			if config.TimeSource, err = newChronySource(chronyAddress); err != nil {
				return err
			}
			if isSupervised && !command.Flags().Changed("chrony-address") {
				config.TimeSource = boundedclock.MachineSource{Local: config.Clock}
			}
			node.LimitMemory(int64(config.CacheMiB) << 20)
			mono.CoalesceTimers()
			context.AfterFunc(command.Context(), func() { signal.Reset(os.Interrupt, syscall.SIGTERM) })
			return node.Run(command.Context(), config)
		},
	}
	hostName, _ := os.Hostname() // Without one, validation asks for --name.
	flags := command.Flags()
	flags.StringVar(&config.Region, "region", "", "`name` of this node's region (required)")
	flags.StringVar(&config.Zone, "zone", "", "`name` of this node's failure domain within its region, such as an availability zone or a rack")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` of this node's data (required)")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "peer `addresses` of some other nodes, separated by commas")
	flags.StringVar(&config.Name, "name", "", "`name` of this node, unique in the cluster (default: REGION-"+hostName+")")
	flags.StringVar(&config.ClientAddress, "client-address", "127.0.0.1:7000", "listen `address` for Redis clients")
	flags.StringVar(&config.AdminAddress, "admin-address", adminapi.DefaultAddress, "listen `address` for the admin API and metrics")
	flags.StringVar(&config.PeerAddress, "peer-address", "127.0.0.1:7002", "listen `address` for other nodes")
	flags.StringVar(&config.AdvertiseHost, "advertise-host", "", "`host` under which nodes and clients reach this node (default: that of each listen address)")
	flags.StringVar(&config.CertsDirectory, "certs-dir", "", "the node `directory` that sunkv certs wrote; requires TLS and authentication on every port")
	flags.BoolVar(&config.IsInsecure, "insecure", false, "allow listening beyond loopback without TLS and authentication")
	flags.StringVar(&config.PeerProxy, "peer-proxy", "", "`URL` of an HTTP CONNECT proxy for connections to other nodes")
	flags.IntVar(&config.CacheMiB, "cache-mib", node.ComputeDefaultCacheMiB(1), "size of the storage cache; the default is an eighth of the memory of the machine or cgroup")
	flags.IntVar(&config.MaxConnections, "max-connections", server.DefaultMaxConnections, "limit of client connections")
	flags.DurationVar(&config.CommandDeadline, "command-deadline", server.DefaultDeadline, "time after which a client's command fails; keep it below the clients' timeouts")
	flags.BoolVar(&config.DisablePacing, "no-pacing", false, "copy shards without the link budget; for experiments, because it delays live traffic")
	flags.StringVar(&chronyAddress, "chrony-address", boundedclock.DefaultChronyAddress, "loopback `address` of chronyd's command port, which is used only with the setting bounded-clocks")
	flags.StringVar(&vmClockPath, "vmclock-device", vmClockAuto, "`path` of the VMClock device, to exit after a restored snapshot or a migration; auto exits only after a restore, if "+vmclock.DefaultPath+" can tell; none never does")
	flags.StringVar(&logFormat, "log-format", "text", "text or json")
	flags.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")
	// Only sunkv dev passes this flag: it lets standard input falsify the clocks. See journal/network-emulator.md.
	flags.BoolVar(&isSupervised, "supervised", false, "read clock faults from standard input, and exit when it ends")
	_ = flags.MarkHidden("supervised")
	_ = command.MarkFlagRequired("region")
	_ = command.MarkFlagRequired("data-dir")
	command.PreRun = func(*cobra.Command, []string) {
		if config.Name == "" {
			config.Name = fmt.Sprintf("%.63s", config.Region+"-"+hostName)
		}
	}
	command.AddCommand(newNodeListCommand(), newNodeRemoveCommand(), newNodeAcceptLossCommand(), newNodeReserveCommand(), newNodeReleaseCommand())
	return command
}

// newChronySource accepts only loopback, because another machine's chronyd knows nothing of this machine's clock.
func newChronySource(address string) (boundedclock.Source, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil || !parsed.Addr().IsLoopback() || parsed.Port() == 0 {
		return nil, fmt.Errorf("--chrony-address is %q: expected a loopback IP:PORT, such as %s", address, boundedclock.DefaultChronyAddress)
	}
	return boundedclock.ChronySource{Address: parsed}, nil
}

func newLogger(output io.Writer, format, levelName string) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(levelName)) != nil {
		return nil, fmt.Errorf("--log-level is %q: expected debug, info, warn or error", levelName)
	}
	switch options := (&slog.HandlerOptions{Level: level}); format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	default:
		return nil, fmt.Errorf("--log-format is %q: expected text or json", format)
	}
}
