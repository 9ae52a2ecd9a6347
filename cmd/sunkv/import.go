package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	"sunkv/client"
	"sunkv/internal/adminapi"
	"sunkv/internal/platform/certs"
	"sunkv/internal/tools/redisimport"
)

const (
	sourcePasswordVariable = "SUNKV_SOURCE_PASSWORD"
	importProgressInterval = 2 * time.Second
	// importRetryTimeout is how long a write or a shard's creation is repeated.
	importRetryTimeout = 2 * time.Minute
	// maxCreationCount limits the concurrent creations of shards, which leaves admin connections for health probes.
	maxCreationCount = 512
)

func init() { commandConstructors = append(commandConstructors, newImportCommand) }

type importFlags struct {
	admin                                                 *adminFlags
	config                                                redisimport.Config
	homeRegion, homesPath, sourceCA, clientCertsDirectory string
	windowMiB                                             uint16
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import redis://[USER@]HOST:PORT[/DATABASE]",
		Short: "Copy the keys of a running Valkey or Redis server",
		Long: `Copy the keys of a running Valkey or Redis server, with their expiries, stream ids and consumer groups. The command first reads
all keys, and names those that it cannot store. Repeat it to resume after an interruption. It does not follow later writes, so
stop the source's writers first. Use rediss:// for TLS, and ` + sourcePasswordVariable + ` for the source's password.`,
		Example: "  sunkv import redis://localhost:6379 --check\n  sunkv import redis://localhost:6379 --homes homes.csv --home tokyo",
		Args:    cobra.ExactArgs(1),
	}
	options, output, flags := &importFlags{admin: addAdminFlags(command)}, addOutputFlags(command), command.Flags()
	flags.StringVar(&options.homesPath, "homes", "", "CSV `file` with the columns shard and home_region")
	flags.StringVar(&options.homeRegion, "home", "", "home `region` of the other new shards (default: that of --admin)")
	flags.StringVar(&options.config.Pattern, "match", "*", "copy only the keys that match this `pattern`")
	flags.BoolVar(&options.config.IsCheckOnly, "check", false, "name what cannot be copied, and write nothing")
	flags.BoolVar(&options.config.SkipsUnsupported, "skip-unsupported", false, "copy the other keys if some cannot be stored")
	flags.BoolVar(&options.config.ReplacesKeys, "replace", false, "allow shards that already have keys, and overwrite those of the same names")
	flags.StringVar(&options.config.CheckpointPath, "checkpoint", "sunkv-import.checkpoint", "`file` from which an interrupted import resumes")
	flags.Uint16Var(&options.windowMiB, "window-mib", 16, "limit on the data in flight")
	flags.StringVar(&options.sourceCA, "source-ca", "", "for rediss://, a `file` with the source's authorities (default: the system's)")
	flags.StringVar(&options.clientCertsDirectory, "client-certs-dir", "", "for a secured cluster, the client `directory` that sunkv certs wrote")
	command.MarkFlagsRequiredTogether("certs-dir", "client-certs-dir")
	command.RunE = options.admin.runWithClient(func(command *cobra.Command, admin *adminapi.Client, args []string) error {
		result, err := options.runImport(command.Context(), admin, args[0], command.ErrOrStderr())
		if err != nil {
			return err
		}
		return output.printResult(command, result, func(writer io.Writer) { printImportResult(writer, result, options.config.IsCheckOnly) })
	})
	return command
}

func (f *importFlags) runImport(ctx context.Context, admin *adminapi.Client, sourceURL string, log io.Writer) (result redisimport.Result, err error) {
	logging.Disable() // Each failure is also returned.
	config := f.config
	if config.WindowBytes = int64(f.windowMiB) << 20; f.windowMiB == 0 {
		return result, errors.New("--window-mib is 0, expected at least 1")
	} else if config.Source, err = f.parseSource(sourceURL); err != nil {
		return result, err
	}
	var status adminapi.Status
	if err := admin.Get(ctx, "/v1/status", &status); err != nil {
		return result, err
	}
	addressesByRegion, adminRegion := make(map[string][]string), ""
	for _, node := range status.Nodes {
		if addressesByRegion[node.Region] = append(addressesByRegion[node.Region], node.ClientAddress); node.Name == status.Node {
			adminRegion = node.Region
		}
	}
	defaultHome := cmp.Or(f.homeRegion, adminRegion)
	homes, err := redisimport.LoadHomes(f.homesPath, defaultHome, slices.Sorted(maps.Keys(addressesByRegion)))
	if err != nil {
		return result, err
	}
	target, err := f.newTargetClient(addressesByRegion, adminRegion)
	if err != nil {
		return result, err
	}
	defer target.Close()
	config.TargetID, config.Progress = f.admin.address, new(redisimport.Progress)
	creations := semaphore.NewWeighted(maxCreationCount)
	config.Target = redisimport.Target{Client: target, CreateShard: func(ctx context.Context, name string) error {
		if err := creations.Acquire(ctx, 1); err != nil {
			return err
		}
		defer creations.Release(1)
		return retryImportRequest(ctx, func() error {
			return admin.Post(ctx, "/v1/shard/create", adminapi.Residency{Name: name, Home: cmp.Or(homes[name], defaultHome)}, nil)
		})
	}, FindShardID: func(ctx context.Context, name string) (string, error) {
		if err := creations.Acquire(ctx, 1); err != nil {
			return "", err
		}
		defer creations.Release(1)
		var shard adminapi.Shard
		err := retryImportRequest(ctx, func() error { return admin.Get(ctx, "/v1/shard?name="+url.QueryEscape(name), &shard) })
		return shard.ID, err
	}}
	var logMutex sync.Mutex
	config.ReportProblem = func(text string) {
		logMutex.Lock()
		defer logMutex.Unlock()
		fmt.Fprintln(log, text)
	}
	ctx, cancel := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	defer reporter.Wait()
	defer cancel()
	reporter.Go(func() { reportImportProgress(ctx, config.Progress, config.ReportProblem) })
	return redisimport.Run(ctx, config)
}

func (f *importFlags) parseSource(text string) (*redis.Options, error) {
	// The errors of url.Parse can contain the password.
	if parsed, err := url.Parse(text); err != nil || parsed.Scheme != "redis" && parsed.Scheme != "rediss" || parsed.Hostname() == "" {
		return nil, errors.New("the source is not a valid URL: expected redis://[USER@]HOST:PORT[/DATABASE], or rediss:// for TLS")
	}
	options, err := redis.ParseURL(text)
	if err != nil {
		return nil, err
	}
	if options.Password = cmp.Or(options.Password, os.Getenv(sourcePasswordVariable)); f.sourceCA == "" {
		return options, nil
	} else if options.TLSConfig == nil {
		return nil, errors.New("--source-ca needs a source that starts with rediss://")
	}
	authorities, err := os.ReadFile(f.sourceCA)
	if options.TLSConfig.RootCAs = x509.NewCertPool(); !options.TLSConfig.RootCAs.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("--source-ca: %w", cmp.Or(err, fmt.Errorf("%s has no PEM certificate", f.sourceCA)))
	}
	return options, nil
}

// newTargetClient prefers the nodes of firstRegion. Its commands do not count as demand, so they move no shard.
func (f *importFlags) newTargetClient(addressesByRegion map[string][]string, firstRegion string) (*client.Client, error) {
	options := client.Options{Regions: [][]string{addressesByRegion[firstRegion]}, DisableDemand: true, RetryTimeout: importRetryTimeout, PoolSize: redisimport.MaxTaskCount}
	for _, region := range slices.Sorted(maps.Keys(addressesByRegion)) {
		if region != firstRegion {
			options.Regions = append(options.Regions, addressesByRegion[region])
		}
	}
	if f.clientCertsDirectory != "" {
		caller, err := certs.LoadClient(f.clientCertsDirectory)
		if err != nil {
			return nil, fmt.Errorf("--client-certs-dir: %w", err)
		}
		options.TLS, options.Password = caller.TLS, caller.Password
	}
	return client.New(options)
}

// retryImportRequest repeats an admin request while the cluster is unavailable or the node does not answer.
func retryImportRequest(ctx context.Context, send func() error) error {
	for start := time.Now(); ; {
		err := send()
		refusal, isRefused := errors.AsType[*adminapi.Error](err)
		if err == nil || isRefused && refusal.StatusCode < http.StatusInternalServerError || time.Since(start) > importRetryTimeout {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(time.Second / 2):
		}
	}
}

func reportImportProgress(ctx context.Context, progress *redisimport.Progress, printLine func(string)) {
	for ticks := time.Tick(importProgressInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			printLine(progress.String())
		}
	}
}

func printImportResult(output io.Writer, result redisimport.Result, isCheckOnly bool) {
	verb := "Imported"
	if isCheckOnly {
		verb = "Can import"
	}
	fmt.Fprintf(output, "%s %d keys (%.1f MiB) into %d shards.\n", verb, result.KeyCount, float64(result.Bytes)/(1<<20), result.ShardCount)
	if result.ResumedKeyCount > 0 {
		fmt.Fprintf(output, "Earlier runs imported %d more keys.\n", result.ResumedKeyCount)
	}
	if result.SkippedKeyCount > 0 {
		fmt.Fprintf(output, "Skipped %d keys that cannot be stored.\n", result.SkippedKeyCount)
	}
	if result.MayHaveChanged && !isCheckOnly {
		fmt.Fprintln(output, "Warning: the source was written, saved or restarted during the import. The copy can lack the changes of that time.")
	}
}
