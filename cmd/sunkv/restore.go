package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
)

func init() { commandConstructors = append(commandConstructors, newRestoreCommand) }

// restoreSummary is the result of sunkv restore.
type restoreSummary struct {
	// ShardCount and SizeBytes describe the selected shards of the file.
	ShardCount int    `json:"shard_count"`
	SizeBytes  uint64 `json:"size_bytes"`
	// RestoredCount shards were completed by this run, and UnchangedCount by an earlier one.
	RestoredCount  int `json:"restored_count"`
	UnchangedCount int `json:"unchanged_count"`
	// Refusals holds the reason for each shard that the cluster refused.
	Refusals []string `json:"refusals"`
}

// restoreJob uploads the sections of one file.
type restoreJob struct {
	client *adminapi.Client
	file   *os.File
	// path is the admin API's, with its parameters.
	path     string
	newGroup func(context.Context) (*errgroup.Group, context.Context, error)
	counter  transferCounter

	mutex   sync.Mutex
	summary restoreSummary
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Create shards from a backup",
		Long: `Check a backup, and then create its shards. A shard refuses all requests until it is complete, and one that exists is
never overwritten. If the command is interrupted, run it again.`,
		Example: "  sunkv restore monday.backup\n  sunkv restore monday.backup --shard acme\n  sunkv restore monday.backup --check",
		Args:    cobra.ExactArgs(1),
	}
	admin, output := addAdminFlags(command), addOutputFlags(command)
	job := &restoreJob{path: "/v1/restore", newGroup: addParallelFlag(command)}
	shardNames := command.Flags().StringArray("shard", nil, "`name` of a shard to restore; repeatable (default: all)")
	regions := command.Flags().StringSlice("regions", nil, "allowed `regions` that replace those of each restored shard; '' allows any")
	onlyChecks := command.Flags().Bool("check", false, "only verify the file, which needs no cluster")
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, args []string) (err error) {
		if job.client = client; command.Flags().Changed("regions") {
			job.path += "?regions=" + url.QueryEscape(strings.Join(*regions, ","))
		}
		if job.file, err = os.Open(args[0]); err != nil {
			return err
		}
		defer job.file.Close()
		sections, err := job.selectSections(command, *shardNames)
		if err == nil && !*onlyChecks {
			err = job.run(command, sections)
		}
		if err != nil {
			return err
		}
		err = output.printResult(command, job.summary, func(writer io.Writer) { printRestoreSummary(writer, job.summary, *onlyChecks) })
		if count := len(job.summary.Refusals); count > 0 {
			return fmt.Errorf("%d of %d shards were not restored; the first: %s", count, len(sections), job.summary.Refusals[0])
		}
		return err
	})
	return command
}

func printRestoreSummary(output io.Writer, summary restoreSummary, onlyChecks bool) {
	if onlyChecks {
		fmt.Fprintf(output, "The backup is intact: %d shards with %s.\n", summary.ShardCount, humanize.Bytes(summary.SizeBytes))
		return
	}
	for _, refusal := range summary.Refusals {
		fmt.Fprintln(output, refusal)
	}
	fmt.Fprintf(output, "Restored %d of %d shards. %d were restored before, and are unchanged.\n", summary.RestoredCount, summary.ShardCount, summary.UnchangedCount)
}

// selectSections verifies the whole file, and returns the sections with these names, or all if there are none.
func (j *restoreJob) selectSections(command *cobra.Command, names []string) ([]backupfile.Section, error) {
	var counter transferCounter
	ctx, stop := startProgress(command, func(context.Context) string { return "Checking: " + humanize.Bytes(counter.byteCount.Load()) })
	defer stop()
	// Closing the file ends the check when the user interrupts it.
	defer context.AfterFunc(ctx, func() { j.file.Close() })()
	sections, err := backupfile.Verify(counter.count(j.file))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", j.file.Name(), cmp.Or(ctx.Err(), err))
	}
	sections = slices.DeleteFunc(sections, func(section backupfile.Section) bool {
		return len(names) > 0 && !slices.Contains(names, string(section.Header.Name))
	})
	for _, name := range names {
		if !slices.ContainsFunc(sections, func(section backupfile.Section) bool { return string(section.Header.Name) == name }) {
			return nil, fmt.Errorf("%s holds no shard %q", j.file.Name(), name)
		}
	}
	j.summary = restoreSummary{ShardCount: len(sections), Refusals: []string{}}
	for _, section := range sections {
		j.summary.SizeBytes += section.Header.SizeBytes
	}
	return sections, nil
}

func (j *restoreJob) run(command *cobra.Command, sections []backupfile.Section) error {
	ctx, stop := startProgress(command, j.counter.describe("Restoring", len(sections)))
	defer stop()
	group, groupCtx, err := j.newGroup(ctx)
	if err != nil {
		return err
	}
	for index := 0; index < len(sections) && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return j.restoreShard(groupCtx, sections[index]) })
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return fmt.Errorf("the restore is incomplete, and running it again continues it: %w", err)
	}
	return nil
}

func (j *restoreJob) restoreShard(ctx context.Context, section backupfile.Section) error {
	defer j.counter.shardCount.Add(1)
	var result adminapi.Restored
	err := retryTemporary(ctx, func() error {
		return j.client.Upload(ctx, http.MethodPost, j.path, "application/octet-stream", j.counter.count(section.Open(j.file)), &result)
	})
	j.mutex.Lock()
	defer j.mutex.Unlock()
	switch {
	case adminapi.HasStatus(err, http.StatusConflict), adminapi.HasStatus(err, http.StatusBadRequest):
		j.summary.Refusals = append(j.summary.Refusals, err.Error())
	case err != nil:
		return fmt.Errorf("shard %q: %w", section.Header.Name, err)
	case result.WasComplete:
		j.summary.UnchangedCount++
	default:
		j.summary.RestoredCount++
	}
	return nil
}
